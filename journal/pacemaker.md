# Pacemaker restarts guests where they are served

## The problem
The storage survived a site's loss in a second, and the runbook then said to start 300 guests by hand. A cluster manager can do that, but it has a quorum of its own, which may choose the site that the witness did not.

## What the cluster is told
| Source of the attribute | Verdict |
|---|---|
| The manager's `serving_sites` | No. A site that has lost only its node is not listed, although its gateways forward and its guests are well. They would all be restarted. |
| The local gateway | No. It cannot tell a lost cut from a group that serves nowhere, and each question is an entry of a log. |
| The manager, and the gateway only for a group that has no current copy here | Taken. |

The rule bars a node at 0, and not unless it has 1. Otherwise a manager that is down when attributes are lost would stop every guest. No write depends on the attribute, since a start claims its disks.

## Whose quorum
| Layout | Verdict |
|---|---|
| Hypervisors as nodes, with a quorum device | It breaks a tie by the nodes' numbers. If that is the site that the storage has left, it fences the side that works, and can start nothing itself. |
| The same, with `group served --check` as the device's heuristic | Shipped. The witness decides in about 1 s and Corosync after about 7 s, so the vote follows the storage. It needs all groups to prefer one site. |
| Both sides go on without quorum, each with the groups that it is served | No. Each would fence the other. |
| The cluster in the third site, with the hypervisors as remote nodes | Shipped. A cut of the link splits nothing, so each group's guests follow their own group. |

## The fence
One `volume detach` for each volume would be a commit of the catalog for each, and refuses a volume that a gateway serves without an attachment. `group fence` is one commit, and covers those.

## A host that returns
The first version let a returning node be unfenced and probed. A test then hung a node's Pacemaker, which restarted itself. After the heal the cluster found the guest running twice, and so stopped the sound one too.

| Remedy | Verdict |
|---|---|
| `multiple-active=stop_unexpected` | No. With a preference for its home, the fenced guest is the expected one. |
| Never unfence by itself | No. After two crashes, months apart, no host would be left. It is what remote nodes get, since Pacemaker cannot run an agent's `on` there. |
| The attribute is 0 beside a fenced guest | No. It races with the probe. |
| Unfencing runs on the host, and destroys its fenced guests first | Taken. Pacemaker probes only afterwards. The gateway's verdict decides, so a run on the wrong machine destroys no sound guest. |

Unfencing also failed in the remote layout, because Pacemaker wants to unfence the third site's nodes too, and they have no volumes.

## Times
`platforms/pacemaker/tests/failover` has one hypervisor in each site, with Pacemaker's and Corosync's default timeouts, and a monitor every 5 s for remote nodes. Four clients commit rows at each hypervisor all the time.
The stories ran side by side on a machine with a load of 40 to 85 on 32 cores. These are two runs, from the fault until libvirt started QEMU at the other site.

| Fault | `stretched` | `remote` |
|---|---|---|
| The site loses power | 9.5 and 9.7 s | 14.5 and 14.8 s |
| The link is cut, and the guest's site loses | 9.4 and 9.3 s | 6.0 and 6.0 s |
| The site is isolated, and its Pacemaker hangs | 9.5 s | 15.1 and 11.5 s |
| Only the cluster's processes on the host crash | 9.3 s | |

The emulated guest then took 17 to 31 s to boot, recover and commit. No acknowledged commit was missing, and no former guest wrote, even when it was resumed by hand after its host had been let back in.

## Can the stories fail?
Each of these was done once, by hand.

| Change | What happened |
|---|---|
| No heuristic in `quorum.conf` | After the cut the losing site had the quorum, and the guest ran nowhere. |
| Unfencing destroys no guest | The returning node's old guest made the cluster stop the successor. |

## Many groups
On a busy machine, with 600 groups of five volumes, `group served` took 0.3 s in sync and 0.4 s during a cut. With site a dead, `group fence` shut its gateway out of all 3,000 volumes in 6.2 s. These are single runs.
