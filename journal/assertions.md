# Assertions in release builds, and one state for a disk

## The problem
The protocol had four assertions. A bug in its log or its membership would have gone on running, and been written to every member's journal. A node that
stops instead costs a failover. But a node holds thousands of groups, so an assertion that a peer can trigger lets one faulty peer stop them all.

## Where to assert
| Option | Verdict |
|---|---|
| In `DurableState::apply`, which recovery shares | Rejected. What recovery replays comes from a disk, and a record that failed once would fail at every start. |
| Only in debug builds and the simulator | Rejected. The bugs that matter are those that the simulator has missed. |
| In the running node, before a step is queued for the journal | Chosen. A bad step never becomes durable. |

An invariant is asserted only if it follows from the process's own checks. On the path of a write, each assertion compares a few integers. Their cost was not measured.

## What is not asserted
These hold among correct processes, but a false message can break them. The simulator and the model check cover them.
- Logs agree on their committed entries, and the views of a log's entries ascend. An opening supplies both.
- An accepted proposal is newer than the active configuration, and a witness's own proposal is too. Terms and ids come from messages.
- A member's log is at least as long as the watermark. An old disk breaks that, and the member then is not trusted.
- An entry that is applied is durable at every member. A member may take another's word for the commit index.

## How it was checked
- The simulator gives the same results for 2,000 seeds as before. 20,000 seeds and the model check pass. Every planted bug is still caught by a checker, and none by an assertion.
  Two assertions exempt the planted bug that breaks their very rule, so that the checkers stay tested.
- A temporary change to the simulator altered one byte in one of every 20 to 300 messages between nodes and witnesses, with the checkers off. No assertion failed in 9,000 seeds.
  With the check of an opening's view number removed, the matching assertion failed in 5 of 1,000 seeds.
- That run found an endless loop. A log that had entered a view with too many promotions opened views that it then refused itself.
- Reading found that a snapshot with an index near 2^64 could break the assertions by overflow. A joiner now refuses it.

A wrong guess: the acceptor first asserted that a readmitted copy has a seal. The model check does not model that seal, and the staged layer checks it anyway.

## One state for a disk
Five enums described a disk: one for the acceptor, one for the witness, one for the peers, one for lost records and one for the comparison of logs.
[`DiskState`](../crates/protocol/src/types/disk_state.rs) replaces them. Whether a log has lost records could not become only a state, because a blank or stale copy must
remember it too, so it stays as two flags in the durable state. The states that a disk cannot prove by itself are never journalled.
