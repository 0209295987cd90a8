//! A log of one volume that commits each entry at once, for tests of what gateways and the manager ask of it.

use super::{Applied, Entry, FenceUpdate, Log, Write};
use crate::types::extent::{Content, Piece, SECTOR};
use crate::types::fence::{
    Applicant, Attachment, Authority, FenceChange, FencePolicy, FenceStatus, FencingToken, GrantId,
    HostAttachment, Newcomer, SeatRequest,
};
use crate::types::ids::VolumeId;
use crate::types::outcome::Failure;
use crate::types::position::{Era, Index, Origin, RequestId, View};
use crate::types::version::Version;

const VOLUME: VolumeId = VolumeId(1);

#[derive(Clone)]
pub struct OneVolume {
    log: Log,
    requests: u64,
}

impl OneVolume {
    pub fn new(version: Version) -> OneVolume {
        let mut this = OneVolume { log: Log::default(), requests: 0 };
        for entry in [Entry::Resize { volume: VOLUME, size: SECTOR }, Entry::Version(version)] {
            this.commit(entry).expect("nothing refuses these");
        }
        this
    }

    fn commit(&mut self, entry: Entry) -> Result<(), Failure> {
        self.log.append(entry);
        match self.log.apply_next() {
            Some(
                Applied::Refused(it) | Applied::RollCall(_, Some(it)) | Applied::Inquiry(_, it),
            ) => Err(it),
            _ => Ok(()),
        }
    }

    fn origin(&mut self) -> Origin {
        self.requests += 1;
        let (gateway, incarnation, low_water, fingerprint) = Default::default();
        Origin { gateway, incarnation, id: RequestId(self.requests), low_water, fingerprint }
    }

    fn change(&mut self, change: FenceChange) -> Result<(), Failure> {
        let update = FenceUpdate { origin: self.origin(), volume: VOLUME, change };
        self.commit(Entry::Change(update.into()))
    }

    fn now(&self) -> Index {
        self.log.describe(VOLUME).expect("it has the volume").now
    }

    pub fn status(&self) -> FenceStatus {
        self.log.fences().get(&VOLUME).and_then(|it| it.status()).unwrap_or_default()
    }

    /// Logs the policy if it is news, as a sequencer does.
    pub fn follow(&mut self, policy: &FencePolicy) {
        if !self.status().policy.includes(policy) {
            let entry = Entry::Fence { volume: VOLUME, policy: policy.clone().into() };
            self.commit(entry).expect("nothing refuses a policy");
        }
    }

    /// Does to the fences what a rollback does.
    pub fn end_all(&mut self) {
        self.commit(Entry::Resize { volume: VOLUME, size: SECTOR }).expect("nothing refuses that");
        let now = self.now();
        self.log.fences_of(VOLUME).end_all(now);
    }

    pub fn promote(&mut self, era: Era) {
        let (view, tail) = (self.log.end().view, self.log.tail().clone());
        self.log.enter(View { number: view.number + 1, era, ..view }, &tail);
    }

    /// Opens a path of a registered host.
    pub fn connect(
        &mut self,
        host: &str,
        attachment: Attachment,
        attached: HostAttachment,
    ) -> Result<FencingToken, Failure> {
        let applicant = Applicant { attachment, host: Some(host.into()), seat: None };
        self.change(FenceChange::Connect { applicant: applicant.clone(), attached })?;
        let (era, path) = (self.log.end().view.era, self.now());
        let token = applicant.token(GrantId { era, number: path }, path, Default::default());
        Ok(FencingToken { authority: Authority::Host { path, mark: path }, ..token })
    }

    /// Asks for the host's seat, having waited in full, and writes by that path.
    pub fn write(&mut self, host: &str, token: FencingToken) -> Result<(), Failure> {
        let name = Some(host.to_owned());
        let newcomer =
            Newcomer { seat: name.clone(), host: name, locks: true, ..Default::default() };
        let (newcomer, waited_since) = (Some(newcomer), Some(self.now()));
        let request = SeatRequest { newcomer, was_quiet: true, waited_since, reach: None };
        match self.change(FenceChange::Occupy { token, request }) {
            Ok(()) | Err(Failure::Shared) => {}
            Err(failure) => return Err(failure),
        }
        let authority = Authority::Host { path: token.path(), mark: self.now() };
        let (origin, token) = (self.origin(), FencingToken { authority, ..token });
        let piece = Piece { offset: 0, content: Content::Zero(SECTOR) }.into();
        let write = Write { origin, volume: VOLUME, token, piece, first: true, place: None };
        self.commit(Entry::Write(write.into()))
    }
}
