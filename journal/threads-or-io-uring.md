# The journal on a thread, not on io_uring

## The problem
A write crosses from a node's own thread to its journal's and back, and on this virtual machine a wake-up costs
some 50 µs. One thread per core that does everything through io_uring promised to save both.

## Options
In the contender (`bf2b929`, "Try rival designs", with `TWINSITE_CONTENDER=uring`) the node's thread encodes each
batch, submits it and reaps it, so that a node is one core. Its sockets stay on epoll. Three runs each, in turn,
on an idle machine:

| | Thread | io_uring |
|---|---|---|
| Depth 1, p50 in ms | 2.19, 2.19, 2.13 | 2.17, 2.26, 2.11 |
| 65,000/s, p50 in ms | **3.03, 3.33, 3.28** | 3.27, 3.70, 3.67 |
| 65,000/s, CPU a write in µs | 73, 68, 67 | **58, 60, 59** |
| Saturation, writes/s | 107,500, 95,100, 102,700* | 110,300, 92,200, 104,000 |
| Saturation, CPU a write in µs | 39, 43, 41* | **31, 37, 32** |

\* On another machine of the same kind, half an hour earlier. The p99s of that day were all spoilt by
[page faults](fresh-memory.md), so they are left out.

## The choice
Threads. io_uring saves a sixth of the CPU and costs 0.3 ms under load, because encoding and checksumming move to
the one thread that is already the bottleneck. Latency is the main job. Threads also work on every host, need no
`unsafe`, and leave one way to notice a hung disk.

**The wrong guess** was that depth 1 would gain. It did not, probably because the kernel finishes a synchronous
direct write on a worker thread of its own, so one hand-off is traded for another.
