# `group switchover` accepted a held site

**How it showed.** An independent test of the operator's procedures switched a `--resume manual` group to a site whose hosts were held. That site won the next cut, and no host could write.

**Cause.** Neither the switchover nor `maintenance begin` looked at holds.

**Fix.** Both refuse to leave a group to a held site.

**Test.** `a_held_site_is_not_left_to_serve_alone`.

**Cost.** None.
