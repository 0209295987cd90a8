//! `up` and `down`.

use std::fmt::Write as _;
use std::io::Write as _;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use twinsite_api::admin::{Client, RoleView};
use twinsite_link::Shape;

use super::processes::{self, Launch, Manner};
use crate::args::Up;
use crate::folder::Folder;
use crate::lab::{Lab, State};
use crate::manifest::Manifest;
use crate::plan::{Catalog, Member, Role, Topology, names};
use crate::process::catalog;
use crate::wait;

/// Long enough for every node to write out its journal on a slow, busy disk.
const READY_PATIENCE: Duration = Duration::from_secs(300);

pub(super) fn up(flags: &Up) -> anyhow::Result<()> {
    let interrupt = Interrupt::catch()?;
    if flags.catalog == Some(Catalog::Etcd) {
        catalog::require_installed()?;
    }
    let mut lab = Lab::open_or_create(&flags.at.dir, topology(flags, Topology::default()))?;
    prepare(&mut lab, flags)?;
    let (folder, session) = (lab.folder.clone(), lab.state.session);
    let outcome = bring_up(lab, &interrupt);
    if outcome.is_ok() && flags.detach {
        return Ok(());
    }
    if outcome.is_ok() {
        say("Ctrl-C takes it down.\n");
        let taken_down =
            || State::as_saved(&folder).ok().flatten().is_none_or(|now| now.session != session);
        while !interrupt.has_come() && !taken_down() {
            std::thread::sleep(Duration::from_millis(100));
        }
    }
    outcome.and(end_session(&folder, session))
}

pub(super) fn down(dir: &Path) -> anyhow::Result<()> {
    take_down(Lab::open(dir)?)
}

fn take_down(mut lab: Lab) -> anyhow::Result<()> {
    lab.state.session = None;
    let plan = lab.plan();
    // With a witness to turn to, the first node to stop would hand its groups to the last.
    let witnesses = plan.members().iter().filter(|member| member.role == Role::Witness);
    processes::end(&mut lab, &Vec::from_iter(witnesses), Manner::Gentle)?;
    // A leader that is asked to stop waits for a successor, and etcd has nothing unsaved.
    processes::end(&mut lab, &Vec::from_iter(plan.catalog()), Manner::Abrupt)?;
    let removed = lab.sockets().remove(&plan);
    processes::stop(lab, &Vec::from_iter(plan.members()), Manner::Gentle).and(removed)
}

/// Takes the lab down, unless somebody else already has.
fn end_session(folder: &Folder, session: Option<u32>) -> anyhow::Result<()> {
    let lab = Lab::open(folder.path())?;
    if lab.state.session == session { take_down(lab) } else { Ok(()) }
}

fn topology(flags: &Up, former: Topology) -> Topology {
    Topology {
        nodes_per_site: flags.nodes_per_site.unwrap_or(former.nodes_per_site),
        gateways_per_site: flags.gateways_per_site.unwrap_or(former.gateways_per_site),
        witnesses: flags.witnesses.unwrap_or(former.witnesses),
        catalog: flags.catalog.unwrap_or(former.catalog),
        journal_bytes: flags.journal_size.map(|size| size.as_u64()).or(former.journal_bytes),
        added_nodes: former.added_nodes,
    }
}

fn shape(flags: &Up, former: Shape) -> Shape {
    Shape {
        rtt: flags.rtt.unwrap_or(former.rtt),
        jitter: flags.jitter.unwrap_or(former.jitter),
        witness_rtt: flags.witness_rtt.unwrap_or(former.witness_rtt),
        bandwidth: flags.bandwidth.unwrap_or(former.bandwidth),
    }
}

fn prepare(lab: &mut Lab, flags: &Up) -> anyhow::Result<()> {
    require_idle(lab)?;
    require_same_topology(lab, flags)?;
    let plan = lab.plan();
    processes::end(lab, &Vec::from_iter(plan.links()), Manner::Abrupt)?;
    lab.state.shape = shape(flags, lab.state.shape);
    lab.state.compress = flags.compress.or(lab.state.compress);
    lab.state.lanes = flags.lanes.or(lab.state.lanes);
    lab.state.poll = flags.poll.or(lab.state.poll);
    lab.state.local_reads = flags.local_reads.or(lab.state.local_reads);
    lab.state.save_in_background = flags.save_in_background.or(lab.state.save_in_background);
    lab.state.repair_after = flags.repair_after.or(lab.state.repair_after);
    lab.state.encrypt |= flags.encrypt;
    lab.begin_session()?;
    let is_plain = |it: &&Member| it.role == Role::Node && !lab.state.encrypted.contains(&it.name);
    let plain = Vec::from_iter(plan.members().iter().filter(is_plain));
    if lab.state.encrypt && !plain.is_empty() {
        say(&format!("Not encrypted until they are wiped: {}.\n", names(plain)));
    }
    Ok(())
}

