# L19: One flipped bit in the catalog gave hosts zeros, or another volume's data

**How it showed.** A bit of `catalog.redb` was flipped while the manager was cleanly stopped. In a volume's id, it made the nodes create an empty volume that the gateways served under the
old name. In a name, it made the hosts of one volume read another. `status` said OK.

**Cause.** Records were JSON with no checksum, and redb verifies nothing in a file that was closed cleanly. etcd does not verify the values that it reads either.

**Fix.** Both catalogs save one checksum over all keys and records with every commit, and refuse to load if it does not match. That also finds a record that is missing or has moved to another key.
The embedded catalog has redb verify its pages at every start as well, and a backup is now taken from the verified records in memory. A manager that finds etcd's log damaged reads from another member next.

**Test.** `an_embedded_catalog_with_a_flipped_bit_is_refused` and `a_catalog_in_etcd_with_a_flipped_bit_is_refused`.

**Cost.** Both formats have changed, and a catalog in the old one is refused. A manager with a damaged file does not start until the file is moved aside. It keeps its records in memory once more, as text.

**Review.** An independent review read both checks, reran the reproductions, and found nothing.

**What remains.** redb can panic on some damage to its own structures before it can be asked to verify them. The manager then does not start either, but its message is redb's.
That happened for 67 of 560 flips in the headers of the file and its pages. A panic aborts the process, so it cannot be caught. `known_issue_some_damage_to_an_embedded_catalog_makes_redb_panic` shows it.
