# A lab that polls

**The problem.** At 100,000 to 300,000 writes a second the link took 7 to 9 cores, and the floor's median was 2.25 to 2.44 ms in one session, where it had been 1.71. A slow floor flatters every ratio.

We suspected [the last change to the lab](a-lab-that-wakes-less.md). That was wrong: on an undisturbed machine the same code gave the floor 1.71 and 2.16 ms at 100,000. The slow session had had its cores taken away.
The real fault was that every packet woke two of the link's threads. They waited for a core for 0.85 core in all while ten cores idled, because this virtual machine wakes a thread on a busy core
rather than on a halted one. That was the mirror's whole tail at 100,000.

**The design.**
- One thread, a pump, reads a flow, times its packets and writes them. Nothing is handed over. It polls for 0.2 ms after work, on machines of 16 cores or more, and else sleeps [as before](link-timing.md).
- A polling thread takes a whole core, so flows gather at the first pumps, and move on when one is three quarters busy. Dealing them out in turn was refused: the mirror has a few busy flows among hundreds of idle ones.
  The floor's thousands are dealt out from the start.
- Senders no longer stand in a line for a full queue. Each flow may have one packet beyond it, which gives the same turns across threads.
- The generator and the floor poll too. A sleeping generator set a timer for each request, and the gateway paid to wake it. Real hosts do sleep, so a gateway's CPU time is now a little flattered.

**Results.** `peak` on 3,000 volumes, 32 cores, in memory, 4 or 5 s, one run each. Times are p50 and p99 in ms.

| Writes/s | Floor before | Floor now | Mirror before | Mirror now |
|---|---|---|---|---|
| 20,000 | 1.71, 2.2 | 1.55, 1.79 | | |
| 100,000 | 1.71, 2.16 | 1.57, 2.05 | 2.37, 4.94 | 1.99, 2.85 |
| 200,000, with 8 pumps and 10 generator threads | | 1.64, 3.31; 1.66, 2.85 | | |
| 200,000, with 12 and 8 | | 1.60, 2.54 | | 2.81, 7.4 |
| 300,000, with 8 and 14 | | 1.99, 6.55 | | |
| 400,000, with 8 and 18 | | Fell behind | | |

Beside the mirror at 100,000 the link takes 2.6 cores and the generator 2. For the floor they take most of the machine, which is then otherwise idle.
The three changes were measured only together. The aim of about 2 ms at 200,000 is missed. The link's most for one flow, and its accuracy when idle, were not measured again.

A fresh machine had 2 to 8 cores stolen during its first runs that touched new memory. Their latencies were ten times as long, and are left out.
