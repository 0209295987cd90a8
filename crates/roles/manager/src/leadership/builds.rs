//! How the managers that share an etcd learn the version in force, and what each other runs.

use twinsite_api::sync::Build;
use twinsite_etcd::{Client, Error, LeaseId, Op};
use twinsite_formats::InForce;

use crate::catalog::Etcd;

/// The range of the managers' keys. Each value is a manager's lease, name and build, with spaces between.
const BUILDS: (&str, &str) = ("twinsite/builds/", "twinsite/builds0");
const MANAGERS_MAX: u32 = 64;

pub(super) struct Builds {
    pub in_force: InForce,
    pub lease: LeaseId,
    pub name: String,
}

impl Builds {
    /// Fails if this manager is too old for the catalog, so that it must write nothing.
    pub(super) fn follow_catalog(&self, etcd: &Client) -> anyhow::Result<()> {
        self.in_force.learn(Etcd::version(etcd)?);
        Ok(self.in_force.check()?)
    }

    /// Says what this manager runs, and returns what the others do.
    pub(super) fn exchange(&self, etcd: &Client) -> Result<Vec<(String, Build)>, Error> {
        let lease = format!("{:?}", self.lease);
        let own = format!("{lease} {} {}", self.name, Build::own(&self.in_force).encode());
        let all = etcd.range(BUILDS.0, BUILDS.1, MANAGERS_MAX)?;
        if all.iter().all(|it| it.value != own.as_bytes()) {
            let key = format!("{}{lease}", BUILDS.0);
            etcd.transact(&[], &[Op::PutLeased(&key, own.as_bytes(), self.lease)])?;
        }
        let others = all.iter().filter_map(|entry| {
            let (of, rest) = str::from_utf8(&entry.value).ok()?.split_once(' ')?;
            let (name, build) = rest.split_once(' ').filter(|_| of != lease)?;
            Some((name.to_owned(), Build::decode(build.as_bytes())?))
        });
        Ok(others.collect())
    }
}
