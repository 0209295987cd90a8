# The work on the write path that did not land

After `74beba3`, a series of changes added threads, one flow control, load balancing and a batched index. CI refused it, because a property test of the storage failed ([T1](bugs/T1-misplaced-header.md)).
The test was right, and the bug was older than that work. Correctness then came before speed, so the work was left out.

Its own commits are no longer at hand. `64be1f4` is its tree as one commit, and `af6ea6d` puts that in the history without its content. These fixes of it apply to the present code, and were ported or made again:

- The forks with a standby witness ([L27](bugs/L27-standby-forks.md)), the [dropped replica](bugs/new-dropped-replica-forgot.md), and the damaged log ([H12](bugs/H12-sound-members-stay-down.md)).
- The writes in flight at a split ([S2](bugs/S2-writes-in-flight-at-a-split.md)), and a crossed group's writes after a cut ([L22](bugs/L22-crossed-group.md)).
- The detached host ([L9](bugs/L9-detached-host-writes-on.md)), the [late takeover](bugs/new-late-takeover.md), and the old connection whose close was lost ([H20](bugs/H20-first-writes-fail.md)).
- The [sectors that were not asked for again](bugs/new-lost-sectors-not-asked-again.md), and the leaked blocks ([H21](bugs/H21-leaked-blocks.md)).
