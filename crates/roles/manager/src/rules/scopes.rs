//! What each gateway may reach, and what it is told and believed for that. See [`twinsite_protocol::types::scope`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinsite_api::Name;
use twinsite_api::sync::Listing;
use twinsite_api::sync::wire::GatewayOrder;
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::types::fence::{AttachmentEpoch, NameHash};
use twinsite_protocol::types::ids::{GatewayId, GroupKey, Peer, VolumeId};
use twinsite_protocol::types::scope::{Enforcement, Pass, Scope, Scopes, Warrant};
use twinsite_protocol::types::validate::Validate;
use twinsite_protocol::types::version::Version;

use super::gateways;
use crate::catalog::Group;
use crate::clock;
use crate::state::State;

/// How long the nodes wait to enforce the scopes while a gateway has yet to get its passes.
const PASSES_WAIT: Duration = Duration::from_secs(600);

/// An upgrade lets the gateways serve so many hosts by name, and else all.
const INHERITED_HOSTS_MAX: usize = 8;

/// What the nodes are to enforce, once the gateways have their passes.
fn wanted_enforcement(state: &State) -> Enforcement {
    match state.trusts_gateways {
        _ if state.versions.in_force.known().is_some_and(|it| it < Version::FACTS) => {
            Enforcement::Off
        }
        true if state.scopes.gateways.is_empty() => Enforcement::Off,
        true => Enforcement::Listed,
        false => Enforcement::All,
    }
}

pub(crate) fn of(state: &State, gateway: GatewayId) -> &Scope {
    state.scopes.under(wanted_enforcement(state), gateway)
}

pub(crate) fn are_settled(state: &State) -> bool {
    state.scopes.enforcement.1 == wanted_enforcement(state)
}

/// It is at least the wall-clock time, so that it follows those that a catalog has lost.
pub(crate) fn revision_after(last: u64) -> u64 {
    clock::wall_time().0.max(last.saturating_add(1))
}

/// The scopes as the catalog is to have them.
pub(super) fn to_save(state: &State) -> Scopes {
    let mut scopes = state.scopes.clone();
    let resent = state.orders.gateways_resent;
    let have_passes = || {
        state.wanted.groups().next().is_none()
            || state.reports.all_gateways_have(resent.0.max(1))
                && gateways::missing(state).next().is_none()
            || state.now >= resent.1 + PASSES_WAIT
    };
    let may_change = scopes.enforcement.1 != Enforcement::Off || have_passes();
    if state.versions.recorded >= Some(Version::FACTS) && !are_settled(state) && may_change {
        scopes.enforcement = (revision_after(scopes.enforcement.0), wanted_enforcement(state));
    }
    scopes
}

/// What lets each gateway that is heard go on serving what it may serve under version 20.
pub(super) fn inherited(state: &State) -> Scopes {
    let known = gateways::sites(state);
    let attached =
        state.wanted.groups().flat_map(Group::live_volumes).flat_map(|it| it.hosts.keys());
    let hosts =
        BTreeSet::from_iter(attached.map(Name::to_string).filter(|it| !known.contains_key(it)));
    let with = |hosts: BTreeSet<String>| {
        let all = state.reports.gateway_statuses(state.now).map(|(id, it)| {
            match it.status.serves_unattached {
                true => (id, (1, Scope::Everything)),
                false => (id, (1, Scope::Hosts(hosts.clone()))),
            }
        });
        Scopes { gateways: all.filter(|it| it.1.1 != *Scope::OWN).collect(), ..Scopes::default() }
    };
    let by_name = (hosts.len() <= INHERITED_HOSTS_MAX).then(|| with(hosts));
    by_name.filter(|it| it.validate().is_ok()).unwrap_or_else(|| with(["*".to_owned()].into()))
}

/// One gateway, as it is known to the volumes.
pub(crate) struct Bearer<'a> {
    state: &'a State,
    id: GatewayId,
    name: String,
    scope: &'a Scope,
}

