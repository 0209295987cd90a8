# The data of small writes lies end to end

## The problem
A node's one thread limits it. At saturation a profile of that thread gave 17% to allocating, sharing and freeing the
data of writes, and 13% more to copies. Hardly any of it was instructions. A node keeps a write's data until the
next checkpoint, hundreds of megabytes later, so every block that the allocator hands out is cold. Following its free
list was one cache miss, and the count of references was a second allocation with a second miss.

## Options
Writes a second at saturation. The machine was disturbed during the second and third rounds, so only figures in one
column compare. In the third, the journals were in memory.

| | | | |
|---|---|---|---|
| An allocation for each write (`edca958`) | 123,000 | 47,000 | 113,000 |
| Slabs of 128 KiB, which writes of up to 16 KiB share | 133,000 | 119,000 | 132,000 |
| Slabs, and a saved generation freed at once by the checkpoint's thread | 101,000 | 112,000 | 112,000 |
| That, and turns that read 96 KiB instead of 256 | | | 93,000 |

**Slabs were chosen.** The third would have let us delete the code that frees a generation a little at a time. We
expected it to win, since there are a thirtieth as many blocks to free. It lost each time, and why was not found.

Two designs were not built:
- **Leaving the data in the buffer that it was received in** saves one more copy. That copy is within the cache and
  would be about 1% of the thread. And one write among many reads would hold on to the whole buffer.
- **TLS without its own buffers** saves two copies of the same kind.

## Costs
A write that is overwritten no longer frees its memory at once, so a node under skewed load holds more: 650 to 740 MiB
at saturation, where it was 560. The bound is the same, since a generation cannot outgrow the journal. What is left is
the copy into cold memory, at about 1 µs a write.
