//! Who may write a shared volume after a muster. The simulator's `members` has the gateways and their timing.

use super::*;
use crate::types::fence::{ClaimKind, GuestId, MusterAnswer, Release, SiteRoll};
use crate::types::ids::Site;

const AT_A: GatewayId = GatewayId(1);
const AT_B: GatewayId = GatewayId(2);
const CUT_OFF: Result<(), Failure> = Err(Failure::Fenced(Fenced::CutOff));

impl Shard {
    pub(super) fn shared_by_two_sites() -> Shard {
        let mut shard = Shard::new(Access::Shared);
        shard.commit(Entry::Sites(SiteRoll { unclean_exits: [0, 0] })).unwrap();
        shard
    }

    /// Returns the entry of the loss.
    pub(super) fn lose(&mut self, site: Site) -> Index {
        let mut roll = self.log.site_roll().unwrap();
        roll.unclean_exits[site.index()] += 1;
        self.commit(Entry::Sites(roll)).unwrap();
        self.now()
    }

    pub(super) fn end_muster(&mut self) {
        self.log.open_muster().into_iter().for_each(|it| _ = self.commit(Entry::EndMuster(it)));
    }

    fn answer(&mut self, gateway: GatewayId, loss: Index, has_clients: bool) {
        self.gateway = gateway;
        let site = if gateway == AT_A { Site::A } else { Site::B };
        let answer = MusterAnswer::Gateway { site, has_clients };
        self.change(FenceChange::Muster { loss, answer }).unwrap();
    }

    /// Site b loses a split, and the gateway at site a says whether it has a client.
    fn split(&mut self, has_clients: bool) {
        let loss = self.lose(Site::B);
        self.answer(AT_A, loss, has_clients);
        self.end_muster();
    }
}

fn at_b(mut process: Process) -> Process {
    process.reach.site = Site::B;
    process
}

/// A member at each site, with seats or without. Both have written.
fn cluster(has_seats: bool) -> (Shard, [Process; 2]) {
    let mut shard = Shard::shared_by_two_sites();
    let [one, two] = [("one", AT_A), ("two", AT_B)].map(|(seat, gateway)| match has_seats {
        true => Process::member(&mut shard, seat, GuestId(gateway.0)),
        false => Process::start(&mut shard, gateway),
    });
    let mut members = [one, at_b(two)];
    members.iter_mut().for_each(|it| it.write(&mut shard, None).unwrap());
    (shard, members)
}

#[test]
fn no_write_lands_until_the_lost_site_has_answered_that_very_loss() {
    for has_seats in [true, false] {
        let (mut shard, [mut winner, mut other]) = cluster(has_seats);
        let (token, anonymous) = (winner.connect(&mut shard), shard.anonymous(&local()));
        let earlier = shard.lose(Site::B);
        shard.answer(AT_B, earlier, true);
        let loss = shard.lose(Site::B);
        shard.answer(AT_B, earlier, true);
        shard.gateway = AT_A;
        assert_eq!(
            [token, anonymous].map(|it| shard.write(it, 0, 1)),
            [Err(Failure::Mustering); 2]
        );
        shard.answer(AT_B, loss, true);
        assert_eq!([winner.write(&mut shard, None), other.write(&mut shard, None)], [Ok(()); 2]);
    }
}

#[test]
fn a_silent_member_is_out_if_another_is_there_although_that_has_not_written() {
    for has_seats in [true, false] {
        let (mut shard, [mut winner, mut loser]) = cluster(has_seats);
        let token = loser.connect(&mut shard);
        let loss = shard.lose(Site::B);
        shard.answer(AT_A, loss, true);
        shard.end_muster();
        shard.answer(AT_B, loss, true);
        let held_up = if has_seats { CUT_OFF } else { Err(Failure::NotSeated) };
        assert_eq!([shard.write(token, 0, 1), loser.write(&mut shard, None)], [held_up, CUT_OFF]);
        assert_eq!(winner.write(&mut shard, None), Ok(()));

        // Neither its answer to a later loss nor a new path lets it in.
        let loss = shard.lose(Site::B);
        shard.answer(AT_B, loss, true);
        loser.leave(&mut shard);
        assert_eq!(loser.write(&mut shard, None), CUT_OFF);
        assert_eq!(at_b(Process::start(&mut shard, AT_B)).write(&mut shard, None), Ok(()));
    }
}

