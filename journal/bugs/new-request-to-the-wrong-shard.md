# A gateway with old placements sent a shard's requests to a copy of another shard

**How it showed.** An independent review moved a shard off a node, and then gave that node a copy of another shard of the same group. A gateway that had not heard of this from the manager failed a valid write, although the shard's other copies were within its reach.

**Cause.** A route did not say which shard it was for. The gateway took the node's open route for that of the shard which used to be there. The node does not have that shard's volumes, so it answered that the requests were out of range.

**Fix.** A route names the shard of the node's copy. The gateway counts a route to another shard as closed.

**Test.** `a_node_that_now_has_another_shard_gets_no_requests_for_its_former_one`, in `crates/protocol/tests/histories/old_placements.rs`.

**Cost.** A route has one more field.

**What remains.** A gateway that knows of none of a shard's present copies serves it only once it has heard from the manager.
`known_issue_a_gateway_without_the_manager_loses_a_shard_whose_copies_have_all_moved` shows it. The nodes would have to tell gateways of new placements, which has not been tried.

**Review.** An independent review only read the change. It followed a gateway whose placements are older or newer than the node's, and a shard that returns to a node, and found no route that stays wrongly open or closed.
