//! Each process's configuration file, with the addresses as that process has to see them.

use std::collections::BTreeSet;
use std::num::NonZero;
use std::time::Duration;

use twinsite_link::{LinkSettings, Place, Shape};
use twinsite_protocol::types::ids::{GatewayId, NodeId, Peer, WitnessId};
use twinsite_settings::{
    EtcdSettings, GatewaySettings, LocalApi, ManagerSettings, NbdTls, NodeEntry, NodeSettings,
    WitnessEntry, WitnessSettings,
};

use super::{Member, Plan, Role};
use crate::folder::Folder;
use crate::sockets::Sockets;

pub(crate) struct Configs<'a> {
    pub(crate) plan: &'a Plan,
    pub(crate) folder: &'a Folder,
    pub(crate) sockets: Sockets,
    pub(crate) shape: Shape,
    pub(crate) journal_bytes: Option<u64>,
    pub(crate) lanes: Option<u8>,
    pub(crate) compress: Option<bool>,
    pub(crate) poll: Option<bool>,
    pub(crate) local_reads: Option<bool>,
    pub(crate) save_in_background: Option<bool>,
    pub(crate) repair_after: Option<Duration>,
    pub(crate) encrypted: &'a BTreeSet<String>,
}

impl Configs<'_> {
    pub(crate) fn toml(&self, member: &Member) -> Result<String, toml::ser::Error> {
        match member.peer {
            Some(Peer::Node(id)) => toml::to_string(&self.node(member, id)),
            Some(Peer::Gateway(id)) => toml::to_string(&self.gateway(member, id)),
            Some(Peer::Witness(id)) => toml::to_string(&self.witness(member, id)),
            None if member.role == Role::Manager => toml::to_string(&self.manager(member)),
            None => toml::to_string(&LinkSettings {
                control: member.address,
                port: self.plan.link_port(self.plan.number(member).into()),
                parts: NonZero::new(self.plan.links as u16).expect("a lab has a link"),
                cuts_file: self.folder.cuts(&self.plan.links()[0]),
                shape: self.shape,
                callers: self.plan.ends(),
                routes: self.plan.routes(),
            }),
        }
    }

    fn node(&self, member: &Member, id: NodeId) -> NodeSettings {
        NodeSettings {
            peers_file: None,
            id,
            dir: self.folder.disk(member),
            credential: self.folder.credential(&member.name),
            listen: member.address.to_string(),
            manager: self.managers(member),
            metrics: member.metrics(),
            master_key_file: self
                .encrypted
                .contains(&member.name)
                .then(|| self.folder.master_key(member)),
            master_key_command: None,
            journal_bytes: self.journal_bytes,
            lanes: self.lanes,
            compress: self.compress,
            poll: self.poll,
            record_at_sibling: None,
            cuts_file: Some(self.folder.cuts(member)),
            disk_faults_file: Some(self.folder.disk_faults(member)),
            nodes: self.nodes(member),
            witnesses: self.witnesses(member),
        }
    }

    fn gateway(&self, member: &Member, id: GatewayId) -> GatewaySettings {
        GatewaySettings {
            peers_file: None,
            id,
            site: member.place.and_then(Place::data_site).expect("gateways are in data sites"),
            dir: self.folder.disk(member),
            credential: self.folder.credential(&member.name),
            nbd: Some(member.address.to_string()),
            nbd_socket: self.sockets.of(member),
            nbd_beyond_loopback: false,
            nbd_tls: NbdTls::default(),
            serve_unattached: true,
            anonymous_writes: None,
            nvme: None,
            lanes: None,
            metrics: member.metrics(),
            manager: self.managers(member),
            compress: self.compress,
            poll: self.poll,
            local_reads: self.local_reads,
            save_in_background: self.save_in_background,
            cuts_file: Some(self.folder.cuts(member)),
            nodes: self.nodes(member),
        }
    }

    fn witness(&self, member: &Member, id: WitnessId) -> WitnessSettings {
        WitnessSettings {
            renew: None,
            id,
            dir: self.folder.disk(member),
            credential: self.folder.credential(&member.name),
            listen: member.address.to_string(),
            manager: self.managers(member),
            metrics: member.metrics(),
        }
    }

    fn manager(&self, member: &Member) -> ManagerSettings {
        ManagerSettings {
            joining: Some(twinsite_settings::Joining {
                authority: self.folder.credentials().join(twinsite_identity::Authority::FILE),
                manager: self.managers(member),
                witnesses: self.witnesses(member),
                certificate_seconds: None,
            }),
            dir: self.folder.disk(member),
            credential: self.folder.credential(&member.name),
            listen: member.address.to_string(),
            local: Some(LocalApi {
                listen: member.local_api(),
                token_file: self.folder.token(),
                viewer_token_file: Some(self.folder.viewer_token()),
            }),
            metrics: member.metrics(),
            trust_gateways: None,
            repair_after_seconds: self.repair_after.map(|span| span.as_secs()),
            etcd: self.etcd(member),
            nodes: self.nodes(member),
        }
    }

    fn etcd(&self, manager: &Member) -> Option<EtcdSettings> {
        let mut members = Vec::from_iter(self.plan.catalog());
        members.sort_by_key(|member| member.place != manager.place);
        (!members.is_empty()).then(|| EtcdSettings {
            members: members.iter().map(|it| self.plan.address(manager, it).to_string()).collect(),
            credential: self.folder.etcd_credential(manager),
            preferred: manager.place == Some(Place::Witness),
        })
    }

    fn managers(&self, viewer: &Member) -> String {
        let addresses = self.plan.managers().map(|it| self.plan.address(viewer, it).to_string());
        Vec::from_iter(addresses).join(",")
    }

    fn nodes(&self, viewer: &Member) -> Vec<NodeEntry> {
        let entry = |node: &Member| {
            let Some(Peer::Node(id)) = node.peer else { return None };
            let (name, site) = (node.name.clone(), node.place?.data_site()?);
            let address = self.plan.address(viewer, node).to_string();
            Some(NodeEntry { id, name, site, address, rack: None, host: None })
        };
        self.plan.members.iter().filter_map(entry).collect()
    }

    fn witnesses(&self, viewer: &Member) -> Vec<WitnessEntry> {
        let entry = |witness: &Member| {
            let Some(Peer::Witness(id)) = witness.peer else { return None };
            Some(WitnessEntry { id, address: self.plan.address(viewer, witness).to_string() })
        };
        self.plan.members.iter().filter_map(entry).collect()
    }
}
