# New: a catalog with the old hashes of names was accepted

**How it showed.** An independent tester of the operator's tools found that the catalog in etcd and the backups of `6d1d9181` were accepted, although [the hashes of names had changed](new-two-names-with-one-hash.md).
A volume's record lists detached hosts by those hashes. An old one matches no name, so it would not shut out a detached host at a gateway that is attached, or that serves unattached volumes.
No such write was staged. The nodes refuse that version's folders, so they could serve no volume of such a catalog.

**Cause.** The two format numbers had not been raised with the hash. The embedded catalog was refused already, by the marker in its folder.

**Fix.** The catalog in etcd has format 4, and a backup has format 5. The error names the format that was found and the one that is known, and nothing is changed.

**Test.** `a_catalog_in_etcd_from_when_names_had_shorter_hashes_is_refused` and `a_backup_from_when_names_had_shorter_hashes_is_refused`.

**Cost.** An etcd that holds an earlier catalog must be emptied, and earlier backups cannot be restored.

**What remains.** Nothing is known.
