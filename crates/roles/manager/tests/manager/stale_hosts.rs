//! A ledger of where a registered host is stale, beside a random operator, the real manager and real logs.
//!
//! A rollback, a promotion, a release, a renaming and an undeletion make the host stale on a volume, and only
//! `volume attach` clears that. After each step it must fail where it is stale, whichever directory its gateway has
//! kept, and write everywhere else. Each volume must keep its namespace's id.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use twinsite_api::Name;
use twinsite_api::admin::{
    Adopt, ChangeHostSet, DeleteVolume, GroupOptions, HostSetChange, RegisterHost, ReleaseVolume,
    SetVolume,
};
use twinsite_api::sync::{self, Directory, Listing};
use twinsite_identity::Role;
use twinsite_manager::COMMAND_TIMEOUT;
use twinsite_protocol::log::rig::OneVolume;
use twinsite_protocol::types::fence::{Access, HostAttachment, Machine};
use twinsite_protocol::types::ids::{GatewayId, Site, VolumeId};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::version::Version;

use crate::deployment::*;

const HOST: &str = "db";

#[derive(Clone, Copy, Debug)]
enum Step {
    Attach,
    Release,
    SetAccess,
    Rename,
    DeleteAndUndelete,
    RollBack,
    Promote,
    AttachAllToSet,
    ReplaceMachine,
    BackUp,
    Restore,
    Adopt,
    EmptyGateway,
}

struct Entry {
    is_stale: bool,
    namespace: u32,
}

struct Ledger {
    lab: Deployment,
    rng: StdRng,
    volumes: BTreeMap<VolumeId, Entry>,
    /// The number of the machine that has the host's name.
    machine: u64,
    /// What a gateway that has not heard the manager since each step would have, and the machine then.
    old_directories: Vec<(Directory, u64)>,
    backup: Vec<u8>,
    history: Vec<Step>,
}

fn listing(directory: &Directory, id: VolumeId) -> Option<&Listing> {
    directory.volumes.values().find(|it| it.address.volume == id)
}

fn request_for(machine: u64) -> RegisterHost {
    let (nqn, from) = (format!("nqn.2027-01.test:{machine}"), vec![[192, 0, 2, 1].into()]);
    RegisterHost { nqn, site: Site::A, from, new_secret: false }
}

impl Ledger {
    fn new(seed: u64) -> Ledger {
        let lab = Deployment::new(1);
        lab.create_group("g", GroupOptions::default()).unwrap();
        ["u", "v", "w"].iter().for_each(|it| lab.create_volume(it, MIB).unwrap());
        let (rng, (volumes, machine, old_directories, backup, history)) =
            (StdRng::seed_from_u64(seed), Default::default());
        let mut ledger = Ledger { lab, rng, volumes, machine, old_directories, backup, history };
        ledger.register();
        eventually(3, || {
            ledger.lab.world().directory.volumes.values().filter_map(|it| it.namespace).count()
        });
        for it in ledger.directory().volumes.values() {
            let (id, namespace) = (it.address.volume, it.namespace.unwrap().id);
            ledger.volumes.insert(id, Entry { is_stale: false, namespace });
            ledger.lab.world().only_group().logs.insert(id, OneVolume::new(Version::NEWEST));
        }
        ledger.backup = ledger.lab.client.back_up_catalog().unwrap();
        ledger.pair();
        ledger.check();
        ledger
    }

    fn directory(&self) -> Directory {
        self.lab.world().directory.clone()
    }

    fn register(&self) {
        self.lab.client.register_host(&name(HOST), &request_for(self.machine)).unwrap();
    }

    fn change_set(&self, change: HostSetChange) {
        self.lab
            .client
            .change_host_set(&name("set"), &ChangeHostSet { change, dry_run: false })
            .unwrap();
    }

    fn pair(&self) {
        self.change_set(HostSetChange::Add { hosts: vec![name(HOST)], unheard: false });
        self.change_set(HostSetChange::Attach { groups: None });
    }

    fn name_of(&self, id: VolumeId) -> Name {
        let all = self.lab.client.volumes(None).unwrap();
        all.into_iter().find(|it| it.id == format!("{:016x}", id.0)).unwrap().name
    }

    /// No name is given out while a volume's has been lost.
    fn give_up_lost_names(&self) {
        if self.volumes.keys().any(|id| self.name_of(*id).as_str().starts_with("volume-")) {
            self.lab.client.adopt(Adopt { give_up_names: true, ..Adopt::default() }).unwrap();
        }
    }

    fn lose_catalog(&mut self) {
        self.lab.lose_catalog(COMMAND_TIMEOUT);
        eventually(1, || self.lab.client.status().unwrap().groups.len());
    }

