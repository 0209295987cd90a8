//! Hand-made histories: for every check, one that it must reject beside one that it must accept.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Promise::*;
use super::*;
use crate::history::Site::{A, B};
use crate::history::Value::{Garbage, Zeros};
use crate::history::*;

const GROUP: GroupId = GroupId(0);
const EIO: Outcome = Outcome::Error(5);

/// One group of one-sector volumes. Times are in seconds.
struct Story(History);

fn story() -> Story {
    story_of(&["v"])
}

fn story_of(volumes: &[&str]) -> Story {
    let mut history = History::default();
    history.add_group("g".into(), volumes.iter().map(|&name| name.into()).collect(), 1);
    Story(history)
}

fn data(id: u64) -> Value {
    Value::Data(WriteId(id))
}

fn secs(span: Range<u64>) -> Range<Time> {
    Time::from_secs(span.start)..Time::from_secs(span.end)
}

impl Story {
    fn op(mut self, site: Site, action: Action, span: Range<u64>) -> Self {
        let Range { start, end } = secs(span);
        let (volume, outcome) = (VolumeId(0), Outcome::Done);
        self.0.ops.push(Op {
            site,
            guest: None,
            paths: None,
            volume,
            sectors: 0..1,
            action,
            start,
            end,
            outcome,
        });
        self
    }

    fn write(self, site: Site, value: Value, span: Range<u64>) -> Self {
        self.op(site, Action::Write(value), span)
    }

    fn read(self, site: Site, value: Value, span: Range<u64>) -> Self {
        self.op(site, Action::Read([value].into_iter().collect()), span)
    }

    fn ending(mut self, outcome: Outcome) -> Self {
        self.0.ops.last_mut().unwrap().outcome = outcome;
        self
    }

    /// The last request is that of a guest which is fenced at `since`.
    fn fenced_at(mut self, since: u64) -> Self {
        let guest = GuestId(self.0.fences.len());
        self.0.ops.last_mut().unwrap().guest = Some(guest);
        self.0.fences.push(Fence { guest, since: Time::from_secs(since) });
        self
    }

    fn on_second_volume(mut self) -> Self {
        self.0.ops.last_mut().unwrap().volume = VolumeId(1);
        self
    }

    fn image(mut self, site: Site, values: &[Value], time: u64) -> Self {
        let volumes = values.iter().map(|&value| [value].into_iter().collect()).collect();
        self.0.images.push(Image {
            group: GROUP,
            site,
            quiet_since: Time::from_secs(time),
            volumes,
        });
        self
    }

    /// The last image was read from the snapshot that was taken during `span`.
    fn of_snapshot(mut self, span: Range<u64>) -> Self {
        let Range { start: quiet_since, end: taken_by } = secs(span);
        let image = Image { quiet_since, ..self.0.images.pop().unwrap() };
        self.0.snapshots.push(SnapshotImage { name: "s".into(), taken_by, image });
        self
    }

    fn status(mut self, state: State, writes: Option<u64>, time: u64) -> Self {
        let at_risk = writes.map(|writes| AtRisk { writes, bytes: writes * 512 });
        self.0.samples.push(Sample { group: GROUP, during: secs(time..time), state, at_risk });
        self
    }

    fn owing(mut self, rule: Rule, span: Range<u64>) -> Self {
        self.0.duties.push(Duty { group: GROUP, during: secs(span), rule });
        self
    }

    fn outage(mut self, site: Site, span: Range<u64>) -> Self {
        self.0.outages.push(Outage { site, during: secs(span) });
        self
    }

    fn giving_up(mut self, span: Range<u64>) -> Self {
        self.0.accepted_losses.push(AcceptedLoss { group: GROUP, during: secs(span) });
        self
    }

    #[track_caller]
    fn breaks(self, promises: &[Promise]) {
        let verdict = check(&self.0);
        let mut broken: Vec<_> = verdict.violations.iter().map(|v| v.promise).collect();
        broken.dedup();
        assert_eq!(broken, promises, "{verdict}");
    }

    #[track_caller]
    fn passes(self) {
        self.breaks(&[]);
    }
}

#[test]
fn a_snapshot_that_is_early_late_torn_wrong_or_changing() {
    let taken = |values: [Value; 2], span| {
        let story = story_of(&["v", "w"]).write(A, data(1), 2..3).write(A, data(2), 5..6);
        story.on_second_volume().image(A, &values, 9).of_snapshot(span)
    };
    for values in [[Zeros, Zeros], [data(1), Zeros], [data(1), data(2)]] {
        taken(values, 1..7).image(B, &values, 9).of_snapshot(1..7).passes();
    }
    for story in [
        taken([Zeros, Zeros], 4..7),
        taken([data(1), data(2)], 1..4),
        taken([Zeros, data(2)], 1..7),
        taken([Zeros, Garbage], 1..7),
        taken([Zeros, Zeros], 1..7).image(B, &[data(1), Zeros], 9).of_snapshot(1..7),
    ] {
        story.breaks(&[SnapshotsAreInstants]);
    }
}

