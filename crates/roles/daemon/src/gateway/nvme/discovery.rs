//! Tells a host its subsystems, and the gateways that it is to use.
//!
//! It asks for no secret, since Linux offers none to a discovery controller. So the caller keeps its
//! place among the unproven, and has a subsystem to itself.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::Instant;
use twinsite_api::sync::{portals_for, subsystem_name};
use twinsite_nvme::Nqn;
use twinsite_nvme::target::{Admission, Event, Greeting, Portal, Subsystem, View};

use super::exposure::Exposure;
use super::listener::{exchange, part};

const CONTROLLER: u16 = 1;

fn view(exposure: &Exposure, host: &Nqn) -> Option<Arc<View>> {
    let host = exposure.hosts.get(host)?;
    let chosen = portals_for(&exposure.portals, &host.name, host.registered.site);
    let portals = host.subsystems.keys().flat_map(|&(group, shard)| {
        let subsystem: Nqn = subsystem_name(group, shard).parse().expect("it is short and plain");
        chosen.iter().map(move |it| Portal {
            subsystem: subsystem.clone(),
            address: it.address,
            id: it.number,
        })
    });
    Some(Arc::new(View { portals: portals.collect(), ..View::default() }))
}

pub(super) async fn serve(
    mut stream: TcpStream,
    greeting: Greeting,
    host: Nqn,
    mut exposure: watch::Receiver<Arc<Exposure>>,
) -> io::Result<()> {
    let mut subsystem =
        Subsystem::new(Nqn::discovery(), CONTROLLER..CONTROLLER + 1, rand::random());
    let admission =
        Admission { secrets: None, view: view(&exposure.borrow(), &host).unwrap_or_default() };
    let (began, queue) = (Instant::now(), subsystem.accept(Duration::ZERO, greeting, admission));
    loop {
        if let Some(Event::Ended(ending)) = subsystem.poll(began.elapsed(), queue) {
            return part(stream, subsystem.link(queue)).await.and(Err(io::Error::other(ending)));
        }
        if !exchange(&mut stream, subsystem.link(queue)).await? {
            subsystem.tick(began.elapsed());
        }
        if exposure.has_changed().unwrap_or(false) {
            match view(&exposure.borrow_and_update(), &host) {
                Some(view) => subsystem.set_view(CONTROLLER, view),
                None => subsystem.end_controller(CONTROLLER),
            }
        }
    }
}
