//! A lab's record, held under its lock, and the files that follow from it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use twinsite_cipher::{Key, MasterKeys};
use twinsite_identity::secret;
use twinsite_link::Shape;
use twinsite_protocol::types::ids::Site;
use twinsite_settings::DiskFaults;

use crate::folder::{Folder, replace, replace_json};
use crate::manifest::{Manifest, ProcessEntry};
use crate::plan::{Configs, CutList, Member, Plan, Role, Topology};
use crate::process::{Process, Run};
use crate::sockets::Sockets;
use crate::{credentials, ports, wait};

const FORMAT: u32 = 1;
const DYING_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct State {
    twinsite_lab_format: u32,
    /// Tells a copy of the folder from the original, whose processes it must leave alone.
    folder_inode: u64,
    pub(crate) topology: Topology,
    pub(crate) shape: Shape,
    pub(crate) compress: Option<bool>,
    pub(crate) poll: Option<bool>,
    pub(crate) local_reads: Option<bool>,
    pub(crate) save_in_background: Option<bool>,
    pub(crate) lanes: Option<u8>,
    pub(crate) repair_after: Option<Duration>,
    /// Whether a node with an empty folder begins to encrypt, and the names of those that have.
    #[serde(default)]
    pub(crate) encrypt: bool,
    #[serde(default)]
    pub(crate) encrypted: BTreeSet<String>,
    pub(crate) first_port: u16,
    /// A lab that an earlier release has started has not claimed them.
    #[serde(default)]
    pub(crate) has_nvme_ports: bool,
    pub(crate) cuts: CutList,
    /// Drawn by `up` and cleared by `down`.
    pub(crate) session: Option<u32>,
    /// By name. Only processes that were alive when last looked at.
    pub(crate) runs: BTreeMap<String, Run>,
}

/// No other command works on the lab while this exists.
pub(crate) struct Lab {
    pub(crate) folder: Folder,
    pub(crate) state: State,
    _lock: File,
}

impl Lab {
    pub(crate) fn open(dir: &Path) -> anyhow::Result<Lab> {
        let missing =
            || format!("there is no lab in {}; `twinsite lab up` makes one", dir.display());
        let folder = Folder::at(dir).with_context(missing)?;
        let lock = folder.lock()?;
        let state = State::read(&folder)?.with_context(missing)?;
        Ok(Lab { folder, state, _lock: lock })
    }

    /// Makes a lab of this topology, unless `dir` holds one already.
    pub(crate) fn open_or_create(dir: &Path, topology: Topology) -> anyhow::Result<Lab> {
        let folder = fs::create_dir_all(dir).and_then(|()| Folder::at(dir));
        let folder = folder.with_context(|| format!("cannot make the folder {}", dir.display()))?;
        let lock = folder.lock()?;
        let state = match State::read(&folder)? {
            Some(state) => state,
            None if folder.is_empty()? => State::create(&folder, topology)?,
            None => bail!("{folder} is neither empty nor a lab; choose another folder"),
        };
        Ok(Lab { folder, state, _lock: lock })
    }

    pub(crate) fn plan(&self) -> Plan {
        Plan::new(self.state.topology, self.state.first_port)
    }

    pub(crate) fn sockets(&self) -> Sockets {
        Sockets::new(&self.folder, self.state.folder_inode, self.state.first_port)
    }

    pub(crate) fn process(&self, member: &Member) -> Option<Process> {
        self.state.runs.get(&member.name).map(|run| run.process).filter(Process::is_alive)
    }

    pub(crate) fn require_up(&self) -> anyhow::Result<()> {
        ensure!(self.state.session.is_some(), "the lab in {} is down", self.folder);
        Ok(())
    }

    pub(crate) fn save(&mut self) -> anyhow::Result<()> {
        self.state.runs.retain(|_, run| run.process.is_alive());
        self.save_state()?;
        replace_json(&self.folder.manifest(), &self.manifest())
    }

    /// The part of [`Lab::save`] that is cheap enough to do for each process started.
    pub(crate) fn save_state(&self) -> anyhow::Result<()> {
        replace_json(&self.folder.state(), &self.state)
    }

    /// Makes a lab whose processes are all stopped ready to start them, with no faults in force.
    pub(crate) fn begin_session(&mut self) -> anyhow::Result<()> {
        let State { topology, first_port, .. } = self.state;
        self.state.first_port = ports::claim(&self.folder, topology.ports_needed(), first_port)?;
        self.state.has_nvme_ports = true;
        self.state.cuts = CutList::default();
        self.state.session = Some(rand::random());
        self.write_configs()?;
        self.sockets().prepare(&self.plan())?;
        self.write_cuts()?;
        for node in self.plan().members().iter().filter(|member| member.role == Role::Node) {
            replace_json(&self.folder.disk_faults(node), &DiskFaults::default())?;
        }
        self.save()
    }

    /// Lets a lab that an earlier release has started serve NVMe/TCP, if the ports that follow its own are free.
    pub(crate) fn claim_nvme_ports(&mut self) -> anyhow::Result<()> {
        let State { topology, first_port, has_nvme_ports: false, .. } = self.state else {
            return Ok(());
        };
        let ports = first_port..first_port + topology.ports_needed();
        self.state.has_nvme_ports = ports::extend(&self.folder, ports, topology.nvme_ports())?;
        self.save_state()
    }

