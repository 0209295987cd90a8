# H21: the blocks that a damaged index page referred to kept their space for good

**How it showed.** A node's index rotted and was repaired from the other site. With the volume deleted, and after a restart, the node still kept its 200 MiB.

**Cause.** A page is the only record of which data blocks it owns. A checkpoint freed a damaged page, and left its blocks marked as used.

**Fix.** Freeing a damaged page sets a flag in the checkpoint, which starts a mark and sweep (`store/leak_search.rs`). It copies the allocation bitmaps, reads 1,024 pages at each checkpoint, and is shown each page that is freed first.
The blocks to which no page refers are then freed. A restart begins the search again. A damaged page that is still in use postpones it with nothing freed, since that page may yet be read. It begins again when that page is freed, and at each restart.
That page is also tried after 1, 2, 4 and so on checkpoints, and then at every 256th, and the search begins again once it can be read.

**Test.** `the_blocks_of_damaged_pages_are_freed_even_if_the_search_is_interrupted`, `a_postponed_search_for_leaked_blocks_goes_on_once_its_page_can_be_read` and the property test `the_search_for_leaks_frees_every_leaked_block_and_no_other`, in the storage crate.

**Cost.** During a search the node holds another copy of its bitmaps, which is 32 MiB for each TiB, copies that at each checkpoint, and saves checkpoints even while idle. It reads its whole index once. The checkpoint's format changes.
A checkpoint that tries a page which is still unreadable waits two seconds, and is written twice, like any in which a read fails.

**Review.** An independent review looked for a way to free a block that is in use, through folding, reuse of a page's address, a passing read error or a restart. It found none.
A later review found that a search which met an unreadable page was forgotten, because the page's repair was to start the next. A page that worked again needed no repair, so the leaked blocks stayed.
The search now stays due, and `a_search_for_leaked_blocks_outlives_a_page_that_it_could_not_read_for_a_time` tests it. As a cost, each start repeats the search as far as a page that is still damaged.
A third review only read that change, and found no way to free a block that is in use. A fourth added the tries of the page. A fifth only read those, and found no fault.
