# S7: `status` raised a false alarm during a drain, and `doctor` warned of sound disks and missed volumes attached at one site

**How it showed.** During a drain, 12 of 60 samples said to check the network. On an idle lab `doctor` gave a p99 of 130 ms for syncs. It said nothing of a volume that no host at the other site could use.

**Cause.** A new copy that had yet to connect counted as cut off. Lazy records were timed, although they lie in the queue until the journal is sealed after 0.1 s. Nothing looked at attachments.

**Fix.** A new copy has 3 s to connect. Lazy records are not timed. The new check `attachments` names the volumes that are attached only to gateways of one site. It warns and does not fail, because
attaching a volume at the other site when it is needed is a sound way to work, as long as a manager is left.

**Test.** `a_copy_is_called_cut_off_only_if_its_source_cannot_reach_it`, `a_lazy_record_is_not_timed` and `a_volume_that_is_attached_at_one_site_only_is_named`.

**Cost.** `doctor` lists the volumes.

**What remains.** The site of a host with a certificate of its own is unknown, so a volume that is attached to one is never named.
