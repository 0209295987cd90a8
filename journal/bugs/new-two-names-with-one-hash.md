# New: two hosts whose names had the same hash did not fence each other

**How it showed.** An independent tester of the clients gave certificates to `hv-218.rack486` and `hv-353.rack130`. The second took an exclusive volume over through the same gateway, and the first one's next write landed.

**Cause.** The log tells writers apart by a hash of their names or addresses, which had 32 bits.

**Fix.** The hash has 64 bits. To compare whole names would not do, since a connection from before the volume was exclusive has only the hash in its token.

**Test.** `hosts_whose_names_collide_in_a_hash_of_32_bits_fence_each_other`. The pinned value in `the_hash_of_a_name_is_pinned` has changed.

**Cost.** Each hash in a write's token is up to five bytes longer, and a token has at most two. The hashes in a catalog or a backup of an earlier version no longer match their names. So [those are refused](new-catalog-with-old-hashes.md), as that version's folders are.

**What remains.** Two names collide by chance once in 2^64 pairs. The hash is not cryptographic, so an operator who searches for such a pair can still issue one.
