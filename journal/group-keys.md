# A node proves with a key that a group concerns it

**Problem.** The witness and the manager believed any node about any group. One forged note, "this configuration is in
force", sent with the credential of a node that had never held the group, made the witness tell the real members that they
were out. They recorded that durably, and not even a promotion helped. One forged report made the manager give the sender a
seat, and so the group's data. Both were reproduced on a lab. Reading the code showed two relatives: a report with the highest
possible term keeps the witness from ever finishing a term, and a node could list given-up extents for any group.

The difficulty is that both receivers must be able to learn from nodes that they have never heard of. A witness may start with
an old or empty disk while the manager is down, and the manager may run on an old catalog.

**Options.**
- *Believe only the nodes that the known configuration names.* A witness with an empty disk knows none, so the first speaker
  wins. A witness with an old disk ignores a survivor that joined later, which costs a failover that works today. Copies that
  are joining or leaving are not in the configuration either, and each would need an exception.
- *The manager tells the witness who has a seat.* Then a new witness needs the manager before it can decide anything, and the
  manager still has no way to judge a node that its old catalog does not list.
- *The manager signs each seat.* It is sound, but a signature takes in the order of 100 µs to check, which is 40 s for the four
  copies of 100,000 groups when a witness restarts. Signatures would also have to outlive the renewal of the manager's
  certificate and the replacement of the authority.
- *Each group has a secret key, and its id is a hash of the key.* **Chosen.** The key is in the layout, which the manager sends
  only to nodes that have or have had a seat. A node shows the key with each report. The receiver hashes 16 bytes and compares,
  so it needs no disk, no manager and no earlier word of the group. The membership rules do not change at all.

None of the other three was built, and their figures are estimates.

**Where it is checked.** `net` checks a note's key where it already checks a gateway's site against its certificate, and drops
the connection if the key is wrong. So `protocol` has no cryptography, and the simulator does not see this rule: the tests that
attack it run real processes. The manager ignores a status that has the wrong key. A node keeps the key beside its given-up
extents, because it may have to report those after it has dropped its copy. A backup of the catalog holds the keys, so a
viewer may no longer take one.

Nodes and gateways needed no change. A node takes notes about a group only from the copies that its configuration or layout
names, and a gateway only from the seats in its directory.

**What it does not stop.** A node that has a seat is trusted with the group, and can destroy it. The key never changes, so a
node that once had a seat can keep the key; the remedy is to remove the node. A group's id has 64 bits, so finding a key for a
chosen group takes about 2^64 hashes, and for any one of 100,000 groups about 2^47. A node's credential is needed as well.
Wider ids would close that, and would add 8 bytes to every message.

**Since then.** An id [has 128 bits](bugs/X9-suspected-holes.md), so no key can be found by search.
