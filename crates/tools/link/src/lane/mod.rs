//! One direction of one link.
//!
//! The `intake` thread reads the flows' sources, gives each packet its time of arrival by the rules
//! of the `wire`, and posts it to the `outlet` thread, which writes it to the flow's sink at that
//! time. One thread for both could not carry 10 Gb/s.

mod alarm;
mod intake;
mod mailbox;
mod outlet;
mod packet;
mod stamp;
mod wire;

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use mio::{Poll, Token, Waker};

use crate::gate::Gate;
use crate::settings::Bandwidth;
use intake::Intake;
use mailbox::Mailbox;
use outlet::Outlet;
use packet::{Packet, Spares};
pub(crate) use stamp::stamp_arrivals;
use wire::Wire;

const BELL: Token = Token(0);
const ALARM: Token = Token(1);
const FIRST_FLOW: Token = Token(2);

/// One direction of one connection.
///
/// The two flows of a connection hold duplicates of its sockets, which close when both are over.
/// So an end learns of the other's death only through the flow towards it, subject to cuts.
pub(crate) struct Flow {
    pub(crate) source: TcpStream,
    pub(crate) sink: TcpStream,
    pub(crate) gate: Gate,
}

pub(crate) struct Lane {
    shared: Arc<Shared>,
    /// Tokens are never reused, so the packets of a flow that is over find nobody.
    next_token: AtomicUsize,
    threads: Vec<JoinHandle<()>>,
}

struct Shared {
    intake: Mailbox<intake::Order>,
    outlet: Mailbox<outlet::Order>,
    /// In order of arrival. The wire's queue and delay bound it.
    in_flight: Mailbox<Packet>,
    spares: Spares,
    delivered_bytes: AtomicU64,
}

impl Lane {
    pub(crate) fn start(
        name: &str,
        delay: Duration,
        jitter: Duration,
        bandwidth: Bandwidth,
    ) -> io::Result<Lane> {
        let wire = Wire::new(delay, jitter, bandwidth);
        let (intake_poll, outlet_poll) = (Poll::new()?, Poll::new()?);
        let outlet_bell = Arc::new(Waker::new(outlet_poll.registry(), BELL)?);
        let shared = Arc::new(Shared {
            intake: Mailbox::new(Arc::new(Waker::new(intake_poll.registry(), BELL)?)),
            outlet: Mailbox::new(outlet_bell.clone()),
            in_flight: Mailbox::new(outlet_bell),
            spares: Spares::new(wire.packet_bytes()),
            delivered_bytes: AtomicU64::new(0),
        });
        let intake = Intake::new(intake_poll, wire, shared.clone())?;
        let outlet = Outlet::new(outlet_poll, shared.clone())?;
        let threads = vec![
            spawn(format!("{name} in"), || intake.run())?,
            spawn(format!("{name} out"), || outlet.run())?,
        ];
        Ok(Lane { shared, next_token: AtomicUsize::new(FIRST_FLOW.0), threads })
    }

    pub(crate) fn carry(&self, flow: Flow) {
        let token = Token(self.next_token.fetch_add(1, Ordering::Relaxed));
        self.shared.outlet.post(outlet::Order::Carry(token, flow));
    }

    pub(crate) fn review_gates(&self) {
        self.shared.outlet.post(outlet::Order::ReviewGates);
    }

    pub(crate) fn delivered_bytes(&self) -> u64 {
        self.shared.delivered_bytes.load(Ordering::Relaxed)
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.shared.intake.post(intake::Order::Stop);
        self.shared.outlet.post(outlet::Order::Stop);
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn spawn(
    name: String,
    run: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name).spawn(move || {
        alarm::ask_for_prompt_wakeups();
        run().expect("a lane's own poller and timer work");
    })
}
