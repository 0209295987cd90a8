# E15: A node went on alone while its clone served with the other site

**Who found it.** A review of the project's own records, from the list of what cannot be detected. Nothing had been run.

**How it showed.** The mistake alone gave no wrong answer. A second process was started on a copy of a running node's folder, under reads and writes from both sites, for 25 s each in four labs of a975e638:
of an idle and of a busy member that dials its peer, of one that is dialled, and of a survivor. None of their 9,944 reads was stale. The two processes take each other's connections, so the node is soon kept out, or the group waits.

It takes one cut as well. The clone takes the node's place, and the cut leaves it with site b, and the first process with the witness. The witness gave the group to site a, and site b went on acknowledging writes.
Site a then served old data, in three runs of three.

**Cause.** A member's acceptance of a change stops the old configuration, which cannot commit without it. That holds only if no other run of the node can take its place there.
Since [L26](L26-replaced-process-wakes.md), a run loses its trust when a peer or a survivor's recorder has heard a later one. The witness of a group in sync had no such rule.

**Fix.** It now has the same rule, in `witness/runs.rs`: a run that returns after another has been heard is as if it had just started. The witness strikes out its word that it is trusted, and tells it so.
The run then drops its trust and its peers' statuses, and is trusted again only on a peer's new word. So that peer has heard it last, and the other run loses its trust when it next meets that peer.

The notice is a refusal of a watermark that nobody has asked for. So no format changes, and the witness's half works for nodes of a975e638 too, which ignore the notice.

| Option | Why not |
|---|---|
| Strike the word out, and send nothing | A clone that only ever reached the witness would leave the node unable to win a split until its next restart. |
| Refuse every trusted run that follows another | A node that has restarted under a standby looks the same, with no mistake made. |
| Numbered claims for groups in sync | Each group would wait for a round trip on every new connection, and a save after every restart. |

**Test.** `a_node_does_not_go_on_alone_while_its_clone_serves_with_the_other_site` is the lab. `a_replaced_process_does_not_go_on_alone_through_a_witness_that_has_heard_its_clone` and the test after it are histories.
The model is unchanged: it cannot run a node twice, and the rule only withholds trust.

The first two versions of the lab test wrote before site b was cut off. Its progress then reached the witness, and the watermark stopped site a. That left a group waiting for a promotion although site b had every write, which the fix also ends.

**Cost.** Nothing for a write. A witness keeps up to eight ids for each copy in memory. A node that is known to have had a clone cannot go on alone until it has heard a peer again.
One of a975e638 cannot until it has restarted or has met a peer that heard the clone.

**What remains.** Neither has been shown on a lab, and no fix has been tried yet.
- A clone that the witness has confirmed may meet its peer for the first time only after the node has gone on alone, out of the hearing of both. The peer's list of runs is no news to it.
  `known_issue_a_clone_that_has_lost_the_witness_serves_with_a_peer_that_it_meets_only_then` shows that. The fix to try is that a confirmation counts only if it is newer than the run's first meeting with each peer. That changes every restart, so it needs the model first.
- By reading only: a peer opens a view with a new run without waiting out the lease that it gave to the last. Only a local read rests on that lease, and only if the end of the old connection does not arrive.

**Review.** An independent review restarted the witness while the clone served, and got the stale read again in six runs of seven. The witness forgets the first process, and takes it for a new run. That is open.
One fix was tried: to refuse a run that is unknown, follows another, has promised this witness and is trusted already. It ended the stale read in six runs of six, but 5 of 400 seeds of `aftershocks` failed with groups left waiting, and 2 with shards of two copies a site left out.

**Later.** Two more rules withhold trust, so the model is again unchanged.
- A run that is not yet trusted drops the witness's confirmation when it first meets a peer that has heard another run, unless it still has the witness. So a node that restarts, and loses the witness before it has met its peer, waits for a witness, as one that restarts without any does.
  `a_clone_that_has_lost_the_witness_does_not_serve_with_a_peer_that_it_meets_only_then` tests it.
- A witness that restarts begins a new term, and promises are durable. So a trusted run that it does not know, and that lacks a promise which the last run has made, counts as replaced. A true successor has that promise, which the attempt above did not use.
  `a_restarted_witness_that_has_heard_a_clone_keeps_the_replaced_process_from_going_on_alone` tests it.

A witness that has heard the peer since its restart, but not the clone, still cannot tell, as `known_issue_a_restarted_witness_lets_a_replaced_process_go_on_alone` shows. It would have to save each run before it confirms it. The local read remains too.

In 0.5 [a witness saves the runs](../fault-model.md#a-witness-saves-the-runs), which ends the first of those.
