//! What is left of a thief's forgeries in its own group once it has been removed.
//!
//! See `journal/bugs/new-forgery-outlasts-removal.md`.

use twinsite_protocol::log::Entry;
use twinsite_protocol::types::config::LogPoint;
use twinsite_protocol::types::ids::Peer;
use twinsite_protocol::types::position::{Index, RequestId};
use twinsite_protocol::wire::message::{GroupMessage, Message, Reply, ViewMessage};

use crate::cluster::*;

/// It is the sequencer, and the first gateway sends its writes there.
const THIEF: Peer = NODES[0];
const HONEST: Peer = NODES[3];
const GATEWAY: Peer = GATEWAYS[0];

/// Makes a write, and has `edit` see what the thief says meanwhile.
fn with_forgery(edit: impl Fn(&mut GroupMessage)) -> Cluster {
    let mut cluster = Cluster::serving(vec![placement(0, 0), placement(0, 3)]);
    let tag = cluster.submit(GATEWAY, OWN, write(0, 512, 1));
    while cluster.take_answer(tag).is_none() {
        cluster.step();
        let queues = cluster.in_flight.iter_mut().filter(|((from, _), _)| *from == THIEF);
        for message in queues.flat_map(|(_, queue)| queue) {
            if let Message::Group(_, message) = message {
                edit(message);
            }
        }
    }
    cluster
}

fn with_forged_commit(edit: fn(&mut LogPoint)) -> Cluster {
    with_forgery(|message| {
        if let GroupMessage::Reply(_, Reply::Committed(point), _) = message {
            edit(point);
        }
    })
}

fn reconnect(cluster: &mut Cluster) {
    cluster.close((GATEWAY, HONEST));
    cluster.run_for(500);
}

fn writes_after_the_removal(cluster: &mut Cluster) -> bool {
    cluster.remove(THIEF);
    cluster.run_for(4000);
    reconnect(cluster);
    (0..3).any(|_| cluster.call(GATEWAY, OWN, write(0, 512, 2)).is_ok())
}

#[test]
fn a_forged_commit_is_forgotten_with_the_first_write_after_the_removal() {
    let edits: [fn(&mut LogPoint); 2] =
        [|point| point.timeline.promotions = u32::MAX, |point| point.index = Index(1 << 40)];
    for edit in edits {
        let mut cluster = with_forged_commit(edit);
        cluster.remove(THIEF);
        cluster.run_for(4000);
        assert!(cluster.call(GATEWAY, OWN, write(0, 512, 2)).is_ok());
        assert!(writes_after_the_removal(&mut cluster));
    }
}

#[test]
#[should_panic(expected = "the group takes no write")]
fn known_issue_a_forged_timeline_stops_a_member_that_the_gateway_connects_to_before_that_write() {
    let mut cluster = with_forged_commit(|point| point.timeline.promotions = u32::MAX);
    assert!(writes_after_the_removal(&mut cluster), "the group takes no write");
}

/// The gateway sees the same when an honest node is removed and the other copy goes back.
#[test]
#[should_panic(expected = "the group takes no write")]
fn known_issue_a_forged_index_stops_a_member_that_the_gateway_connects_to_before_that_write() {
    let mut cluster = with_forged_commit(|point| point.index = Index(1 << 40));
    assert!(writes_after_the_removal(&mut cluster), "the group takes no write");
}

#[test]
#[should_panic(expected = "the group takes no write")]
fn known_issue_a_forged_index_that_a_member_has_heard_outlasts_the_removal() {
    let mut cluster = with_forged_commit(|point| point.index = Index(1 << 40));
    reconnect(&mut cluster);
    assert!(writes_after_the_removal(&mut cluster), "the group takes no write");
}

#[test]
#[should_panic(expected = "the group takes no write")]
fn known_issue_a_forged_request_id_in_the_log_outlasts_the_removal() {
    let mut cluster = with_forgery(|message| {
        if let GroupMessage::InView(_, ViewMessage::Append(_, Entry::Write(write))) = message {
            let write = std::sync::Arc::make_mut(write);
            (write.origin.id, write.origin.low_water) = (RequestId(u64::MAX), RequestId(u64::MAX));
        }
    });
    assert!(writes_after_the_removal(&mut cluster), "the group takes no write");
}

#[test]
#[should_panic(expected = "the group takes no write")]
fn known_issue_a_forged_configuration_outlasts_the_removal() {
    let mut cluster = with_forgery(|_| {});
    let mut config = cluster.status(THIEF, OWN.group).unwrap().config.unwrap();
    config.id.timeline.promotions += 1;
    config.members = [placement(0, 0)].into_iter().collect();
    config.absent = [placement(0, 3)].into_iter().collect();
    let active = GroupMessage::Active { key: Default::default(), config, promised: None };
    cluster.forge((THIEF, WITNESS), OWN.group, active);
    cluster.run_for(500);
    assert!(writes_after_the_removal(&mut cluster), "the group takes no write");
}
