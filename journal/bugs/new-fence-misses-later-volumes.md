# A volume that a group got after `group fence` was attached to the fenced host

**How it showed.** [Staging a fence beside sets of hosts](../pairs-of-0.5.md) found it. A volume that was created, cloned or undeleted in a fenced group went to the fenced host, if the host's set covered another group too.
Repeating `hosts add` or `group attach`, as a provisioning script does, undid the whole fence. A gateway with `serve_unattached` served every new volume in any case.

**Cause.** Nothing recorded the fence. It was only a detachment of each volume, from which a set guessed that the host was out, and only if that held for all its groups.

| Option | Verdict |
|---|---|
| Guess for each group, from its volumes | No. An empty group shows nothing, and `volume detach` of a group's only volume would pass for a fence. |
| Record it in the set | No. A host may be in several sets or in none. |
| Record it in the group | Taken. |

**Fix.** The catalog's record of a group lists its fenced hosts until `group unfence`. Sets pass them nothing there, and a new volume starts out detached from them. `group show` lists them.

**Test.** `a_fence_holds_for_volumes_that_the_group_gets_afterwards`.

**Cost.** One optional field in the catalog, which 0.4.1 drops.

**What remains.** Only the catalog has the list. One that is restored from before the fence, or adopted, lacks it. The volumes that were fenced stay so, since their logs know.