#[test]
fn zeros_in_a_snapshot_need_a_trim_from_before_its_command_returned() {
    let trimmed = || story().write(A, data(1), 1..2).write(A, Zeros, 5..6).image(A, &[Zeros], 9);
    trimmed().of_snapshot(3..7).passes();
    trimmed().of_snapshot(3..4).breaks(&[SnapshotsAreInstants]);
}

#[test]
fn a_stale_read() {
    let written = || story().write(A, data(1), 1..2).write(A, data(2), 3..5);
    written().read(B, data(1), 4..7).passes();
    written().read(B, data(1), 6..7).breaks(&[FreshReads]);
    written().read(B, Zeros, 6..7).breaks(&[FreshReads]);
}

#[test]
fn a_write_that_was_held_up_and_lands_after_its_fence() {
    for old in [data(1), Zeros] {
        for outcome in [Outcome::Done, EIO, Outcome::Disconnected(Time::ZERO)] {
            let held = |since| {
                let story = story().outage(A, 2..9).write(B, data(3), 0..1);
                story.write(A, old, 2..9).ending(outcome).fenced_at(since).write(B, data(2), 5..6)
            };
            held(7).read(B, old, 10..11).passes();
            held(4).read(B, data(2), 10..11).passes();
            held(4).read(B, old, 10..11).breaks(&[FencedMeansFenced]);
        }
    }
}

#[test]
fn a_fenced_write_that_appears_late_on_a_sector_that_nobody_else_writes() {
    let held = || story().write(A, data(1), 1..9).fenced_at(3);
    held().read(B, Zeros, 2..4).read(B, data(1), 10..11).passes();
    held().read(B, Zeros, 4..5).read(B, data(1), 10..11).breaks(&[FencedMeansFenced]);
}

#[test]
fn a_write_that_is_sent_after_its_fence() {
    let late = || story().write(B, data(2), 0..1).write(A, data(1), 4..5).fenced_at(3);
    late().ending(EIO).read(B, data(2), 6..7).passes();
    late().breaks(&[FencedMeansFenced]);
    late().ending(EIO).read(B, data(1), 6..7).breaks(&[FencedMeansFenced]);
}

#[test]
fn sites_that_order_two_writes_differently() {
    let race = || story().write(A, data(1), 1..3).write(B, data(2), 1..3).read(A, data(1), 4..5);
    race().read(B, data(1), 4..5).passes();
    race().read(B, data(2), 4..5).breaks(&[FreshReads]);
}

#[test]
fn a_value_that_is_seen_and_then_vanishes() {
    let seen = || story().write(A, data(1), 1..9).read(A, data(1), 2..4);
    seen().read(B, Zeros, 3..6).passes();
    seen().read(B, Zeros, 5..6).breaks(&[FreshReads]);
}

#[test]
fn bytes_that_nobody_wrote() {
    story().read(A, Garbage, 1..2).breaks(&[NoWrongAnswer]);
    story().read(A, data(1), 1..2).write(A, data(1), 3..4).breaks(&[NoWrongAnswer]);
}

#[test]
fn zeros_count_as_writes() {
    let zeroed = || story().write(A, data(1), 1..2).write(A, Zeros, 3..4);
    zeroed().read(B, Zeros, 5..6).passes();
    zeroed().read(B, data(1), 5..6).breaks(&[FreshReads]);
    zeroed().write(A, data(2), 5..6).read(B, Zeros, 7..8).breaks(&[FreshReads]);
}

#[test]
fn a_failed_write_may_land_late_but_not_on_a_later_write() {
    for value in [data(2), Zeros] {
        let failed = || story().write(A, data(1), 1..2).write(A, value, 3..4).ending(EIO);
        failed().read(A, data(1), 5..6).passes();
        failed().read(A, data(1), 5..6).read(A, value, 7..8).passes();
        let promise = if value == Zeros { FreshReads } else { FailedWriteStaysBehind };
        failed().write(B, data(3), 5..6).read(A, value, 7..8).breaks(&[promise]);
    }
}

