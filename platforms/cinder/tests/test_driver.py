"""What a cloud's users do with volumes, through Cinder's API."""

import subprocess
import uuid
import xmlrpc.client

import pytest
from conftest import eventually


def test_a_volume_grows_and_its_snapshots_and_clones_have_its_data(lab, cinder, hosts):
    volume = cinder.create("volume", size=1)
    disk = cinder.attach(volume, hosts[0])
    eventually("the host has a path to each gateway", lambda: hosts[0].calls.paths(disk.device) == 4)
    disk.write(0, "before")
    snapshot = cinder.create("snapshot", volume_id=volume, force=True)
    disk.write(0, "after")
    from_snapshot = cinder.create("volume", snapshot_id=snapshot, size=2)
    clone = cinder.create("volume", source_volid=volume)
    disk.write(0, "last")

    cinder.call("POST", f"volumes/{volume}/action", **{"os-extend": {"new_size": 3}})
    assert cinder.settled(f"volumes/{volume}") == "in-use"
    assert int(hosts[0].calls.extend(disk.data | {"device_path": disk.device})) == 3 << 30
    disk.write((3 << 18) - 1, "at the end")
    disk.end()

    cinder.delete("snapshot", snapshot)
    cinder.delete("volume", volume)
    for made, size, text in [(from_snapshot, 2, "before"), (clone, 1, "after")]:
        assert lab.report(f"volume show cinder-{made}")["size_bytes"] == size << 30
        disk = cinder.attach(made, hosts[1])
        assert disk.read(0) == text
        disk.end()
        cinder.delete("volume", made)
    assert (lab.report("volume list")["volumes"], lab.report("snapshot list")["snapshots"]) == ([], [])


def test_a_migration_attaches_two_hosts_and_fences_the_source(cinder, hosts):
    volume, instance = cinder.create("volume", size=1), str(uuid.uuid4())
    source = cinder.attach(volume, hosts[0], instance)
    source.write(0, "source")
    destination = cinder.attach(volume, hosts[1], instance)
    source.write(1, "meanwhile")
    assert [destination.read(0), destination.read(1)] == ["source", "meanwhile"]
    destination.write(0, "destination")
    source.revoke()
    with pytest.raises(xmlrpc.client.Fault):
        source.write(0, "late")
    assert destination.read(0) == "destination"
    destination.end()


def test_volumes_share_a_group_if_their_metadata_says_so(lab, cinder):
    volumes = [cinder.create("volume", size=1, metadata={"twinsite_group": "db"}) for _ in range(2)]
    assert {lab.report(f"volume show cinder-{it}")["group"] for it in volumes} == {"cinder-project:db"}
    cinder.create("snapshot", volume_id=volumes[0])
    cinder.delete("volume", volumes[1])
    cinder.delete("volume", cinder.create("volume", expect="error", size=1, metadata={"twinsite_group": "../x"}))


def test_an_image_is_copied_to_a_volume(lab, cinder, hosts):
    (lab.folder / "image.raw").write_bytes(b"boot".ljust(1 << 20, b"\0") + b"root".ljust(4096, b"\0"))
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", "image.raw", "image.qcow2"], cwd=lab.folder, check=True)
    volume, image = cinder.create("volume", size=1), (lab.folder / "image.qcow2").read_bytes()
    settings = "[DEFAULT]\nmy_ip = 127.0.0.1\nstate_path = /tmp\n" + lab.backend("/tmp/cinder.pem")
    hosts[0].calls.copy_image(settings, (lab.folder / "cinder.pem").read_text(), volume, xmlrpc.client.Binary(image))
    assert lab.report(f"volume show cinder-{volume}")["hosts"] == []
    disk = cinder.attach(volume, hosts[1])
    assert [disk.read(0), disk.read(256)] == ["boot", "root"]
    disk.end()


def test_all_of_it_goes_on_while_a_site_is_down(lab, cinder, hosts):
    old = cinder.create("volume", size=1)
    running = cinder.attach(old, hosts[0])
    running.write(0, "mirrored")
    lab.admin("wait in-sync --timeout 60s")
    lab.control("kill a")
    running.write(1, "at site b")

    new = cinder.create("volume", size=1)
    disk = cinder.attach(new, hosts[1])
    disk.write(0, "born at site b")
    clone = cinder.create("volume", snapshot_id=cinder.create("snapshot", volume_id=old, force=True), size=2)
    running.revoke()

    lab.control("start a")
    lab.admin("wait in-sync --timeout 120s")
    # os-brick keeps no path that it could not make at first. A hard reboot or a migration connects again.
    hosts[1].calls.connect(disk.data)
    eventually("the host has paths to site a", lambda: hosts[1].calls.paths(disk.device) == 4)
    lab.control("kill b")
    assert disk.read(0) == "born at site b"
    disk = cinder.attach(clone, hosts[1])
    assert [disk.read(0), disk.read(1)] == ["mirrored", "at site b"]
