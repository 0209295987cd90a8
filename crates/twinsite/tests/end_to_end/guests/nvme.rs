//! Linux's own NVMe/TCP host uses the target of `twinsite-nvme`, with its data in memory.

#[allow(dead_code, reason = "the crate's own tests use the rest")]
#[path = "../../../../io/nvme/tests/target/memory.rs"]
mod memory;

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use twinsite_audit::cores::{Cores, PER_LAB};
use twinsite_nvme::auth::{Secret, Secrets};
use twinsite_nvme::reservation::{Change, Kind, Registrant};
use twinsite_nvme::target::Access;

use self::memory::{SUBSYSTEM, Server, Store};
use super::guest::Guest;
use crate::harness::eventually;

/// How the guest reaches the loopback address outside.
const OUTSIDE: Ipv4Addr = Ipv4Addr::new(10, 0, 2, 2);
const HOST: &str = "nqn.2027-01.test:host";
const MIB: usize = 1 << 20;

/// A server on a port of its own. Its time stands still, so a slow guest is never given up.
struct Path {
    server: Arc<Mutex<Server>>,
    port: u16,
}

impl Path {
    fn start(number: u16, store: &Arc<Mutex<Store>>) -> Path {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = Arc::new(Mutex::new(Server::new(number, store.clone())));
        let path = Path { server: server.clone(), port: listener.local_addr().unwrap().port() };
        path.server().hosts.insert(HOST.parse().unwrap(), None);
        thread::spawn(move || {
            for stream in listener.incoming() {
                let (server, socket) = (server.clone(), server.lock().unwrap().open());
                thread::spawn(move || {
                    let _ = stream.and_then(|stream| serve(stream, &server, socket));
                    server.lock().unwrap().close(socket);
                });
            }
        });
        path
    }

    fn server(&self) -> MutexGuard<'_, Server> {
        self.server.lock().unwrap()
    }

    fn options(&self) -> String {
        let id = "00000000-0000-0000-0000-000000000001";
        format!("-t tcp -a {OUTSIDE} -s {} -q {HOST} -I {id} --keep-alive-tmo 120", self.port)
    }
}

fn serve(mut stream: TcpStream, server: &Mutex<Server>, socket: usize) -> io::Result<()> {
    stream.set_nodelay(true)?;
    // That is how it notices output which no input has caused.
    stream.set_read_timeout(Some(Duration::from_millis(20)))?;
    let mut buffer = vec![0; 64 << 10];
    loop {
        let output = server.lock().unwrap().send(socket, usize::MAX);
        stream.write_all(&output)?;
        let room = server.lock().unwrap().link(socket).map(|it| it.room().min(buffer.len()));
        match room.filter(|_| output.is_empty()).map(|room| stream.read(&mut buffer[..room])) {
            None if output.is_empty() => return Ok(()),
            None => {}
            Some(Ok(0)) => return Ok(()),
            Some(Ok(len)) => {
                assert_eq!(server.lock().unwrap().receive(socket, &buffer[..len]), len)
            }
            Some(Err(it))
                if matches!(it.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            Some(Err(error)) => return Err(error),
        }
    }
}

/// Waits until the files that match have these words, in any order of the files.
#[track_caller]
fn expect(guest: &mut Guest, files: &str, words: &str) {
    let line = format!("cat {files} 2>/dev/null | sort | xargs");
    eventually(&format!("{files} say {words:?}"), || guest.run(&line) == words);
}

#[test]
fn linux_uses_two_paths_and_follows_what_changes() {
    let _cores = Cores::take(PER_LAB);
    let store = Arc::default();
    let paths @ [near, far] = &[1, 2].map(|number| Path::start(number, &store));
    let resize = |id, size| paths.iter().for_each(|it| it.server().resize(id, size));
    let set_access = |path: &Path, access| path.server().change_view(|it| it.access = access);
    resize(1, 4 * MIB);
    set_access(far, Access::NonOptimized);
    paths.iter().for_each(|it| near.server().add_portal((OUTSIDE, it.port).into()));
    let guest = &mut Guest::boot_without_volumes();

    let listed = guest.run(&format!("nvme discover {}", near.options()));
    assert_eq!(listed.matches(SUBSYSTEM).count(), 2, "{listed}");
    assert!(listed.contains(&format!("trsvcid: {}", far.port)), "{listed}");

    // Debian 12's kernel cannot prove a secret. The crate's tests have an exchange with a newer one.
    let secrets = Secrets { host: Secret::new([1; 32]), controller: None };
    near.server().hosts.insert(HOST.parse().unwrap(), Some(secrets));
    guest.run(&format!("if nvme connect -n {SUBSYSTEM} {}; then false; fi", near.options()));
    near.server().hosts.insert(HOST.parse().unwrap(), None);
    guest.run("dmesg -c");

    guest
        .run(&format!("nvme connect -n {SUBSYSTEM} {} --hdr-digest --data-digest", near.options()));
    guest.run(&format!("nvme connect -n {SUBSYSTEM} {}", far.options()));
    const STATES: &str = "/sys/block/nvme*c*n1/ana_state";
    const SIZES: &str = "/sys/class/nvme-subsystem/*/nvme*n*/size";
    expect(guest, STATES, "non-optimized optimized");
    expect(guest, SIZES, "8192");
    let disk = guest.run("ls /dev/nvme*n1");
    assert!(guest.run(&format!("nvme id-ctrl {disk}")).contains(": twinsite"));

    let write_and_verify = format!(
        "head -c {MIB} /dev/urandom >/tmp/data; dd if=/tmp/data of={disk} bs=1M oflag=direct;
        dd if={disk} bs=1M count=1 iflag=direct | cmp - /tmp/data"
    );
    guest.run(&write_and_verify);
    let written = near.server().writes;
    assert!(written > 0 && far.server().writes == 0);
    set_access(near, Access::Inaccessible);
    expect(guest, STATES, "inaccessible non-optimized");
    guest.run(&write_and_verify);
    assert!(near.server().writes == written && far.server().writes > 0);

    guest.run(&format!("blkdiscard -o 4096 -l 8192 {disk}"));
    let start = store.lock().unwrap().namespaces[&1][..4 * 4096].to_vec();
    assert!(start.chunks(4096).map(|it| it == [0; 4096]).eq([false, true, true, false]));

    let registrant = Registrant { host_id: [1; 16], key: 0xabc, is_holder: true };
    store.lock().unwrap().report.registrants.push(registrant);
    guest.run(&format!("nvme resv-acquire {disk} -n 1 --crkey=1 --prkey=2 --rtype=5 --racqa=2"));
    let kind = Kind::WriteExclusiveAllRegistrants;
    assert_eq!(
        store.lock().unwrap().changes,
        [Change::Preempt { key: 1, victim: 2, kind, aborts: true }]
    );
    assert!(guest.run(&format!("nvme resv-report {disk} -n 1 --eds")).contains("abc"));

    set_access(near, Access::Optimized);
    expect(guest, STATES, "non-optimized optimized");
    resize(70_000, MIB);
    expect(guest, SIZES, "2048 8192");
    resize(70_000, 2 * MIB);
    expect(guest, SIZES, "4096 8192");
    paths.iter().for_each(|it| it.server().change_view(|it| _ = it.namespaces.remove(&70_000)));
    expect(guest, SIZES, "8192");

    let log = guest.run("nvme disconnect-all; dmesg");
    assert!(
        log.contains("Removing ctrl") && !log.contains("error") && !log.contains("failed"),
        "{log}"
    );
}
