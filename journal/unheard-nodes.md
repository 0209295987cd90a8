# A node that has not been heard is never spare

**Problem.** `node check` and `node remove` judged a silent node by the catalog, the witnesses, the gateways and the other nodes. Each of those can be old or empty, and five bugs were each one more way for that to happen:
[L17](bugs/L17-only-current-copy-removed.md), [the empty witness](bugs/new-empty-witness-clears-a-node.md), and three about a former survivor. Two tests were expected to fail.

**Decision.** Only the node can say what its disk holds, so both commands refuse a node that this manager has not heard. A copy that the node reports on a timeline from before a promotion counts as left out, whatever the catalog says.
The diverged data of a promoted group is not complete while any node is unheard. The rules for when the others' word was enough are gone.

| Option | Why not |
|---|---|
| `node check` reads the folder | It would have to run on the node's machine and repeat recovery. Starting the node does the same. |
| Save in the catalog that a node was spare | An old catalog is the fault in question. |

**Test.** The two expected failures now pass. `a_replaced_survivor_that_the_catalog_has_forgotten_is_kept_and_awaited` covers the former survivor, unheard and heard.
Two tests ended by letting an unheard node go. They now have it report once first.

**Cost.** If the manager restarts, or another takes over, after a node has died, that node needs `--accept-data-loss` to be removed, or a start on another disk.
