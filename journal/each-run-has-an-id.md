# Each run of a guest has an id

## The problem
A log knew a guest, and the grants of its claimed disks, but not which of its runs a plugged disk belonged to. It guessed that from the order of the grants. The guess let stale memory in ([Z103](bugs/Z103-stale-memory-is-restored.md)), kept the new guest out ([Z102](bugs/Z102-old-guest-keeps-a-disk.md)), and took the running guest for a failed restore ([Z104](bugs/Z104-refused-restore-ends-a-lock.md)).

## The decision
A run's id is a hash of the machine's boot and the guest's process, so that all gateways of a machine agree on it. It is one more word of the mark, and each plugged disk has it in its log. Ids have no order. The gateway learns whether a run is the latest by trying a handover on the run's claimed disks.

## The options
These were judged by reading, and none was measured.

| Option | Verdict |
|---|---|
| Claim a plugged disk exactly as a start does | The hook cannot see that a plugged disk is read-only. The claim would fence its other readers, and wait 5 s for a holder before the plugging failed. |
| Order the runs by the clock | Two hypervisors' clocks prove nothing. |
| Order them by the grant of the first disk | Two runs need not have the same first disk. |
| Check only the disks that the run has now | An old guest that unplugs its fenced disk would then pass, and take it back. So the gateway also keeps the claims of disks that have gone. |
| Let a matching mark prove a save | A run may go on writing after an image has been made of it. |

## What remains
- Of two runs that have only plugged disks, the one that plugs last gets the disk.
- No log orders the check and the plugging. If another start and its plugging both fall between them, the older run gets that one disk. It still has only one writer.
- The rules for unmarked memory and for version 20 stay, so the code has grown.
