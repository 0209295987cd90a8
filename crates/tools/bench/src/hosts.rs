//! The registered hosts by which a run uses NVMe/TCP, one for each site.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Deserialize;
use twinsite_nvme::Nqn;
use twinsite_nvme::initiator::Host;
use twinsite_nvme::pdu::Digests;

use crate::lab::{Cli, Lab};
use crate::target::{Site, Volumes, sites};

/// They are detached and forgotten when this is dropped, which frees their volumes for other writers.
pub(crate) struct Hosts {
    cli: Cli,
    set: String,
    /// With the gateways' addresses for NVMe/TCP.
    pub(crate) sites: Vec<Site>,
    /// The subsystem and the id of each volume.
    pub(crate) namespaces: Vec<(Nqn, u32)>,
}

#[derive(Deserialize)]
struct Listed {
    name: String,
    group: String,
    nvme: Option<Namespace>,
}

#[derive(Deserialize)]
struct Namespace {
    nqn: String,
    nsid: u32,
}

impl Hosts {
    pub(crate) fn register(lab: &Lab, volumes: &Volumes) -> anyhow::Result<Hosts> {
        #[derive(Deserialize)]
        struct List {
            volumes: Vec<Listed>,
        }
        let (cli, sites) = (lab.cli.clone(), sites(&lab.portals()));
        ensure!(!sites.is_empty(), "this lab's gateways do not listen for NVMe/TCP");
        let list: List = serde_json::from_slice(&cli.admin(&["volume", "list", "--json"])?)?;
        let listed = HashMap::<_, _>::from_iter(list.volumes.iter().map(|it| (&it.name, it)));
        let (mut namespaces, mut groups) = (Vec::new(), BTreeSet::new());
        for name in volumes.all.iter().map(|it| &it.name) {
            let found = listed.get(name).and_then(|it| Some((&it.group, it.nvme.as_ref()?)));
            let (group, nvme) = found.with_context(|| format!("volume {name} has no namespace"))?;
            namespaces.push((nvme.nqn.parse()?, nvme.nsid));
            groups.insert(group.as_str());
        }
        let set = format!("bench-{:06x}", rand::random::<u32>() >> 8);
        let hosts = Hosts { cli, set, sites, namespaces };
        for Site { name: site, .. } in &hosts.sites {
            let (name, nqn) = (hosts.name(site), hosts.host(site).name.to_string());
            hosts.cli.admin(&[
                "hosts",
                "register",
                &name,
                "--nqn",
                &nqn,
                "--site",
                site,
                "--from",
                "127.0.0.1",
            ])?;
            hosts.cli.admin(&["hosts", "add", &hosts.set, &name])?;
        }
        hosts.cli.admin(
            &[&["group", "attach", "--hosts", &hosts.set][..], &Vec::from_iter(groups)].concat(),
        )?;
        Ok(hosts)
    }

    fn name(&self, site: &str) -> String {
        format!("{}-{site}", self.set)
    }

    /// It has no digests, as Linux has none by default.
    pub(crate) fn host(&self, site: &str) -> Host {
        let name = format!("nqn.2027-01.twinsite:{}", self.name(site))
            .parse()
            .expect("it is short and plain");
        let (digests, keep_alive) = (Digests::default(), Duration::ZERO);
        Host {
            name,
            id: [site.bytes().fold(1, u8::wrapping_add); 16],
            digests,
            keep_alive,
            secrets: None,
            seed: [0; 32],
        }
    }

    fn forget(&self) -> anyhow::Result<()> {
        let names = Vec::from_iter(self.sites.iter().map(|it| self.name(&it.name)));
        let names = Vec::from_iter(names.iter().map(String::as_str));
        self.cli.admin(&[&["hosts", "remove", &self.set, "--yes"][..], &names].concat())?;
        self.cli.admin(&["hosts", "delete", &self.set])?;
        names.iter().try_for_each(|name| self.cli.admin(&["hosts", "unregister", name]).map(drop))
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        if let Err(error) = self.forget() {
            tracing::warn!("the hosts of the set {} are left behind: {error:#}", self.set);
        }
    }
}
