# Chains of clones

## The problem
An image that is patched 200 times, with a guest cloned from each version, has 200 layers. A read of the newest cost its node six times what one of the first did, and nothing bounded that.

| Option | Verdict |
|---|---|
| Flatten a deep clone by itself | Not built. It would copy a whole volume unasked, and take that space on every node. `volume copy` does it when the operator chooses. |
| One index for a chain | Not built. It changes the store's format and its write path, for a rare case. |
| Refuse by the number of clones in the chain | It would refuse chains that cost nothing. If no guest keeps the old versions, the store folds them into one layer. |
| Refuse by the origins at which another volume still branches off | Chosen. Each clone's record lists those, since a purged origin leaves no record. |

The limit is 64. By a straight line through the two measured points, a read then costs about 2.6 times as much. That figure is projected.
A clone of an earlier release lists only its own origin, so a chain that exists already can gain up to 64 more.
