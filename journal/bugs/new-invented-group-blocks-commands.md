# A group that one node invents could stall the manager, and still blocks some commands

**How it showed.** In an independent review, one node's call reported 5,000 invented groups of 1,024 members. Each `status` then held the manager's lock for 5 s. And with one invented group, no volume could be
created in any group.

**Cause.** Since [L6](L6-forgotten-groups.md) the manager describes the groups that its catalog lacks, in time that is quadratic in their copies. While there is one, it gives out no name, takes no backup and drains none of
that group's nodes.

**Fix.** The manager refuses a node's or a witness's report if the squares of the copies of its large unlisted groups add up to more than 2^26.

A thief could also prevent its own removal, since every check of `node remove` rests on what the node reports. `--accept-data-loss --stolen` skips them all, and what a removed node has reported blocks nothing.

A volume that the thief has put into honest members' logs outlasts its removal, and must be adopted and deleted. That fails if another group claims the same id, since hosts could be sent to the wrong data.
`catalog adopt --ignore-contested` records in the group that it stays unlisted. Nothing is ordered, so nothing can be erased. If it was genuine, a gateway that knows its name still protects that, and a later adoption or restore takes it in.
`group delete` erases an ignored volume if the catalog has it in another group under a name that is not its id, which a false claim never gets, and no gateway has it in this one.

A group that the thief has told a witness of, with members that do not exist, looks like one whose nodes the catalog has forgotten too. It blocked new volumes until that witness was emptied.
`--ignore-contested` now marks such a group in the catalog, unless a node or a gateway has it, or one of its members is a known node that has yet to report. The mark only ends that wait. It is not in a backup, so the command must be repeated after a restore.

**Test.** `a_node_can_make_up_only_so_many_large_groups` in `crates/roles/manager/tests/manager/hostile.rs`. Beside it are `a_node_that_invents_a_group_can_be_removed_and_then_blocks_nothing`, `a_volume_that_a_thief_has_put_into_a_second_group_can_be_ignored`, `a_genuine_volume_that_was_ignored_keeps_its_name_and_can_still_be_adopted`, `a_group_is_deleted_with_the_planted_volume_that_was_ignored`, `a_group_is_not_deleted_with_a_genuine_volume_that_was_ignored`, `a_group_that_a_removed_thief_has_told_a_witness_of_can_be_ignored`, and a `known_issue_` test of what remains.

**Cost.** A node with copies of more than 64 groups of 1,024 copies, or 16,384 groups of 64, is not heard by a manager that has lost them until a backup is restored. Neither is a witness of that many.
`catalog adopt` and `node remove` have one more flag each. If the latter is given for the wrong node, `node add` brings that back with its disk untouched.

**What remains.** The commands stay blocked until the operator removes the thief. The manager hears the same in these two histories:
1. A thief invents a key and a group with one volume, and reports its own copy.
2. The group is genuine, the catalog has gone back to before its creation, and the disks of its other copies and of the witness have been lost.

In the second, a new volume could take the name of one that holds data, and a backup would replace a better one. So the manager refuses in both. A manager's signature of each group would not be enough, because a member can block the same commands
with a volume that it invents in a genuine group, and can put that volume into the honest members' logs. Each volume would need a signature, renewed with each new authority, and a genuine volume whose signature had lapsed would lose its name to a new one.
That would risk a wrong answer to end a refusal, so it has not been built. The refusal names the group, and `group show` names its nodes. I/O and failover go on.

An ignored volume keeps its space until its group is deleted. That is still refused if the rightful group is no longer listed, or has the volume only under its id, since either claim may then be the genuine one.

**Review.** An independent review did the same with a witness's credential, which the bound did not cover. With one node unheard, 3,000 invented groups kept `status` from answering for 15 s.
The bound now holds for witnesses too, and `a_witness_can_make_up_only_so_many_large_groups` tests it. Nobody else has reviewed that change.
The removal was also run against a serving node under load: no write failed, and its copy was rebuilt.
At first `--accept-data-loss` alone skipped every check. A second review found that this brought [L17](L17-only-current-copy-removed.md) back: errors advise that flag for a disk that is gone, and it then removed, without a word,
a node that was serving a group's only current copy. So a running node needs `--stolen` too, which a third review has read. See `accepting_the_loss_of_a_disk_does_not_remove_a_node_that_serves_the_only_current_copy`.
The third found that a removed thief's last report still blocked new volumes until the manager restarted, if it named members that do not exist. A removal now drops the node's report: `the_members_that_a_removed_thief_has_invented_block_nothing`.
