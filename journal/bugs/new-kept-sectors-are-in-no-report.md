# Sectors that a node keeps are in no report, and cannot be given up

**How it showed.** An independent tester of the store found two gaps in 0dd8acf8, on real processes. A former survivor was admitted while it [kept blocks that it could not read](L4-passing-read-error.md).
1. `group diverged` called the data complete, although the export lacked those blocks. One was saved later, and `--discard` erased it, although it was in no export. With the node stopped, `node check` passed, although its disk had the only copy of the other.
2. The node later lost its place in the group. It never dropped its former copy, so it could not take a new one when its successor died. The group stayed on one site, and nothing said why.

**Cause.** Only the node knew what it kept, and only a successful read released it.

**Fix.** A copy reports the bytes that it has yet to save. While a node's latest report has any, however old that report is:
- The diverged data is not complete. The listing and the export name the node, and `--discard` is refused unless the node has no room to save more.
- `node check` refuses the node, and so does `node remove` without `--accept-data-loss`. The catalog records it as a keeper of diverged data, so a new manager refuses it too.
- The group has a warning, which names the node and the command below. Of a former copy it also says that the node takes no new one.

`group diverged G --give-up-unsaved` has the nodes release those sectors. The order covers only the sets that the node had reported. It is apart from `--discard`, so that nothing saved since an export is erased with them.

**Tests.** In `lost_sectors`, `a_copy_reports_what_it_keeps_until_that_has_been_saved` and `a_former_copy_is_dropped_once_the_operator_gives_up_what_it_keeps`.
In the manager, `diverged_data_is_incomplete_until_unsaved_sectors_are_given_up` and `a_stopped_node_with_unsaved_sectors_is_not_spare`.

**Cost.** A copy's report and the listing each have a new field. There is a new order, and a new call in the API. A bad sector now holds up `--discard` until the operator gives it up.

**What remains.** A site whose only free node has such a former copy is not rebuilt until the disk is mended or the operator gives the sectors up.

**Review.** An independent tester ran 14 labs against this, with no wrong answer. It found that [a replaced survivor is not covered](new-unreadable-sector-bars-a-replaced-survivor.md).
It also found that `--give-up-unsaved` made no last try, so it gave up sectors that had become readable within the last 320 s. Both are fixed.

**The last try.** A node now gives a sector up only when a read that began after the order has failed, and saves what that read gets. That takes 2 s for each read that fails, so with many sets the command can end before the node does.
`sectors_that_have_become_readable_are_saved_although_the_operator_gives_them_up` and `a_read_that_began_before_the_order_is_not_the_last_try` test it.

## A discard erased what no export had
**Problem.** Nobody knew what had been exported. A sector that was saved after the export went with the next `--discard`.

**Fix.** Once its files are durable, an export passes its listing back. That names each node's revision. A node that is still at that revision marks its sets with an empty file, and removes the mark durably before it adds to a set.
The manager refuses a discard while any set has no mark. The discard names the revision of that same report, so nothing can be saved in between.

| Where the export is remembered | Why not |
|---|---|
| In the export's folder, which `--discard` would name | Every script that exports and then discards would have to change. |
| In the manager's memory | A restart would ask for terabytes to be exported again, and teach operators to override the refusal. |
| In the catalog | A restored catalog could vouch for a later set of the same name. |

**Test.** `a_set_counts_as_exported_through_restarts_until_more_is_saved`, and the end-to-end test of a promotion.

**Cost.** A discard without an export needs `--accept-data-loss`. A node that restarts during an export has a new revision, so that export does not count. There is a new order, and two new calls in the API.
