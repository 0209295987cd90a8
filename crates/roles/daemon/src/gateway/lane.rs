//! One lane of a gateway: its own state machine, hosts and connections to the nodes.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::num::NonZeroU8;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;
use twinsite_nbd::Budgets;
use twinsite_net::{Network, Port, clock, drive, spawn_on_lane};
use twinsite_protocol::gateway::{Commons, Gateway, Saved};
use twinsite_protocol::types::ids::{Lane, Peer};
use twinsite_protocol::types::time::LEASE;
use twinsite_protocol::{Event, Machine};
use twinsite_settings::GatewaySettings;

use super::backend::{Backend, Orders, Services};
use super::compression;
use super::nbd::Nbd;
use super::nvme::Nvme;
use crate::monitor::Monitor;
use crate::process;

/// Only as many lanes have work as the nodes in use have lanes.
const DEFAULT_LANES_MAX: usize = 8;

pub(super) fn count(settings: &GatewaySettings) -> NonZeroU8 {
    let by_cores = || (process::cores() / 2).min(DEFAULT_LANES_MAX) as u8;
    NonZeroU8::new(settings.lanes.unwrap_or_else(by_cores)).unwrap_or(NonZeroU8::MIN)
}

/// What every lane is given.
#[derive(Clone)]
pub(super) struct Setup {
    pub(super) settings: GatewaySettings,
    pub(super) settings_file: PathBuf,
    pub(super) commons: Commons,
    pub(super) services: Services,
    pub(super) budgets: Budgets,
    pub(super) monitor: Monitor,
    pub(super) revoked: watch::Receiver<BTreeSet<Peer>>,
    /// Set if the last run has stopped cleanly, and has said so.
    pub(super) old_writes_live_for: Option<Duration>,
}

/// What only one is given.
pub(super) struct Own {
    pub(super) lane: Lane,
    pub(super) saved: Saved,
    pub(super) port: Port,
    pub(super) orders: Orders,
}

pub(super) async fn run(
    Setup {
        settings,
        settings_file,
        commons,
        services,
        budgets,
        monitor,
        revoked,
        old_writes_live_for,
    }: Setup,
    Own { lane, saved, port, mut orders }: Own,
) -> anyhow::Result<Infallible> {
    let network = Network::on(port)
        .with_address_book(crate::addresses::book(settings_file, |now| {
            (compression(&now), process::node_addresses(&now.nodes))
        }));
    let (id, points) = (settings.id.with_lane(lane), saved.points.clone());
    let mut gateway = Gateway::new(id, settings.site, rand::random(), clock::now(), saved, commons);
    if let Some(live_for) = old_writes_live_for {
        gateway.succeed(clock::now(), live_for);
    }
    gateway.set_local_reads(settings.local_reads == Some(true));
    if lane != Lane(0) && points.is_empty() {
        // It has no shard yet. The ticks only tell it that the process has not been paused.
        while timeout(LEASE * 3 / 4, orders.wait()).await.is_err() {
            gateway.handle(clock::now(), Event::Tick);
        }
    }
    let backend = Rc::new(Backend::new(lane, gateway, services, monitor.for_lane(lane)));
    backend.add_front_end(Nbd::new(budgets));
    backend.add_front_end(Nvme::default());
    backend.follow_groups_of(&points);
    spawn_on_lane(backend.clone().follow_directory());
    spawn_on_lane(backend.clone().follow_limits());
    spawn_on_lane(backend.clone().follow_write_limit());
    spawn_on_lane(backend.clone().follow_removals(revoked));
    spawn_on_lane(backend.clone().follow_saves(settings.dir));
    spawn_on_lane(backend.clone().follow_orders(orders));
    if lane == Lane(0) {
        spawn_on_lane(backend.clone().keep_connected(settings.site));
    }
    match drive(backend.machine(), network, &*backend).await? {}
}