/// The link alone does not count: it is what a power loss of all three sites leaves.
fn require_idle(lab: &Lab) -> anyhow::Result<()> {
    let running = |member: &Member| member.role != Role::Link && lab.process(member).is_some();
    ensure!(
        !lab.plan().members().iter().any(running),
        "the lab in {} is already up; `lab down` stops it, and `lab start` starts single processes",
        lab.folder
    );
    Ok(())
}

fn require_same_topology(lab: &mut Lab, flags: &Up) -> anyhow::Result<()> {
    let (former, asked) = (lab.state.topology, topology(flags, lab.state.topology));
    let plan = lab.plan();
    let mut nodes = plan.members().iter().filter(|member| member.role == Role::Node);
    // Flags that kept the nodes from ever starting can be corrected.
    if asked != former && nodes.any(|node| lab.folder.disk_is_used(node)) {
        let journal = former.journal_bytes.map(|bytes| format!(" --journal-size {bytes}"));
        bail!(
            "the lab in {} was made with --nodes-per-site {} --gateways-per-site {} --witnesses {}{} \
             --catalog {}; for anything else use a new folder",
            lab.folder,
            former.nodes_per_site,
            former.gateways_per_site,
            former.witnesses,
            journal.unwrap_or_default(),
            former.catalog.name(),
        );
    }
    lab.state.topology = asked;
    Ok(())
}

fn bring_up(mut lab: Lab, interrupt: &Interrupt) -> anyhow::Result<()> {
    let plan = lab.plan();
    let mut launch = Launch::begin(&mut lab, &Vec::from_iter(plan.members()))?;
    let (folder, manifest) = (lab.folder.clone(), lab.manifest());
    // Other commands may run while this one waits.
    drop(lab);
    let manager = Client::open(&manifest.apis.join(","), &manifest.token_file)?;
    let mut awaited = Ok(None);
    wait::until(READY_PATIENCE, || {
        awaited =
            interrupt.check().and_then(|()| awaited_by(&mut launch, &manager, plan.members()));
        !matches!(awaited, Ok(Some(_)))
    });
    if let Some(awaited) = awaited? {
        bail!("the lab did not come up: it waited for {awaited}; the logs are in {folder}/logs");
    }
    say(&summary(&folder, &manifest));
    Ok(())
}

/// What still stands in the way of creating volumes.
fn awaited_by(
    launch: &mut Launch,
    manager: &Client,
    all: &[Member],
) -> anyhow::Result<Option<String>> {
    let silent = launch.not_listening()?;
    if !silent.is_empty() {
        return Ok(Some(format!("{} to listen", names(silent))));
    }
    let roles = match manager.roles() {
        Ok(roles) => roles,
        Err(error) => return Ok(Some(format!("the manager ({error})"))),
    };
    // A node that has been removed still runs, but is no longer listed.
    if roles.nodes.iter().any(|node| !node.reachable) {
        return Ok(Some("every node to report to the manager".to_owned()));
    }
    let reported = [(Role::Gateway, roles.gateways), (Role::Witness, roles.witnesses)];
    let incomplete = |(role, views): &(Role, Vec<RoleView>)| {
        let expected = all.iter().filter(|member| member.role == *role).count();
        views.iter().filter(|view| view.reachable).count() < expected
    };
    let missing = reported.into_iter().find(incomplete);
    Ok(missing.map(|(role, _)| format!("every {} to report to the manager", role.name())))
}

fn summary(folder: &Folder, manifest: &Manifest) -> String {
    let mut text = format!("The lab in {folder} is up.\n  {:<14}{}\n", "manager", manifest.api);
    if let Ok(token) = twinsite_identity::secret::read(&folder.viewer_token()) {
        let address = format!("{}/#token={}", manifest.api, token.trim());
        writeln!(text, "  {:<14}{address}", "console").expect("a string takes anything");
    }
    for process in &manifest.processes {
        if let Some(nbd) = process.nbd {
            writeln!(text, "  {:<14}nbd://{nbd}", process.name).expect("a string takes anything");
        }
        if let Some(nvme) = process.nvme {
            writeln!(text, "  {:<14}NVMe/TCP at {nvme}", "").expect("a string takes anything");
        }
        if let Some(socket) = &process.nbd_socket {
            writeln!(text, "  {:<14}{}", "", socket.display()).expect("a string takes anything");
        }
    }
    text
}

/// A reader that has gone away must not keep the lab from being taken down.
fn say(text: &str) {
    let _ = std::io::stdout().write_all(text.as_bytes());
}

/// Ctrl-C and its relatives, put off until the lab can be taken down in good order.
struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    fn catch() -> anyhow::Result<Interrupt> {
        let flag = Arc::<AtomicBool>::default();
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, flag.clone()).context("cannot catch signals")?;
        }
        Ok(Interrupt(flag))
    }

    fn has_come(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(!self.has_come(), "interrupted before the lab was up");
        Ok(())
    }
}
