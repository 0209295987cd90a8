# Moving whole volumes

## The problem
A backup ran at 225 MiB/s and a restore at 100, over a link that carries 1,190.
Each did one thing at a time: it waited for a batch of 16 MiB, and then made one system call for each 4 KiB of it. A restore also read its files three times.

`scripts/bench-bulk` takes these figures.

## The changes
- A backup writes one batch to its file while the next is read, and a restore or a copy prepares one while the last is written.
- Files are written and read in runs of 256 KiB.
- A restore takes the digest of its data as it writes, which saves one reading of the files. It still verifies them first, and still reads the volume back.

A window of requests that never drains was not built. A batch takes at least 13 ms of the link, so the round trip at its end costs about a tenth.