impl<'a> Bearer<'a> {
    pub(crate) fn new(state: &'a State, id: GatewayId) -> Bearer<'a> {
        Bearer { state, id, name: state.name_of(Peer::Gateway(id)), scope: of(state, id) }
    }

    /// Whether it reaches the volumes that are attached to this name.
    pub(crate) fn stands_for(&self, host: &Name) -> bool {
        self.name == host.as_str()
            || self.scope.serves(host.as_str()) && !self.state.saved_gateways.contains_key(host)
    }

    pub(crate) fn is_unlimited(&self) -> bool {
        *self.scope == Scope::Everything
    }

    pub(crate) fn reaches(&self, VolumeAddress { group, volume, .. }: VolumeAddress) -> bool {
        let mut volumes = self.state.wanted.get(group).into_iter().flat_map(Group::live_volumes);
        self.is_unlimited()
            || volumes
                .any(|it| it.spec.id == volume && it.hosts.keys().any(|it| self.stands_for(it)))
    }

    /// The order as this gateway gets it. A host's secret would open its volumes at any other gateway.
    pub(crate) fn fit(&self, mut order: GatewayOrder) -> GatewayOrder {
        match &mut order {
            GatewayOrder::Host(name, it) if !self.scope.serves(name.as_str()) => it.host = None,
            GatewayOrder::Publish(_, listing)
            | GatewayOrder::Refresh(_, listing)
            | GatewayOrder::Revive(_, listing) => {
                listing.pass = self.pass_for(listing);
            }
            _ => {}
        }
        order
    }

    fn pass_for(&self, Listing { address, hosts, revoked, .. }: &Listing) -> Option<Pass> {
        let warrant = |(name, &epoch): (&Name, _)| Warrant {
            name: name.to_string(),
            is_own: self.name == name.as_str(),
            epoch,
            follows: revoked.last_detachment(NameHash::of(name.as_str())),
        };
        let warrants = Vec::from_iter(hosts.iter().filter(|it| self.stands_for(it.0)).map(warrant));
        let is_due = !warrants.is_empty() && self.state.versions.in_force.get() >= Version::FACTS;
        let key = is_due.then(|| self.state.wanted.get(address.group)).flatten()?.key;
        Some(Pass::new(key, self.id, (address.shard, address.volume), warrants))
    }

    /// Those of a volume's attachments that it is believed to remember. One that would let it reach the volume needs its pass.
    pub(crate) fn believed<'b>(
        &'b self,
        (key, volume): (GroupKey, VolumeId),
        hosts: &'b BTreeMap<Name, AttachmentEpoch>,
        pass: Option<&'b Pass>,
    ) -> impl Iterator<Item = (&'b Name, AttachmentEpoch)> {
        let pass = pass.filter(|it| it.volume == volume && it.is_genuine(key, self.id));
        hosts.iter().map(|(host, epoch)| (host, *epoch)).filter(move |(host, epoch)| {
            let mut warrants = pass.into_iter().flat_map(|it| &it.warrants);
            self.is_unlimited()
                || !self.stands_for(host)
                || warrants.any(|it| (it.name.as_str(), it.epoch) == (host.as_str(), *epoch))
        })
    }
}

#[cfg(test)]
mod tests {
    use twinsite_api::sync::{HostProof, RegisteredHost, Registration};
    use twinsite_identity::{Identity, Role};
    use twinsite_protocol::types::ids::{ShardIndex, Site};

    use super::*;
    use crate::state::Certificate;

    const ID: GatewayId = GatewayId(3);

    /// The gateway `hv` may serve the hosts `db-*`.
    fn state() -> State {
        let mut state =
            State::new(Vec::new(), vec![crate::catalog::Record::Version(Version::FACTS)]);
        let holder = Identity::new("hv", Role::Gateway(Site::A, ID)).unwrap();
        let certificate =
            Certificate { holder, expires: std::time::UNIX_EPOCH, shown_at: state.now };
        state.reports.certificates.insert(Peer::Gateway(ID), certificate);
        state.scopes.gateways.insert(ID, (1, Scope::Hosts(["db-*".to_owned()].into())));
        state
    }

    #[test]
    fn a_gateway_cannot_remember_an_attachment_into_being() {
        let (state, key, volume) = (state(), GroupKey([7; 16]), VolumeId(1));
        let hosts = BTreeMap::from(
            ["db-1", "hv", "web"].map(|it| (it.parse().unwrap(), AttachmentEpoch(5))),
        );
        let pass = |key, volume, epoch| {
            let warrant =
                Warrant { name: "hv".into(), is_own: true, epoch, follows: Default::default() };
            Pass::new(key, ID, (ShardIndex(0), volume), vec![warrant])
        };
        let believed = |pass: Option<Pass>| {
            let gateway = Bearer::new(&state, ID);
            Vec::from_iter(
                gateway.believed((key, volume), &hosts, pass.as_ref()).map(|it| it.0.to_string()),
            )
        };
        assert_eq!(believed(Some(pass(key, volume, AttachmentEpoch(5)))), ["hv", "web"]);
        for pass in [
            None,
            Some(pass(GroupKey::default(), volume, AttachmentEpoch(5))),
            Some(pass(key, VolumeId(2), AttachmentEpoch(5))),
            Some(pass(key, volume, AttachmentEpoch(4))),
        ] {
            assert_eq!(believed(pass), ["web"]);
        }
    }

    #[test]
    fn a_gateway_gets_the_secrets_of_its_own_hosts_only() {
        let proof = HostProof::Secret("secret".into());
        let host = Some(RegisteredHost { nqn: String::new(), site: Site::A, proof });
        let is_told = |name: &str| {
            let order = GatewayOrder::Host(
                name.parse().unwrap(),
                Registration { revision: 1, host: host.clone(), may_replace: false },
            );
            Bearer::new(&state(), ID).fit(order.clone()) == order
        };
        assert_eq!(["db-1", "web"].map(is_told), [true, false]);
    }
}
