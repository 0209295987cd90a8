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
| image (blank, stale or current), fitness, credit, evidence | how far a disk can be relied on | `DiskState` |
| unvouched, doubtful | a member that waits for the others, or for the operator | `Unverified` or `Damaged`, `NeedsPromotion` |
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
| copy (in the protocol and the simulator) | replica; the operator's word is still copy | `Replica` |
| come under (a configuration) | activate | `activate` |
| present (at the witness) | connected, and has promised this term | `report_in_term` |
| troubled | a member has reported a fault | `has_member_reported_fault` |
| deposed (of a witness) | superseded | `superseded` |
| backed; seen from outside | has the peers whose leases it needs | `has_needed_peers` |
| fenced (of a member) | its leases have expired | `leases_expire_at` |
| barrier (in a heartbeat) | the last revocation | `last_revocation` |
| blip (in a node) | a fault of one path | `PATH_FAULT_GRACE` |
| lose faith (in a witness) | turn to the standbys | `should_try_standbys` |
| unvouched (in a status) | trusted on its own disk alone | `self_vouched` |
| sabotage, bug | planted bugs, or mutants | `Mutant` |
| dice; alarms; turns | random number generator; timers; ready queue | `Rng`, `Timers`, `ReadyQueue` |

## The write path
| Old word | New word | Name in the code |
|---|---|---|
| vigil | busy polling | `BusyPoll` |
| desk, visit | NBD backend, export handle | `NbdBackend`, `ExportHandle` |
| turnstile | admission queue | Removed: see [one-flow-control](one-flow-control.md) |
| line | flow (of requests); client socket; a volume's queue | `Lane`, `ClientSocket`, `FairQueue` |
| ration | in-flight limit; CPU budget for compression | `flow::Window`; `cpu_budget.rs` |
| patience | timeout | `START_DEADLINE`, `*_TIMEOUT` |
| seniority | aging | `URGENT_AFTER` |
| budget | memory budget | `flow::Budget` |
| orphan, disown | abandoned write | `WriteBarriers` |
| entrance, admission (of hosts) | listener, access list | `listen.rs`, `ExportAcl` |
| hoard | buffer for slow clients | `SlowClientBuffer` |
| lookahead | read-ahead | Removed: see [one-flow-control](one-flow-control.md) |
| intake | request reader | `RequestReader` |
| refusal, sweep | load shedding | `shed_backlog` |
| elder | prior connection | `PriorConnection` |
| goodbye | disconnect | `NBD_CMD_DISC` |
| overslept, waking | paused, resuming | `was_paused`, `is_resuming` |
| last call; reprieve | send deadline; grace period | `SEND_DEADLINE`, `CLOSED_GRACE` |
| rounds | timeout scan | `TimeoutScan` |
| shortage | wait for a full window | Removed: see [one-flow-control](one-flow-control.md) |
| overdraft | a window's reserve | Removed: see [one-flow-control](one-flow-control.md) |
| sluice | congestion window for bulk writes | `flow::Admission` |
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
| the messages `Survey`, `Surveyed`, `AskRoom` and `Room` | requests for digests and for free space, and their replies | `AskDigests`, `Digests`, `AskFreeSpace`, `FreeSpace` |
| give up (blocks) | save diverged data | `SaveDiverged`, `DivergedSaveId` |
| pressing | blocks writes | `blocks_writes` |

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

## The simulator
| Old word | New word | Name in the code |
|---|---|---|
| agenda; happening; notice | event queue; event; observation | `EventQueue`, `WorldEvent`, `Observation` |
| referee | checker | `Checker` |
| inquest | check of the data after a promotion | `PromotionCheck` |
| weather; storm | fault profile; fault window | `FaultProfile`, `fault_window` |
| blow, strike | injection of a fault | `Injection`, `inject` |
| ambush | targeted fault | `maybe_target` |
| harm | fault that loses data | `DataLoss` |
| calamity | loss of several disks | `MultiDiskLoss` |
| siege | loss of the surviving site | `SurvivorLoss` |
| cabinet | the witness's disk | `WitnessDisk` |
| salvage | reading a disk offline | `OfflineReader` |
| reign | a configuration while it is active | `ActiveConfig` |
| brief, direct, bury, chore | send layouts, send routes, delete at a witness, administrative operation | `Task` |

## The audit, the lab and the link
| Old word | New word | Name in the code |
|---|---|---|
| stage; diary | test harness; fault log | `Harness`, `fault_log` |
| duty, owed | expectation | `Expectation`, `expect_since` |
| apart | audit of separate machines | `remote/` |
| cast; chores; drills; storm | processes; administrative operations; single faults; overlapping faults | the files of `soak/` |
| vitals | resource usage | `ResourceUsage` |
| pulse | detector of stalls of the test machine | `HostStallDetector` |
| keeper; detour | reaper; proxy | `reaper.rs`, `proxy.rs` |
| switchboard | acceptor of connections | `acceptor.rs` |
| intake, outlet | ingress, egress | `Ingress`, `Egress` |
| alarm, early riser | timer | `Timer`, `PreciseTimer` |

## The benchmark
| Old | New |
|---|---|
| rig, tally, meter | `Target`, `Stats`, `Usage` |
| A lane of the floor | `Worker` |
| scene, cast, plot, watch | `Scenario`, `VolumeSet`, `Kind`, `Monitor` |

## What an operator sees
| Old | New |
|---|---|
| `twinsite group given-up` | `twinsite group diverged`. The old name still works. |
| A node's folder `given-up` | `diverged` |
| A node's folders `ruins-N` | `quarantine-N` |
| A witness's file `dockets.redb` | `group-records.redb` |
| The route `/v1/vitals` | `/v1/process-metrics` |
| The route `/v1/standing`, with `standing`: `stranded` or `caretaker` | `/v1/leader-state`, with `state`: `isolated` or `read-only-leader` |
| The header `twinsite-caretaker` | `twinsite-read-only` |
| The route `/sync/2/excerpt` | `/sync/2/export-chunk` |
| A node's `presence` in JSON | `liveness` |
| `parcel`, in the handle of diverged data | `set` |
| The key `twinsite/office` in etcd | `twinsite/leader` |
| "Mend the link" | "Repair the link" |
| The soak test's files `vitals.csv` and `diary` | `resources.csv` and `faults.log` |
| P8, "resync is humble" | "a stale site never serves" |

A node's administrative state is still `duty` in JSON, because scripts and backups of the catalog use that name.
The resync state `no-room` and the rule `handover` were kept, since they say what they mean.

## Speed after the renames
The renames and the fixes for wrong answers together did not change the speed. With `peak` at 40,000 writes a second on 1,200 volumes, in three runs each in turn, 0.2 had a p50 of 2.18 to 2.49 ms and a p99 of 3.1 to 3.7 ms.
`4bd0992d` had 2.25 to 2.55 ms, and 3.3 to 3.9 ms. Both used about 168 µs of CPU time a write, most of it in busy polling.
