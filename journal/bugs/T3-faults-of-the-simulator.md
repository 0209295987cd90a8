# T3: Five seeds failed through faults of the simulator, and any change could bring one like them into CI

**How it showed.** Every change reshuffles the seeds, and about one seed in 300,000 failed on `74beba3`. CI runs about 8,000, so an estimated 2 to 3% of changes
met a failure. Some failures were bugs of the product, and have their own files: H11, H12 and L2. These five were not.

| Seed on `74beba3` | What the checker said | **Cause.** | **Fix.** |
|---|---|---|---|
| 8415041892, 8205036495 | A site that lost would not be held. | The witness rightly proposed a clean handover. The proposal was delayed until the node had restarted and served, and the checker had by then forgotten its departure. | The excuse is judged when the change is proposed, as it already was for a full disk. |
| 8409028015 | An error after convergence. | Two nodes were still full when the run was declared converged, so `NoSpace` was true. | A run has not converged while a node is full. |
| 8412014795 | An error after convergence. | One calamity emptied a member and damaged the same block at the other three, so no copy had it. | A member that the calamity emptied counts with those that it damaged. |
| 9283000293, `crossed-shards` | No convergence. | A promotion was accepted, its disks were emptied, and it became active after the storm. The simulated operator took the group for rescued. | Only a promotion that was proposed after the last harm counts as the rescue. |

**Test.** Each seed failed on `74beba3`, and passed with these changes alone. Later changes of the protocol reshuffle the seeds, so none is kept as a test.
The simulator still catches every planted bug.

**Cost.** None. The product did not change.
