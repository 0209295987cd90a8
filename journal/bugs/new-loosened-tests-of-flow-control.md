# Tests of flow control had been loosened

**Found by** a review of the project's records. Each is strict again.

| Commit | What it loosened | With the strict form |
|---|---|---|
| `2b5aabe5` | The least use of a narrow link, from 0.8 to 0.5 | It passes, with 0.87 at worst. |
| `3c0a460e` | It deleted `the_backlogs_of_a_busy_lane_share_one_short_queue`. | It passes, with a p99 of 17 ms where 20 are allowed. |
| `92711521`, `e84af05f` | A flood's least rate, from 50,000 writes a second to 35,000 | It fails, with 35,900. No request fails. Only a flow control that keeps the threads busier with as short a queue could pass it, which is speed work. It is `known_issue_a_flood_beside_other_groups_does_not_fill_its_lane`. |
| `d8dc880d` | It turned crowded turns off, after a busy group's p99 of 440 ms. | All the tests pass. |

## The 440 ms
Crowded turns were not the cause: their draws only reshuffled the seed. These are runs of `a_busy_group_on_a_disturbed_path_waits_little_longer_than_a_light_one`, in which the light group's p99 is about 95 ms.

| Of 200 seeds | Those that fail | The worst p99 |
|---|---|---|
| With crowded turns | 14 | 941 ms |
| Without them | 11 | 939 ms |
| With them, and a second of load before the disturbance | 3 | 236 ms |

**Cause.** A flow passes its limit on credit, which it earns by the rate that it has carried within its limit. One that begins during a disturbance is at its limit from its first round, so it has no such rate.
It keeps about 256 KiB in flight until the path is quick for a moment. In seed 58 that took 1.8 s.

**Not fixed.** It costs only latency. At that point the flow looks just like a flood, so a first credit would go to floods too. The test is `known_issue_a_group_that_becomes_busy_on_a_disturbed_path_is_taken_for_a_flood`.
The failures of the last row were not traced.
