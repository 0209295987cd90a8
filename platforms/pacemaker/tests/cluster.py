"""A deployment of the package on three machines, with a guest that Pacemaker runs as the manual says."""

import json
import time
from pathlib import Path

from machines import HERE, NAMES, Machine, address, eventually

EXAMPLES = "/usr/share/twinsite/pacemaker"
ADMIN = "twinsite --api w.example:7400 --credential /var/lib/twinsite/pki/admin.pem"
HYPERVISORS = ["a1", "b1"]

QEMU_CONF = """user = "root"
group = "root"
security_driver = "none"
stdio_handler = "file"
namespaces = []
cgroup_controllers = []
remember_owner = 0
dynamic_ownership = 0
"""

DISK = """<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{}'><host transport='unix' socket='/run/twinsite/nbd'/></source>
  <target dev='{}' bus='virtio'/></disk>"""

GUEST = f"""<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>db</name>
<uuid>6f1d5a52-0c1b-4e0e-9a55-3d1f4c7b8e21</uuid><memory unit='MiB'>512</memory>
<os><type arch='x86_64' machine='pc'>hvm</type><kernel>/shared/vmlinuz</kernel><initrd>/boot/guest-initrd</initrd>
  <cmdline>console=ttyS0 quiet panic=-1 no_timer_check next=/run/database</cmdline></os>
<features><acpi/></features>
<devices>
  <disk type='file'><driver type='raw'/><source file='/shared/root.img'/><target dev='vda' bus='virtio'/><readonly/></disk>
  {DISK.format("db-data", "vdb")}{DISK.format("db-wal", "vdc")}
  <serial type='file'><source path='/var/log/console.log' append='on'/></serial>
  <controller type='usb' model='none'/><memballoon model='none'/></devices>
<qemu:commandline>
  <qemu:arg value='-netdev'/><qemu:arg value='user,id=net,ipv6=off,restrict=on,hostfwd=tcp::5432-:5432'/>
  <qemu:arg value='-device'/><qemu:arg value='virtio-net-pci,netdev=net,addr=0x10,romfile='/></qemu:commandline>
</domain>"""

# The test guest's first program, changed to run `database`.
INITRD = """mkdir /tmp/initrd; cd /tmp/initrd; cat >database; chmod +x database; b=/shared/root/usr/bin/busybox
$b cpio -i init </shared/initrd; sed -i 's|^exec switch_root|cp /database /root/run\\n&|' init
{ cat /shared/initrd; head -c $((512 - $(stat -c %s /shared/initrd) % 512)) /dev/zero; ls | $b cpio -o -H newc; } >/boot/guest-initrd"""


def corosync_conf(names: list[str], quorum: str) -> str:
    nodes = "".join(f"node {{\nname: {it}\nnodeid: {n}\nring0_addr: {address(it)}\n}}\n" for n, it in enumerate(names, 1))
    return f"""totem {{\nversion: 2\ncluster_name: guests\ncrypto_cipher: none\ncrypto_hash: none\n}}
system {{\nsched_rr: no\nmove_to_root_cgroup: no\n}}
logging {{\nto_stderr: yes\nto_syslog: no\ntimestamp: on\n}}
nodelist {{\n{nodes}}}
{quorum}"""


