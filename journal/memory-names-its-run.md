# Memory names its run, and two more facts for the log

## The problem
Four losses were left with the argument that the log cannot know enough. In each, somebody did know, and nobody had written it down. None of the options below was timed, since none is on the path of a write.

## The older of two saves, and a fenced guest's migration
The argument was that nothing in an image says which run has saved it, and that nothing names a migration's source. But libvirt puts the live definition into both, with its `<metadata>`.

| Way to name the run | Verdict |
|---|---|
| The hooks `restore` and `migrate` can rewrite the definition | Not enough. A start has no such hook, so two runs that were booted would look alike. |
| Find the image among libvirtd's open files, and compare its date | No. A copy has another date, and with `--bypass-cache` the file is a pipe. |
| Refuse every restore once there have been two saves | No. `libvirt-guests` saves at each reboot. |
| A random id for each run, which the log stores | It would have to travel with every claim, opening, first write and roll call. |
| **The run's grants, set by `virsh metadata` after `started`** | Taken. The log knows the grants already. libvirt answers no call from a hook, so a process does it that outlives the hook. |

A restore or a handover now names its grant, and is refused unless that still has a place. A disk that was plugged in has no grant in the mark, so there the log asks for an occupant of that guest which came without a claim.
On arrival the hook turns the mark into `follows`. Otherwise a run that is saved before it has been marked would pass for its predecessor, and be refused.

An image has no mark if 0.4.1 started its run, if `virsh` is missing, or if it was saved in its first moment. The log notes the first such save, and refuses every unmarked image once the volume has been written since.
That replaces the list of gateways at which a guest had been saved. It also closed a hole that no row had: the disks that a failed start had opened vouched for an old image.

Two cases are in the fault model. Without the hook a migration's destination is a new process that has read nothing, exactly as a guest that boots, and to refuse it would refuse every start.
And libvirt calls no hook for `snapshot-create --memspec`, whose image has the same mark as a later save of that run.

## A lock that names no guest
It yielded to any guest, because it might be that guest's own. It now yields to none. So that guests of 0.4.1 can still be restarted after the loss of their machine, the entry that raises the log makes a roll call, and each answer names its guest.

## A cut of a site that has no members
No arbitration follows such a cut, so the log did not know of it, and a failed request at the member's gateway stood in for it.

| Option | Verdict |
|---|---|
| Doubt every member whose gateway cannot vouch for an unbroken path | No. Gateways are restarted during maintenance, and each restart would shut out a cluster's members. |
| Have the gateway remember the cut for each member | It must last until that member's next write, across restarts, for members that are not even connected. |
| Count it as a loss in the configuration, as `--resume manual` does | That closes the whole site's routes until a witness has acted, for groups that asked for no such thing. |
| **The nodes log it** | Taken. They already notice a silent gateway, and gateways already save and report their cuts, but both only did so under `--resume manual`. |

The site gets no open route until the entry has committed, since the gateway then forgets its cut. Only a log with a named seat in use takes part. The entry has no date, so any write since the member's own last counts against it.
The same now holds for a member that has slept through two losses, of which the log had kept only the last. The gateway's list of members with failed requests is gone, and so is the exception that `volume resume` needed for it.

A cut during which the gateway is down looks like its restart. That was in the fault model already for `--resume manual`, and now is for members too.