#[test]
fn a_write_lost_with_its_gateway_stays_behind_that_gateways_later_writes() {
    let lost = Outcome::Disconnected(Time::ZERO);
    let crashed = || story().outage(A, 1..3).write(A, data(1), 1..2).ending(lost);
    crashed().write(B, data(2), 4..5).read(A, data(1), 6..7).passes();
    crashed().write(A, data(2), 4..5).read(A, data(1), 6..7).breaks(&[FailedWriteStaysBehind]);
}

#[test]
fn an_image_that_lost_a_write() {
    let written = || story().write(A, data(1), 1..2).write(A, data(2), 3..4);
    written().image(B, &[data(2)], 5).passes();
    written().image(B, &[data(1)], 5).breaks(&[Durable]);
    written().image(B, &[Zeros], 5).breaks(&[Durable]);
}

#[test]
fn copies_that_differ() {
    let race = story().write(A, data(1), 1..3).write(B, data(2), 1..3);
    race.image(A, &[data(1)], 4).image(B, &[data(2)], 4).breaks(&[IdenticalCopies]);
}

#[test]
fn promotion_may_lose_a_suffix_of_the_exposed_writes_and_nothing_else() {
    let promoted = || {
        let before_split = story_of(&["log", "table"]).write(A, data(1), 1..2);
        let exposed = before_split.write(A, data(2), 4..5).write(A, data(3), 6..7);
        exposed.on_second_volume().giving_up(3..10)
    };
    promoted().image(B, &[data(1), Zeros], 11).read(B, data(1), 11..12).passes();
    promoted().image(B, &[data(2), Zeros], 11).passes();
    promoted().image(B, &[data(1), data(3)], 11).breaks(&[WriteOrder]);
    promoted().image(B, &[Zeros, Zeros], 11).breaks(&[Durable]);
    promoted().read(A, data(1), 8..9).breaks(&[FreshReads]);
}

#[test]
fn two_winners() {
    let won = || story_of(&["v", "w"]).owing(Rule::OneWinner, 1..9).write(A, data(1), 2..3);
    won().write(B, data(2), 4..5).ending(EIO).passes();
    won().write(B, data(2), 4..5).on_second_volume().breaks(&[OneWinner]);
    won().read(B, Zeros, 4..5).on_second_volume().breaks(&[OneWinner]);
}

#[test]
fn a_site_that_should_refuse() {
    story().owing(Rule::Isolated(A), 1..5).write(A, data(1), 4..6).passes();
    story().owing(Rule::Isolated(A), 1..5).write(A, data(1), 2..3).breaks(&[Isolation]);
    story().owing(Rule::Fenced(B), 1..5).read(A, Zeros, 2..3).passes();
    story().owing(Rule::Fenced(B), 1..5).read(B, Zeros, 2..3).breaks(&[StaleSiteIsFenced]);
}

#[test]
fn a_long_stall() {
    let wrote = || story().write(A, data(1), 1..2).write(B, data(2), 8..9);
    assert_eq!(check(&wrote().owing(Rule::Serves(None), 0..13).0).longest_stall.as_secs(), 7);
    wrote().owing(Rule::Serves(None), 0..13).passes();
    wrote().owing(Rule::Serves(Some(A)), 0..13).breaks(&[ShortStall]);
}

#[test]
fn a_late_or_missing_answer() {
    let dropped = Outcome::Disconnected(Time::ZERO);
    story().write(A, data(1), 1..12).ending(EIO).breaks(&[EveryRequestAnswered]);
    story().write(A, data(1), 1..2).ending(dropped).breaks(&[EveryRequestAnswered]);
    story().write(A, data(1), 1..12).outage(B, 2..9).breaks(&[EveryRequestAnswered]);
    story().write(A, data(1), 1..12).outage(A, 2..9).passes();
    story().write(A, data(1), 1..15).outage(A, 2..4).breaks(&[EveryRequestAnswered]);
}

#[test]
fn hidden_or_invented_exposure() {
    let alone = || {
        let early = story().owing(Rule::Exposed, 1..30).write(A, data(1), 1..2);
        early.write(A, data(2), 2..3).write(A, data(3), 9..10)
    };
    alone().status(State::InSync, None, 6).status(State::Unavailable, Some(3), 20).passes();
    alone().status(State::Unavailable, Some(2), 20).breaks(&[ExposureReported]);
    alone().status(State::SingleSite, None, 8).breaks(&[ExposureReported]);
    alone().status(State::SingleSite, Some(1), 11).breaks(&[ExposureReported]);
    alone().status(State::SingleSite, Some(4), 11).breaks(&[ExposureReported]);
    alone().status(State::InSync, Some(3), 11).breaks(&[ExposureReported]);
    alone().breaks(&[ExposureReported]);
}