class Cluster:
    def __init__(self, folder: Path, layers: str, guest_image: Path) -> None:
        self.machines = {name: Machine(folder, name, layers, guest_image) for name in NAMES}
        self.third = self.machines["w"]
        self.hypervisors = [self.machines[it] for it in HYPERVISORS]

    def admin(self, words: str) -> dict:
        return json.loads(self.third.run(f"{ADMIN} {words} --json"))

    def deploy(self, prefer: str) -> None:
        token = max(self.third.run("twinsite init --address w.example").split(), key=len)
        for role in "manager", "witness":
            self.third.start(role, f"twinsite {role} --config /etc/twinsite/{role}.toml")
        eventually("the manager answers", lambda: self.third.run(f"{ADMIN} status", check=False))
        for machine in self.hypervisors:
            name = machine.name
            machine.run(f"twinsite join --site {name[0]} --address {name}.example --nodes 1 --gateway {token}")
            machine.run("cd /etc/twinsite; sed -i '1i poll = false\\nlanes = 1' node-1.toml gateway.toml")
            machine.run("sed -i '1i journal_bytes = 67108864' /etc/twinsite/node-1.toml")
            machine.start("node", "twinsite node --config /etc/twinsite/node-1.toml")
            machine.start("gateway", "twinsite gateway --config /etc/twinsite/gateway.toml")
            machine.write("/etc/libvirt/qemu.conf", QEMU_CONF)
            machine.write("/etc/libvirt/libvirtd.conf", 'auth_unix_rw = "none"\nauth_unix_ro = "none"\n')
            machine.write("/etc/twinsite/guests/db.xml", GUEST)
            machine.run(INITRD, (HERE / "database").read_text())
            machine.start("keeper", "twinsite libvirt-keeper")
            machine.start("libvirtd", "libvirtd")
        eventually("all are heard", self.hears_everybody)
        self.admin(f"group create db --prefer {prefer}")
        self.admin(f"hosts add hypervisors {' '.join(HYPERVISORS)}")
        self.admin("group attach db --hosts hypervisors")
        for volume in "db-data", "db-wal":
            self.admin(f"volume create {volume} --group db --size 1GiB")
        self.admin("credential issue cluster --role operator --groups 'db*' --out /tmp/cluster.pem")
        credential = self.third.run("cat /tmp/cluster.pem")
        for machine in self.machines.values():
            machine.write("/etc/twinsite/cluster.pem", credential)
            machine.run("chmod 600 /etc/twinsite/cluster.pem")

    def hears_everybody(self) -> bool:
        status = self.admin("status")
        return sum(it["reachable"] for role in ("nodes", "gateways", "witnesses") for it in status[role]) == 5

    def create_database(self) -> None:
        machine = self.hypervisors[0]
        eventually("libvirt answers", lambda: machine.run("virsh list", check=False))
        machine.run("virsh create /dev/fd/0", GUEST.replace("<cmdline>", "<cmdline>create "))
        eventually("the database has been made", lambda: not machine.run("virsh list --name").strip())

    def start_stretched(self) -> Machine:
        """The hypervisors are the cluster's nodes, and the third site breaks a tie. Returns one of them."""
        self.third.start("qnetd", "corosync-qnetd -f -s off")
        for machine in self.hypervisors:
            self.join_stretched(machine)
        return self.hypervisors[1]

    def join_stretched(self, machine: Machine) -> None:
        # The test's network is private.
        quorum = machine.run(f"cat {EXAMPLES}/quorum.conf").replace("tls: on", "tls: off")
        self.start_node(machine, corosync_conf(HYPERVISORS, quorum))
        machine.start("qdevice", "corosync-qdevice -f")

    def start_remote(self) -> Machine:
        """The cluster lies in the third site, and the hypervisors are its remote nodes. Returns its node."""
        for machine in self.machines.values():
            machine.write("/etc/pacemaker/authkey", "a key that only this test's machines have")
            machine.run("chown -R root:haclient /etc/pacemaker; chmod 750 /etc/pacemaker; chmod 640 /etc/pacemaker/*")
        for machine in self.hypervisors:
            machine.start("pacemaker", "pacemaker-remoted")
        self.start_node(self.third, corosync_conf(["w"], "quorum {\nprovider: corosync_votequorum\n}\n"))
        return self.third

    def start_node(self, machine: Machine, settings: str) -> None:
        machine.write("/etc/corosync/corosync.conf", settings)
        machine.start("corosync", "corosync -f")
        eventually("Corosync answers", lambda: "runtime" in machine.run("corosync-cmapctl", check=False))
        machine.start("pacemaker", "pacemakerd")

    def configure(self, node: Machine, examples: list[str], home: str) -> None:
        eventually("the cluster has a leader", lambda: "with quorum" in node.run("crm_mon -1", check=False))
        preference = f"<rsc_location id='db-at-home' rsc='db' node='{home}' score='10'/>"
        node.run("cibadmin --query >/tmp/cib.xml")
        for example in examples:
            node.run(f"CIB_file=/tmp/cib.xml cibadmin --modify --xml-file {EXAMPLES}/{example}.xml")
        node.run("CIB_file=/tmp/cib.xml cibadmin --create --scope constraints --xml-pipe", preference)
        node.run("crm_verify --xml-file /tmp/cib.xml; cibadmin --replace --scope configuration --xml-file /tmp/cib.xml")

    def qemu_began(self, host: str) -> float:
        """When libvirt last started the guest there."""
        lines = self.machines[host].run("grep 'starting up libvirt' /var/log/libvirt/qemu/db.log").splitlines()
        clock, _, fraction = lines[-1].partition("+")[0].partition(".")
        return time.mktime(time.strptime(clock, "%Y-%m-%d %H:%M:%S")) - time.timezone + float(f"0.{fraction}")
