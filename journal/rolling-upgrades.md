# Rolling upgrades

0.3 had separate numbers for the wire, each path of the sync, folders, etcd and backups, and each accepted only its own. So every upgrade was a stop.

## One number and one rule
Nothing of a version is sent or stored until it is in force, and formats change only by variants at the ends of enums. Old bytes then mean the same to a new build, so it needs no second encoder or decoder.

| Not chosen | Why not |
|---|---|
| Use what each connection has agreed | An entry passes through several members and into their journals. One of them may go back a minute later. |
| Convert each message to the peer's version | Two conversions for every change, on the write path. |
| An encoding that skips unknown fields | An old member would skip a field and reach another verdict, in silence. |
| The version in each group's layout | Layouts come from a catalog that may be old. Gateways and witnesses would still need another way. |
| Two phases: mark every folder, then switch | A node with an old disk still gets new entries before it hears the manager. |

Instead a node looks at each record before it journals it, and holds it until the folder is marked. `Version::needed_by` walks any value with serde, so a new variant needs one line in a table.
It runs only while the folder's mark is behind the build. Its cost was not measured.

The mark is an empty file. The folder's own marker was the first idea, but its number seeds checksums, and writing it needs a free block.

## What was surprising
- An acceptor of 0.3 closes the connection without a word, as a process that has died does. Naming a protocol in TLS, which 0.3 ignores, tells them apart.
- An empty catalog cannot tell a new deployment from a lost catalog in mid-upgrade, and must not finalise the second. The folders' marks decide.
- Asking for two marks was too strict. With one surviving disk the manager fell back to 17, and refused the deployment's own backup.
- The manager knew its nodes and gateways, but forgot witnesses at a restart and never knew the other managers. So the catalog has a roster.

A stolen node's credential can make its partners log the next version early, if their build knows it. They then refuse older builds. That was accepted, since it is possible only during an upgrade.

## Testing without an old build
A recorded binary goes stale with each unreleased change, and building a commit needs history and minutes. So CI holds the build back by one version. It then says that it is older, and refuses the later messages, records and folders.
That cannot see a change with no version. Frozen schemas see those in formats, and `checks/upgrades/across-builds` those that its load reaches.

Version 18 adds an entry, a message and a variant of the log's state, none of which `b8ee25e6` can decode. All runs used the dev profile on a busy machine, with four QEMU clients at depth 1.

| Run | Writes, each followed by a read | Errors | Longest wait |
|---|---|---|---|
| `b8ee25e6` to `9205fac7`, back, and up again | 19,987 | 0 | 1.8 s |
| The same builds, with faults | 20,449 | 0 | 1.8 s |
| Held back, on etcd, calm | 29,804 | 0 | 1.9 s |
| Held back, on etcd, with faults | 19,883 | 0 | 1.8 s |

A real 0.3 (`7fd818fd`) made three groups with 144 MiB of random data, wrote more during a cut, and lost power at one site. `9205fac7` then read the same bytes at both sites, with either catalog.

In the simulator both builds are the same code. It checks that no message or record needs more than is in force, and that every log switches, even if one site never hears the manager. It does not run the hello, the marks or the manager. With `--upgrade`, none of 3,000 seeds failed, nor of 500 with `--lanes 8`.
