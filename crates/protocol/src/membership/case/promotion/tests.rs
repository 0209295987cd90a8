use super::*;
use crate::config::{Config, ConfigId, Leaver, Reach, Roster, Term};
use crate::ids::{Boot, ShardIndex, WitnessId};
use crate::log::Index;
use crate::membership::{Allegiance, Image, Patience, Pledge, Poll, Report};
use crate::status::ImageAge;
use crate::tables::Few;
use crate::time::WallTime;

fn seat(node: u32) -> Seat {
    let site = if node == 0 { Site::B } else { Site::A };
    Seat { shard: ShardIndex(0), site, node: NodeId(node) }
}

fn reach(index: u64) -> Reach {
    Reach { era: Era::default(), index: Index(index) }
}

/// It left at the time that its log had got to.
fn leaver(node: u32, index: u64) -> Leaver {
    Leaver {
        node: NodeId(node),
        at: WallTime(index),
        reach: reach(index),
        omitted: false,
        passed_over: false,
    }
}

/// Node 0 is the survivor, and has gone.
fn base() -> Config {
    Config::from(Roster {
        id: ConfigId { term: Term { counter: 1, ..Term::default() }, ..ConfigId::default() },
        prefer: Site::B,
        members: Few::from_slice(&[seat(0)]),
        absent: Few::from_slice(&[seat(1), seat(2)]),
        leavers: [1, 2].map(|node| leaver(node, 20)).into_iter().collect(),
        fallback: Few::from_slice(&[NodeId(1), NodeId(2)]),
        admissions: Few::new(),
        lot: 0,
        losses: [1, 0],
        last_defeat: [0; 2],
        exposed: Few::new(),
        started_empty: Few::new(),
        restarts: Few::new(),
    })
}

fn left_behind(node: u32) -> Allegiance {
    Allegiance { image: Image::Stale, ..Allegiance::founder(NodeId(node), base()) }
}

fn circumstances(witness: u8, nonce: u32) -> Circumstances<'static> {
    Circumstances {
        witness: WitnessId(witness),
        nonce,
        wall: Default::default(),
        connected: &|node| node != NodeId(0),
        vouchers: &|_| None,
        patience: Patience::Fresh,
    }
}

fn report(copy: &Allegiance, index: u64) -> Report {
    Report {
        seat: seat(copy.node.0),
        boot: Boot(1),
        sworn: copy.sworn,
        omissions: Default::default(),
        in_force: copy.in_force.clone(),
        adopted: copy.adopted.clone(),
        fitness: Fitness::Stale,
        damaged: false,
        reach: reach(index),
        sealed: None,
        answered: Poll(0),
        suspects: Few::new(),
        has_sole_witness: true,
        reaches_other_site: false,
        met: Few::new(),
        joiners: Vec::new(),
        backlog: None,
        departing: false,
        harmless: false,
        wish: None,
    }
}

/// A witness that hears only `copy` is told to promote it, and the copy adopts the grant.
fn promote(copy: &mut Allegiance, witness: u8, nonce: u32, known: Era) -> Era {
    let (mut case, node) = (Case::remembered(base()), copy.node);
    let circumstances = circumstances(witness, nonce);
    case.hear(node, report(copy, 20));
    case.promote(
        Promotion { site: Site::A, known, accept_older: false, emptied: Vec::new() },
        &circumstances,
    )
    .unwrap();
    let ruling = case.ruling(node, circumstances.connected).unwrap();
    copy.apply(&copy.swear(&ruling).unwrap());
    let grant = copy.grant_to_adopt(&ruling).unwrap().clone();
    copy.apply(&Pledge::Adopt(grant.clone()));
    grant.id.era
}

#[test]
fn of_two_promotions_of_one_copy_the_later_wins_whatever_the_nonces() {
    let mut copy = left_behind(1);
    let first = promote(&mut copy, 1, u32::MAX, Era::default());
    assert!(promote(&mut copy, 0, 0, Era::default()) > first);
}

#[test]
fn a_promotion_outranks_one_that_only_the_manager_has_heard_of() {
    let first = promote(&mut left_behind(1), 1, u32::MAX, Era::default());
    assert!(promote(&mut left_behind(2), 0, 0, first) > first);
}

#[test]
fn the_newest_image_is_taken_and_an_older_one_only_by_consent() {
    let mut base = base();
    base.fallback.pop();
    base.leavers[1] = leaver(2, 10);
    // Where the logs of nodes 1 and 2 end; the heir; if it is older, when it left; and whether the
    // other is passed over.
    for (ends, heir, older, passed_over) in [
        ([Some(20), Some(10)], 1, None, false),
        ([None, Some(10)], 2, Some(Some(WallTime(10))), true),
        ([Some(19), Some(10)], 1, Some(None), false),
        ([Some(9), Some(10)], 2, Some(Some(WallTime(10))), true),
        ([None, Some(9)], 2, Some(None), true),
    ] {
        let (mut case, circumstances) = (Case::remembered(base.clone()), circumstances(0, 0));
        for (node, end) in (1..).zip(ends).filter_map(|(node, end)| Some((node, end?))) {
            case.hear(NodeId(node), report(&left_behind(node), end));
        }
        let older = Vec::from_iter(older.map(|left| OlderImage { seat: seat(heir), left }));
        let [at_a, _] = case.promoted_images(circumstances.vouchers);
        let foreseen = at_a.iter().filter_map(|image| match image.age {
            ImageAge::Current | ImageAge::LeftWithSite(_) => None,
            ImageAge::LeftEarlier(at) => Some(OlderImage { seat: image.seat, left: Some(at) }),
            ImageAge::Unknown => Some(OlderImage { seat: image.seat, left: None }),
        });
        assert_eq!(Vec::from_iter(foreseen), older, "{ends:?}");

        let order = |accept_older| Promotion {
            site: Site::A,
            known: Era::default(),
            accept_older,
            emptied: Vec::new(),
        };
        if !older.is_empty() {
            let refusal = case.promote(order(false), &circumstances);
            assert_eq!(refusal, Err(PromotionRefused::OlderImages(older.clone())), "{ends:?}");
        }
        case.promote(order(!older.is_empty()), &circumstances).unwrap();
        let grant = case.ruling(NodeId(heir), circumstances.connected).unwrap().grant.unwrap();
        assert_eq!(grant.members[..], [seat(heir)], "{ends:?}");
        assert_eq!(grant.leaver(NodeId(3 - heir)).unwrap().passed_over, passed_over, "{ends:?}");
    }
}

