# Grants: the log knows who writes

## The problem
0.3 [fenced writers](fencing-writers.md) by their connections. NBD does not say who connects or why, so the log guessed from how the last connection had ended, with a table of
up to 256 sessions for each volume. Sixteen of the 35 known losses were wrong guesses or had no fence at all, and so were four found later: a client that reconnects to another volume
of the same name, a write that outlives its detachment, a guest that runs through a promotion, and a takeover that comes after the new guest has read its journal.
In the recommended setup, a guest that was started twice lost 1,168 confirmed commits.

## The design
A writer has a name that outlives its connections. On a Unix socket the kernel supplies the process, and over TCP the export's name carries it.

**Every name is an index of the log.** A grant is the index of the entry that issued it, a path that of the entry that opened it, and an anonymous connection has the index that its handshake
was told. So each rule compares two numbers, and the log keeps nothing for a client until it takes a seat. A reader costs one entry and no state.

| Rule | State | Test |
|---|---|---|
| A newer grant's first write ends the older ones | The seat's floor | grant < floor |
| A grant has one path | The holder's path | path < that |
| A process that has missed a write may not take over | The seat's last write | its first use < that |
| A detachment is not undone by attaching again | An index for each detached name | grant < that |
| A holder ends anonymous writers for good | One index | handshake < that |
| A promotion that loses writes ends everything | None: the view has the era | era differs |

Only the detachment and the era apply to reads. The log cannot tell a replaced guest from a backup tool that started before the holder, and the tool must go on.

### What was left out of the first design
| Idea | Why not |
|---|---|
| A nonce in each grant | Attachments decide who may connect, and whoever may can claim. The era does the rest of its job. |
| The timeline in each grant | The promotion of a member that has every write would end every guest. The configuration has an era, which changes only if a promotion takes a stale, older or damaged image. It is random, since two witnesses may each count the same promotion. |
| The log records each process's first read | That is a table of readers, and when it is full a migration fails. The gateway puts the index into the process's runtime record instead. |
| The first write takes the seat | A write that has reserved its place would lie beneath the last writes of the holder that it fences. 0.3 did that in 7 of 10 takeovers from the far site. An entry of its own comes first, and a write carries no name. |
| A release that counts, as `volume unfence` did | One that is replayed or arrives late would fence the next guest. A release names the grants that it ends. |
| The manager keeps the holder, to repeat a takeover after a promotion | No grant survives such a promotion. |
| Seats skip the stamps | A host of a cluster recovers another seat's journal, and the dead host's late write could land on that. So everybody uses stamps on a shared volume. |

### The stray write
A process that writes without having read looks like the destination of a migration. But a migration's source is quiet by then. So a first write counts as a first use, and waits 1 s
while the holder is connected. The rule for missed writes then refuses it, for good, if the holder has written. The wait ends as soon as the holder leaves.
A longer wait would protect idler guests, but it is the stall of a migration whose source is left paused, and stalls should stay under 2 s.

### A repeat on a shared volume
Knowing the writer does not say whether its write is a [repeat](bugs/L32-resent-write.md). The log keeps the sectors and a digest of the last 128 writes of 16 grants, and marks those that another writer overwrites.
The same write by a newer path then gets an error, which is right for a repeat and for a new write alike. To acknowledge it unapplied would lose a lock word that is set again, and to fence the
whole grant would stop writes that are in no doubt. A path whose host has had every reply is forgotten.
At first every retry got the error too, so after a gateway's crash a guest could never again set a lock word that it had set before. Now each path gets it once, and the host's retry is a new write, as after any error.
The request's history keeps the refusal, or the gateway's own repeat would pass for that retry.

### An attachment that only a gateway knows
The log now refuses an attachment that follows a detachment which it lacks, as unavailable. Committing every attachment would have done the same, but no host could be attached during an outage.

### A gateway's runs
The history of a gateway's requests was reset whenever another run was heard, on the belief that runs never interleave. They do if a node's clock has stood still, and a resend was then applied twice.
Each run now has its own. The eight that were heard last are kept.