    fn await_confirmation(&self) {
        let settled =
            || self.lab.client.volumes(None).unwrap().iter().filter(|it| !it.pending).count();
        eventually(self.volumes.len(), settled);
    }

    fn empty_gateway(&mut self) {
        self.lab.gateway = None;
        self.lab.world().directory = Directory::default();
        self.lab.start_gateway();
        eventually(true, || {
            self.volumes.keys().all(|id| listing(&self.directory(), *id).is_some())
        });
    }

    fn take(&mut self, step: Step) {
        self.history.push(step);
        let id = *self.volumes.keys().nth(self.rng.random_range(0..self.volumes.len())).unwrap();
        let (volume, client) = (self.name_of(id), &self.lab.client);
        let new_name = name(&format!("v{}", self.history.len()));
        match step {
            Step::Attach => drop(client.attach(&volume, &name(HOST)).unwrap()),
            Step::Release => drop(client.release(&volume, &ReleaseVolume { seat: None }).unwrap()),
            Step::SetAccess => {
                let was_shared = client.volume(&volume).unwrap().access == Access::Shared;
                let access = if was_shared { Access::Auto } else { Access::Shared };
                client.set_volume(&volume, &SetVolume { access }).unwrap();
            }
            Step::Rename => {
                self.give_up_lost_names();
                client.release(&volume, &ReleaseVolume { seat: None }).unwrap();
                client.rename_volume(&volume, new_name).unwrap();
            }
            Step::DeleteAndUndelete => {
                self.give_up_lost_names();
                self.pair();
                client
                    .delete_volume_with(&volume, DeleteVolume { force: true, purge: false })
                    .unwrap();
                client.undelete_volume(&volume, Some(new_name)).unwrap();
            }
            Step::RollBack => {
                self.lab.world().only_group().logs.values_mut().for_each(OneVolume::end_all)
            }
            Step::Promote => {
                let mut world = self.lab.world();
                let group = world.only_group();
                group.config.id.epoch += 1;
                group.config.era.0 += 1;
                group.logs.values_mut().for_each(|it| it.promote(group.config.era));
            }
            Step::AttachAllToSet => self.pair(),
            Step::ReplaceMachine => {
                self.machine += 1;
                self.register();
            }
            Step::BackUp => self.backup = client.back_up_catalog().unwrap(),
            Step::Restore => {
                self.lose_catalog();
                self.lab.client.restore_catalog(self.backup.clone()).unwrap();
                self.await_confirmation();
                let nqn = format!("nqn.2027-01.test:{}", self.machine);
                eventually(true, || {
                    self.lab.client.hosts().unwrap().iter().any(|it| it.nqn == nqn)
                });
            }
            Step::Adopt => {
                self.lose_catalog();
                self.lab.client.adopt_unlisted().unwrap();
                self.await_confirmation();
                self.register();
            }
            Step::EmptyGateway => self.empty_gateway(),
        }
        for (other, entry) in &mut self.volumes {
            match step {
                Step::RollBack | Step::Promote => entry.is_stale = true,
                Step::Release | Step::Rename | Step::DeleteAndUndelete => {
                    entry.is_stale |= *other == id
                }
                Step::Attach => entry.is_stale &= *other != id,
                _ => {}
            }
        }
        self.check();
    }

    /// The machine connects by a gateway that has this directory, and writes.
    fn write(
        &self,
        directory: &Directory,
        machine: u64,
        id: VolumeId,
    ) -> Option<Result<(), Failure>> {
        let (attachment, attached) =
            directory.nvme.entitlement(listing(directory, id)?, &name(HOST))?;
        let machine = Machine::new(&machine.to_string(), [1; 16], [192, 0, 2, 1].into());
        let attached = HostAttachment { machine: Some(machine), ..attached };
        let mut world = self.lab.world();
        let log = world.only_group().logs.get_mut(&id).unwrap();
        Some(log.connect(HOST, attachment, attached).and_then(|token| log.write(HOST, token)))
    }

    fn check(&mut self) {
        let history = &self.history;
        for (&id, &Entry { is_stale, namespace }) in &self.volumes {
            if is_stale {
                let verdict = self.write(&self.directory(), self.machine, id);
                assert_ne!(verdict, Some(Ok(())), "a stale host has written after {history:?}");
            } else {
                let written = || (self.write(&self.directory(), self.machine, id), history);
                eventually(format!("{:?}", (Some(Ok::<_, ()>(())), history)), || {
                    format!("{:?}", written())
                });
            }
            for (directory, machine) in &self.old_directories {
                if is_stale || *machine != self.machine {
                    let verdict = self.write(directory, *machine, id);
                    assert_ne!(
                        verdict,
                        Some(Ok(())),
                        "an old directory has let it in after {history:?}"
                    );
                }
            }
            let listed = listing(&self.directory(), id).and_then(|it| it.namespace);
            assert!(
                listed.is_none_or(|it| it.id == namespace),
                "an id has changed after {history:?}"
            );
        }
        self.old_directories.push((self.directory(), self.machine));
    }
}

