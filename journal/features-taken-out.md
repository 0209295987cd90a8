# The features that were taken out

## The problem
The work that followed `342a106d` mixed fixes and speed with new features, and this release is to add none. Only its last tree was left, which is `059b765c`. So the ids that older entries give for its single commits name nothing in this history.

## The rule
A change stayed if it ends a listed bug, or makes something that `342a106d` has faster. If in doubt, it left. Each feature left in one commit, whose subject is given here. Revert them from the bottom up, and revert "Mend the manual and the lock file after the features' removal" first.

| Subject, after "Take out" | Its entry |
|---|---|
| the driver for Cinder | [An API for drivers](an-api-for-drivers.md) |
| the plugin for Proxmox | The same |
| the agents for Pacemaker | [Pacemaker](pacemaker.md) |
| `group fence`, `group unfence` and `group served` | The same |
| operators' own hosts, and `/v1/room` | [An API for drivers](an-api-for-drivers.md) |
| the deletion of snapshots with clones and of emptied groups | The same, and [chains of clones](chains-of-clones.md) |
| the API's codes, pages, labels and repeatable creations | [An API for drivers](an-api-for-drivers.md) |
| the console's commands | [A console that answers](a-console-that-answers.md) |
| `support-bundle` | The same |
| `--metrics`, the list of targets and the metrics of groups | The same |

## What stayed, although it adds a command or a control
| What | The bug that it ends |
|---|---|
| `credential allow`, and the gateways' passes | Any gateway's credential reached every volume. |
| `twinsite-libvirt.service`, and `twinsite guests` | Guests did not start after a power cut, and stayed paused after an outage with nothing to say so. |
| The console's details, orders and search of events | It hid who holds a volume, which one is slow, and all but the last 50 events. |

The limit of 64 on a chain of clones left too, since it refused what `342a106d` allows.
