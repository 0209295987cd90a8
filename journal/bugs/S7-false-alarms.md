# S7: `status` raised a false alarm during a drain, and `doctor` warned of sound disks and missed volumes attached at one site

**How it showed.** During a drain, 12 of 60 samples said to check the network. On an idle lab `doctor` gave a p99 of 130 ms for syncs. It said nothing of a volume that no host at the other site could use.

**Cause.** A new copy that had yet to connect counted as cut off. Lazy records were timed, although they lie in the queue until the journal is sealed after 0.1 s. Nothing looked at attachments.

**Fix.** A new copy has 3 s to connect. Lazy records are not timed. The new check `attachments` names the volumes that are attached only to gateways of one site. It fails, because
the loss of that site would stop their hosts until somebody attaches them, which needs a manager.

**Test.** `a_copy_is_called_cut_off_only_if_its_source_cannot_reach_it`, `a_lazy_record_is_not_timed` and `a_volume_that_is_attached_at_one_site_only_is_named`.

**Cost.** `doctor` lists the volumes. It fails for an operator who means to attach a volume at the other site only when it is needed.

**What remains.** The site of a host with a certificate of its own is unknown, so a volume that is attached to one is never named. The same holds for [a gateway that the manager has never heard](new-status-ok-where-doctor-failed.md).

**Review.** An independent review found that `attachments` only warned, so that `doctor` still exited with 0, and made it fail. It saw each test fail without its fix,
and added `a_new_copy_is_not_missed_until_it_has_had_time_to_connect`.

## Advice to ask a witness that is down
The advice for a group without a witness had come to name `witness waiting`, which cannot work while the witness is down or hung. Two tests of `claims` failed on it, and the command was taken out.
We first blamed the advice for a witness that waits for the catalog. Changing that did not help, and was undone.
