//! Resumes a guest that an error has paused, once that is safe.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use twinsite_api::{GuestTrouble, Obstacle, Verdict};

use super::Ward;
use super::virsh::{State, Virsh};
use crate::libvirt::domain::Domain;

/// How often a guest is resumed at once for one disk. Without `<reconnect>`, QEMU fails a request or two
/// after its gateway is back.
const PROMPT_RESUMPTIONS: u32 = 3;

/// How often it is resumed after those. They are forgotten once it has had none for twice as long.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// How often a guest is looked at that waits for its operator.
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);

/// How often the guest has lately been resumed for each disk, and when last.
#[derive(Default)]
pub(super) struct Resumptions(BTreeMap<String, (u32, Instant)>);

impl Resumptions {
    /// Counts another, unless it is too soon for that.
    fn take_one(&mut self, failed: &[String], now: Instant) -> bool {
        self.0.retain(|_, (_, last)| now - *last < 2 * RETRY_INTERVAL);
        let is_spent = |(count, last): &(u32, Instant)| {
            *count >= PROMPT_RESUMPTIONS && now - *last < RETRY_INTERVAL
        };
        if failed.iter().filter_map(|it| self.0.get(it)).any(is_spent) {
            return false;
        }
        for disk in failed {
            let count = self.0.get(disk).map_or(0, |it| it.0);
            self.0.insert(disk.clone(), (count.saturating_add(1), now));
        }
        true
    }
}

impl Ward {
    pub(super) fn resume(&mut self, guest: &Virsh, was_refused: bool) -> anyhow::Result<()> {
        let verdict = match guest.state()? {
            State::PausedByError => self.try_to_resume(guest)?,
            State::ShutOff => None,
            _ if was_refused => {
                self.may_resume(&guest.domain()?)?.filter(|it| it.trouble == GuestTrouble::Fenced)
            }
            _ => None,
        };
        match verdict.as_ref().map(|it| it.trouble) {
            Some(GuestTrouble::Paused) => self.resumptions = Resumptions::default(),
            Some(_) => self.leave_alone_for(REVIEW_INTERVAL),
            None => {}
        }
        self.report(verdict);
        Ok(())
    }

    fn may_resume(&self, domain: &Domain) -> anyhow::Result<Verdict> {
        self.args.ask(&domain.may_resume_at(&self.args.gateway, &self.name))
    }

    fn try_to_resume(&mut self, guest: &Virsh) -> anyhow::Result<Verdict> {
        let (domain, failed) = (guest.domain()?, guest.failed_disks()?);
        let ours = Vec::from_iter(domain.sources_at(&self.args.gateway));
        let has_failed =
            |target: &Option<String>| target.as_ref().is_some_and(|it| failed.contains(it));
        let named = ours.iter().find(|it| has_failed(&it.target)).or(ours.first());
        let obstacle =
            |trouble| Obstacle { trouble, volume: named.map(|it| it.export.volume.clone()) };
        // The verdict takes seconds during an outage.
        let mut reported = self.verdict.lock().expect("no thread panics with the lock");
        reported.get_or_insert(obstacle(GuestTrouble::Paused));
        drop(reported);

        let is_ours = |target| ours.iter().any(|it| it.target.as_ref() == Some(target));
        let is_explained = !failed.is_empty()
            && failed.iter().all(is_ours)
            && ours.len() == domain.disks.len() + domain.snapshots.len();
        let objections = [
            self.may_resume(&domain)?,
            domain.shares_a_disk.then(|| obstacle(GuestTrouble::Shared)),
            (!is_explained).then(|| obstacle(GuestTrouble::Failing)),
        ];
        if let Some(gravest) = objections.into_iter().flatten().max_by_key(|it| it.trouble) {
            return Ok(Some(gravest));
        }
        if !self.resumptions.take_one(&failed, Instant::now()) {
            return Ok(Some(obstacle(GuestTrouble::Failing)));
        }
        if guest.state()? == State::PausedByError {
            guest.run("resume", &[])?;
            tracing::info!("resumed guest {}, which still has its disks", self.name);
        }
        Ok(None)
    }
}

#[test]
fn a_disk_that_keeps_failing_slows_only_its_own_resumptions() {
    let (mut resumptions, began) = (Resumptions::default(), Instant::now());
    let mut at = |seconds, disk: &str| {
        resumptions.take_one(&[disk.into()], began + Duration::from_secs(seconds))
    };
    assert_eq!([0, 1, 2, 3].map(|second| at(second, "vda")), [true, true, true, false]);
    assert!(at(4, "vdb"));
    assert_eq!([32, 33, 93, 94].map(|second| at(second, "vda")), [true, false, true, true]);
}
