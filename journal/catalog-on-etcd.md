# One active manager, and a log in etcd

**Problem.** The embedded catalog goes with the witness's site, and `status` and `promote` go with it.
With a manager in each site there are three planners, and placement and repair plan from the whole state.

**How managers share.** Only the last of these was built.
- *All active, with a compare-and-swap for each group.* Every node would report three times. Two plans
  that touch different groups would both pass, and could fill the same node.
- *All active, with one swap on the whole catalog.* That is safe, but each hears different nodes, and
  they would undo one another's repairs across a cut.
- *One active.* A key with a 4 s lease names it. Every write demands that key and the head that this
  manager last wrote, so no clock bears on safety, and the manager's code is the same on both catalogs.

The one in the witness's site is preferred, because it hears both sides of a split. A manager that loses
etcd stays on as a **caretaker** until it learns of a successor. It answers from memory and can promote,
since that is the witness's decision and edits nothing. Stepping down would have been simpler, but a site
and one more member are enough to take etcd down, and that is just when `promote` is wanted.

**How records are kept.** Not as a key each: etcd takes 128 operations and 1.5 MiB in a transaction, and
an import is thousands of edits that must all be made or none. Edits are appended to a log in chunks of
512 KiB, and moving the head commits them. The log is rewritten once it is twice as long as the records.

**The client** is a handful of calls to etcd's JSON gateway, over the HTTP client that was there already.
`etcd-client` would have added gRPC, and `protoc` to every build. Without watches, managers ask four times
a second.

**Figures**, in seconds, for 12,000 volumes in 600 groups on four nodes. The runs alternated, in memory,
with the tests' build, on a machine that was heavily loaded.

| | Embedded | etcd |
|---|---|---|
| `lab up` | 2.2, 0.4, 0.6 | 2.4, 1.3, 1.8 |
| Import | 1.2, 0.4, 1.4 | 1.3, 1.2, 1.7 |
| `volume create` | 0.11, 0.10, 0.11 | 0.25, 0.12, 0.23 |
| `status` just after a data site is killed | not measured | 0.04, 0.06, 0.08 |
| `status` just after the witness's site is killed | never | 7.5, 7.3, 6.9 |

**What failed.**
- Tombstones were thought to make an old catalog harmless, but that was before copies could move. With a
  catalog from before a drain, the test's host got an `EIO`: its gateway had been sent back to nodes that
  said they were closed. Listings now carry a revision.
- By reading, the same catalog would also have moved every copy back. A member that the catalog has never
  heard of now takes the seat that it once replaced.
- It also gave a name that had been used again back to the deleted volume, which hid the live one. Gateways
  now keep tombstones too.
- The first election checked the head only when the term changed. An etcd that has been emptied can give out
  the same terms again, so it is now checked at every tick.
- Two wiped members of etcd 3.4 that rejoin together never start. Each asks the other for its version,
  with no timeout, before it serves. The lab now refuses calls to a member that has no log yet.
- etcd has one URL for each member, but the lab's link tells callers apart by the address that they dial.
  Each member therefore gets a proxy of its own, which picks the route.

## The lease is renewed through every member
A test cut site a from the witness's site, and its next command failed with "this manager is no longer the active one". The logs do not say where etcd's leader was, but if it was in site a, the manager's own member had lost it and a's two were out of reach.
Trying those three in turn takes 3.75 s of a lease of 4 s. One thread for each member now renews the lease, and after a failure the other calls go to a member that has just answered.
A command that meets a real change of manager still fails, and says to try again.
