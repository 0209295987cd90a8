# `backup verify` passed an image with a damaged header

**How it showed.** An independent test of backups flipped a bit in the name of a backing file. `verify` passed, and `qemu-img convert` gave old data.

**Cause.** The checksum covers the data and its places, which is all that a restore needs. QEMU also reads the header, the flags in the tables and the reference counts.

**Fix.** All those bytes follow from which clusters an image has. `verify` makes them again, with the code that writes them, and compares. A second checksum would have left existing backups unchecked. A restore still needs only the data.

**Test.** `a_flipped_bit_is_noticed_in_every_byte`.

**Cost.** `verify` reads the tables twice.