#[test]
fn a_lone_member_goes_on_until_another_comes() {
    let comings: [fn(&mut Shard); 4] = [
        |it| Process::start(it, AT_A).write(it, None).unwrap(),
        |it| at_b(Process::start(it, AT_B)).write(it, None).unwrap(),
        |it| it.write(it.anonymous(&local()), 0, 1).unwrap(),
        |it| _ = Process::member(it, "three", GuestId(3)),
    ];
    for has_seats in [true, false] {
        let (mut shard, [_, mut lone]) = cluster(has_seats);
        shard.split(false);
        for come in comings {
            let (mut shard, mut lone) = (shard.clone(), lone);
            come(&mut shard);
            assert_eq!(lone.write(&mut shard, None), CUT_OFF);
        }
        lone.write(&mut shard, None).unwrap();
        comings.iter().for_each(|come| come(&mut shard));
        assert_eq!(lone.write(&mut shard, None), Ok(()));
    }
}

#[test]
fn a_process_that_has_only_opened_the_volume_is_judged_by_its_site() {
    let (mut shard, _) = cluster(true);
    let mut winner = Process::start(&mut shard, GatewayId(3));
    let mut loser = at_b(Process::start(&mut shard, GatewayId(4)));
    shard.split(true);
    assert_eq!([winner.write(&mut shard, None), loser.write(&mut shard, None)], [Ok(()), CUT_OFF]);
}

#[test]
fn a_destination_has_the_verdict_of_the_place_where_its_memory_ran() {
    for kind in [ClaimKind::Handover, ClaimKind::PostCopy] {
        for has_arrived in [false, true] {
            let (mut shard, [mut one, mut two]) = cluster(true);
            let mut to_b = at_b(one.successor(AT_B)).acquire(&mut shard, kind, None).unwrap();
            let mut to_a = two.successor(AT_A).acquire(&mut shard, kind, None).unwrap();
            if !has_arrived {
                shard.split(true);
            }
            [&mut one, &mut two].into_iter().for_each(|it| it.leave(&mut shard));
            if has_arrived {
                shard.split(true);
            }
            let expected = if has_arrived { [CUT_OFF, Ok(())] } else { [Ok(()), CUT_OFF] };
            assert_eq!([to_b.write(&mut shard, None), to_a.write(&mut shard, None)], expected);
        }
    }
}

#[test]
fn a_member_that_is_out_may_be_started_anew_but_not_migrated() {
    let (mut shard, [_, loser]) = cluster(true);
    shard.split(true);
    assert_eq!(loser.acquire(&mut shard, ClaimKind::Handover, None).map(drop), CUT_OFF);
    let mut started = at_b(loser.twin(AT_B)).acquire(&mut shard, ClaimKind::Start, None).unwrap();
    assert_eq!(started.write(&mut shard, None), Ok(()));
}

#[test]
fn a_cut_that_is_logged_afterwards_counts_the_write_before_it() {
    for has_written in [false, true] {
        let (mut shard, [_, mut lone]) = cluster(true);
        if has_written {
            shard.write(shard.anonymous(&local()), 0, 1).unwrap();
        }
        shard.commit(Entry::Cut(Site::B)).unwrap();
        shard.end_muster();
        assert_eq!(lone.write(&mut shard, None), if has_written { CUT_OFF } else { Ok(()) });
    }
}

