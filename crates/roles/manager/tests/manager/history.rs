//! What `events` says of a command whose manager stops.

use twinsite_api::admin::{CreateSnapshot, Event, GroupOptions};
use twinsite_manager::COMMAND_TIMEOUT;

use crate::deployment::*;

fn acts(lab: &Deployment) -> Vec<Event> {
    let mut events = lab.client.events(Some(&name("g"))).unwrap();
    events.retain(|event| event.by.is_some());
    events
}

#[test]
fn a_command_that_is_cut_off_after_its_first_commit_has_one_event() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    let (before, client) = (acts(&lab), lab.client.clone());
    // These nodes never take a snapshot.
    let request = CreateSnapshot { name: name("s"), locked_until: None };
    let command = std::thread::spawn(move || client.create_snapshot(&name("g"), &request));
    eventually(1, || lab.client.snapshots(None).unwrap().len());
    assert_eq!(acts(&lab), before);
    lab.manager = None;
    command.join().unwrap().unwrap_err();
    lab.restart_manager(COMMAND_TIMEOUT);

    let after = acts(&lab);
    let [event] = &after[before.len()..] else { panic!("not one new event: {after:?}") };
    assert_eq!(event.by.as_deref(), Some("caller"));
    assert!(event.message.ends_with(r#"POST /v1/groups/g/snapshots name="s""#), "{event:?}");

    lab.create_volume("w", MIB).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    assert_eq!(acts(&lab).iter().filter(|it| *it == event).count(), 1);
}

#[test]
fn a_command_that_has_been_answered_keeps_exactly_its_events() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    for size in 2..6 {
        lab.client.grow_volume(&name("v"), size * MIB).unwrap();
        let before = acts(&lab);
        lab.restart_manager(COMMAND_TIMEOUT);
        assert_eq!(acts(&lab), before);
    }
}
