//! A process on a gateway's machine, with the changes that its gateway would log for it.

use super::*;
use crate::types::fence::{
    ClaimKind, ClaimTerms, Ending, GuestId, Memory, Newcomer, Plug, Reach, RunId, SeatRequest,
};
use crate::types::ids::Site;

#[derive(Clone, Copy, Debug)]
pub(in crate::log) struct Process {
    pub(in crate::log) gateway: GatewayId,
    pub(super) grant: GrantId,
    pub(super) seat: Option<&'static str>,
    pub(super) reach: Reach,
    guest: Option<GuestId>,
    memory: Memory,
    /// A guest has one once it has claimed a disk.
    run: Option<RunId>,
    follows: Option<RunId>,
    has_claimed: bool,
    /// The grant that its mark has for the disk.
    marked: Option<GrantId>,
    first_use: Option<Index>,
    token: Option<FencingToken>,
}

impl Process {
    fn new(gateway: GatewayId, grant: GrantId, guest: Option<GuestId>) -> Process {
        let reach = Reach { site: Site::A, served_since: Some(Index(0)) };
        let (seat, memory, has_claimed, first_use, token) = Default::default();
        let (run, follows, marked) = (None, None, None);
        Process {
            gateway,
            grant,
            seat,
            reach,
            guest,
            memory,
            run,
            follows,
            marked,
            has_claimed,
            first_use,
            token,
        }
    }

    fn applicant(&self) -> Applicant {
        Applicant { seat: self.seat.map(String::from), ..local() }
    }

    pub(in crate::log) fn start(shard: &mut Shard, gateway: GatewayId) -> Process {
        shard.gateway = gateway;
        let (grant, token) = shard.start(&local());
        Process { token: Some(token), ..Process::new(gateway, grant, None) }
    }

    pub(in crate::log) fn plug(shard: &mut Shard, gateway: GatewayId, guest: GuestId) -> Process {
        Process::plug_into(shard, gateway, guest, Plug::default())
    }

    pub(in crate::log) fn plug_into(
        shard: &mut Shard,
        gateway: GatewayId,
        guest: GuestId,
        plug: Plug,
    ) -> Process {
        shard.gateway = gateway;
        let join = FenceChange::Join { applicant: local(), born: None, guest, plug };
        let grant = shard.change(join).unwrap();
        let token = Some(local().token(grant, grant.number, WriterStamp::default()));
        Process { token, run: plug.run, ..Process::new(gateway, grant, Some(guest)) }
    }

    /// Its guest gives the disk up, and is given it again. The mark stays as it is.
    pub(in crate::log) fn replug(&mut self, shard: &mut Shard) {
        self.leave(shard);
        let plug = Plug { run: self.run, is_latest: true };
        let again = Process::plug_into(shard, self.gateway, self.guest.unwrap(), plug);
        *self = Process { marked: self.marked, ..again };
    }

    /// The gateway of the one that is `present` answers for it during any wait.
    pub(in crate::log) fn claim(
        shard: &mut Shard,
        gateway: GatewayId,
        kind: ClaimKind,
        guest: GuestId,
        present: Option<Process>,
    ) -> Result<Process, Failure> {
        let unclaimed = Process::new(gateway, GrantId::default(), Some(guest));
        unclaimed.acquire(shard, kind, present)
    }

    pub(super) fn member(shard: &mut Shard, seat: &'static str, guest: GuestId) -> Process {
        let unclaimed = Process::new(GatewayId(guest.0), GrantId::default(), Some(guest));
        Process { seat: Some(seat), ..unclaimed }.acquire(shard, ClaimKind::Start, None).unwrap()
    }

    /// Another process of its guest, which has yet to claim the same seat.
    pub(super) fn twin(self, gateway: GatewayId) -> Process {
        Process { seat: self.seat, ..Process::new(gateway, GrantId::default(), self.guest) }
    }

    /// The same, with its memory and the mark in that.
    pub(in crate::log) fn successor(self, gateway: GatewayId) -> Process {
        let memory = self.marked.map_or(Memory::Plugged, Memory::Of);
        Process { memory, follows: self.run, ..self.twin(gateway) }
    }

    pub(in crate::log) fn acquire(
        mut self,
        shard: &mut Shard,
        kind: ClaimKind,
        present: Option<Process>,
    ) -> Result<Process, Failure> {
        let terms = ClaimTerms {
            kind,
            guest: self.guest,
            locks: true,
            is_trial: false,
            memory: self.memory,
            follows: self.follows,
        };
        let since = GrantId { era: shard.log.end().view.era, number: shard.now() };
        self.grant = self.contend(shard, present, |waited_since| FenceChange::Acquire {
            applicant: self.applicant(),
            terms,
            since,
            waited_since,
        })?;
        (self.has_claimed, self.marked) = (true, Some(self.grant));
        self.run = (shard.log.version() >= Version::FACTS).then_some(RunId(self.grant.number.0));
        self.connect(shard);
        Ok(self)
    }

    fn contend(
        self,
        shard: &mut Shard,
        present: Option<Process>,
        change: impl Fn(Option<Index>) -> FenceChange,
    ) -> Result<GrantId, Failure> {
        shard.gateway = self.gateway;
        let verdict = shard.change(change(None));
        let Err(Failure::Occupied(at)) = verdict else { return verdict };
        present.into_iter().for_each(|it| it.answer(shard));
        shard.gateway = self.gateway;
        shard.change(change(Some(at)))
    }

    /// Answers a roll call.
    pub(in crate::log) fn answer(mut self, shard: &mut Shard) {
        let (token, Process { guest, reach, .. }) = (self.connect(shard), self);
        shard.change(FenceChange::Present { token, guest, reach }).unwrap();
    }

    pub(in crate::log) fn connect(&mut self, shard: &mut Shard) -> FencingToken {
        shard.gateway = self.gateway;
        let who = self.applicant();
        *self.token.get_or_insert_with(|| shard.open(&who, self.grant, true).unwrap())
    }

    pub(in crate::log) fn leave(&mut self, shard: &mut Shard) {
        if let Some(token) = self.token.take() {
            shard.change(leave(token, token, true)).unwrap();
        }
    }

    /// It ends, and has not migrated.
    pub(in crate::log) fn end(mut self, shard: &mut Shard, ending: Ending) {
        let token = self.connect(shard);
        self.leave(shard);
        shard.change(FenceChange::EndHandovers { token, ending }).unwrap();
    }

    /// It asks for the seat first, as a new connection does.
    pub(in crate::log) fn write(
        &mut self,
        shard: &mut Shard,
        present: Option<Process>,
    ) -> Result<(), Failure> {
        let (token, first_use) = (self.connect(shard), *self.first_use.get_or_insert(shard.now()));
        let (guest, locks) = (self.guest, self.guest.is_some());
        let newcomer = (!self.has_claimed).then(|| Newcomer {
            guest,
            locks,
            first_use,
            run: self.run,
            ..Default::default()
        });
        let verdict = self.contend(shard, present, |waited_since| {
            let (newcomer, reach) = (newcomer.clone(), Some(self.reach));
            let request = SeatRequest { newcomer, was_quiet: true, waited_since, reach };
            FenceChange::Occupy { token, request }
        });
        match verdict {
            Ok(_) | Err(Failure::Shared) => shard.write(token, self.grant.number.0, 1),
            Err(failure) => Err(failure),
        }
    }
}