#[test]
fn the_operator_resumes_a_seat_or_the_whole_volume() {
    let (mut shard, [_, mut seated]) = cluster(true);
    let mut seatless = at_b(Process::start(&mut shard, AT_B));
    shard.split(true);
    let resumed = Release { serial: 1, grants: vec![seated.grant] };
    shard.follow(FencePolicy { resumed, ..shard.policy() });
    assert_eq!(
        [seated.write(&mut shard, None), seatless.write(&mut shard, None)],
        [Ok(()), CUT_OFF]
    );
    shard.follow(FencePolicy { resumed_all: 2, ..shard.policy() });
    assert_eq!(seatless.write(&mut shard, None), Ok(()));
    shard.split(true);
    assert_eq!([seated.write(&mut shard, None), seatless.write(&mut shard, None)], [CUT_OFF; 2]);
}

#[test]
fn an_upgrade_keeps_the_verdicts_of_version_20_and_adds_none() {
    at_version(
        Version::TAGGED,
        &[|| {
            let (mut shard, [mut winner, mut loser]) = cluster(true);
            let mut seatless = at_b(Process::start(&mut shard, AT_B));
            shard.lose(Site::B);
            loser.reach.served_since = None;
            winner.write(&mut shard, None).unwrap();
            shard.commit(Entry::Version(Version::FACTS)).unwrap();
            assert_eq!(
                [loser.write(&mut shard, None), seatless.write(&mut shard, None)],
                [CUT_OFF, Ok(())]
            );
        }],
    );
}

/// Site b loses only its node. Both gateways answer, which counts only if they are on the roll.
fn lose_node_at_b(shard: &mut Shard) {
    let loss = shard.lose(Site::B);
    [AT_A, AT_B].into_iter().for_each(|it| shard.answer(it, loss, true));
    shard.end_muster();
}

#[test]
fn a_member_that_opens_after_an_old_loss_is_called_at_the_next() {
    let mut shard = Shard::shared_by_two_sites();
    shard.lose(Site::B);
    let [mut writer, reader] = [AT_A, AT_B].map(|it| Process::start(&mut shard, it));
    writer.write(&mut shard, None).unwrap();
    let mut cut = shard.clone();
    lose_node_at_b(&mut shard);
    assert_eq!(at_b(reader).write(&mut shard, None), Ok(()));
    cut.split(true);
    assert_eq!(at_b(reader).write(&mut cut, None), CUT_OFF);
}

#[test]
fn an_opening_keeps_a_silent_gateway_on_the_roll_but_clears_none_of_its_losers() {
    for has_seats in [true, false] {
        let (mut shard, [mut winner, mut loser]) = cluster(has_seats);
        shard.split(false);
        let mut newcomer = at_b(Process::start(&mut shard, AT_B));
        winner.write(&mut shard, None).unwrap();
        lose_node_at_b(&mut shard);
        assert_eq!(newcomer.write(&mut shard, None), Ok(()));
        assert_eq!(loser.write(&mut shard, None), CUT_OFF);
    }
}

#[test]
#[should_panic(expected = "the loser writes")]
fn known_issue_a_loser_writes_a_volume_that_the_winner_has_opened_since() {
    let (mut shard, [_, mut loser]) = cluster(true);
    shard.split(false);
    Process::start(&mut shard, AT_A);
    assert_eq!(loser.write(&mut shard, None), CUT_OFF, "the loser writes");
}

#[test]
#[should_panic(expected = "the member is fenced")]
fn known_issue_a_nodes_death_fences_a_resumed_member_that_has_not_written() {
    let (mut shard, [_, mut member]) = cluster(false);
    shard.split(true);
    shard.follow(FencePolicy { resumed_all: 1, ..shard.policy() });
    lose_node_at_b(&mut shard);
    assert_eq!(member.write(&mut shard, None), Ok(()), "the member is fenced");
}

#[test]
#[should_panic(expected = "the member is fenced")]
fn known_issue_a_nodes_death_fences_a_member_that_has_not_written_since_the_upgrade() {
    let newest = VERSION.replace(Version::TAGGED);
    let (mut shard, [mut other, mut member]) = cluster(false);
    VERSION.set(newest);
    shard.commit(Entry::Version(Version::FACTS)).unwrap();
    other.write(&mut shard, None).unwrap();
    lose_node_at_b(&mut shard);
    assert_eq!(member.write(&mut shard, None), Ok(()), "the member is fenced");
}
