# S5: `group create` during a cut succeeded, and left a group that did not serve

**How it showed.** With the link cut, `group create` printed "Created". The group took no volume until the link was mended, and made the health of the whole deployment `DOWN`.

**Cause.** A group counted as created once its nodes had a configuration, which they take from the manager without reaching each other.

**Fix.** `group create` and `volume import` wait until each new group has served. If that stalls, they delete the new groups again and fail.

**Test.** `a_group_whose_nodes_cannot_reach_each_other_is_not_created`.

**Cost.** During a cut the command fails after 20 s, and the group is shown as unavailable for that long. If the manager stops in that time, the empty group stays, and serves once the link is mended.

**Review.** An independent review reran the reproduction, and read the undoing. It deletes only a group whose record has no volume, not even a pending one, so the review found no way for it to erase data.
