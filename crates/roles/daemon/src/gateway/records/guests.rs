//! The guests that libvirt's hook has announced, and their processes.
//!
//! Release 0.4.1 must be able to read them after a step back. It ignores the fields that have defaults.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinsite_api::{Announcement, GuestEnding};
use twinsite_nbd::Process;
use twinsite_protocol::types::fence::{ClaimKind, Grant, GuestId, RunId};

use super::Key;
use super::emulator::Emulator;

/// The most guests, and the most migrations that are expected.
const GUESTS_MAX: usize = 4096;

/// How long a migration is expected, and a guest is kept that has no process. Other hooks may delay either
/// step. A start that is taken for a migration is corrected when its process is recognised.
pub(super) const PROCESS_WAIT: Duration = Duration::from_secs(3600);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::gateway) struct Guests {
    /// Since when a migration of each guest has been expected, by [`Process::clock`].
    expected: BTreeMap<String, u64>,
    prepared: Vec<Guest>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(in crate::gateway) struct Guest {
    /// See [`Announcement::guest`].
    pub name: String,
    /// See [`Announcement::uuid`].
    uuid: Option<String>,
    /// See [`Announcement::name`].
    #[serde(default)]
    name_of_emulator: Option<String>,
    #[serde(default)]
    id: Option<GuestId>,
    /// By [`Process::clock`].
    since: u64,
    /// Its id and its start, once it has been seen.
    process: Option<(i32, u64)>,
    /// Whether a migration was expected.
    is_handover: bool,
    #[serde(default)]
    is_post_copy: bool,
    /// Whether its last run at this machine has ended in a save, if that is known.
    #[serde(default)]
    saved_here: Option<bool>,
    /// The grants of the run that its memory comes from, if any.
    #[serde(default)]
    pub mark: Vec<Grant>,
    /// That run, if its mark names it.
    #[serde(default)]
    pub follows: Option<RunId>,
    /// Its own, from when its disks were claimed, if version 21 was in force then.
    #[serde(default)]
    pub run: Option<RunId>,
    /// The grants of those claims by the names of the disks, even of those that have been unplugged since.
    #[serde(default)]
    pub claims: BTreeMap<String, Grant>,
    /// The disks that its XML calls shareable.
    #[serde(default)]
    pub shareable: BTreeSet<String>,
    /// Whether its process gets its memory from a migration or a file.
    #[serde(default)]
    pub is_incoming: bool,
    /// Whether the disks that it writes have yet to be claimed.
    #[serde(default)]
    pub awaits_claims: bool,
    /// Those that it has yet to open or to claim, by the names that it asks for.
    pub disks: BTreeMap<String, Disk>,
    /// The plain names of shared volumes, on which it has a seat of its own.
    #[serde(default)]
    pub seated: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(in crate::gateway) enum Disk {
    /// The guest does not write it, or has no seat on it.
    Unclaimed,
    /// The guest writes it. A grant in the name is left over from an earlier life.
    Named,
    /// The claim waits for a process that cannot be recognised.
    Claimed(Grant),
}

impl Guest {
    pub(in crate::gateway) fn new(announcement: &Announcement, is_handover: bool) -> Guest {
        let Announcement { guest, uuid, name, identity, written, others, shareable, .. } =
            announcement.clone();
        let others = others.into_iter().map(|it| (it, Disk::Unclaimed));
        let written = written.into_iter().chain(shareable.clone());
        Guest {
            name: guest,
            uuid,
            id: identity.as_deref().or(name.as_deref()).map(GuestId::of),
            name_of_emulator: name,
            since: Process::clock(),
            process: None,
            is_handover,
            is_post_copy: announcement.is_post_copy,
            is_incoming: is_handover,
            saved_here: announcement.ending.map(|it| it == GuestEnding::Saved),
            mark: announcement.mark.iter().filter_map(|it| it.parse().ok()).collect(),
            follows: announcement.mark.iter().find_map(|it| RunId::parse(it)),
            run: None,
            claims: BTreeMap::new(),
            shareable: shareable.into_iter().collect(),
            awaits_claims: true,
            disks: others.chain(written.map(|it| (it, Disk::Named))).collect(),
            seated: BTreeSet::new(),
        }
    }

    /// Release 0.4.1 knew only the uuid of the process, which is the same unless there is a `<hwuuid>`.
    pub(in crate::gateway) fn id(&self) -> GuestId {
        self.id.unwrap_or_else(|| GuestId::of(self.uuid.as_deref().unwrap_or(&self.name)))
    }

    /// The hook sees the same of an offline migration and a start as of a live migration, so only the
    /// process settles this.
    pub(in crate::gateway) fn claim_kind(&self) -> ClaimKind {
        match (self.is_incoming, self.is_handover) {
            (false, _) => ClaimKind::Start,
            (true, false) => self.restore(),
            (true, true) if self.is_post_copy => ClaimKind::PostCopy,
            (true, true) => ClaimKind::Handover,
        }
    }

    pub(in crate::gateway) fn without_mark(&self) -> Guest {
        Guest { mark: Vec::new(), follows: None, ..self.clone() }
    }

    pub(in crate::gateway) fn restore(&self) -> ClaimKind {
        ClaimKind::Restore { saved_here: self.saved_here }
    }

    /// The seat that it has been given for this export, if any.
    pub(in crate::gateway) fn seat_on(&self, export: &str) -> Option<String> {
        self.seated.contains(export).then(|| Guest::seat_for(self.id()))
    }

    pub(in crate::gateway) fn seat_for(guest: GuestId) -> String {
        format!("guest-{guest}")
    }

    pub(in crate::gateway) fn written(&self) -> impl Iterator<Item = &String> {
        self.disks.iter().filter(|it| *it.1 == Disk::Named).map(|it| it.0)
    }

    pub(in crate::gateway) fn can_be_recognised(&self) -> bool {
        self.uuid.is_some()
    }

    pub(in crate::gateway) fn process(&self) -> Option<Process> {
        self.process.map(|(pid, started)| Process { pid, started })
    }

    /// An older process with its uuid is its former self.
    fn may_be(&self, process: Process) -> bool {
        self.process.is_none() && self.uuid.is_some() && self.since <= process.started
    }

    fn is_overdue(&self, wait: Duration) -> bool {
        self.process.is_none() && Process::time_since(self.since) >= wait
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

    /// The one that was last announced under this name.
    pub(in crate::gateway) fn latest(&self, name: &str) -> Option<&Guest> {
        self.prepared.iter().rfind(|it| it.name == name)
    }

    /// Forgets a guest whose process has not been seen.
    pub(in crate::gateway) fn release(&mut self, name: &str) {
        self.prepared.retain(|it| it.name != name || it.process.is_some());
    }

    pub(in crate::gateway) fn add(&mut self, guest: Guest) {
        self.release(&guest.name);
        self.prepared.push(guest);
    }

    pub(in crate::gateway) fn may_await(&self, process: Process) -> bool {
        self.prepared.iter().any(|it| it.may_be(process))
    }

    /// Takes `process` for the guest that has been announced with its uuid, if any. Guests may share a
    /// `<hwuuid>`, and then the name that libvirt has given the process tells them apart.
    pub(in crate::gateway) fn recognise(&mut self, process: Process, emulator: &Emulator) {
        let has_uuid = |it: &Guest| it.uuid.as_ref() == Some(&emulator.uuid);
        let has_name = |it: &Guest| it.name_of_emulator == emulator.name;
        let is_name_known = self.prepared.iter().any(|it| has_uuid(it) && has_name(it));
        for guest in &mut self.prepared {
            if guest.may_be(process) && has_uuid(guest) && (has_name(guest) || !is_name_known) {
                guest.process = Some((process.pid, process.started));
                guest.is_incoming = emulator.is_incoming;
            }
        }
    }

    /// There is one for each socket at which the guest has been announced.
    pub(in crate::gateway) fn of(&self, process: Process) -> impl Iterator<Item = &Guest> {
        self.prepared.iter().filter(move |it| it.process() == Some(process))
    }

    pub(in crate::gateway) fn of_mut(
        &mut self,
        process: Process,
    ) -> impl Iterator<Item = &mut Guest> {
        self.prepared.iter_mut().filter(move |it| it.process() == Some(process))
    }

    pub(in crate::gateway) fn has(&self, process: Process) -> bool {
        self.of(process).next().is_some()
    }

    pub(in crate::gateway) fn seat_of(&self, (process, export): &Key) -> Option<String> {
        self.of(*process).find_map(|it| it.seat_on(export))
    }

    /// Says what has been announced under this name, and for which guest. Once it has been opened and
    /// claimed, a disk of that name is one that has been plugged in again. A grant in the name stays void.
    pub(in crate::gateway) fn take(&mut self, (process, export): &Key) -> Option<(Disk, GuestId)> {
        let is_its = |it: &&mut Guest| it.uuid.is_none() || it.process() == Some(*process);
        self.prepared.iter_mut().rev().filter(is_its).find_map(|guest| {
            let disk = guest.disks.remove(export)?;
            if disk == Disk::Named && guest.awaits_claims
                || export.contains('~') && guest.uuid.is_some()
            {
                guest.disks.insert(export.clone(), Disk::Named);
            }
            Some((disk, guest.id()))
        })
    }

    /// Those whose processes have been seen, the oldest first.
    pub(in crate::gateway) fn running(&self) -> impl Iterator<Item = (&Guest, Process)> {
        self.prepared.iter().filter_map(|it| Some((it, it.process()?)))
    }

    pub(super) fn processes(&self) -> impl Iterator<Item = Process> {
        self.prepared.iter().filter_map(Guest::process)
    }

    /// Whether some guest is about to be forgotten unless its process is found.
    pub(super) fn has_overdue(&self, wait: Duration) -> bool {
        self.prepared.iter().any(|it| it.is_overdue(wait))
    }

    pub(super) fn drop_overdue(&mut self, wait: Duration) {
        self.prepared.retain(|it| !it.is_overdue(wait));
    }

    pub(super) fn sweep(&mut self, ended: &[Process]) {
        self.expected.retain(|_, since| Process::time_since(*since) < PROCESS_WAIT);
        self.prepared.retain(|it| it.process().is_none_or(|it| !ended.contains(&it)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn guest(name: &str, written: &[&str]) -> Guest {
        let announcement = Announcement {
            guest: Announcement::guest_at(name, "/s"),
            uuid: Some("uuid".into()),
            name: Some(name.into()),
            written: written.iter().map(|it| it.to_string()).collect(),
            ..Announcement::default()
        };
        Guest::new(&announcement, false)
    }

    fn emulator(name: &str) -> Emulator {
        Emulator { uuid: "uuid".into(), name: Some(name.into()), is_incoming: false }
    }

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
        let (mut guests, all) = (Guests::default(), [(1, "db"), (2, "db2"), (3, "db at b")]);
        all.iter().for_each(|(_, name)| guests.add(guest(name, &[])));
        // A process is looked at again for each disk that it opens.
        for (pid, name) in all.into_iter().flat_map(|it| [it; 2]) {
            let process = Process { pid, started: u64::MAX };
            guests.recognise(process, &emulator(name));
            assert_eq!(Vec::from_iter(guests.of(process).map(Guest::id)), [GuestId::of(name)]);
        }
    }

    #[test]
    fn a_name_whose_grant_a_start_has_replaced_can_be_plugged_in_again() {
        let key = (Process { pid: 1, started: u64::MAX }, "v~0000000000000007-0-1".to_owned());
        let mut guests = Guests::default();
        guests.add(Guest { awaits_claims: false, ..guest("db", &[&key.1]) });
        guests.recognise(key.0, &emulator("db"));
        assert_eq!([(); 2].map(|()| guests.take(&key).unwrap().0), [Disk::Named; 2]);
    }

    #[test]
    fn a_guest_of_0_4_1_has_the_identity_that_its_next_start_will_have() {
        let text = r#"{"name":"db at /s","uuid":"u","since":1,"process":[2,3],"is_handover":false,"disks":{"v":"named"}}"#;
        let guest: Guest = serde_json::from_str(text).unwrap();
        assert_eq!((guest.id(), guest.awaits_claims), (GuestId::of("u"), false));
    }
}