#[test]
fn a_survivors_count_is_at_most_five_seconds_old() {
    let busy = || {
        let exposed = story().owing(Rule::Exposed, 0..30);
        (1..10).fold(exposed, |story, second| story.write(A, data(second), second..second + 1))
    };
    busy().status(State::SingleSite, Some(3), 10).passes();
    busy().status(State::SingleSite, Some(2), 10).breaks(&[ExposureReported]);
}

#[test]
fn a_disturbance() {
    story().owing(Rule::NoErrors, 0..9).write(A, data(1), 1..2).ending(EIO).breaks(&[Undisturbed]);
    story().owing(Rule::NoSplit, 0..9).status(State::InSync, None, 1).passes();
    story().owing(Rule::NoSplit, 0..9).status(State::Resyncing, None, 1).breaks(&[Undisturbed]);
    story().owing(Rule::NoSplit, 0..9).breaks(&[Undisturbed]);
}

#[test]
fn a_write_that_did_not_wait_for_a_disk() {
    story().owing(Rule::Waits, 1..4).write(A, data(1), 2..5).passes();
    story().owing(Rule::Waits, 1..4).write(A, data(1), 2..3).breaks(&[Durable]);
}

#[test]
fn a_write_stays_owed_in_the_sequel() {
    let first = story().write(A, data(1), 1..2).write(A, data(2), 3..4).image(A, &[data(2)], 5);
    let sequel = || Story(first.0.sequel());
    sequel().read(B, data(2), 6..7).image(B, &[data(2)], 8).passes();
    sequel().read(B, data(1), 6..7).breaks(&[NoWrongAnswer]);
    sequel().read(B, Zeros, 6..7).breaks(&[FreshReads]);
    sequel().image(B, &[Zeros], 8).breaks(&[Durable]);
}

/// Tries every order.
fn linearizable_by_search(ops: &[Op], current: Value) -> bool {
    ops.is_empty()
        || ops.iter().enumerate().any(|(index, op)| {
            let fits = match &op.action {
                Action::Write(_) => true,
                Action::Read(seen) => seen.iter().eq([current]),
            };
            let rest = [&ops[..index], &ops[index + 1..]].concat();
            fits && rest.iter().all(|other| other.end >= op.start)
                && linearizable_by_search(&rest, op.written().unwrap_or(current))
        })
}

#[test]
fn agrees_with_exhaustive_search() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut accepted = 0;
    for round in 0..40_000 {
        let with_zeros = round % 2 == 0;
        let values = [Zeros, data(1), data(2), if with_zeros { Zeros } else { data(3) }];
        let mut story = story();
        for index in 1..7 {
            let start = rng.random_range(1..10);
            let span = start..start + rng.random_range(0..6);
            story = match values.get(index) {
                Some(&value) => story.write(A, value, span),
                None => story.read(A, values[rng.random_range(0..4)], span),
            };
        }
        let truth = linearizable_by_search(&story.0.ops, Zeros);
        let passed = check(&story.0).violations.is_empty();
        assert!(passed == truth || (passed && with_zeros), "{:#?}", story.0.ops);
        accepted += usize::from(passed);
    }
    assert!((4_000..36_000).contains(&accepted), "{accepted} accepted: too one-sided to tell");
}

#[test]
fn a_host_with_paths_gets_an_error_only_for_a_resent_write_that_a_rival_has_overwritten() {
    let sound = Paths { tried: 2, ..Paths::default() };
    let (lost, cut_off) = (Paths { lost: 1, ..sound }, Paths { turned_away: 1, ..sound });
    for (rival, end, outcome, paths, is_allowed) in [
        (0..1, 20, Outcome::Done, lost, true),
        (3..4, 20, paths::UNSETTLED, lost, true),
        (3..4, 7, paths::UNSETTLED, cut_off, true),
        (3..4, 5, paths::UNSETTLED, cut_off, false),
        (3..4, 7, paths::UNSETTLED, sound, false),
        (0..1, 20, paths::UNSETTLED, lost, false),
        (3..4, 20, paths::UNSETTLED, sound, false),
        (3..4, 20, EIO, lost, false),
    ] {
        let mut story = story().write(B, data(1), rival).write(A, data(2), 2..end).ending(outcome);
        story.0.ops.last_mut().unwrap().paths = Some(paths);
        story.0.faults = vec![secs(0..1), secs(6..9)];
        story.breaks(if is_allowed { &[] } else { &[PathsCostOnlyTime] });
    }
}
