# Steady checkpoints

## The problem
With both sites on one disk, `peak` at 75,000 writes a second had a p99 of 18 to 20 ms against a floor of 4 to 5. The checkpoints' bursts were blamed.
A checkpoint wrote faster than it had to until the journal had used a share of its free space, and its bursts then grew from 128 KiB to 4 MiB. They were longest just after a delay, when the journal was catching up too.

## The design
A checkpoint aims to end when the journal has used 70% of its free space. Its speed is what is left to write, over the time that this takes at the journal's rate of the last 100 ms.
A burst is as short as keeps that speed, from 64 KiB, and changes by 5% at a time. So lost time is made up over the whole rest of the checkpoint. Only when the journal is about to wait do bursts grow quickly.

| Also considered | Verdict |
|---|---|
| Writing as much as the journal has just taken | Reasoned only. It doubles each of the journal's own bursts. |
| Writing only while the journal is not | Reasoned only. At this rate some lane's journal always is. |
| A lower I/O priority | Reasoned only. The kernel's scheduler orders only what the device's queue has no room for. |

## Figures
A release build on a quiet machine, with a variable to choose the pace (`1fcd1389`). `peak` on 3,000 volumes for 6 s. Each cell is one run, as p50 and p99 in ms.

| | Before | Steady |
|---|---|---|
| In memory, 150,000 a second | 2.3, 4.4 | 2.3, 3.7 and 2.2, 3.3 |
| On the disk, 75,000, where the floor's p99 is 3.6 | 8.1, 23.7 and 6.3, 13.5 | 7.0, 20.1 and 5.9, **12.5** |
| One write of the journal there, while a checkpoint runs | 0.9, 2.7 and 1.2, 3.2 | 0.8, 2.1 and 1.1, 3.2 |
| The same while none runs | 0.6, 1.3 and 0.5, 1.0 | 0.5, 1.0 and 0.6, 1.3 |
| The gateway's save, p99 | 17 and 7.0 | 14 and 4.8 |
| On the disk with one lane a node | | 5.4, **11.0** |

**It gains about a tenth, which is less than the runs differ by, and the target of three times the floor is missed.** The guess was half wrong.
The nodes write 1.3 GB/s to a disk that does 2.1, so checkpoints double a journal write's time however evenly they come. Their closing syncs, which take 20 ms, add nothing to that.
What differed between a run of 12 ms and one of 20 was the gateway's save. Eight lanes keep up to four under way each, and the disk was flushing nearly all the time.

## The gateway's save
On another quiet machine, one run of 5 s each (`cbe96c74`). None of these has shipped.

| | p50, p99 | The save's p99 |
|---|---|---|
| As it is, where the floor's p99 is 4.2 | 7.0, 18.4 and 6.9, 13.1 | 10 and 4.9 |
| Two saves under way | 7.6, 17.1 | 11 |
| One | 6.8, 12.6 | 6.9 |
| A plain write with a linked `fdatasync`, in place of `RWF_DSYNC` | 6.1, **10.2** | 4.0 |

The last would meet the target, and needs more runs. The guess behind it is that `RWF_DSYNC` ends on a kernel thread that is bound to one CPU, where it can wait behind a thread that polls.