    /// Gives a master key to each node that is to begin to encrypt.
    fn make_master_keys(&mut self) -> anyhow::Result<()> {
        let (plan, folder) = (self.plan(), &self.folder);
        let is_new = |it: &&Member| it.role == Role::Node && !folder.disk_is_used(it);
        for node in plan.members().iter().filter(|it| self.state.encrypt && is_new(it)) {
            let file = folder.master_key(node);
            if !file.exists() {
                file.parent().map_or(Ok(()), fs::create_dir_all)?;
                secret::write(&file, &MasterKeys::new(Key::random()).secret_text())?;
            }
            self.state.encrypted.insert(node.name.clone());
        }
        self.save_state()
    }

    pub(crate) fn write_configs(&mut self) -> anyhow::Result<()> {
        self.make_master_keys()?;
        let (plan, folder, State { shape, topology, compress, poll, repair_after, .. }) =
            (&self.plan(), &self.folder, &self.state);
        let configs = Configs {
            plan,
            folder,
            sockets: self.sockets(),
            shape: *shape,
            journal_bytes: topology.journal_bytes,
            compress: *compress,
            poll: *poll,
            local_reads: self.state.local_reads,
            save_in_background: self.state.save_in_background,
            lanes: self.state.lanes.or_else(|| topology.fewer_lanes(folder.path())),
            repair_after: *repair_after,
            encrypted: &self.state.encrypted,
        };
        folder.make_subfolders()?;
        credentials::issue(folder, plan)?;
        let write = |member| replace(&folder.config(member), configs.toml(member)?.as_bytes());
        // etcd takes its settings as flags.
        plan.members().iter().filter(|member| member.role != Role::Catalog).try_for_each(write)
    }

    pub(crate) fn write_cuts(&self) -> anyhow::Result<()> {
        let (plan, cuts) = (self.plan(), &self.state.cuts);
        for (member, muted) in plan.members().iter().zip(cuts.for_members(&plan)) {
            if matches!(member.role, Role::Node | Role::Gateway) {
                replace_json(&self.folder.cuts(member), &muted)?;
            }
        }
        replace_json(&self.folder.cuts(&plan.links()[0]), &cuts.for_link(&plan))
    }

    pub(crate) fn manifest(&self) -> Manifest {
        let plan = self.plan();
        let entry = |member: &Member| ProcessEntry {
            name: member.name.clone(),
            role: member.role,
            site: member.place.map_or("link", |place| place.name()).to_owned(),
            pid: self.state.runs.get(&member.name).map(|run| run.process.pid()),
            dir: self.folder.disk(member),
            log: self.folder.log(member),
            nbd: (member.role == Role::Gateway).then_some(member.address),
            nbd_socket: self.sockets().of(member),
            nvme: plan.nvme_address(member).filter(|_| self.state.has_nvme_ports),
            metrics: member.metrics(),
        };
        Manifest {
            api: format!("http://{}", plan.manager().local_api()),
            apis: plan.managers().map(|it| format!("http://{}", it.local_api())).collect(),
            token_file: self.folder.token(),
            tls_api: format!("https://{}", plan.manager().address),
            tls_apis: plan.managers().map(|it| format!("https://{}", it.address)).collect(),
            credential: self.folder.credential(credentials::ADMIN),
            processes: plan.members().iter().map(entry).collect(),
            floor: Site::BOTH.map(|site| (site, plan.floor(site))).into(),
        }
    }
}

impl State {
    fn create(folder: &Folder, topology: Topology) -> anyhow::Result<State> {
        let state = State {
            twinsite_lab_format: FORMAT,
            folder_inode: fs::metadata(folder.path())?.ino(),
            topology,
            shape: Shape::default(),
            compress: None,
            poll: None,
            local_reads: None,
            save_in_background: None,
            lanes: None,
            repair_after: None,
            encrypt: false,
            encrypted: BTreeSet::new(),
            first_port: 0,
            has_nvme_ports: false,
            cuts: CutList::default(),
            session: None,
            runs: BTreeMap::new(),
        };
        replace_json(&folder.state(), &state)?;
        Ok(state)
    }

    fn read(folder: &Folder) -> anyhow::Result<Option<State>> {
        let Some(mut state) = State::as_saved(folder)? else { return Ok(None) };
        // After `kill -9` from outside, a `start` must not take the process for still running.
        wait::until(DYING_PATIENCE, || !state.runs.values().any(|run| run.process.is_dying()));
        state.runs.retain(|_, run| run.process.is_alive());
        Ok(Some(state))
    }

    /// Looks at no process, so `runs` may list some that have ended.
    pub(crate) fn as_saved(folder: &Folder) -> anyhow::Result<Option<State>> {
        let bytes = match fs::read(folder.state()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            outcome => outcome.with_context(|| format!("cannot read the lab in {folder}"))?,
        };
        let state = serde_json::from_slice::<State>(&bytes).ok();
        let Some(mut state) = state.filter(|state| state.twinsite_lab_format == FORMAT) else {
            bail!("{} is of an unknown format; choose another folder", folder.state().display());
        };
        let inode = fs::metadata(folder.path())?.ino();
        if std::mem::replace(&mut state.folder_inode, inode) != inode {
            (state.session, state.runs) = Default::default();
        }
        Ok(Some(state))
    }
}
