//! Leaves a site behind, and follows its resync.

use serde_json::Value;

use super::{Expect, Lab, MIB, SITES, eventually, noise};

/// Under this cap a resync of some tens of megabytes lasts longer than any test's patience, so a
/// test can act in the middle of it however slow the machine is.
pub(crate) const CRAWL: &str = "resync cap 128KiB/s";

impl Lab {
    /// Cuts the link, and waits until each group has gone to its site.
    pub(crate) fn split(&self, groups: &[(&str, &str)]) {
        self.wait_in_sync();
        self.control("cut a b").succeeds();
        groups.iter().for_each(|(group, site)| self.wait_alone_at(group, site));
    }

    /// Writes noise from an offset on, and returns it.
    pub(crate) fn fill(&self, site: &str, volume: &str, offset: u64, len: u64) -> Vec<u8> {
        let (data, mut host) = (noise(rand::random(), len), self.await_connection(site, volume));
        for (index, part) in (0..).zip(data.chunks(MIB as usize)) {
            // The gateway may be the last to learn who serves.
            eventually("a write is taken", || host.write(offset + index * MIB, part).is_ok());
        }
        data
    }

    #[track_caller]
    pub(crate) fn expect_contents(&self, site: &str, volume: &str, expected: &[u8]) {
        let mut host = self.await_connection(site, volume);
        for (index, part) in (0..).zip(expected.chunks(MIB as usize)) {
            let mut read = None;
            eventually("a read is served", || {
                read = host.read(index * MIB, part.len() as u64).ok();
                read.is_some()
            });
            assert!(read.as_deref() == Some(part), "MiB {index} of {volume} is wrong at {site}");
        }
    }

    /// Waits until all is in sync, and checks that both copies of a group are as expected.
    #[track_caller]
    pub(crate) fn expect_mirrored(&self, group: &str, volume: &str, expected: &[u8]) {
        self.wait_in_sync();
        SITES.iter().for_each(|site| self.expect_contents(site, volume, expected));
        self.admin(&format!("group verify {group}")).succeeds();
    }

    /// Waits until the `resync` of a group in `status` is as wanted, and returns it.
    #[track_caller]
    pub(crate) fn wait_for_resync(&self, group: &str, wanted: impl Fn(&Value) -> bool) -> Value {
        let mut resync = Value::Null;
        eventually(&format!("the resync of {group} is as wanted"), || {
            resync = self.group(group)["resync"].take();
            !resync.is_null() && wanted(&resync)
        });
        resync
    }

    #[track_caller]
    pub(crate) fn wait_for_resync_state(&self, group: &str, state: &str) -> Value {
        self.wait_for_resync(group, |resync| resync["state"] == state)
    }

    #[track_caller]
    pub(crate) fn expect_status_says(&self, phrases: &[&str]) {
        eventually(&format!("status says {phrases:?}"), || {
            let status = self.admin("status").succeeds();
            phrases.iter().all(|phrase| status.contains(phrase))
        });
    }

    pub(crate) fn bytes_from_a_to_b(&self) -> u64 {
        let stats = self.control("link-stats --json").succeeds();
        serde_json::from_str::<Value>(&stats).unwrap()["a_to_b_bytes"].as_u64().unwrap()
    }
}

#[track_caller]
pub(crate) fn copied(resync: &Value) -> u64 {
    resync["copied_bytes"].as_u64().unwrap()
}
