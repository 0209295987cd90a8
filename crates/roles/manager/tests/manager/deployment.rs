//! Runs a manager and its roles, and stops and starts any of them.

use std::collections::HashMap;
use std::fmt::Debug;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use twinsite_api::Name;
use twinsite_api::admin::*;
use twinsite_api::sync::{
    self, Contact, LaneStatus, NodeStatus, SyncThread, WitnessOrder, WitnessSync,
};
use twinsite_formats::InForce;
use twinsite_identity::{Authority, Credential, Identity, Role, Terms};
use twinsite_manager::{COMMAND_TIMEOUT, Server};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, Site, WitnessId};
use twinsite_protocol::types::status::Rule;
use twinsite_settings::{ManagerSettings, NodeEntry};

use crate::world::World;

pub(crate) const PROMOTE_B: Promote = Promote {
    site: Site::B,
    accept_data_loss: true,
    accept_older_image: false,
    accept_unordered_images: false,
    keep_newest_images: false,
    plans: None,
    give_up_lost_volumes: false,
};
pub(crate) const A0: NodeId = NodeId(0);
pub(crate) const B0: NodeId = NodeId(1);
pub(crate) const MIB: u64 = 1 << 20;
/// Only a failing test waits this long.
pub(crate) const LONG: Duration = Duration::from_secs(60);
/// The manager's command timeout in tests that expect it to expire.
pub(crate) const SHORT: Duration = Duration::from_secs(4);

pub(crate) struct Deployment {
    pub client: Client,
    pub settings: ManagerSettings,
    pub manager: Option<Server>,
    pub nodes: HashMap<NodeId, SyncThread>,
    pub witness: Option<Arc<WitnessSync>>,
    pub gateway: Option<SyncThread>,
    /// What each process runs from its next start, unless that is this build on an empty folder.
    pub builds: HashMap<Peer, InForce>,
    /// The nodes that report a master key from their next start.
    pub encrypting: std::collections::BTreeSet<NodeId>,
    pub authority: Authority,
    world: Arc<Mutex<World>>,
    _folder: tempfile::TempDir,
}

impl Deployment {
    pub(crate) fn new(nodes_per_site: u32) -> Deployment {
        Deployment::with_builds(nodes_per_site, HashMap::new())
    }

    pub(crate) fn with_builds(nodes_per_site: u32, builds: HashMap<Peer, InForce>) -> Deployment {
        let folder = tempfile::tempdir().unwrap();
        let node = |id: u32| {
            let site = Site::BOTH[id as usize % 2];
            let name = format!("{site}-node-{}", id / 2);
            NodeEntry {
                id: NodeId(id.into()),
                name,
                site,
                address: String::new(),
                rack: None,
                host: None,
            }
        };
        let (authority, credential) = (Authority::generate().unwrap(), folder.path().join("pem"));
        let identity = Identity::new("manager", Role::Manager).unwrap();
        authority.issue_to(&credential, &identity, &Terms::default()).unwrap();
        // On an address of its own, nobody takes the manager's port while it restarts.
        let [x, y] = rand::random::<[u8; 2]>();
        let mut settings = ManagerSettings {
            metrics: None,
            dir: folder.path().join("manager"),
            listen: format!("127.{x}.{y}.7:0"),
            repair_after_seconds: None,
            trust_gateways: Some(true),
            credential,
            local: None,
            etcd: None,
            joining: None,
            nodes: (0..2 * nodes_per_site).map(node).collect(),
        };
        let manager = Server::start(settings.clone(), COMMAND_TIMEOUT).unwrap();
        settings.listen = manager.address().to_string();
        let mut deployment = Deployment {
            client: Client::new(
                &settings.listen,
                Access::Credential(issue(&authority, Role::Admin)),
            ),
            authority,
            settings,
            manager: Some(manager),
            nodes: HashMap::new(),
            witness: None,
            gateway: None,
            builds,
            encrypting: Default::default(),
            world: Arc::default(),
            _folder: folder,
        };
        (0..2 * nodes_per_site).for_each(|id| deployment.start_node(NodeId(id.into())));
        deployment.start_witness();
        deployment.start_gateway();
        deployment.await_roles();
        deployment
    }

    /// Starts a deployment with group `g`, which has volume `v`.
    pub(crate) fn with_volume(options: GroupOptions) -> Deployment {
        let deployment =
            Deployment::new(u32::from(options.copies_per_site) * u32::from(options.shards));
        deployment.create_group("g", options).unwrap();
        deployment.create_volume("v", MIB).unwrap();
        deployment
    }

    pub(crate) fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    pub(crate) fn contact(&self, role: Role) -> Contact {
        let (address, metrics_cell) = (self.settings.listen.clone(), Default::default());
        Contact {
            address,
            credential: issue(&self.authority, role),
            metrics_cell,
            removals: Default::default(),
            in_force: role.peer().and_then(|it| self.builds.get(&it)).cloned().unwrap_or_default(),
        }
    }

    pub(crate) fn client_as(&self, role: Role) -> Client {
        Client::new(&self.settings.listen, Access::Credential(issue(&self.authority, role)))
    }

