# `join` gave two parties one name

**How it showed.** An independent test of the guards joined a gateway under the name in a host's certificate, and its clients read that host's volumes. It also joined two machines under one name.

**Cause.** The manager knew only the names of nodes and gateways that had called.

**Fix.** It also refuses a name for which `twinsite certificates` has left a file beside the authority. It cannot go by attachments, since a gateway may be attached before it joins.

**Test.** `a_mistake_in_joining_is_named_and_a_token_can_do_nothing_else`.

## Two machines
**Fix.** The manager records each name as it signs it, in a file beside the authority, which outlasts the catalog. `twinsite certificates` goes by that too.
`join` checks its address and its folders first, and keeps what has been signed if a later process fails, so that a mistake does not use up a name.

**Cost.** A join whose answer is lost needs another name, or that file deleted, as its error says. Each manager has its own files, so a change of manager between two joins, before the first machine has started, still lets both in.

**Test.** `a_machine_that_joins_again_keeps_its_place_and_leaves_out_its_removed_nodes`.
