# A promotion passed over a whole image that was within reach

**Who found it.** An independent review of the rule that takes [the other site's image](L22-crossed-group.md).

**How it showed.** A survivor's two nodes came back on disks of different ages from before a cut, and the link was up again. `promote --accept-older-image` joined their images, which broke the order of writes, although the other site had a whole and newer one. With one node dead the command ended in an error.

**Cause.** The manager asks `within_reach` whether the named site reaches that image. Only a member filled it in, and a copy on such a disk is out.

**Fix.** A copy that does not serve lists every peer that it is connected to. A serving copy's report is unchanged. A node of 0.4.0 still says nothing, so its site goes on from its own images.

**Test.** `a_survivor_on_a_disk_from_before_the_split_says_whether_it_reaches_the_other_site`.

**Review.** An independent review found two remainders, which are known issues. With one node of the other site cut off, the named site now cannot read that node's volumes. And once, with the link cut just before the command, it announced the whole image and took the others.
