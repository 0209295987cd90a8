# Old words and new

Until 0.3 the code had a vocabulary of its own, which a reader could neither guess nor find in the literature. It was
replaced with the words of Paxos, TCP and file systems, or with plain description. The journal's entries and file names
keep the words of their day, and this page translates them. [Concepts](../docs/concepts.md) defines the present terms.

## Membership and replication
| Old word | New word | Name in the code |
|---|---|---|
| allegiance, pledge | a replica's Paxos state, and a durable change to it | `Acceptor`, `AcceptorStep` |
| case, deliberate | the witness's state machine for one group, and its step | `Proposer` |
| oath, swear | promise | `promised`, `Preparing` |
| grant | proposal | `Proposed` |
| adopt (a configuration) | accept | |
| in force | active | `active_config` |
| ruling | announcement | `Announcement` |
| testimony | a replica's latest report | `ReplicaRecord` |
| circumstances | the inputs of a step | `StepContext` |
| calm | stable | `Stable` |
| poll (of members) | health check | `HealthCheck` |
| heir | candidate for promotion | `Candidate` |
| leaver | removed replica | `RemovedReplica` |
| wish | target layout | `TargetLayout` |
| petition | a replica's client of the witness | `ProposerClient` |
| docket, file | the witness's record of a group on disk, and its state in memory | `GroupRecord`, `GroupState` |
| voucher | watermark | `watermark` |
| defeat; harmless | unclean exit; clean exit | `mark_unclean_exit`, `clean_exit` |
| sociable | fully connected | `is_fully_connected` |
| roster | the body of a configuration | `ConfigInner` |
| era | timeline | `Timeline` |
| reach (of a log) | log position | `LogPoint` |
| boot | incarnation of a process | `Incarnation` |
| seat | placement | `Placement` |
| lead; lot | a site's leader; the seed that picks it | `site_leader`, `leader_seed` |
| mate | peer replica | `PeerReplica` |
| standing, stance | a replica's status, as its peers see it | `PeerStatus`, `MemberState` |
| ticket | view nonce | `ViewNonce` |
| ledger; copy (in it) | a node's durable state; one replica's part of it | `DurableState`, `DurableReplica` |
| host (of a node's replicas) | shared state | `Shared` |
| settle | apply a committed entry | |
| mend | repair | `Repairer` |
| stir | mark for reconciliation | `needs_reconcile` |
| note | message about one group | `GroupMessage` |
| beat, spare beat | heartbeat, redundant heartbeat | `Heartbeat`, `RedundantHeartbeat` |
| session (between processes) | connection | `Connections` |
| departure | graceful shutdown | `Shutdown` |
| sabotage, bug | planted bugs, or mutants | `Mutant` |
| dice; alarms; turns | random number generator; timers; ready queue | `Rng`, `Timers`, `ReadyQueue` |

## The write path
| Old word | New word | Name in the code |
|---|---|---|
| vigil | busy polling | `BusyPoll` |
| desk, visit | NBD backend, export handle | `NbdBackend`, `ExportHandle` |
| turnstile | admission queue | `AdmissionQueue` |
| line | flow (of requests); client socket; a volume's queue | `FlowKey`, `ClientSocket`, `FairQueue` |
| ration | in-flight limit; CPU budget for compression | `InflightLimit`, `cpu_budget.rs` |
| patience | timeout | `QueueTimeout`, `*_TIMEOUT` |
| seniority | aging | `Aging` |
| budget | memory budget | `MemoryBudget` |
| orphan, disown | abandoned write | `mark_abandoned` |
| entrance, admission (of hosts) | listener, access list | `listen.rs`, `ExportAcl` |
| hoard | buffer for slow clients | `SlowClientBuffer` |
| lookahead | read-ahead | `ReadAhead` |
| intake | request reader | `RequestReader` |
| refusal, sweep | load shedding | `shed_backlog` |
| elder | prior connection | `PriorConnection` |
| goodbye | disconnect | `NBD_CMD_DISC` |
| overslept, waking | paused, resuming | `was_paused`, `is_resuming` |
| last call; reprieve | send deadline; grace period | `SEND_DEADLINE`, `CLOSED_GRACE` |
| rounds | timeout scan | `TimeoutScan` |
| shortage | wait for a full window | `WindowWait` |
| overdraft | a window's reserve | `RESERVE` |
| sluice | congestion window for bulk writes | `BulkWindow` |
| company, make way | foreground traffic | `on_foreground_write` |
| drip, pressed, at ease | minimum rate, window-limited, unconstrained | |

## Resync
| Old word | New word | Name in the code |
|---|---|---|
| missed | dirty log | `DirtyLog` |
| survey | digest comparison | `DigestCompare` |
| lull | pause to probe the round-trip time | `ProbeRtt` |
| ambient | base round-trip time | `RttEstimator` |
| surge | burst of foreground writes | `BurstEstimator` |
| pace; outrun; relent | auto-converge; outpace; release writes | `AutoConverge` |
| convoy | the backlog of a group's shards | `GroupBacklog` |
| place; rest (of a shard) | lockstep; yield | `ShardLockstep` |
| freezer | limit on frozen shards | `QuiesceLimiter` |
| room, claim | space reservation | `SpaceReservations` |
| milestone | resume point | `ResumePoint` |
| parcel; hasten; recall | queued chunk; prioritize; cancel | `QueuedChunk` |
| handover (with a seal) | snapshot of a replica's log | `ReplicaSnapshot` |
| losses; doubt | bad sectors; unconfirmed bad sector | `BadSectors` |
| given-up extents | diverged data | `Diverged` |
| farewell | export of diverged data | `DivergedExport` |

## Storage and the daemons
| Old word | New word | Name in the code |
|---|---|---|
| journaler | journal writer | `JournalWriter` |
| toll | replay cost | `replay_cost` |
| gauge | checkpoint backpressure | `CheckpointBackpressure` |
| trickle | paced writer | `PacedWriter` |
| gathering, sealed, spent (generation) | active, frozen, flushed | `FrozenStore`, `FlushedGeneration` |
| workshop, scribe, binder | checkpoint context, block writer, leaf builder | `CheckpointContext`, `BlockWriter`, `LeafBuilder` |
| ruins | quarantine | `quarantine.rs` |
| shelf | store of diverged data | `DivergedStore` |
| courier | sender to a mailbox | `MailboxSender` |
| host (of a state machine) | environment | `Environment` |

## The manager
| Old word | New word | Name in the code |
|---|---|---|
| office, incumbent | leadership, leader | `Leadership`, `Leader` |
| standing; caretaker; stranded | leader state; read-only leader; isolated | `LeaderState` |
| succession; compass | failover; leader discovery | `LeaderDiscovery` |
| news | report | `NodeReport` |
| account | report cache | `ReportCache` |
| absences, roll call | failure detector | `FailureDetector` |
| interludes | debouncing of reconfigurations | `ReconfigDebounce` |
| hurry | faster reports | `FastReportGuard` |
| duty, presence | administrative state, liveness | `AdminState`, `Liveness` |
| vitals | process metrics | `ProcessMetrics` |
| census | status snapshot | `StatusSnapshot` |
| evidence | group health | `GroupHealth` |
| memory | last known state | `LastKnown` |
| timeline | traffic history | `TrafficHistory` |
| upkeep; seating; vacancy | mover; relocation; placement request | `mover.rs`, `relocation.rs`, `PlacementRequest` |
| porter | uploader of diverged data | `Uploader` |
| door, lobby | authentication, dispatch | `auth.rs`, `dispatch.rs` |

## What an operator sees
| Old | New |
|---|---|
| `twinsite group given-up` | `twinsite group diverged`. The old name still works. |
| A node's folder `given-up` | `diverged` |
| A node's folders `ruins-N` | `quarantine-N` |
| A witness's file `dockets.redb` | `group-records.redb` |

Some old words remain in the API and the catalog, so that their formats did not change: the routes `/v1/vitals` and `/v1/standing`, the JSON
names `standing`, `caretaker`, `stranded`, `duty`, `presence` and `parcel`, and the key `twinsite/office` in etcd.
