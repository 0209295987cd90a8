//! `twinsite gateway`.
//!
//! The NBD server reads a request once the `turnstile` finds room for it in the `budget`, and the
//! `desk` hands it to the machine. The `directory` says where each volume is, and the `entrance`
//! who may use it.

mod budget;
mod cache;
mod desk;
mod directory;
mod entrance;
mod patience;
mod ration;
mod seniority;
mod translate;
mod turnstile;

use std::convert::Infallible;
use std::path::PathBuf;
use std::rc::Rc;

use tokio::task::spawn_local;
use twinsite_api::sync::Contact;
use twinsite_identity::{Credential, Role};
use twinsite_nbd::Limits;
use twinsite_net::{Compression, Network, Options, clock, drive};
use twinsite_protocol::gateway::Gateway;
use twinsite_settings::GatewaySettings;
use twinsite_storage::{Folder, Owner};

use self::desk::Desk;
use self::directory::Volumes;
use self::entrance::Admission;
use crate::monitor::Monitor;
use crate::{Args, process, removals};

pub fn run(args: &Args) -> anyhow::Result<()> {
    process::run(serve(twinsite_settings::load(&args.config)?, args.config.clone()))
}

async fn serve(settings: GatewaySettings, file: PathBuf) -> anyhow::Result<Infallible> {
    let role = Role::Gateway(settings.site, settings.id);
    let credential = Credential::load_as(&settings.credential, role)?;
    let _folder = Folder::claim(&settings.dir, Owner::Gateway(settings.id))?;
    let listener = entrance::listen(&settings).await?;
    let (tls, admission) =
        (entrance::tls(&settings, &credential), Admission::new(&settings, &credential));
    let monitor = Monitor::start(role, &settings.nodes, settings.metrics)?;
    let (address, chart) = (settings.manager.clone(), monitor.chart());
    let (removals, revocations) = removals::load(&settings.dir);
    let manager = Contact { address, credential: credential.clone(), chart, removals };
    let (volumes, _manager) = Volumes::follow(&settings, &manager);
    let network = Network::start(Options {
        credential,
        listener: None,
        addresses: process::node_addresses(&settings.nodes),
        compression: compression(&settings),
        cuts_file: settings.cuts_file,
        revocations,
    })?
    .with_address_book(process::address_book(file, |now| {
        (compression(&now), process::node_addresses(&now.nodes))
    }));
    tracing::info!(volumes = volumes.current().volumes.len(), "the gateway is up");

    let desk = Rc::new(Desk::new(volumes, admission, monitor, process::vigil(settings.poll)));
    spawn_local(desk.clone().follow_directory());
    spawn_local(twinsite_nbd::serve(listener, Some(tls), desk.clone(), Limits::default()));
    let gateway = Gateway::new(settings.id, settings.site, rand::random(), clock::now());
    match drive(gateway, network, &*desk).await? {}
}

fn compression(settings: &GatewaySettings) -> Compression {
    process::compression(settings.compress, settings.site, &settings.nodes)
}