    pub(crate) fn start_node(&mut self, id: NodeId) {
        let (seen, told) = (self.world.clone(), self.world.clone());
        let disk = self.encrypting.contains(&id).then(|| sync::DiskUse {
            capacity_bytes: 1 << 40,
            free_bytes: 1 << 40,
            master_key: Some(1),
            ..Default::default()
        });
        let status = move || {
            let mut world = seen.lock().unwrap();
            let copies = world.node_status(id).into();
            Some(NodeStatus {
                lanes: vec![LaneStatus {
                    copies,
                    diverged: Vec::new(),
                    traffic: world.traffic(id),
                    usage: None,
                }],
                disk,
            })
        };
        let contact = self.contact(Role::Node(Site::BOTH[id.0 as usize % 2], id));
        let thread = sync::node(&contact, id, status, move |_, orders| {
            let mut world = told.lock().unwrap();
            orders.into_iter().for_each(|order| world.apply_orders(id, order));
        });
        self.nodes.insert(id, thread);
    }

    pub(crate) fn start_gateway(&mut self) {
        self.gateway = Some(self.gateway_at(Site::A));
    }

    pub(crate) fn gateway_at(&self, site: Site) -> SyncThread {
        let (world, reported) = (self.world.clone(), self.world.clone());
        let (id, cached) = (GatewayId(site.index() as u64), self.world().directory.clone());
        sync::gateway(
            &self.contact(Role::Gateway(site, id)),
            id,
            cached,
            Default::default(),
            move |it, _| world.lock().unwrap().directory = it.clone(),
            |_| {},
            move || Some(reported.lock().unwrap().gateways[site.index()].clone()),
        )
    }

    pub(crate) fn start_witness(&mut self) {
        let (seen, told) = (self.world.clone(), self.world.clone());
        let handle = Arc::new(Mutex::new(Weak::<WitnessSync>::new()));
        let mut unset = handle.lock().unwrap();
        let own_handle = handle.clone();
        let status = move || Some(seen.lock().unwrap().witness_status().into());
        let contact = self.contact(Role::Witness(WitnessId(0)));
        let witness = sync::witness(&contact, WitnessId(0), status, move |orders| {
            let Some(witness) = own_handle.lock().unwrap().upgrade() else { return };
            let mut world = told.lock().unwrap();
            for order in orders {
                if let WitnessOrder::Recall(recollections) = order {
                    world.recalled = recollections;
                    continue;
                }
                world.witness_orders.push(order.clone());
                if let WitnessOrder::Promote(group, id, promotion) = order
                    && !world.withholds_answers
                {
                    witness.promotion(group, id, world.promote(promotion.site));
                }
            }
        });
        *unset = Arc::downgrade(self.witness.insert(Arc::new(witness)));
    }

    pub(crate) fn restart_manager(&mut self, command_timeout: Duration) {
        self.manager = None;
        self.manager = Some(Server::start(self.settings.clone(), command_timeout).unwrap());
        self.client = self.client_as(Role::Admin);
        self.await_roles();
    }

    pub(crate) fn lose_catalog(&mut self, command_timeout: Duration) {
        self.manager = None;
        std::fs::remove_dir_all(&self.settings.dir).unwrap();
        self.restart_manager(command_timeout);
    }

    pub(crate) fn catalog_file(&self) -> PathBuf {
        self.settings.dir.join("catalog.redb")
    }

    /// Waits until the manager hears exactly the roles that are running.
    pub(crate) fn await_roles(&self) {
        let running =
            [self.nodes.len(), self.gateway.is_some().into(), self.witness.is_some().into()];
        eventually(running, || {
            let Roles { nodes, gateways, witnesses, .. } = self.client.roles().unwrap();
            [nodes, gateways, witnesses].map(|all| all.iter().filter(|it| it.reachable).count())
        });
    }

    pub(crate) fn arbitrate(&self, sites: &[Site], rule: Rule) {
        let arbitration = self.world().arbitrate(sites, rule);
        self.witness.as_ref().unwrap().arbitration(arbitration);
    }

    pub(crate) fn create_group(&self, group: &str, options: GroupOptions) -> Result<(), Error> {
        let request = CreateGroup { name: name(group), prefer: Preference::A, options };
        self.client.create_group(&request).map(drop)
    }

    pub(crate) fn purge_volume(&self, volume: &str) -> Result<(), twinsite_api::admin::Error> {
        let options = twinsite_api::admin::DeleteVolume { force: false, purge: true };
        self.client.delete_volume_with(&name(volume), options)
    }

    /// In group `g`.
    pub(crate) fn create_volume(&self, volume: &str, size_bytes: u64) -> Result<(), Error> {
        let request = CreateVolume {
            name: name(volume),
            group: name("g"),
            size_bytes,
            access: twinsite_protocol::types::fence::Access::Auto,
            draft: false,
        };
        self.client.create_volume(&request).map(drop)
    }

    /// Group `g`.
    pub(crate) fn group(&self) -> GroupView {
        self.client.group(&name("g")).unwrap()
    }
}

pub(crate) fn issue(authority: &Authority, role: Role) -> Credential {
    authority.issue(&Identity::new("caller", role).unwrap(), &Terms::default()).unwrap()
}

pub(crate) fn name(text: &str) -> Name {
    text.parse().unwrap()
}

#[track_caller]
pub(crate) fn eventually<T: PartialEq + Debug>(expected: T, mut look: impl FnMut() -> T) {
    let began = Instant::now();
    loop {
        let seen = look();
        if seen == expected {
            return;
        }
        assert!(began.elapsed() < LONG, "waited for {expected:?}, but still saw {seen:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub(crate) fn assert_refused<T: Debug>(result: Result<T, Error>, words: &str) {
    match result {
        Err(Error::Refused { message, .. }) if message.contains(words) => {}
        other => panic!("expected a refusal that says {words:?}, but got {other:?}"),
    }
}
