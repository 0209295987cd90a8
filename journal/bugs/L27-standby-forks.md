# L27: A standby witness and one old or empty disk could fork a group

**How it showed.** A random walk of the model, which was marked as ignored, found two active configurations. On real processes both sites then acknowledged writes in the same 5 s. An empty disk did it as well as an old one.

**Cause.** A witness made an inherited proposal active and left no record of that at its members, so the proposal's author could still void it on the word of one node that had been rolled back. A standby also relied on
promises that a member had made and then forgotten.

**Fix.** A proposal names the incarnation of each member, and no other may accept it. A witness that inherits a proposal has its members accept it again in its own term. A term that may have a rival checks its promises a second time.
[two-faults.md](../two-faults.md#a-standby-witness-and-one-old-disk) has each history and the argument. This is ported from `64be1f4`.

**Test.** The walks `a_node_has_an_old_disk_and_there_is_a_standby`, which is no longer ignored, `a_node_has_an_empty_disk_and_there_is_a_standby` and `one_of_a_pair_returns_with_an_old_disk_and_there_is_a_standby`.
Eight histories in the model's `counterexamples` each fork with one planted bug.

**Cost.** An inheritance takes one more round trip and one sync, and so does a standby's takeover. A member that dies within that round holds up the term until it returns. Reports, announcements, configurations and a node's durable state have new fields.

**What remains.** The model leaves out the rollback of a configuration's only member while a witness has never heard of that configuration. That is L24.

**Review.** An independent review read the rules, reran the script, and ran the model's walks with fresh seeds. It found nothing.
