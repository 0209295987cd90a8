# New: a joiner that had given up its seal was taken for a node with an empty disk

**How it showed.** The simulator found it on `470afde0`, where seed 121056881 of `mixed` failed with "P9 no convergence". The witness failed while a moved copy was being admitted, and the joiner [gave up its seal](H5-witness-dies-during-a-change.md).
The witness returned and made the admission active. It then lost its disk, before it had removed the joiner. Both other members were sound, and the group stayed stopped after every fault had healed.

**Cause.** Such a joiner is a member without an image, and reported just what a member with an empty disk reports. A witness that has never decided for a group does not count the promise of such a member,
because it may have gone on alone and forgotten that. The term therefore never had enough promises. A standby that took over at that moment would have waited in the same way.

**Fix.** The acceptor records that it accepted the active configuration and came under it without an image, and reports that. Its promise then counts, as that of a member with a stale image does. A disk that has been emptied has no such record.

**Test.** `a_joiner_that_has_given_up_its_seal_is_not_taken_for_an_empty_disk` fails without the fix, and `a_joiner_whose_disk_is_empty_is_still_waited_for` holds the other case. The model of membership runs the same acceptor and proposer. The seed passes.

**Cost.** The report and the checkpoint have a new field, so the wire is version 16 and a node's folder is format 12.
