//! A lab is a cluster of its own, with its own authority.

use twinsite_identity::{Authority, Identity, Role, Terms, secret};
use twinsite_link::Place;
use twinsite_protocol::types::ids::Peer;

use crate::folder::Folder;
use crate::plan::{self, Member, Plan};

pub(crate) const ADMIN: &str = "admin";

/// Issues whatever is missing.
pub(crate) fn issue(folder: &Folder, plan: &Plan) -> anyhow::Result<()> {
    let authority = Authority::open_or_create(&folder.credentials().join(Authority::FILE))?;
    let addresses = ["localhost", "127.0.0.1", "127.0.0.2"].map(String::from).into();
    let terms = Terms { addresses, ..Terms::default() };
    let members = plan.members().iter().filter_map(|it| Some((it.name.as_str(), role_of(it)?)));
    for (name, role) in members.chain([(ADMIN, Role::Admin), ("viewer", Role::Viewer)]) {
        let path = folder.credential(name);
        if !path.exists() {
            authority.issue_to(&path, &Identity::new(name, role)?, &terms)?;
        }
    }
    for path in [folder.token(), folder.viewer_token()].iter().filter(|path| !path.exists()) {
        secret::write(path, &format!("{:032x}\n", rand::random::<u128>()))?;
    }
    if plan.catalog().next().is_some() {
        issue_for_etcd(folder, plan, terms)?;
    }
    Ok(())
}

fn issue_for_etcd(folder: &Folder, plan: &Plan, mut terms: Terms) -> anyhow::Result<()> {
    std::fs::create_dir_all(folder.etcd_credentials())?;
    let authority = Authority::open_or_create(&folder.etcd_credentials().join(Authority::FILE))?;
    terms.addresses.push(plan::PEER_HOST.into());
    for member in plan.catalog().chain(plan.managers()) {
        let (path, name) = (folder.etcd_credential(member), &member.name);
        match member.role {
            _ if path.exists() => {}
            plan::Role::Catalog => {
                authority.issue_to_folder(&path, &Identity::new(name, Role::Catalog)?, &terms)?;
            }
            _ => authority.issue_to(&path, &Identity::new(name, Role::Manager)?, &terms)?,
        }
    }
    Ok(())
}

fn role_of(member: &Member) -> Option<Role> {
    let site = member.place.and_then(Place::data_site);
    match member.peer {
        Some(Peer::Node(id)) => Some(Role::Node(site?, id)),
        Some(Peer::Gateway(id)) => Some(Role::Gateway(site?, id)),
        Some(Peer::Witness(id)) => Some(Role::Witness(id)),
        None => (member.role == plan::Role::Manager).then_some(Role::Manager),
    }
}
