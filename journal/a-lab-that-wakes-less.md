# A lab that wakes less

**The problem.** At 200,000 writes a second the link took up to ten cores and the generator six, and the floor often fell behind.

**What changed.**
- The floor runs on the gateway's [table of connections](nbd-table.md).
- The generator asked epoll for room on every socket. A Unix socket reports that whenever the gateway has read a request, so the gateway woke the generator for nothing.
  It now asks only while a socket is full. It also sets no timer for less than 20 µs, and uses half as many threads on Unix sockets.
- Each of the link's outlets polled for up to an eighth of a core, which in dense traffic made only a few packets punctual. With deadlines under 0.4 ms apart
  it now wakes only as early as two wake-ups in three are late.
- One thread read every flow of a direction. Flows beyond the first 256, which only the floor has, are now spread over up to three. They still share one queue.

**What was measured.** Only a machine that other work kept full was at hand. Its threads seldom sleep, which hides the very cost that these changes remove,
so **their gain is reasoned and not shown.** Each figure is one run.

| | Before | After |
|---|---|---|
| The generator, µs a write, with the mirror at 30,000 | 25.2 | 24.4 |
| The link, the same | 21.9 | 20.1 |
| One way, 0.750 ms asked, a packet every 0.15 ms: p50 and p90 | 0.741, 0.791 | 0.743, 0.863 |
| The same on an idle link | 0.753, 0.795 | 0.747, 0.766 |

Offered 200,000, the floor got about three cores for itself, the link and the generator, and kept up neither before nor after.

**Not built.** One polling thread for both ends of a flow would save a wake-up, but [carried only 6 Gb/s](link-timing.md). Unix sockets to the link would be
cheaper than TCP, but give no timestamps.
