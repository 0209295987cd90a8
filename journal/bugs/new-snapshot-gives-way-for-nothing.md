# A snapshot that held nothing gave way

**Found by** an independent review of E3's fix.

**How it showed.** Between snapshots, a host wrote only to the holes between its earlier blocks. The disk filled, and the oldest snapshot was deleted, which freed nothing.

**Cause.** The estimates used only what is in memory, which is the range and the count of each index page.

**Fix.** A node with no space free checks each estimate against a sample of the index (`store/overlap.rs`), for trims as well as writes. The manager deletes no snapshot for a node until its figures have been checked.

**Test.** `snapshots_whose_holes_have_been_written_do_not_give_way`, which used to allow the loss of one.

**Cost.** While it has no space free, each lane reads up to 16 MiB of its index a second.

**What remains.** A checkpoint may wait for the sample, so that ends after 4,096 pages, and the remaining estimates stand. For those a group's first round is still small, and measured.
