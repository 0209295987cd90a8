# Sets of hosts, and acts in bulk

**The problem.** One attachment took 0.34 s, so 12,000 volumes and 40 hypervisors would have taken 45 hours. Promoting 600 groups in turn would have taken 9 minutes.

## Sets
| Design | For | Against |
|---|---|---|
| A volume names a set, and gateways look its members up | A small catalog | A detachment is an entry in each volume's log, which names epochs. A set would need a log of its own, or a second kind of fence. Not built. |
| The manager keeps the volumes' attachments equal to the sets | It mends itself | An old catalog would attach a removed host again, under a new epoch that no log has revoked. It would also undo a `volume detach` that fenced a guest. Not built. |
| **Commands copy a set's hosts to its volumes, in one commit** | Gateways, logs and P10 stay as they are | 480,000 entries, in the catalog and at every gateway |

One hole remained. A backup from before a host's removal brings the set back with that host, and new volumes would inherit it. The logs still know its detachments,
so a host that has been detached from all that its set covers inherits nothing.

## Bulk
The command line turns patterns into names, so the API has no patterns. The manager runs the command for one group on up to 1,024 at once, and so has no second copy of its rules.
Volumes are changed a group at a time, since a group is one record.

`promote --all` first chose the groups that `status` called unavailable. On paper that skips, with success, every group whose survivor went off less than a second ago. So a group is left alone only if a report from after the command's start says that it serves.

## Figures
600 groups of 20 volumes, 40 hosts of which two were gateways, the embedded catalog, no traffic. A build with assertions, on 32 cores with a load average of 60. One run.

| Command | Seconds |
|---|---|
| `group attach --all` | 0.7 |
| `hosts add` and `hosts remove` of one host | 1.0, 2.5 |
| `volume create` afterwards | 0.5 |
| `volume list`, `status` | 0.3, 0.1 |
| `volume set --all`, `group set --all` | 5.4, 3.4 |
| `group promote --all`, straight after the survivor's loss of power | 3.1 |

The manager then held 750 MiB, and a gateway 240. Forty real gateways were not tried: each is sent every attachment.
