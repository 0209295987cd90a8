//! Hosts that know their secrets, and callers that do not.

use std::io::{self, Read, Write};

use bytes::Bytes;
use twinsite_nvme::Status;
use twinsite_nvme::auth::{BadSecret, Failure, Secret, Secrets};
use twinsite_nvme::command::{Command, fabrics, property};
use twinsite_nvme::initiator::{Error, Host, Session};
use twinsite_nvme::pages::ConnectData;
use twinsite_nvme::pdu::Hello;
use twinsite_nvme::target::{Ending, GREETING_TIME, UNPROVEN_MAX};
use zerocopy::IntoBytes;

use super::pipe::{BOTH, Pipe, Raw, Rig, subsystem};
use super::requests::response;

fn secrets(host: u8, controller: Option<u8>) -> Option<Secrets> {
    Some(Secrets {
        host: Secret::new([host; 32]),
        controller: controller.map(|it| Secret::new([it; 32])),
    })
}

fn rig_with(secrets: Option<Secrets>) -> (Rig, Host) {
    let rig = Rig::new();
    let host = Host { secrets, ..rig.host(1, BOTH) };
    rig.server().hosts.insert(host.name.clone(), host.secrets.clone());
    (rig, host)
}

/// Sends a Connect in the host's name, for that controller's I/O queue if there is one.
fn pose_as(rig: &Rig, host: &Host, controller: Option<u16>) -> (Raw, Status) {
    let mut data = ConnectData::default();
    (data.host, data.host_id, data.subsystem) =
        (host.name.to_field(), host.id, subsystem().to_field());
    data.controller.set(controller.unwrap_or(fabrics::ANY_CONTROLLER));
    let words = [u32::from(controller.is_some()) << 16, 31, 5000];
    let connect = Command::fabrics(fabrics::CONNECT, &words).with_capsule(size_of_val(&data));
    let mut raw = Raw::new(rig.pipe(), BOTH);
    raw.send(|it| it.hello(&Hello::new(BOTH, 0)));
    raw.replies();
    raw.send(|it| it.command(&connect, data.as_bytes().to_vec().into()));
    let status = response(&mut raw);
    (raw, status)
}

#[test]
fn each_side_is_believed_only_if_it_knows_its_secret() {
    let cases = [
        (secrets(1, None), secrets(1, None), true),
        (secrets(1, Some(2)), secrets(1, Some(2)), true),
        (secrets(1, Some(2)), secrets(1, None), true),
        (secrets(1, None), secrets(3, None), false),
        (secrets(1, None), None, false),
        (secrets(1, Some(2)), secrets(1, Some(3)), false),
        (secrets(1, None), secrets(1, Some(2)), false),
        (None, secrets(1, Some(2)), false),
    ];
    for (servers, hosts, is_accepted) in cases {
        let (rig, host) = rig_with(servers);
        let host = Host { secrets: hosts, ..host };
        match rig.admin(&host) {
            Ok(_) if is_accepted => drop(rig.connect(&host).1.read(1, 0, 512).unwrap()),
            Err(Error::Unproven(Failure::Secret) | Error::Unsuitable(_)) if !is_accepted => {}
            other => panic!("{:?}", other.map(drop)),
        }
    }
}

#[test]
fn a_caller_that_only_names_a_host_can_do_nothing_and_keeps_nobody_out() {
    let (rig, host) = rig_with(secrets(1, None));
    let mut admin = rig.admin(&host).unwrap();
    let mut callers = Vec::new();
    for number in 0..10 * UNPROVEN_MAX {
        let (mut raw, status) = pose_as(&rig, &host, (number % 2 == 0).then(|| admin.controller()));
        assert_eq!(status, Status::SUCCESS);
        let enable = Command::fabrics(fabrics::SET_PROPERTY, &[0, property::CONFIGURATION, 1]);
        let command = if number % 2 == 0 { Command::blocks(2, 1, 0, 512) } else { enable };
        raw.send(|it| it.command(&command, Bytes::new()));
        assert_eq!(response(&mut raw), Status::AUTHENTICATION_REQUIRED);
        callers.push(raw.pipe);
    }
    assert_eq!(callers.iter().filter(|it| it.ending().is_none()).count(), UNPROVEN_MAX);
    let mut io = admin.io_queue(rig.pipe(), 8).unwrap();
    rig.connect(&host);
    rig.server().set_time(GREETING_TIME);
    assert!(callers.iter().all(|it| it.ending() == Some(Ending::SlowGreeting)));
    io.read(1, 0, 512).unwrap();
}

#[test]
fn a_host_cannot_join_the_controller_of_another() {
    let (rig, host) = rig_with(secrets(1, None));
    let controller = Some(rig.admin(&host).unwrap().controller());
    let other = Host { id: host.id, ..rig.host(2, BOTH) };
    assert_eq!(pose_as(&rig, &other, controller).1, Status::CONNECT_INVALID_PARAMETER);
}

struct Tap<'a>(Pipe, &'a mut Vec<u8>);

impl Write for Tap<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|len| self.1.extend(&bytes[..*len]))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Tap<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

#[test]
fn a_recorded_exchange_proves_nothing() {
    let ((rig, host), mut said) = (rig_with(secrets(1, None)), Vec::new());
    Session::admin(Tap(rig.pipe(), &mut said), &host, &subsystem()).unwrap();
    let mut pipe = rig.pipe();
    pipe.write_all(&said).unwrap();
    assert_eq!(pipe.ending(), Some(Ending::Unproven(Failure::Secret)));
}

#[test]
fn a_secret_is_checked_as_it_is_read_and_is_not_printed_by_accident() {
    let text = Secret::new([1; 32]).reveal();
    assert_eq!(text.parse::<Secret>().unwrap().reveal(), text);
    assert_eq!(format!("{:?}", text.parse::<Secret>()), "Ok(Secret(..))");
    let cases = [
        (text.replace("AQEB", "AQEC"), BadSecret::Checksum),
        (text.replacen("AQEB", "", 1), BadSecret::Length),
        (text.replace(":00:", ":04:"), BadSecret::Form),
        ("secret".into(), BadSecret::Form),
    ];
    for (text, error) in cases {
        assert_eq!(text.parse::<Secret>().unwrap_err(), error);
    }
}
