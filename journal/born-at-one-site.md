# Groups that are born at one site

## The problem
A group's first configuration had every placement as a member, so no group could be created while a site was down. A site may be down for months.

## Options
| Option | Why not |
|---|---|
| Found it with both sites, and let the witness remove the silent one | A witness takes no decision before enough members have promised. And a node that returned to a layout that was not yet founded would take an empty image for a current one. |
| Leave the other site's placements out until the group is founded | Every rule of the manager assumes both sites, and the time of the exposure would have had to hide in the revision. |

## What was chosen
The layout stores the fact: its `birth` names the site and the time. The first configuration has only that site's placements, and is exposed from the start, so a recorder has every position from the first write.
The other placements are blank copies, like those of a repair, and nothing new admits them. They have never been members, so they cannot be promoted. The simulator's family `births` runs that among random faults.

The family found that a standby witness can hold up a birth: it is unsure of the group until a member is trusted, and a lone member is trusted only once every witness has answered. The real manager vouches for any group that it knows, so six creations in a lab with two witnesses took 2.6 s each.
The simulator's manager now does that for a newborn group. To let a founder skip the standby would have been unsafe, since a disk that has gone back to before its first promise looks like a founder's.

A site that has just failed still counts as heard for some seconds. A creation that is overtaken so is undone, and tried once more.
A cut between two sites that the manager both hears still refuses a creation, since nothing says which site the group's hosts will be at.
