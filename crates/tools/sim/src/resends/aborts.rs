//! A registered host is preempted with abort while more of its writes wait than its gateway admits at once.

use twinsite_protocol::types::fence::ReservationChange::{self, *};
use twinsite_protocol::types::fence::{
    Attachment, AttachmentEpoch, Fenced, HostAttachment, ReservationKind,
};

use super::*;

const LANDED: &str = "an aborted write has landed";
const QUEUE: u64 = 250;

/// The victim's two paths, and the rival's. Each has the host and the gateway.
const PATHS: [(u8, u64); 3] = [(0, 0), (0, 1), (1, 1)];
const BUSY: usize = 0;
const SPARE: usize = 1;
const RIVAL: usize = 2;

struct Run {
    world: World,
    /// By their tags.
    answers: Vec<Option<Result<(), Failure>>>,
    /// For each path, the commands whose payloads have yet to be asked for, and those that have been.
    unasked: [VecDeque<Tag>; 3],
    asked: [Vec<Tag>; 3],
    is_stalled: bool,
}

impl Run {
    fn tell(&mut self, path: usize, input: impl FnOnce(ConnectionId) -> Input) {
        self.world.tell(Peer::Gateway(GatewayId(PATHS[path].1)), input(ConnectionId(path as u64)));
    }

    fn connect(&mut self, path: usize) {
        let (host, (serial, era, is_certified)) = (PATHS[path].0, Default::default());
        let attached = HostAttachment::new(Site::A, serial, era);
        let identity = Identity::Host { attached, host_id: [host; 16], keep_alive: ms(2000) };
        let attachment = Attachment::Host(AttachmentEpoch(u64::MAX), Default::default());
        let host = Some(format!("host-{host}"));
        let handshake = Handshake { address: ADDRESS, host, is_certified, attachment, identity };
        let event = HostEvent::Connected(handshake.into());
        self.tell(path, |id| Input::Gateway(GatewayInput::Host(id, event)));
        self.run_for(ms(300));
    }

    fn begin(&mut self, path: usize, request: HostRequest) -> usize {
        let tag = Tag(self.answers.len() as u64);
        self.answers.push(None);
        self.unasked[path].push_back(tag);
        self.tell(path, |id| Input::Request(id, tag, request));
        tag.0 as usize
    }

    fn run_for(&mut self, span: Time) {
        let end = self.world.now + span;
        loop {
            for path in self.is_stalled as usize..PATHS.len() {
                for tag in std::mem::take(&mut self.asked[path]) {
                    self.tell(path, |id| Input::Payload(id, tag));
                }
            }
            match next_effect(&mut self.world, end) {
                None => return,
                Some((path, HostEffect::Admitted)) => {
                    self.asked[path].extend(self.unasked[path].pop_front())
                }
                Some((path, HostEffect::Check(check, _))) => {
                    let seen = HostEvent::Seen { check, is_there: true, checks: 0 };
                    self.tell(path, |id| Input::Gateway(GatewayInput::Host(id, seen)));
                }
                Some((_, HostEffect::Done { tag, result, .. })) => {
                    self.answers[tag.0 as usize] = Some(result.map(drop))
                }
                Some(_) => {}
            }
        }
    }

    /// It must succeed, though it may be bounced first.
    fn ask(&mut self, path: usize, request: &HostRequest) {
        for _ in 0..5 {
            let tag = self.begin(path, request.clone());
            self.run_for(ms(100));
            if self.answers[tag] != Some(Err(Failure::Bounced)) {
                return assert_eq!(self.answers[tag], Some(Ok(())), "{request:?}");
            }
        }
        panic!("{request:?} keeps being bounced");
    }

    fn reserve(&mut self, path: usize, change: ReservationChange) {
        self.ask(path, &HostRequest::Reserve(change));
    }
}

fn write(nth: u64) -> HostRequest {
    let content = Content::Data(vec![1; 128 << 10].into());
    HostRequest::Write(Piece { offset: nth << 17, content })
}

fn run(seed: u64) -> Verdict {
    let (answers, unasked, asked, is_stalled) = Default::default();
    let mut run = Run { world: found(seed, 2), answers, unasked, asked, is_stalled };
    [BUSY, SPARE, RIVAL].into_iter().for_each(|path| run.connect(path));
    let kind = ReservationKind::WriteExclusiveRegistrantsOnly;
    run.reserve(BUSY, Register { new_key: 1 });
    run.reserve(RIVAL, Register { new_key: 2 });
    run.reserve(RIVAL, Acquire { key: 2, kind });
    run.ask(BUSY, &write(0));

    run.is_stalled = true;
    let begun = Vec::from_iter((0..QUEUE).map(|nth| run.begin(BUSY, write(nth))));
    run.run_for(ms(50));
    assert!(!run.unasked[BUSY].is_empty(), "all have been admitted");
    run.reserve(RIVAL, Preempt { key: 2, victim: 1, kind, aborts: true });
    run.reserve(SPARE, Register { new_key: 1 });
    run.is_stalled = false;
    run.run_for(ms(3000));
    if begun.iter().any(|it| run.answers[*it] != Some(Err(Fenced::Reserved.into()))) {
        return Err(LANDED);
    }
    run.ask(BUSY, &write(0));
    Ok(())
}

#[test]
fn an_abort_ends_every_write_that_had_arrived_and_no_later_one() {
    (0..4).for_each(|seed| assert_eq!(run(seed), Ok(()), "seed {seed}"));
}

#[test]
#[cfg(debug_assertions)]
fn a_write_that_outwaits_an_abort_is_caught() {
    twinsite_protocol::mutants::plant(Some(twinsite_protocol::mutants::Mutant::RenewWaitingMark));
    assert_eq!(run(0), Err(LANDED));
}
