# The runs behind the promises, up to 0.3

[docs/promises.md](../docs/promises.md) states the promises.

The [latest runs of the simulator](simulator-checks.md#runs-after-the-last-fixes) were 840,000 fresh seeds on four commits, of which **ten failed**, and 81,000 on `e0ac0d05` after the fixes, of which none did. None lost a write or read wrong data; the journal gives the causes.
The last run of over a million seeds was on `2757b8d`, and the code has changed much since.

An independent audit of `2757b8d` made 121 runs and 1,054,703 requests under faults, and found no lost write, stale read or fenced write that landed. It objected to four runs.
In two, both sites of a crossed group wrote their own shards for up to 0.73 s after a cut. In two, a group waited for a promotion, as [listed](../docs/dev/availability.md#what-costs-availability), after a site was lost along with the witness.

## Measured stalls
The longest that any volume went without a write, where the target is 2 s. The figures are from [one run of each scenario](audit-results.md#results)
on a release build of `eb06d6f`, on 12 cores of a machine that was busy with other work. `twinsite-audit run BIN --strict-timing` repeats these.

| Fault | Scenarios | Stall |
|---|---|---|
| The link is cut, or a site cut off | `link_cut`, `partial_cut`, `site_isolation`, `manual_resume`, `events_name_winner_and_rule` | 0.88 to 1.05 s |
| The link is cut one way | `one_way_cut` | 1.41 s |
| A site is lost or frozen | `site_loss`, `long_pause`, `manager_down` | 0.97 to 1.04 s |
| A node is lost, with one copy a site or two | `node_power_loss`, `two_copies_lose_each_node` | 1.05 and 1.00 s |
| Splits with two copies, two shards or a standby | `two_copies_split`, `two_shards_move_together`, `standby_witness` | 1.38, 1.39 and 1.00 s |
| The witness or the other site's gateway is lost | `witness_down`, `gateway_restart` | 0.03 and 0.02 s |
| The link is cut under 12,000 volumes in 600 groups | `stampede_600_groups` | 1.04 s |
| The same in 12,000 groups, on one node a site | `stampede_12000_groups` | 1.28 s; see also [the journal](stampede.md) |
| A disk hangs, for which only the 10 s apply | `hung_disk` | 5.06 s |
| On separate machines: a cut, or a site loses power | [Apart](audit-results.md#on-separate-machines) | 0.90 to 1.04 s, and 1.16 s if cut one way |
| There, one of a site's three nodes loses power or is frozen | Apart | 1.33 to 1.39 s |

These are from the code of 0.3, built without link-time optimisation, on a machine with two runnable threads to a core. Each is the range of two runs.

| Fault | Scenarios | Stall |
|---|---|---|
| With two copies a site, the witness and a node are lost, in either order | `witness_then_node_lost`, `node_then_witness_lost` | 0.90 to 1.09 s |
| A node dies as the witness restarts | `witness_restarts_as_node_fails` | 0.89 to 0.99 s |
| A node restarts while the witness is down | `witness_down_node_restart` | 0.40 to 0.58 s |
| The two fail together, counted from the node's return | `witness_and_node_lost_node_returns` | 1.25 to 1.42 s |

`scripts/bench-fleet` measures 12,000 volumes of 800 TB in all, under a verified load. No request failed.

| Nodes a site, groups, copies a site | Import | `status` | Idle node, of a core | A node is killed | A node is restarted cleanly |
|---|---|---|---|---|---|
| Target | 60 s | 1 s | 2% | 2 s | 200 ms |
| 8, 600, 1 | 0.7 s | 0.01 s | 1.5% | 0.97 to 1.08 s | 61 to 123 ms |
| 8, 600, 2 | 1.0 s | 0.04 s | 1.8 to 1.9% | 0.94 to 1.19 s | 82 to 165 ms |
| 8, 600, 2, quiet | 0.6 s | 0.02 s | **2.2%** | 1.02 to 1.07 s | 52 to 57 ms |
| 8, 12,000, 2 | 3.1 s | 0.23 s | 1.8% | 1.15 to 1.51 s | 100 to 121 ms |
| 50, 600, 2 | 1.8 s | 0.08 s | 1.7% | 0.99 to 1.15 s | 53 to 65 ms |

The idle figures above are from before [a fifth of that time was saved](idle-wake-ups.md). With 8 nodes and two copies
a site, old and new side by side on a busy machine, an idle node went from 2.0% to 1.65% with 600 groups, and from 1.8% to 1.3%
with 12,000, where the manager now takes 1.1%. Measured straight after the import, with two runnable threads to a core, it went from
3.2% to **2.5%**, which still misses the target. Most of what is left goes on heartbeats and the scrub. The volumes were empty.
These figures include 0.2 points for the lab's polling for cuts, which has since gone.

With three runnable threads to a core, 7 of 20 clean restarts missed their target, by stalling for up to 308 ms, and
one idle node of a lab with 20 a site used 2.4%.
