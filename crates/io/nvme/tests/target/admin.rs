//! Connecting, and the commands of an admin queue.

use bytes::Bytes;
use twinsite_nvme::command::{Command, admin, fabrics, feature, identify, log, property};
use twinsite_nvme::initiator::{Error, Host, Session};
use twinsite_nvme::pages::{AccessLog, ControllerIdentity};
use twinsite_nvme::target::{Access, Ending, NAMESPACES_MAX, Namespace, QUEUE_SIZE_MAX};
use twinsite_nvme::{Nqn, Status};
use zerocopy::little_endian::U32;

use super::pipe::{BOTH, Pipe, Rig, SIZE, subsystem};
use super::requests::status;

fn enable_events(session: &mut Session<Pipe>) {
    session.ask(Command::new(admin::SET_FEATURE, 0, &[feature::EVENTS.into(), !0])).unwrap();
}

fn await_event(session: &mut Session<Pipe>) -> u16 {
    session.submit(Command::new(admin::AWAIT_EVENT, 0, &[]), Bytes::new())
}

/// The log page that the event names, if it has come.
fn page_of(session: &mut Session<Pipe>, request: u16) -> Option<u8> {
    match session.wait(request) {
        Err(Error::Io(_)) => None,
        event => Some((event.unwrap().result >> 16) as u8),
    }
}

#[test]
fn a_connect_is_refused_with_a_status_that_says_why() {
    let rig = Rig::new();
    let host = rig.host(1, BOTH);
    let stranger = Host { name: "nqn.2027-01.test:stranger".parse().unwrap(), ..host.clone() };
    assert_eq!(status(rig.admin(&stranger)), Status::CONNECT_INVALID_HOST);
    let unknown = Session::admin(rig.pipe(), &host, &stranger.name);
    assert_eq!(status(unknown), Status::CONNECT_INVALID_PARAMETER);
    let silent = Host { keep_alive: std::time::Duration::from_secs(601), ..host.clone() };
    assert_eq!(status(rig.admin(&silent)), Status::INVALID_KEEP_ALIVE);
    let too_large = rig.admin(&host).unwrap().io_queue(rig.pipe(), QUEUE_SIZE_MAX + 1);
    assert_eq!(status(too_large), Status::CONNECT_INVALID_PARAMETER);
    for bad in ["host", "nqn.a\nb", &format!("nqn.{}", "x".repeat(220))] {
        assert!(bad.parse::<Nqn>().is_err());
    }
}

#[test]
fn a_controller_has_one_io_queue_in_its_life_and_that_ends_with_it() {
    let rig = Rig::new();
    let host = rig.host(1, BOTH);
    let (mut admin, io) = rig.connect(&host);
    rig.server().close(io.into_parts().0.socket);
    assert_eq!(status(admin.io_queue(rig.pipe(), 8)), Status::OUT_OF_SEQUENCE);

    for way in 0..4 {
        let (mut admin, mut io) = rig.connect(&host);
        let configure =
            |value| Command::fabrics(fabrics::SET_PROPERTY, &[0, property::CONFIGURATION, value]);
        match way {
            0 => drop(admin.ask(configure(0)).unwrap()),
            1 => drop(admin.ask(configure(property::ENABLE | 1 << 14)).unwrap()),
            2 => rig.server().subsystems[0].end_controller(admin.controller()),
            _ => rig.server().close(admin.into_parts().0.socket),
        }
        assert!(io.read(1, 0, 512).is_err());
        assert_eq!(io.into_parts().0.ending(), Some(Ending::ControllerEnded));
    }
}

