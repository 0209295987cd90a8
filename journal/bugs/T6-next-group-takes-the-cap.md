# Under a cap, the next group could overtake one that had a second to go

**Found by.** CI, in which `groups_finish_one_after_another_by_priority_and_then_by_gain` saw the admissions in another order. Beside other load it failed in 1 of 8 runs. The test was right.

**How it showed.** Of two groups of 16 MiB under a cap of 4 MiB/s, the first should end 4 s before the second. In 33 labs it ended less than 3 s before it in 16, and after it in 3.

**Cause.** The witness gives the next turn about a second early, so that the link is never idle. A node's lanes take from one bucket, and the lane whose tick comes first can take all that has come in.
If the next group was on that lane, the first stood still with 3 MiB to go. Only a group's very last bytes went first.

**A wrong guess** was that the test's own writes had changed the order, since groups that hosts write have [another](../one-turn-for-each-group.md). With 15 s of rest after those writes, the order was still wrong in 2 of 21 labs.
The simulator does show such a change within 8 s of the last write, so the test now lets that time pass.

**Fix.** A group that has its turn, and whose shards each have at most two seconds of the cap left, is in its last stretch. A lane tells the others when the cap holds such a group back, and their other groups then wait for 100 ms.

| Option | Verdict |
|---|---|
| Give no turn early. | Part of the cap would go unused between small groups. Not built. |
| Let the last stretch read a tick sooner, as the last bytes do. | Built. A lane hears of another's reads a tick or two late, so in the simulator the next group still took most of the cap. |
| Tell the other lanes. | Chosen. |

**Test.** `the_next_group_does_not_take_the_cap_from_one_that_ends_on_another_lane`, in the simulator. Without the fix the first group stood still in four of its six cases.

**Cost.** When a group ends, the next one on another lane can wait for up to 100 ms.
