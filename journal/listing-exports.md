# Listing thousands of exports

**The problem.** `nbdinfo --list` took 40 s for 12,000 exports. It asks about each in turn, and each answer is as fresh as a read, so it takes a trip to the other site.

| Option | |
|---|---|
| Answer from the gateway's directory | That can be out of date, and [a wrong size](bugs/L20-old-size.md) was a bug before. |
| **Look the next 128 up together,** once a client has listed the exports and asked about 16 | Each answer is from a moment within that client's listing. One that pauses for a second, leaves the list's order or opens an export gets a new answer. |

The code is in `crates/io/nbd/src/handshake/listing.rs`.

**Zeroing by QEMU** still takes a minute for each TiB. It sends 32 MiB at a time unless the server has extended headers. Those would change the form of every request and reply of every newer QEMU,
including the bytes that a check of a host sends ahead, and would bring requests for 2 GiB of zeros that may leave no hole. They were not built.

## Result
On a machine with four times as many busy threads as cores, two labs of the dev profile listed 2,000 exports on the Unix socket at the same time, once. It took 11.3 s before and 1.2 s afterwards. 12,000 were not timed.
Over TCP `nbdinfo` 1.14 takes over 60 ms for each export with either build, and took 214 ms with the old one. That is the client's doing, and the same with `qemu-nbd`: it sends the end of an option with `MSG_MORE`, and waits 200 ms for the kernel's timer.
