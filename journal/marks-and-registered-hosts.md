# Marks, registered hosts and reservations in the log

## The problem
An NVMe host has several paths at once, retries on another without a word, and reconnects by itself. The log admitted one path of a grant at a time, and took every new connection for a client that somebody had started.
Against a stand-in, Linux lost a later write to a delayed one nine times in nine.

## Late writes
A gateway fixes a write's mark, a committed index, before it asks for the data. The log refuses the write if another path of that host has written its sectors above the mark, and the host sends it again.

| Choice | Options | Why |
|---|---|---|
| Whose index is the mark | The lane's newest, or **the path's own** | A lane may have heard an index of an era that a promotion has given up, which would lie too high. A path's answers are all of its own era. The price is one bounce for the first write of a path that has been idle. |
| What is forgotten | An index for each path, or **the last two paths' uses** | Only the newest use by any *other* path matters, so two entries are exact, however many paths there have been. |
| When writes are listed | Always, or **for 512 parts after another path was used or refused** | A host that keeps to one path costs two entries. All but four also go after about 16,000 entries of the log, or a thousand idle lists would overfill the message that seals a resync. |
| A window of 64 parts for each path | **None** | A write overruns the list only because 512 others have landed, so the host always makes progress. |
| After a bounce, ask for the committed index before each write | **Not built** | A description takes a lease check, which is the round trip that the bounce costs. So round-robin on one block at depth 1 still takes two round trips a write. |
| A write that has waited in the router | Ask the host, always bounce, or **bounce if its path has been silent for 1 s** | Asking takes up to half a keep-alive. To bounce always would never end under an overload. On a shared volume a silent host is [now asked](repeats-of-registered-hosts.md). |

`log/fence/tests/paths.rs` tries every history of four writes on three paths against the real log, with a list of two. The simulator's family `paths` adds stamps, promotions, rollbacks and writes that cross on the link.
A host's write is never a cover, and needed no further rule to go beneath one.

The simulator found one bug, in 1 of 2,000 seeds: a member that had yet to apply a host's first path refused its read as detached. A read now waits for that entry.

A retry was a new write at first, so it could undo another host's. It is now [recognised](repeats-of-registered-hosts.md).

## One grant for each attachment
| Way to keep a host out after a promotion | Verdict |
|---|---|
| The log remembers which attachments have had a grant | Not enough, since the promoted log may never have heard of the host. It does suffice for a rollback. |
| The manager raises an epoch in the policy | That must reach the log before it serves, and a promotion needs no manager to be complete. |
| **The attachment stores the era in which it was made** | Taken. A manager that knows an old era only makes an attachment that is refused. |

An attachment has a serial beside its epoch, because a renaming gives every host a new epoch, and would have revived one that was fenced.
To attach a host again keeps its grant if that can write. Otherwise each gateway's paths would fail until it had heard of the new serial.

For the seats a host is a process with a lock that never leaves, so the existing rules decide between it and NBD's clients. Its first use is its first path, since Linux reads a disk as soon as it appears.
So a standby that was attached while another wrote must be attached again. To let it take over would trust whatever it has mounted meanwhile. There is no `claim --host`.

## Splits
A host's own site counts, and not its gateway's. A roll call after a site's loss goes to the host's newest path at each gateway, which answers once the host sends anything more, so an idle host shows by a keep-alive that it has kept a path.
For that a host gets its seat on a shared volume when it connects, and not at its first write. A path that has lapsed waits 5 s for such an answer before the host counts as cut off.
A path that had lapsed in one split, and stood idle, never counted again, so a later loss of the host's own site fenced the host. The audit's first run over NVMe found that. The gateway now opens such a path anew (`HostEffect::Lapsed`).
Dating the old path by a description would have saved the log entry. But a description may lag the entry that names a loss, and an entry that opens a path cannot.
Under `--resume manual` the node refuses new paths of a held site's hosts.

## Reservations
They are changes of fences, and need the seat as a write does. A conflict is stored as the request's verdict, since it passes, and a gateway's duplicate could otherwise land after its error.

An abort sets a floor for the victim's marks. That alone would fail the first new write on each idle path once the victim has registered again, and the log cannot tell that write from an aborted one.
So the abort makes a roll call, and a path that is called asks for a newer mark before its next write. A change of reservations always asks first, since Linux does not retry those commands.

In the simulator the hosts keep replacing their keys, by paths that they give up, and every report must have the last key that was acknowledged. Who may read and write is checked against the log alone.

Detaching a host leaves its reservation, or the hosts that it had preempted would write again. A release that leaves no host in any seat clears them, so that NBD's clients can get a volume back.
