//! The guests that libvirt's hook has announced, and the claims that are kept for their processes.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::Announcement;
use twinsite_nbd::Process;
use twinsite_protocol::types::fence::Grant;

/// The most guests, and the most migrations that are expected.
const GUESTS_MAX: usize = 4096;

/// How long a migration is expected, and claims are kept for a process that does not come. Other hooks may
/// delay either step. A start that is taken for a migration is corrected when its process is recognised.
const PROCESS_WAIT: Duration = Duration::from_secs(3600);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::gateway) struct Guests {
    /// Since when a migration of each guest has been expected, by [`Process::clock`].
    expected: BTreeMap<String, u64>,
    prepared: Vec<Guest>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::gateway) struct Guest {
    pub name: String,
    /// Without one, each disk goes to the next process that asks for it.
    uuid: Option<String>,
    /// By [`Process::clock`].
    since: u64,
    /// Its id and its start, once it has connected.
    process: Option<(i32, u64)>,
    /// Whether its claims leave a migration's source alone.
    pub is_handover: bool,
    /// Those that it has yet to open, by the names that it will ask for.
    pub disks: BTreeMap<String, Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(in crate::gateway) enum Disk {
    /// The guest is not its only writer.
    Unclaimed,
    /// The guest writes it, and the gateway has made no claim. A handover in its name counts.
    Named,
    Claimed(Grant),
}

impl Guest {
    pub(in crate::gateway) fn new(
        name: String,
        uuid: Option<String>,
        is_handover: bool,
        disks: BTreeMap<String, Disk>,
    ) -> Guest {
        Guest { name, uuid, since: Process::clock(), process: None, is_handover, disks }
    }

    fn process(&self) -> Option<Process> {
        self.process.map(|(pid, started)| Process { pid, started })
    }

    /// An older process with its uuid is its former self.
    fn may_be(&self, process: Process) -> bool {
        self.process.is_none() && self.uuid.is_some() && self.since <= process.started
    }
}

impl Guests {
    pub(super) fn is_empty(&self) -> bool {
        *self == Guests::default()
    }

    pub(in crate::gateway) fn is_full(&self) -> bool {
        self.expected.len().max(self.prepared.len()) >= GUESTS_MAX
            || self.prepared.iter().map(|it| it.disks.len()).sum::<usize>() >= super::RECORDS_MAX
    }

    pub(in crate::gateway) fn expect(&mut self, name: String) {
        self.expected.insert(name, Process::clock());
    }

    /// Says whether a migration was expected, and expects it no longer.
    pub(in crate::gateway) fn take_expected(&mut self, name: &str) -> bool {
        self.expected.remove(name).is_some()
    }

    /// Forgets the claims of a guest whose process has not come.
    pub(in crate::gateway) fn release(&mut self, name: &str) {
        self.prepared.retain(|it| it.name != name || it.process.is_some());
    }

    /// Adds a guest, or replaces what is known of it.
    pub(in crate::gateway) fn keep(&mut self, guest: Guest) {
        self.prepared.retain(|it| (&it.name, it.process) != (&guest.name, guest.process));
        self.prepared.push(guest);
    }

    pub(in crate::gateway) fn may_await(&self, process: Process) -> bool {
        self.prepared.iter().any(|it| it.may_be(process))
    }

    /// Takes `process` for the guest that has been announced with its `uuid`, if any.
    /// Guests may share a `<hwuuid>`, and then the `name` that libvirt has given the process tells them apart.
    pub(in crate::gateway) fn recognise(
        &mut self,
        process: Process,
        uuid: &str,
        name: Option<&str>,
    ) {
        let prefix = name.map(|it| Announcement::guest_at(it, ""));
        let has_uuid = |it: &Guest| it.uuid.as_deref() == Some(uuid);
        let has_name = |it: &Guest| prefix.as_ref().is_some_and(|name| it.name.starts_with(name));
        let is_name_known = self.prepared.iter().any(|it| has_uuid(it) && has_name(it));
        for guest in &mut self.prepared {
            if guest.may_be(process) && has_uuid(guest) && (has_name(guest) || !is_name_known) {
                guest.process = Some((process.pid, process.started));
            }
        }
    }

    pub(in crate::gateway) fn of(&self, process: Process) -> impl Iterator<Item = &Guest> {
        self.prepared.iter().filter(move |it| it.process() == Some(process))
    }

    pub(in crate::gateway) fn has(&self, process: Process) -> bool {
        self.of(process).next().is_some()
    }

    /// Gives a process what has been kept for it under this name. A claim is given once. It has replaced any
    /// grant in the name, so from then on that name counts as a plain one.
    pub(in crate::gateway) fn take(&mut self, (process, export): &super::Key) -> Option<Disk> {
        let is_its = |it: &&mut Guest| it.uuid.is_none() || it.process() == Some(*process);
        self.prepared.iter_mut().rev().filter(is_its).find_map(|guest| {
            let disk = guest.disks.remove(export)?;
            if matches!(disk, Disk::Claimed(_) | Disk::Unclaimed)
                && export.contains('~')
                && guest.uuid.is_some()
            {
                guest.disks.insert(export.clone(), Disk::Unclaimed);
            }
            Some(disk)
        })
    }

    pub(super) fn processes(&self) -> impl Iterator<Item = Process> {
        self.prepared.iter().filter_map(Guest::process)
    }

    pub(super) fn sweep(&mut self, ended: &[Process]) {
        self.expected.retain(|_, since| Process::time_since(*since) < PROCESS_WAIT);
        self.prepared.retain(|it| match it.process() {
            Some(process) => !ended.contains(&process),
            None => Process::time_since(it.since) < PROCESS_WAIT,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_migration_is_still_expected_after_a_slow_preparation() {
        let is_old = |since: &u64| Process::time_since(*since) > Duration::from_secs(600);
        let since = (0..Process::clock()).rev().step_by(100).find(is_old).unwrap_or(0);
        let mut guests = Guests { expected: [("db".into(), since)].into(), ..Guests::default() };
        guests.sweep(&[]);
        assert!(guests.take_expected("db"));
    }

    #[test]
    fn guests_that_share_a_uuid_and_start_together_each_get_their_own_claims() {
        let (mut guests, all) = (Guests::default(), [(1, "db"), (2, "db2")]);
        let announced = |name| Announcement::guest_at(name, "/s");
        for (_, name) in all {
            guests.keep(Guest::new(announced(name), Some("uuid".into()), false, [].into()));
        }
        // A process is looked at again for each disk that it opens.
        for (pid, name) in all.into_iter().flat_map(|it| [it; 2]) {
            let process = Process { pid, started: u64::MAX };
            guests.recognise(process, "uuid", Some(name));
            assert_eq!(Vec::from_iter(guests.of(process).map(|it| &it.name)), [&announced(name)]);
        }
    }

    #[test]
    fn a_name_whose_grant_a_start_has_replaced_can_be_plugged_in_again() {
        let key = (Process { pid: 1, started: u64::MAX }, "v~0000000000000007-0-1".to_owned());
        let claimed = Disk::Claimed("0000000000000007-0-2".parse().unwrap());
        let (mut guests, disks) = (Guests::default(), [(key.1.clone(), claimed)].into());
        guests.keep(Guest::new("db".into(), Some("uuid".into()), false, disks));
        guests.recognise(key.0, "uuid", None);
        let given = [(); 3].map(|()| guests.take(&key));
        assert_eq!(given, [claimed, Disk::Unclaimed, Disk::Unclaimed].map(Some));
    }
}
