# A host connects while its site does not serve

**Problem.** To end [L20](bugs/L20-old-size.md), 0.4 at first let only the shard name a size, and so refused every handshake at a site that did not serve. 0.3 had accepted it, failed its requests, and served the same connection afterwards.
Scripts rely on that, and the kernel's client does not try again.

| Who names the size | For | Against |
|---|---|---|
| The gateway's memory of the shard's last word | It needs nobody, even at an isolated site. | One cut and one growth make `qemu-img info` print the old size. The gateway cannot tell that growth from a later one, so it must then fail a connection that was told the truth, or serve a backup that is too short. |
| The directory, with the manager's last word, as in 0.3 | No new message. | That word is up to 1 s old, which was row 20. To wait for the next long poll [took 0.8 s](bugs/new-slow-handshakes-during-an-outage.md). |
| The manager, asked by a call of its own. **Chosen.** | One round trip and no clock. The size was true during the handshake, so a later growth harms nothing. | No handshake without the manager, as in 0.3. |

Row 19 was a catalog that had gone back. So the manager answers only if it has heard the shard serve since it started, or has heard one of its members. In the second case, or if it has lost the catalog,
it says that it is not sure, and the connection is never served if the shard turns out larger. An old size now needs the witness to be unheard too, which is the fourth fault.

**The connection has no token** until one of its requests reaches the shard. Each kind of host needed one thing so that a late token gives it no more than a timely one.

| Host | The danger | The rule |
|---|---|---|
| Anonymous | Its handshake no longer shows that it was there after the stamp. | It passes a probe before its first write. |
| A claimed grant | A connection that its host has left could get the newer path. | A grant's connections ask in the order of their handshakes, whichever has the request. |
| A process with a grant | None: its grant has its age. | |
| A new process | Its grant is newer than that of the guest that has replaced it. | The manager also names the last entry that it knows to have ended a grant. The process's record keeps that, and the log refuses it after any later takeover, detachment or promotion. |

To treat the new process as one from 0.3 would have needed no entry from the manager, but it could never have written a volume that once had a holder. The manager's entry may be a report old, so a process that connects within
0.4 s of a takeover, and then loses the shard, is refused although it is the newer. Hosts with grants therefore wait until the shard has failed them, and only anonymous ones ask the manager after 0.5 s.

**Checked** by four scenarios of the log's model, with a planted bug, by the simulator, in which the manager answers 7 times of 10, and by `hosts/tests/outages.rs` and `fences/outages.rs`.

**Cost.** Nothing while the shard serves. A late process takes one more entry of the log. Twelve handshakes at a fenced site took 11 to 33 ms, and the first 85, on a busy machine with the manager 10 ms away.
The stampedes of the audit make thousands of those in turn, and `stampede_600_groups` took 378 s.

**A group that serves only reads** was listed as refusing processes, with no test. It holds back only hosts' writes, and not changes of fences, so the entry was wrong. `end_to_end/crossed.rs` now shows that.