### Format 12
A journal or a tail from 0.3 has writes that other members have applied or refused, so a converted one must get the same verdict. That depends on the whole table of sessions. Accepting them all would land
a fenced write, and checking only the last takeover differs for a session that was closed or lost. So `log/format_12` keeps 0.3's rules, about 1,000 lines, for those entries alone.
The clients that they had fenced go into the policy, and write only with a claimed grant or from a new process, until a release.

## How it is checked
`log/fence/model.rs` runs seventeen scenarios of two or three actors against the real log in every order, with writes that land at any later step. It requires that no wrong host gets in, and that no rightful
one is refused. It has about 5 million states, and catches each of thirteen planted bugs. It leaves out stamps, the gateway and faults, which the simulator has.

It found one fault. An anonymous client that had connected and read under a holder could write after a release, with what it had read before. A release now ends those connections too.

An independent review on real processes found three more.
- The end of sharing forgot all writes, so that the running guest would not count as having missed its own. A guest that had been frozen and replaced could then take the volume. Only the last writer is now excused.
- A stray write did not wait for a busy anonymous guest. It now waits if the last write was anonymous.
- A process from before the upgrade got its first grant after a detachment, and wrote.

It also found two outages. A handshake ended its grant's older paths, so one `qemu-img info` by a guest's claimed name stopped that guest for good. The path now switches when it first writes.
That alone would let a held write of a connection that its host had given up take over, so the switch is refused if an older path has written since the handshake.
To close the old connection instead would have let two guests with one name take turns.
The other was that a lock word which is set again after a restart of the gateway was refused as a repeat until the guest restarted.

### A write that was left on the old connection
That refusal of the switch was itself an outage with one fault: a guest reconnected, a write that it had left landed first, and the new connection got `EIO` for good.

| Option | Why not |
|---|---|
| The newest writer always wins | A second guest with the same name reads its journal, the first commits, and the second overwrites that. |
| Count from the new connection's first read | QEMU sends its unanswered reads and writes again together, so the outage would stay. |
| Lift the refusal when the old connection ends | A second guest that was refused would take over, with old caches, whenever the first reconnects. |

A claimed grant has one gateway, which sees both connections. So a new handshake waits for the volume's running writes, and the older connections' next write waits for a probe of their host. A write that lands after the new path
has thus come from a host that was there after it, which is a second client. The log is unchanged. A tool that reads by a guest's name costs that guest one probe. A proxy that delivers the write and withholds the close still passes for a second client.

The tests had been loosened for the switch, and two are now stricter than that.

| Test | What it had lost | Now |
|---|---|---|
| The simulator's check of P10 | It ended the old connection only when the new one's first write was acknowledged, so an old write could have landed on that one, or just before it. | That write ends the old connection as from the new handshake, as at first. |
| The same | It excused the outage. | Only an old connection that its host still had open may shut the new one out, and guests now leave connections unnoticed. |
| `claiming.rs` | No write was held across a handshake. | One is. |
| The model | An old path may write until the new one asks for the seat. | Unchanged. That is the design, and the model still requires that the new path is then refused. It has no gateway, so it cannot see the probe. |

## Cost
- A process's handshake is an entry of the log, [unless its site does not serve](connecting-during-an-outage.md). Its first use takes one more round trip, and its first write another.
- Logging and applying a write, in the optimised test build and at the best of 30 rounds, took 250 ns for a holder and 272 ns for an anonymous client. The checks allocate nothing.
  On a shared volume the search for repeats raised that to 624 ns with two grants, and to 2.5 µs with 16.
- A guest is stopped by any promotion of a stale copy, even if the survivor had not written its volume.

## What remains
[The losses that need fewer than three faults](grants-remainders.md) has the attempts at most of these.

- An anonymous client that reconnects is a new client. Stamps are all that protect others from it.
- A process that is started on the socket of a guest that has no lock, and writes nothing for a second, takes its disk.
- The destination of an aborted migration takes over if it wakes and writes, unless it is killed or the volume is claimed. Without a handover, the source must also be idle.
- A process from before the upgrade that has not yet reconnected reaches a new volume of its deleted volume's name. That looks like a disk that is plugged in.
- A repeat is not noticed after 128 further requests of its grant, or once 256 other grants have written the volume.
