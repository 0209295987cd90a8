//! A survivor's reply that is held up until after a promotion. See
//! `journal/bugs/new-acknowledged-after-a-promotion.md`.

use twinsite_protocol::gateway::RouterOutput;
use twinsite_protocol::types::ids::{GroupId, Peer, Site};
use twinsite_protocol::witness::{Promotion, WitnessInput};
use twinsite_protocol::{Effect, Event, Machine};

use crate::cluster::{A, B, Cluster, poll_and_save};

fn pause_through_a_promotion(clock_counts_the_pause: bool) {
    let mut cluster = Cluster::in_sync();
    cluster.write(Site::B, 0..8, 1);
    cluster.stop(B);
    cluster.await_members(&[A]);
    cluster.write(Site::B, 8..16, 1);
    cluster.submit(Site::B, 0..8, 2);
    let (mut gateway, unread) = cluster.take_gateway_with_reply(Site::B, A);
    let paused_at = cluster.now;

    cluster.stop(A);
    cluster.restart(B);
    cluster.run_for(2000);
    let (known, emptied) = Default::default();
    let promotion = Promotion { site: Site::B, known, accept_older: false, emptied, preview: None };
    cluster.tell_witness(WitnessInput::Promote(GroupId(0), promotion));
    cluster.await_members(&[B]);
    assert!(cluster.holds(B, 0..8, 1));

    let now = if clock_counts_the_pause { cluster.now } else { paused_at };
    unread.into_iter().for_each(|it| gateway.handle(now, Event::Message(Peer::Node(A), it)));
    let is_success = |it: &_| matches!(it, Effect::Local(RouterOutput::Done(_, Ok(_), _)));
    let effects = poll_and_save(&mut gateway, now, &mut Default::default());
    assert!(!effects.iter().any(is_success), "a lost write is acknowledged");
}

#[test]
fn a_paused_gateway_does_not_acknowledge_a_write_that_a_promotion_gave_up() {
    pause_through_a_promotion(true);
}

/// Its host sees the same as when the acknowledgement is held up in the host's own socket.
#[test]
#[should_panic(expected = "a lost write is acknowledged")]
fn known_issue_an_acknowledgement_that_is_held_up_unnoticed_arrives_after_a_promotion() {
    pause_through_a_promotion(false);
}
