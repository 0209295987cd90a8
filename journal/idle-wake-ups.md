# What an idle node wakes for

**Problem.** With two copies a site and 12,000 volumes an idle node used about 2% of a core, which is its limit, and
with 12,000 groups an idle manager used 15 to 20% on a busy machine. Each thread's run time and wake-ups were read from
`/proc/PID/task/*/schedstat`. Old and new labs, of 8 nodes a site, ran side by side on that machine.

| Groups | Node, before | After | Its main thread, before | After | Manager, before | After |
|---|---|---|---|---|---|---|
| 600 | 2.04% | 1.67% | 1.41%, 246 wake-ups a second | 1.26%, 211 | 1.3% | 1.2% |
| 600 | 2.02% | 1.63% | 1.40%, 204 | 1.24%, 171 | 1.8% | 1.1% |
| 12,000 | 1.83% | 1.34% | 1.24%, 181 | 1.01%, 145 | 19.9% | 1.1% |

**The manager** went over its whole catalog whenever a report had news, and a scrub that ends is news several times a
second. Such reports no longer count.

**The node.**
- *The lab's cuts* were polled 50 times a second, for 0.2 points. The kernel now says when they change.
- *Beats fall into step* (chosen). Sending one's own beats together saves nothing, since it is those received that wake
  a process. So a process that hears a beat in the second half of its period starts its round at once, and the whole
  deployment beats together. No beat is later than before, and no wall clock is involved.
- *Beat less often.* Not built: a lease would have less left to run when a beat is late.
- *Skip ticks while nothing is due.* Not built. They are 40 of the wake-ups, and everything that now counts on a tick
  would have to say so.

**A wrong guess.** Beating in step was expected to halve the wake-ups, and took away a sixth. A bunch of beats is spread
over a few milliseconds, which is time enough to fall asleep between them. What is left is mostly the 130 beats
that a node sends and receives each second, and the scrub.
