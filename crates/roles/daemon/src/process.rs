//! The runtime, signal handling and helpers that the node, gateway and witness share.

use std::collections::BTreeMap;
use std::convert::Infallible;

use anyhow::Context;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::signal::unix::{SignalKind, signal};
use twinsite_formats::InForce;
use twinsite_net::{Compression, Threads};
use twinsite_protocol::types::ids::{Lane, Peer, Site};
use twinsite_settings::NodeEntry;

/// Runs a role on this thread until it fails, is told to stop, or is too old for the version in force.
///
/// Stopping saves nothing, because everything that was acknowledged is durable already. Every start
/// therefore runs crash recovery, which keeps that path well tested.
pub(crate) fn run(
    in_force: &InForce,
    role: impl Future<Output = anyhow::Result<Infallible>> + 'static,
) -> anyhow::Result<()> {
    run_with_handover(in_force, role, async {})
}

/// Like [`run`], but after a stop signal the role keeps running until `handover` completes.
pub(crate) fn run_with_handover(
    in_force: &InForce,
    role: impl Future<Output = anyhow::Result<Infallible>> + 'static,
    handover: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    abort_on_panic();
    let runtime = runtime()?;
    let outcome = runtime.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        let mut interrupt = signal(SignalKind::interrupt())?;
        // systemd takes a death by SIGHUP for a clean stop, so the signal is ignored.
        let _hangup = signal(SignalKind::hangup())?;
        // The role runs as a task, because waking the `block_on` future would cost a system call.
        let role = tokio::task::spawn_local(role);
        tokio::select! {
            ended = role => match ended?? {},
            outdated = in_force.outdated() => return Err(outdated.into()),
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        tracing::info!("stopping");
        handover.await;
        Ok(())
    });
    // Destructors could wait for a disk that has hung. The exit releases everything.
    std::mem::forget(runtime);
    outcome
}

/// Starts a lane. The future returns its failure, with which the caller must end the process.
#[allow(unsafe_code)]
pub(crate) fn spawn_lane<
    F: Future<Output = anyhow::Result<Infallible>> + 'static,
    S: FnOnce() -> F + Send + 'static,
>(
    threads: &Threads,
    Lane(lane): Lane,
    start: S,
) -> anyhow::Result<impl Future<Output = anyhow::Error> + use<F, S>> {
    let _span = tracing::info_span!(parent: None, "lane", lane).entered();
    // SAFETY: a gateway's lane is not `Send` only for the `Rc`s and cells that its own tasks share. No lane
    // holds a lock across an `await`, which the linter checks, or uses a thread-local value across one.
    let failure = unsafe { threads.start(start) }.context("cannot start a lane")?;
    Ok(async {
        let Err(error) = failure.await;
        error
    })
}

fn runtime() -> anyhow::Result<LocalRuntime> {
    let runtime = Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
    runtime.context("cannot start the runtime")
}

/// Makes any panic abort the process, which must not look alive after losing a thread or a task.
fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

pub(crate) async fn listen(address: &str) -> anyhow::Result<TcpListener> {
    let bound = twinsite_net::listen(address).await;
    let listener = bound.with_context(|| format!("cannot listen on {address}"))?;
    tracing::info!("listening on {}", listener.local_addr()?);
    Ok(listener)
}

pub(crate) fn node_addresses(nodes: &[NodeEntry]) -> BTreeMap<Peer, String> {
    nodes.iter().map(|node| (Peer::Node(node.id), node.address.clone())).collect()
}

/// Compresses only traffic to the other site, where bandwidth is worth the CPU time.
pub(crate) fn compression(setting: Option<bool>, here: Site, nodes: &[NodeEntry]) -> Compression {
    let far = nodes.iter().filter(|node| node.site != here).map(|node| Peer::Node(node.id));
    if setting.unwrap_or(true) { Compression::Towards(far.collect()) } else { Compression::Off }
}

/// Enables busy polling as `setting` says, or by default on machines with at least eight cores.
pub(crate) fn polls(setting: Option<bool>) -> bool {
    setting.unwrap_or_else(|| cores() >= 8)
}

pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