fn run(seed: u64, steps: &[Step]) {
    let mut ledger = Ledger::new(seed);
    steps.iter().for_each(|it| ledger.take(*it));
}

fn run_at_random(seed: u64) {
    use Step::*;
    let steps = [
        Attach,
        Attach,
        Attach,
        Attach,
        Attach,
        Attach,
        Release,
        Release,
        SetAccess,
        SetAccess,
        Rename,
        DeleteAndUndelete,
        RollBack,
        Promote,
        AttachAllToSet,
        ReplaceMachine,
        BackUp,
        Restore,
        EmptyGateway,
        EmptyGateway,
    ];
    let mut ledger = Ledger::new(seed);
    for _ in 0..50 {
        let step = steps[ledger.rng.random_range(0..steps.len())];
        ledger.take(step);
    }
}

/// `LEDGER_SEEDS=10..50` runs others.
#[test]
fn only_an_attachment_lets_a_stale_host_write_whatever_an_operator_does() {
    let range = std::env::var("LEDGER_SEEDS").unwrap_or("0..3".into());
    let (first, end) = range.split_once("..").unwrap();
    std::thread::scope(|scope| {
        for seed in first.parse().unwrap()..end.parse().unwrap() {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread.spawn_scoped(scope, move || run_at_random(seed)).unwrap();
        }
    });
}

#[test]
fn neither_a_set_nor_an_undeletion_ends_a_fence() {
    use Step::*;
    run(
        0,
        &[DeleteAndUndelete, Release, SetAccess, RollBack, AttachAllToSet, Promote, AttachAllToSet],
    );
}

#[test]
fn a_catalog_that_has_gone_back_neither_ends_a_fence_nor_strands_a_host() {
    use Step::*;
    run(0, &[Rename, Promote, Attach, ReplaceMachine, Restore, EmptyGateway, Adopt, EmptyGateway]);
}

#[test]
fn volumes_that_are_adopted_while_no_gateway_is_heard_keep_their_namespaces() {
    let mut lab = Deployment::new(1);
    lab.create_group("g", GroupOptions::default()).unwrap();
    (0..8).for_each(|it| lab.create_volume(&format!("v{it}"), MIB).unwrap());
    let ids = |lab: &Deployment| {
        let all = lab.client.volumes(None).unwrap().into_iter();
        BTreeMap::from_iter(all.filter_map(|it| Some((it.id, it.nvme?.nsid))))
    };
    eventually(8, || {
        lab.world().only_group().fences.values().filter_map(|it| it.policy.namespace).count()
    });
    let before = ids(&lab);
    lab.gateway = None;
    lab.lose_catalog(COMMAND_TIMEOUT);
    eventually(1, || lab.client.status().unwrap().groups.len());
    lab.client.adopt_unlisted().unwrap();
    eventually(8, || ids(&lab).len());
    assert_eq!(ids(&lab), before);
}

#[test]
fn a_catalog_on_an_old_disk_takes_no_attachment_from_the_gateways_even_for_a_moment() {
    let mut lab = Deployment::with_volume(GroupOptions::default());
    lab.manager = None;
    let old = std::fs::read(lab.catalog_file()).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.client.attach(&name("v"), &name("caller")).unwrap();
    let has_host = |it: &Directory| it.volumes["v"].hosts.contains_key("caller");
    eventually(true, || has_host(&lab.world().directory));
    lab.gateway = None;
    let (id, cached, seen) =
        (GatewayId(0), lab.world().directory.clone(), Arc::new(Mutex::new(Vec::new())));
    let published = seen.clone();
    let publish =
        move |it: &Directory, _| published.lock().unwrap().push((has_host(it), it.volumes.len()));
    let contact = lab.contact(Role::Gateway(Site::A, id));
    let status = || Some(Default::default());
    lab.gateway =
        Some(sync::gateway(&contact, id, cached, Default::default(), publish, |_| {}, status));

    // The shard is heard only once the gateway takes orders, as a registration shows.
    (lab.manager, lab.world().members_are_apart) = (None, true);
    std::fs::write(lab.catalog_file(), old).unwrap();
    lab.restart_manager(COMMAND_TIMEOUT);
    lab.client.register_host(&name(HOST), &request_for(0)).unwrap();
    lab.world().members_are_apart = false;
    eventually(vec![name("caller")], || lab.client.volume(&name("v")).unwrap().hosts);
    lab.create_volume("w", MIB).unwrap();
    eventually(Some(2), || seen.lock().unwrap().last().map(|it| it.1));
    assert!(seen.lock().unwrap().iter().all(|it| it.0));
}
