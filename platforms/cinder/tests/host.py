#!/usr/bin/python3
"""The first program of an emulated host. It does with os-brick what Nova would, as the test tells it."""

import mmap
import os
import subprocess
import sys
import types
import xmlrpc.server
from pathlib import Path

os.environ.update(PATH="/usr/sbin:/usr/bin", PYTHONPATH="/packages")
sys.path.append("/packages")

from os_brick import privileged
from os_brick.initiator import connector
from oslo_config import cfg

server = xmlrpc.server.SimpleXMLRPCServer(("", 8000), allow_none=True, logRequests=False)
BLOCK = 4096


def brick():
    return connector.InitiatorConnector.factory("NVMEOF", "", use_multipath=True)


@server.register_function
def join(name, routes):
    """The lab's ports are on the loopback address outside, and get the same address here."""
    for port, address in routes.items():
        subprocess.Popen(["busybox", "nc", "-ll", "-p", port, "-e", "busybox", "nc", address, port])
    subprocess.run(["busybox", "hostname", name], check=True)
    cfg.CONF([], default_config_files=[])
    cfg.CONF.import_group("oslo_concurrency", "oslo_concurrency.lockutils")
    cfg.CONF.set_override("lock_path", "/tmp", "oslo_concurrency")
    cfg.CONF.set_override("lock_path", "/tmp", "os_brick")
    privileged.default.set_client_mode(False)
    return connector.get_connector_properties("", "127.0.0.1", True, False, host=name)


@server.register_function
def connect(data):
    return brick().connect_volume(data)["path"]


@server.register_function
def disconnect(data):
    brick().disconnect_volume(data, None)


@server.register_function
def extend(data):
    return str(brick().extend_volume(data))


@server.register_function
def paths(device):
    return len(list(Path("/sys/block").glob(Path(device).name.replace("n", "c*n").replace("c*nvme", "nvme"))))


@server.register_function
def write(device, block, text):
    with open(os.open(device, os.O_WRONLY | os.O_DIRECT), "wb", buffering=0) as disk:
        page = mmap.mmap(-1, BLOCK)
        page.write(text.encode())
        disk.seek(block * BLOCK)
        disk.write(page)


@server.register_function
def read(device, block):
    with open(os.open(device, os.O_RDONLY | os.O_DIRECT), "rb", buffering=0) as disk:
        page = mmap.mmap(-1, BLOCK)
        disk.seek(block * BLOCK)
        disk.readinto(page)
        return page[:].rstrip(b"\0").decode()


@server.register_function
def copy_image(settings, credential, volume_id, image):
    """Calls the driver as cinder-volume does for a volume from an image. `image` stands in for Glance."""
    cfg.CONF.clear()
    from cinder import objects

    objects.register_all()
    from cinder import context, privsep, utils
    from cinder.volume import configuration
    from twinsite_cinder.driver import OPTIONS, TwinsiteDriver

    # This process is root already.
    privsep.sys_admin_pctxt.set_client_mode(False)
    utils.get_root_helper = lambda: "env"
    Path("/tmp/cinder.pem").write_text(credential)
    Path("/tmp/cinder.conf").write_text(settings)
    cfg.CONF(["--config-file", "/tmp/cinder.conf"])
    driver = TwinsiteDriver(configuration=configuration.Configuration(OPTIONS, config_group="twinsite"))
    meta = {"id": "image", "disk_format": "qcow2", "container_format": "bare", "size": len(image.data), "name": ""}
    glance = types.SimpleNamespace(show=lambda *_: meta, download=lambda _, __, file: file.write(image.data))
    glance.temp_images = None
    volume = objects.Volume(id=volume_id, _name_id=None, size=1, encryption_key_id=None)
    volume.volume_attachment = objects.VolumeAttachmentList(objects=[])
    driver.copy_image_to_volume(context.get_admin_context(), volume, glance, "image")


server.serve_forever()