/// Admitting the other shards alone would leave nothing that could be promoted in order.
#[test]
fn a_report_from_before_a_copy_joined_does_not_show_that_its_image_is_gone() {
    let before_joining = base();
    let mut in_force = base();
    in_force.id.epoch += 2;
    in_force.fallback.pop();
    let mut case = Case::remembered(in_force.clone());
    for (known, has_ordered_image) in [(before_joining, true), (in_force.clone(), false)] {
        let stale = report(&left_behind(1), 0);
        case.hear(NodeId(1), Report { in_force: Some(known), fitness: Fitness::Blank, ..stale });
        assert_eq!(case.has_ordered_image(&in_force), has_ordered_image);
    }
}

/// Nodes 1 and 2 are at site a, and nodes 0 and 3 at site b.
fn four_members() -> Config {
    let seats = [seat(1), seat(2), seat(0), Seat { node: NodeId(3), ..seat(0) }];
    let mut config = base();
    config.members = Few::from_slice(&seats);
    (config.absent, config.leavers, config.fallback) = Default::default();
    config
}

fn member_report(node: u32, fitness: Fitness, omitted: &[NodeId]) -> Report {
    let config = four_members();
    let seat = config.seats().find(|seat| seat.node == NodeId(node)).unwrap();
    let mut report =
        Report { seat, fitness, ..report(&Allegiance::founder(seat.node, config), 20) };
    report.omissions.may_be_omitted = true;
    report.omissions.omitted = Few::from_slice(omitted);
    report
}

fn images_at_a(case: &Case) -> Vec<(u32, ImageAge)> {
    let [at_a, _] = case.promoted_images(&|_| None);
    at_a.iter().map(|image| (image.seat.node.0, image.age)).collect()
}

#[test]
fn a_copy_that_was_omitted_before_its_site_left_is_an_older_image() {
    let mut case = Case::remembered(four_members());
    let winner = member_report(0, Fitness::Trusted, &[NodeId(1)]);
    let mut next = four_members().keeping(four_members().members[2..].to_vec());
    let mut unaware = next.clone();
    case.note_leavers(&mut unaware, &circumstances(0, 0));
    assert!(!winner.omissions.are_recorded_in(&unaware));
    case.hear(NodeId(0), winner.clone());
    case.note_leavers(&mut next, &circumstances(0, 0));
    assert!(winner.omissions.are_recorded_in(&next));

    let mut case = Case::remembered(next.clone());
    let stale = |node| Report { in_force: Some(next.clone()), ..report(&left_behind(node), 20) };
    case.hear(NodeId(1), stale(1));
    assert_eq!(images_at_a(&case), [(1, ImageAge::Unknown)]);
    case.hear(NodeId(2), stale(2));
    assert_eq!(images_at_a(&case), [(2, ImageAge::LeftWithSite(WallTime::default()))]);
}

#[test]
fn one_sibling_that_may_have_been_rolled_back_does_not_rule_out_an_omission() {
    let mut case = Case::remembered(four_members());
    for node in [1, 2] {
        case.hear(NodeId(node), member_report(node, Fitness::Unvouched, &[]));
    }
    assert_eq!(images_at_a(&case), [(1, ImageAge::Unknown)]);
    case.hear(NodeId(0), member_report(0, Fitness::Unvouched, &[]));
    assert_eq!(images_at_a(&case), [(1, ImageAge::Current), (2, ImageAge::Current)]);
}

#[test]
fn an_omitted_member_is_passed_over_however_long_its_log_is() {
    let mut case = Case::remembered(four_members());
    case.hear(NodeId(1), Report { reach: reach(30), ..member_report(1, Fitness::Unvouched, &[]) });
    case.hear(NodeId(2), member_report(2, Fitness::Unvouched, &[NodeId(1)]));
    assert_eq!(images_at_a(&case), [(2, ImageAge::Unknown)]);
}

/// The witness would never leave the shard to that member, so only a promotion can restart it.
#[test]
fn one_trusted_member_that_may_have_been_omitted_does_not_prevent_a_promotion() {
    let (mut case, circumstances) = (Case::remembered(four_members()), circumstances(0, 0));
    case.start_term(&circumstances);
    case.phase = crate::membership::case::Phase::Calm;
    let trusted = member_report(1, Fitness::Trusted, &[]);
    case.hear(NodeId(1), Report { sworn: case.term, reaches_other_site: true, ..trusted });
    let order =
        Promotion { site: Site::A, known: Era::default(), accept_older: true, emptied: Vec::new() };
    assert!(case.decides());
    assert_eq!(case.promote(order, &circumstances), Ok(()));
}