#[test]
fn a_host_learns_its_controller_and_all_its_namespaces() {
    let rig = Rig::new();
    let namespace = Namespace { size: 1 << 50, guid: [5; 16], is_read_only: true };
    let ids = Vec::from_iter((0..NAMESPACES_MAX as u32).map(|it| 1 + 3 * it));
    rig.server().change_view(|it| it.namespaces.extend(ids.iter().map(|id| (*id, namespace))));
    let mut admin = rig.admin(&rig.host(1, BOTH)).unwrap();
    let identity: ControllerIdentity = admin.identify(identify::CONTROLLER, 0).unwrap();
    assert_eq!(
        (identity.id.get(), identity.subsystem),
        (admin.controller(), subsystem().to_field())
    );
    assert_eq!(admin.controller() >> 10, 1);
    assert_eq!(admin.namespaces().unwrap(), ids);
    assert_eq!((admin.namespace(4).unwrap(), admin.namespace(5).unwrap()), (Some(namespace), None));
    assert_eq!(status(admin.namespace(0)), Status::INVALID_NAMESPACE);
    assert_eq!(status(admin.log::<U32>(log::DISCOVERY, 0)), Status::INVALID_LOG_PAGE);
    assert_eq!(status(admin.log::<U32>(log::HEALTH, 516)), Status::INVALID_FIELD);
    assert_eq!(admin.log::<[U32; 2]>(log::CHANGED_NAMESPACES, 0).unwrap(), [U32::ZERO; 2]);

    rig.server().change_view(|it| it.namespaces.clear());
    assert_eq!(
        admin.log::<[U32; 2]>(log::CHANGED_NAMESPACES, 0).unwrap(),
        [U32::MAX_VALUE, U32::ZERO]
    );
}

#[test]
fn an_event_waits_until_it_is_enabled_and_the_next_of_its_kind_until_its_page_is_read() {
    let rig = Rig::new();
    let admin = &mut rig.admin(&rig.host(1, BOTH)).unwrap();
    rig.server().resize(1, 2 * SIZE);
    let first = await_event(admin);
    assert_eq!(page_of(admin, first), None);
    enable_events(admin);
    assert_eq!(page_of(admin, first), Some(log::CHANGED_NAMESPACES));

    let second = await_event(admin);
    rig.server().resize(7, SIZE);
    assert_eq!(page_of(admin, second), None);
    rig.server().change_view(|it| it.access = Access::NonOptimized);
    assert_eq!(page_of(admin, second), Some(log::ACCESS));
    let access: AccessLog = admin.log(log::ACCESS, 0).unwrap();
    assert_eq!((access.state, access.namespaces.get()), (Access::NonOptimized as u8, 2));
    let changed: [U32; 1024] = admin.log(log::CHANGED_NAMESPACES, 0).unwrap();
    assert_eq!(changed[..3], [1, 7, 0]);

    let third = await_event(admin);
    assert_eq!(page_of(admin, third), None);
    rig.server().change_view(|it| _ = it.namespaces.remove(&7));
    assert_eq!(page_of(admin, third), Some(log::CHANGED_NAMESPACES));
}

#[test]
fn requests_for_events_are_limited_and_only_they_can_be_aborted() {
    let rig = Rig::new();
    let session = &mut rig.admin(&rig.host(1, BOTH)).unwrap();
    let requests = [(); 5].map(|()| await_event(session));
    assert_eq!(status(session.wait(requests[4])), Status::TOO_MANY_EVENT_REQUESTS);
    for (queue, result) in [(1, 1), (0, 0), (0, 1)] {
        let abort = Command::new(admin::ABORT, 0, &[queue | u32::from(requests[0]) << 16]);
        assert_eq!(session.ask(abort).unwrap().result, result);
    }
    assert_eq!(status(session.wait(requests[0])), Status::ABORTED);
}

#[test]
fn discovery_lists_the_portals_and_announces_a_change() {
    let rig = Rig::new();
    let session = &mut Session::admin(rig.pipe(), &rig.host(1, BOTH), &Nqn::discovery()).unwrap();
    assert_eq!(session.portals().unwrap(), []);
    enable_events(session);
    let request = await_event(session);
    let addresses = ["192.0.2.1:4420", "[2001:db8::1]:8009"].map(|it| it.parse().unwrap());
    addresses.into_iter().for_each(|it| rig.server().add_portal(it));
    assert_eq!(page_of(session, request), Some(log::DISCOVERY));
    let portals = session.portals().unwrap();
    assert!(
        portals
            .iter()
            .map(|it| (&it.subsystem, it.address))
            .eq(addresses.map(|it| (&portals[0].subsystem, it)))
    );
    assert_eq!(portals[0].subsystem, subsystem());

    let whole: [u8; 4096] = session.log(log::DISCOVERY, 0).unwrap();
    let across: [u8; 1500] = session.log(log::DISCOVERY, 1000).unwrap();
    assert_eq!(across, whole[1000..2500]);
    assert_eq!(status(session.log::<U32>(log::DISCOVERY, 4096)), Status::INVALID_FIELD);
    assert_eq!(status(session.namespaces()), Status::INVALID_FIELD);
}
