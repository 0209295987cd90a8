//! Hosts that use NVMe/TCP, played by the project's own initiator. `guests::multipath` has Linux's.

mod callers;
mod paths;
mod registration;

use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use twinsite_nvme::auth::Secrets;
use twinsite_nvme::command::log;
use twinsite_nvme::initiator::{Error, Host, Session};
use twinsite_nvme::pages::AccessLog;
use twinsite_nvme::pdu::Digests;
use twinsite_nvme::target::{Access, QUEUE_SIZE_MAX};
use twinsite_nvme::{Nqn, Status};

use crate::harness::{Expect, Lab, PATIENCE, eventually};

const BLOCK: usize = 4096;

fn block(byte: u8) -> Bytes {
    vec![byte; BLOCK].into()
}

/// Registers a host that has a secret. It sends no keep-alives.
fn register(lab: &Lab, name: &str, site: &str, flags: &str) -> Host {
    let nqn = format!("nqn.2027-01.test:{name}");
    let access = lab.report(&format!("hosts register {name} --nqn {nqn} --site {site} {flags}"));
    let secrets =
        access["secret"].as_str().map(|it| Secrets { host: it.parse().unwrap(), controller: None });
    let (digests, keep_alive) = (Digests { header: true, data: true }, Duration::ZERO);
    Host {
        name: nqn.parse().unwrap(),
        id: rand::random(),
        digests,
        keep_alive,
        secrets,
        seed: rand::random(),
    }
}

fn attach(lab: &Lab, volume: &str, host: &str) {
    lab.admin(&format!("volume attach {volume} --host {host}")).succeeds();
}

/// A volume's subsystem, and its id there.
fn namespace(lab: &Lab, volume: &str) -> (Nqn, u32) {
    let nvme = &lab.report(&format!("volume show {volume}"))["nvme"];
    (nvme["nqn"].as_str().unwrap().parse().unwrap(), nvme["nsid"].as_u64().unwrap() as u32)
}

fn portal(lab: &Lab, site: &str) -> String {
    lab.process(&format!("{site}-gateway-0"))["nvme"].as_str().unwrap().to_owned()
}

fn dial(lab: &Lab, site: &str) -> TcpStream {
    let stream = TcpStream::connect(portal(lab, site)).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).and(stream.set_nodelay(true)).unwrap();
    stream
}

#[track_caller]
fn status<T>(result: Result<T, Error>) -> Status {
    match result {
        Ok(_) => Status::SUCCESS,
        Err(Error::Failed(status)) => status,
        Err(other) => panic!("{other}"),
    }
}

/// The lab of a fixture has the volume `reserved`, which its host `db2` has reserved. The writes repeat the `image`.
pub(crate) fn expect_recorded_reservation(lab: &Lab, image: &[u8]) {
    let (subsystem, id) = namespace(lab, "reserved");
    let recorded = std::fs::read_to_string(lab.path("expected/namespace")).unwrap();
    assert_eq!(format!("{subsystem} {id}"), recorded);
    let host = Host {
        name: "nqn.2014-08.com.example:db2".parse().unwrap(),
        id: std::array::from_fn(|at| at as u8 + 1),
        digests: Digests { header: false, data: false },
        keep_alive: Duration::ZERO,
        secrets: None,
        seed: rand::random(),
    };
    let mut path = Path::open(lab, "b", &host, "reserved");
    eventually("the path serves", || !path.is(Access::Inaccessible));
    assert_eq!(path.write(image[0]), Status::SUCCESS);
    assert!(lab.connect("a", "reserved").write(0, &image[..BLOCK]).is_err());
}

/// One controller, and a namespace of it.
struct Path {
    admin: Session<TcpStream>,
    io: Session<TcpStream>,
    id: u32,
}

impl Path {
    #[track_caller]
    fn open(lab: &Lab, site: &str, host: &Host, volume: &str) -> Path {
        let (subsystem, id) = namespace(lab, volume);
        let mut admin = Session::admin(dial(lab, site), host, &subsystem).unwrap();
        Path { io: admin.io_queue(dial(lab, site), QUEUE_SIZE_MAX).unwrap(), admin, id }
    }

    /// Sends it again while it is bounced, as a host does.
    fn write(&mut self, byte: u8) -> Status {
        let mut last = Status::PATH_ERROR;
        eventually("a write is not bounced", || {
            last = status(self.io.write(self.id, 0, block(byte)));
            last != Status::PATH_ERROR
        });
        last
    }

    #[track_caller]
    fn read(&mut self) -> u8 {
        let data = self.io.read(self.id, 0, BLOCK).unwrap();
        assert_eq!(data, block(data[0]));
        data[0]
    }

    fn is(&mut self, access: Access) -> bool {
        self.admin.log::<AccessLog>(log::ACCESS, 0).unwrap().state == access as u8
    }
}
