# Which losses hold a site

**Problem.** `--resume manual` held a site whenever it dropped out. With one copy a site, the audit's rolling restart held
first one site and then the other, and nobody served while the group was `in-sync`.

A hold is for stale caches. Those come of hosts being shut out while others write.

**Options**, none of them measured.
- *Tell operators to resume each site in turn.* Hosts then get errors in every planned restart.
- *Never hold for a clean stop.* But with `--when-stale refuse` the hosts really are shut out, and their guests may be started elsewhere.
- *Hold unless the stop is harmless* (chosen): the hosts are forwarded, or the other site is held already, so that nobody
  can write. A site that is promoted is held however it left, since its hosts have seen writes that its image lacks.

**The price.** While a site is out for maintenance, a cut of the link changes no configuration, and so holds nobody.

**A wrong guess.** The first version excused any removal by the rule `handover`. The simulator refused it in 4 of 6,000 seeds: one of a site's two nodes
stopped cleanly just as the whole *other* site fell silent, and that site was excused. Now every member must have answered
the poll without a complaint, and the node that stops must be in the site that goes out.
