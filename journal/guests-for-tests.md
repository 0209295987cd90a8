# Real programs run in a guest that is unpacked, not installed

## The problem
The tests need QEMU, a kernel with ext4 and NBD, PostgreSQL and systemd, on any Debian machine, with no service started.

## Options
Only the last was built.

- **Install the packages.** Tried first, and apt refused: the machine had `qemu-utils` from backports, which breaks the
  release's own `qemu-system`. Installing PostgreSQL also starts a server, and a kernel changes what the machine boots.
- **nbdfuse and loop devices** for PostgreSQL. It would be faster, but needs root, and a failed test leaves mounts behind.
  A site's power loss would also have to drop this machine's page cache, whereas killing QEMU does that exactly.
- **Unpack the packages with all their dependencies into a folder (chosen).** That is 160 MB to fetch and took 27 s, once.
  QEMU and pgbench run from there with its libraries, and the same folder is the guest's root.

pgbench runs outside the guest, so that its log of confirmed transactions outlives it. The options for the disk are read
from `docs/attaching.md`. The package is installed in such a guest too, since `systemd-analyze` can say that a unit is
confined (1.4 out of 10 for each), but not that it still works.

The four tests of volumes took 125 s side by side with the image to build, and 199 s one after another on two cores.
With the package, the documents, rotation and the witness, they took 457 s as `nobody`, on two cores shared with other work.

## Can they fail?
Each of these was done once, by hand, and failed its test.

| Change | What happened |
|---|---|
| `synchronous_commit=off` | 6 of 746 confirmed transactions were missing. |
| `fsync=off` | PostgreSQL did not start. |
| `reconnect-delay=0` | The guest did not get through its gateway's restart. |
| No `werror=stop` | The guest's writes got I/O errors when its site lost. |
| A gateway restarts under `nbd-client -persist` | I/O errors. So the documentation does not offer that flag. |

## What rehearsing the runbook found
A witness could not be moved to a new address without restarting the nodes, and nothing showed when a new one was able to
arbitrate. Nodes now read its address again while it is silent, and there is `twinsite wait witness`.
