# L19: One flipped bit in the catalog gave hosts zeros, or another volume's data

**How it showed.** A bit of `catalog.redb` was flipped while the manager was cleanly stopped. In a volume's id, it made the nodes create an empty volume that the gateways served under the
old name. In a name, it made the hosts of one volume read another. `status` said OK.

**Cause.** Records were JSON with no checksum, and redb verifies nothing in a file that was closed cleanly. etcd does not verify the values that it reads either.

**Fix.** Both catalogs save one checksum over all keys and records with every commit, and refuse to load if it does not match. That also finds a record that is missing or has moved to another key.
The embedded catalog has redb verify its pages at every start as well, and a backup is now taken from the verified records in memory. A manager that finds etcd's log damaged reads from another member next.

Two more faults were in the embedded catalog. redb read some of its own structures before it verified them, and panicked on 67 of 560 flips in them. It now verifies as it opens, and first on a copy in memory, so a damaged file is left as it is.
And after a crash, damage to the last commit passed for a commit that had been cut short, so a confirmed change was lost in silence. Commits now have [two phases](L18-failed-commit-runs-later.md), which makes that an error.
One bit of redb's header, under no checksum, still chooses between the last two commits, so each change is followed by an empty commit.

**Test.** `an_embedded_catalog_with_a_flipped_bit_is_refused`, `a_flipped_bit_in_an_embedded_catalog_is_harmless_or_refused_with_the_file_untouched` and `a_catalog_in_etcd_with_a_flipped_bit_is_refused`.

**Cost.** Both formats have changed, and a catalog in the old one is refused. A manager with a damaged file does not start until the file is moved aside. It keeps its records in memory once more, as text.
A change to the embedded catalog takes four syncs instead of one, and a start reads the whole file into memory.

**Review.** An independent review read both checks, reran the reproductions, and found nothing. A second found the loss after a crash, and fixed that and the panics. A third saw their test fail without them. It also opened 450 images of the file, as a crash after each write would leave it, and each had the last confirmed change.

**What remains.** Nothing is known.
