# One path to the disk, and two things that nobody checked

## The fault tests did not run the code that ships
The store queued its I/O through io_uring, and through threads where that is forbidden. The tests give faults to `pread64` and `pwrite64`, so they forbade it.
Errors, hangs and lost power therefore met only the threads, and a gateway under those tests never had its ring.

| Option | Verdict |
|---|---|
| Threads only | One path, but [12.8 µs of CPU a write](an-aged-store.md). |
| io_uring only | Container runtimes and some distributions forbid it. There a checkpoint would make one request at a time. |
| Faults in a FUSE file system or a device of the kernel | Reasoned only. It needs privileges that CI lacks. |
| **The kernel's older AIO (chosen)** | It queues direct I/O, and is allowed wherever databases run. A submission may block, which is harmless on a thread that waits anyway. |

The threads are gone. A transfer that is not done is repeated by itself, as before, and that also serves a machine whose `fs.aio-max-nr` is used up.

`checks/check/recorder/queued_io.c` now passes queued requests to each test library's own `pread64`, `pwrite64` and `fdatasync`, and returns their results through the queue, out of order.
It does so for AIO and for the gateway's io_uring, which must never block. So the product runs unchanged, and only the kernel's part of a transfer is replaced while a fault is set.

## A folder of another deployment
| What could name a deployment | Verdict |
|---|---|
| An id in the catalog | A node starts without the manager, and a catalog can be lost. |
| The keys of the trusted authorities | A node that was off throughout a rotation would refuse its own folder. |
| **The name of the first authority, which each successor's certificate repeats (chosen)** | The credentials of 0.3 have it already. |

It is in a file of its own, so the operator who has lost the authority's key can delete it. A lane's folder that is copied in by itself is not checked.

## Nothing read the maps
The checkpoint, its chain and the dirty maps each have two copies, which only a start read. The checkpoint's thread now reads 1 MiB of them a second, past the page cache.
Memory has all that they hold, so a bad chain just gets its successor early. Rewriting them on a timer would have needed no reads, but would never tell of a failing disk.
