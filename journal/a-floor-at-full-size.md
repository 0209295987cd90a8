# A floor on 12,000 volumes

## The problem
The floor has a connection for each volume. The link held four files for each, and the load and the floor's servers shared a process, so neither fitted a limit of 20,000 open files. Every ratio to the floor was therefore of 3,000 volumes.

## Options
| Option | Why not |
|---|---|
| The lab's several link processes, which each have a share of the speed | A pair of nodes uses only one of them, and would get half of the link. |
| A link process for each site's floor | One floor's replies would not queue behind the other's payloads, so the floor would not have the mirror's link. |
| Two files for each connection, and nothing else | That is still 24,000. |

## What was chosen
A flow duplicates its sink only when that is first full, which halves the files. When the link has used four fifths of its limit, it starts one more process on the same listener.
The two keep each direction's queue in shared memory, and change it by compare-and-swap. So there is one link, whichever process carries a connection. Each floor server has a process of its own.
