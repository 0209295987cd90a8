use super::*;
use crate::membership::{Acceptor, AcceptorStep, HealthCheck, Image, Report, Timeout};
use crate::types::config::{Config, ConfigId, ConfigInner, LogPoint, RemovedReplica, Seal, Term};
use crate::types::ids::{Incarnation, ShardIndex, WitnessId};
use crate::types::layout::Resume;
use crate::types::position::Index;
use crate::types::status::ImageAge;
use crate::types::time::WallTime;
use crate::util::tables::SmallVec;

fn placement(node: u64) -> Placement {
    let site = if node == 0 { Site::B } else { Site::A };
    Placement { shard: ShardIndex(0), site, node: NodeId(node) }
}

fn log_point(index: u64) -> LogPoint {
    LogPoint { timeline: Timeline::default(), index: Index(index) }
}

/// A removed copy whose time of leaving equals its log index.
fn removed_replica(node: u64, index: u64) -> RemovedReplica {
    RemovedReplica {
        node: NodeId(node),
        at: WallTime(index),
        log_point: log_point(index),
        omitted: false,
        passed_over: false,
        deposed: false,
    }
}

/// Node 0 is the survivor, and has gone.
fn base() -> Config {
    Config::from(ConfigInner {
        id: ConfigId { term: Term { counter: 1, ..Term::default() }, ..ConfigId::default() },
        prefer: Site::B,
        members: SmallVec::from_slice(&[placement(0)]),
        absent: SmallVec::from_slice(&[placement(1), placement(2)]),
        removed_replicas: [1, 2].map(|node| removed_replica(node, 20)).into_iter().collect(),
        fallback: SmallVec::from_slice(&[NodeId(1), NodeId(2)]),
        admissions: SmallVec::new(),
        leader_seed: 0,
        losses: [1, 0],
        last_unclean_exit: [0; 2],
        order_lost_at: [0; 2],
        exposed: SmallVec::new(),
        started_empty: SmallVec::new(),
        complements: SmallVec::new(),
        restarts: SmallVec::new(),
        era: Default::default(),
        proposed_to: SmallVec::new(),
    })
}

fn left_behind(node: u64) -> Acceptor {
    Acceptor { image: Image::Stale, ..Acceptor::founder(NodeId(node), base()) }
}

fn context(witness: u8, nonce: u32) -> StepContext<'static> {
    StepContext {
        witness: WitnessId(witness),
        nonce,
        wall: Default::default(),
        connected: &|node| node != NodeId(0),
        watermarks: &|_| None,
        timeout: Timeout::None,
    }
}

fn report(copy: &Acceptor, index: u64) -> Report {
    Report {
        placement: placement(copy.node.0),
        incarnation: Incarnation(1),
        promised: copy.promised,
        omissions: Default::default(),
        active_config: copy.active_config.clone(),
        accepted: copy.accepted.clone(),
        reaccepted: copy.reaccepted,
        fitness: Fitness::Stale,
        damaged: false,
        log_point: log_point(index),
        final_log_end: None,
        offered_log_end: None,
        sealed: None,
        answered: HealthCheck(0),
        suspects: SmallVec::new(),
        has_sole_witness: true,
        can_go_back: false,
        unheard_witnesses: Default::default(),
        cleared_by: Default::default(),
        trusted_members: Default::default(),
        reaches_other_site: false,
        met: SmallVec::new(),
        joiners: Vec::new(),
        disk_shards: Default::default(),
        backlog: None,
        completeness: Default::default(),
        lost: Default::default(),
        is_replaced: false,
        laps: Default::default(),
        was_sealed: copy.was_sealed,
        is_founding: false,
        joined_blank: copy.joined_blank,
        shutting_down: false,
        clean_exit: false,
        shut_out: None,
        target: None,
    }
}

/// A witness that hears only `copy` is told to promote it, and the copy accepts the proposal.
fn promote(copy: &mut Acceptor, witness: u8, nonce: u32, known: Timeline) -> Timeline {
    let (mut proposer, node) = (Proposer::restored(base()), copy.node);
    let context = context(witness, nonce);
    proposer.hear(node, report(copy, 20));
    proposer
        .promote(
            Promotion {
                site: Site::A,
                known,
                accept_older: false,
                emptied: Vec::new(),
                preview: None,
            },
            &context,
        )
        .unwrap();
    let announcement = proposer.announcement(node, context.connected).unwrap();
    copy.apply(&copy.answer(&announcement).unwrap());
    let proposal = copy.proposal_to_accept(&announcement, Incarnation(1)).unwrap().clone();
    copy.apply(&AcceptorStep::Accept(proposal.clone()));
    proposal.id.timeline
}

/// The sites that promoting node 1 holds, if the operator has resumed both beforehand.
fn held_by_promotion(base: Config) -> [bool; 2] {
    let resume = Resume::Manual { acknowledged: base.losses };
    let copy = Acceptor { image: Image::Stale, ..Acceptor::founder(NodeId(1), base.clone()) };
    let (mut proposer, mut context) = (Proposer::restored(base), context(0, 0));
    context.connected = &|node| node == NodeId(1);
    proposer.hear(copy.node, report(&copy, 20));
    let (known, emptied) = (Timeline::default(), Vec::new());
    let promotion = Promotion { site: Site::A, known, accept_older: true, emptied, preview: None };
    proposer.promote(promotion, &context).unwrap();
    let mut copy = copy;
    let announcement = proposer.announcement(copy.node, context.connected).unwrap();
    copy.apply(&copy.answer(&announcement).unwrap());
    let proposal = copy.proposal_to_accept(&announcement, Incarnation(1)).unwrap();
    Site::BOTH.map(|site| proposal.holds(site, resume))
}

#[test]
fn a_promotion_holds_a_site_that_was_resumed_during_its_resync() {
    assert_eq!(held_by_promotion(base()), [true, true]);
}

#[test]
fn promoting_an_older_image_at_the_survivors_site_holds_both_sites() {
    let mut base = base();
    base.members = SmallVec::from_slice(&[placement(2)]);
    base.absent = SmallVec::from_slice(&[placement(1), placement(0)]);
    base.removed_replicas = [removed_replica(1, 20), removed_replica(0, 10)].into_iter().collect();
    base.fallback = SmallVec::from_slice(&[NodeId(0)]);
    base.losses = [0, 1];
    assert_eq!(held_by_promotion(base), [true, true]);
}

#[test]
fn of_two_promotions_of_one_copy_the_later_wins_whatever_the_nonces() {
    let mut copy = left_behind(1);
    let first = promote(&mut copy, 1, u32::MAX, Timeline::default());
    assert!(promote(&mut copy, 0, 0, Timeline::default()) > first);
}

#[test]
fn a_promotion_outranks_one_that_only_the_manager_has_heard_of() {
    let first = promote(&mut left_behind(1), 1, u32::MAX, Timeline::default());
    assert!(promote(&mut left_behind(2), 0, 0, first) > first);
}

#[test]
fn the_newest_image_is_taken_and_an_older_one_only_by_consent() {
    let mut base = base();
    base.fallback.pop();
    base.removed_replicas[1] = removed_replica(2, 10);
    // Where the logs of nodes 1 and 2 end; the candidate; if it is older, when it left; and whether the
    // other is passed over.
    for (ends, candidate, older, passed_over) in [
        ([Some(20), Some(10)], 1, None, false),
        ([None, Some(10)], 2, Some(Some(WallTime(10))), true),
        ([Some(19), Some(10)], 1, Some(None), false),
        ([Some(9), Some(10)], 2, Some(Some(WallTime(10))), true),
        ([None, Some(9)], 2, Some(None), true),
    ] {
        let (mut proposer, context) = (Proposer::restored(base.clone()), context(0, 0));
        for (node, end) in (1..).zip(ends).filter_map(|(node, end)| Some((node, end?))) {
            proposer.hear(NodeId(node), report(&left_behind(node), end));
        }
        let older =
            Vec::from_iter(older.map(|left| OlderImage { placement: placement(candidate), left }));
        let [at_a, _] = proposer.promoted_images(context.watermarks);
        let foreseen = at_a.iter().filter_map(|image| match image.age {
            ImageAge::Current | ImageAge::Unconfirmed | ImageAge::LeftWithSite(_) => None,
            ImageAge::LeftEarlier(at) => {
                Some(OlderImage { placement: image.placement, left: Some(at) })
            }
            ImageAge::Unknown | ImageAge::Shorter => {
                Some(OlderImage { placement: image.placement, left: None })
            }
        });
        assert_eq!(Vec::from_iter(foreseen), older, "{ends:?}");

        let order = |accept_older| Promotion {
            site: Site::A,
            known: Timeline::default(),
            accept_older,
            emptied: Vec::new(),
            preview: None,
        };
        if !older.is_empty() {
            let refusal = proposer.promote(order(false), &context);
            assert_eq!(refusal, Err(PromotionRefused::OlderImages(older.clone())), "{ends:?}");
        }
        proposer.promote(order(!older.is_empty()), &context).unwrap();
        let proposal =
            proposer.announcement(NodeId(candidate), context.connected).unwrap().proposal.unwrap();
        assert_eq!(proposal.members[..], [placement(candidate)], "{ends:?}");
        assert_eq!(
            proposal.removed_replica(NodeId(3 - candidate)).unwrap().passed_over,
            passed_over,
            "{ends:?}"
        );
    }
}

/// Admitting the other shards alone would leave nothing that could be promoted in order.
#[test]
fn a_report_from_before_a_copy_joined_does_not_show_that_its_image_is_gone() {
    let before_joining = base();
    let mut active_config = base();
    active_config.id.epoch += 2;
    active_config.fallback.pop();
    let mut proposer = Proposer::restored(active_config.clone());
    for (known, has_ordered_image) in [(before_joining, true), (active_config.clone(), false)] {
        let stale = report(&left_behind(1), 0);
        proposer.hear(
            NodeId(1),
            Report { active_config: Some(known), fitness: Fitness::Blank, ..stale },
        );
        assert_eq!(proposer.has_ordered_image(&active_config), has_ordered_image);
    }
}

/// Nodes 1 and 2 are at site a, and nodes 0 and 3 at site b.
fn four_members() -> Config {
    let placements =
        [placement(1), placement(2), placement(0), Placement { node: NodeId(3), ..placement(0) }];
    let mut config = base();
    config.members = SmallVec::from_slice(&placements);
    (config.absent, config.removed_replicas, config.fallback) = Default::default();
    config
}

fn member_report(node: u64, fitness: Fitness, omitted: &[NodeId]) -> Report {
    let config = four_members();
    let placement = config.placements().find(|placement| placement.node == NodeId(node)).unwrap();
    let mut report =
        Report { placement, fitness, ..report(&Acceptor::founder(placement.node, config), 20) };
    report.omissions.may_be_omitted = true;
    report.omissions.omitted = SmallVec::from_slice(omitted);
    report
}

fn images_at_a(proposer: &Proposer) -> Vec<(u64, ImageAge)> {
    let [at_a, _] = proposer.promoted_images(&|_| None);
    at_a.iter().map(|image| (image.placement.node.0, image.age)).collect()
}

#[test]
fn of_two_images_of_unknown_age_the_shorter_is_named_unless_the_longer_was_omitted() {
    for (omitted, age) in [(&[][..], ImageAge::Shorter), (&[NodeId(3)], ImageAge::Unknown)] {
        let mut proposer = Proposer::restored(four_members());
        for node in 0..3 {
            let report = member_report(node, Fitness::Stale, if node == 1 { omitted } else { &[] });
            proposer.hear(NodeId(node), Report { log_point: log_point(17), ..report });
        }
        proposer.hear(NodeId(3), member_report(3, Fitness::Doubtful, &[]));
        let ages = proposer.promoted_images(&|_| None).map(|images| images[0].age);
        assert_eq!(ages, [age, ImageAge::Unknown]);
    }
}

#[test]
fn a_copy_that_was_omitted_before_its_site_left_is_an_older_image() {
    let mut proposer = Proposer::restored(four_members());
    let winner = member_report(0, Fitness::Trusted, &[NodeId(1)]);
    let mut next = four_members().keeping(four_members().members[2..].to_vec());
    let mut unaware = next.clone();
    proposer.note_removed_replicas(&mut unaware, &context(0, 0));
    assert!(!winner.omissions.are_recorded_in(&unaware));
    proposer.hear(NodeId(0), winner.clone());
    proposer.note_removed_replicas(&mut next, &context(0, 0));
    assert!(winner.omissions.are_recorded_in(&next));

    let mut proposer = Proposer::restored(next.clone());
    let stale =
        |node| Report { active_config: Some(next.clone()), ..report(&left_behind(node), 20) };
    proposer.hear(NodeId(1), stale(1));
    assert_eq!(images_at_a(&proposer), [(1, ImageAge::Unknown)]);
    proposer.hear(NodeId(2), stale(2));
    assert_eq!(images_at_a(&proposer), [(2, ImageAge::LeftWithSite(WallTime::default()))]);
}

#[test]
fn one_sibling_that_may_have_been_rolled_back_does_not_rule_out_an_omission() {
    let mut proposer = Proposer::restored(four_members());
    for node in [1, 2] {
        proposer.hear(NodeId(node), member_report(node, Fitness::Unvouched, &[]));
    }
    assert_eq!(images_at_a(&proposer), [(1, ImageAge::Unknown)]);
    proposer.hear(NodeId(0), member_report(0, Fitness::Unvouched, &[]));
    assert_eq!(images_at_a(&proposer), [(1, ImageAge::Current), (2, ImageAge::Current)]);
}

#[test]
fn an_omitted_member_is_passed_over_however_long_its_log_is() {
    let mut proposer = Proposer::restored(four_members());
    proposer.hear(
        NodeId(1),
        Report { log_point: log_point(30), ..member_report(1, Fitness::Unvouched, &[]) },
    );
    proposer.hear(NodeId(2), member_report(2, Fitness::Unvouched, &[NodeId(1)]));
    assert_eq!(images_at_a(&proposer), [(2, ImageAge::Unknown)]);
}

/// The witness would never leave the shard to that member, so only a promotion can restart it.
#[test]
fn one_trusted_member_that_may_have_been_omitted_does_not_prevent_a_promotion() {
    let (mut proposer, context) = (Proposer::restored(four_members()), context(0, 0));
    proposer.start_term(&context);
    proposer.phase = crate::membership::proposer::Phase::Stable;
    let trusted = member_report(1, Fitness::Trusted, &[]);
    proposer
        .hear(NodeId(1), Report { promised: proposer.term, reaches_other_site: true, ..trusted });
    let order = Promotion {
        site: Site::A,
        known: Timeline::default(),
        accept_older: true,
        emptied: Vec::new(),
        preview: None,
    };
    assert!(proposer.decides());
    assert_eq!(proposer.promote(order, &context), Ok(()));
}

/// The others went on without node 1, which then resigned to be resynced. Only it has returned.
#[test]
fn a_member_that_is_being_resynced_is_an_older_image() {
    let (mut proposer, context) = (Proposer::restored(four_members()), context(0, 0));
    let resigned =
        Report { omissions: Default::default(), ..member_report(1, Fitness::Stale, &[]) };
    proposer.hear(NodeId(1), resigned);
    assert_eq!(images_at_a(&proposer), [(1, ImageAge::Unknown)]);

    let order = |accept_older| Promotion {
        site: Site::A,
        known: Timeline::default(),
        accept_older,
        emptied: Vec::new(),
        preview: None,
    };
    let older = vec![OlderImage { placement: placement(1), left: None }];
    assert_eq!(proposer.promote(order(false), &context), Err(PromotionRefused::OlderImages(older)));
    proposer.promote(order(true), &context).unwrap();
    let proposal = proposer.announcement(NodeId(1), context.connected).unwrap().proposal.unwrap();
    let sibling = proposal.removed_replica(NodeId(2)).unwrap();
    assert!(sibling.passed_over && sibling.deposed);
}

/// Node 1 left at 20, accepted its admission and gave up its seal. Only it is still there.
fn refusal_of_unsealed_joiner(has_heard_that_it_is_active: bool, index: u64) -> Option<WallTime> {
    let (mut admission, context) = (base().admitting(&[(placement(1), Seal(7))]), context(0, 0));
    admission.id.epoch += 1;
    admission.removed_replicas.retain(|it| it.node != NodeId(1));
    let mut joiner = left_behind(1);
    joiner.apply(&AcceptorStep::Accept(admission.clone()));
    if has_heard_that_it_is_active {
        joiner.apply(&AcceptorStep::Active(admission.clone()));
    }
    let mut proposer = Proposer::restored(admission);
    proposer.hear(NodeId(1), report(&joiner, index));
    let (known, emptied) = Default::default();
    let order = Promotion { site: Site::A, known, accept_older: false, emptied, preview: None };
    match proposer.promote(order, &context) {
        Err(PromotionRefused::OlderImages(images)) => images[0].left,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_joiner_that_has_given_up_its_seal_is_as_old_as_when_it_left() {
    assert_eq!(refusal_of_unsealed_joiner(false, 20), Some(WallTime(20)));
    assert_eq!(refusal_of_unsealed_joiner(false, 19), None, "its disk has gone back");
}

#[test]
fn a_joiner_that_has_heard_of_its_void_admission_is_of_unknown_age() {
    assert_eq!(refusal_of_unsealed_joiner(true, 20), None);
}

#[test]
fn only_the_witness_that_would_know_of_a_removal_calls_a_member_current() {
    // Whether witness 0 has decided before; whom the member has promised; whether it has heard that
    // witness decide; and the verdict.
    for (has_decided, witness, has_sole_witness, age) in [
        (true, 0, true, ImageAge::Current),
        (true, 1, true, ImageAge::Unconfirmed),
        (true, 0, false, ImageAge::Unconfirmed),
        (false, 0, true, ImageAge::Unconfirmed),
    ] {
        let reopen = if has_decided { Proposer::restored } else { Proposer::learned };
        let mut proposer = reopen(four_members());
        let report = Report {
            promised: Some(Term { counter: 1, witness: WitnessId(witness), nonce: 0 }),
            has_sole_witness,
            omissions: Default::default(),
            ..member_report(1, Fitness::Trusted, &[])
        };
        proposer.hear(NodeId(1), report);
        proposer.step(&context(0, 0));
        assert_eq!(images_at_a(&proposer), [(1, age)]);
    }
}

/// Two shards have one copy a site. Witness 0 proposed
/// site a, and witness 1 later proposed site b. One member accepted each proposal, and then every
/// process restarted on its own disk. At least one of the witnesses must be able to decide.
#[test]
fn two_unfinished_proposals_of_two_witnesses_do_not_stop_both() {
    let at = |node: u64| Placement {
        shard: ShardIndex(node as u16 / 2),
        site: Site::BOTH[node as usize % 2],
        node: NodeId(node),
    };
    let mut active = base();
    active.members = (0..4).map(at).collect();
    (active.absent, active.removed_replicas, active.fallback) = Default::default();
    let proposal = |kept: [u64; 2], counter, witness| {
        let mut proposal = active.keeping(kept.map(at).to_vec());
        let term = Term { counter, witness: WitnessId(witness), nonce: 0 };
        proposal.id = ConfigId { term, epoch: 1, ..active.id };
        proposal
    };
    let accepted = [None, None, Some(proposal([0, 2], 2, 0)), Some(proposal([1, 3], 3, 1))];
    let decides = |witness| {
        let context = StepContext { connected: &|_| true, ..context(witness, 0) };
        let mut proposer = Proposer::restored(active.clone());
        proposer.vouch();
        let mut promised = accepted[3].as_ref().map(|it| it.id.term);
        for _ in 0..2 {
            for (node, accepted) in (0..4).zip(accepted.clone()) {
                let copy = Acceptor::founder(NodeId(node), active.clone());
                let copy = Acceptor { promised, accepted, ..copy };
                let (placement, fitness) = (at(node), Fitness::Unvouched);
                proposer.hear(copy.node, Report { placement, fitness, ..report(&copy, 20) });
            }
            proposer.step(&context);
            promised = proposer.announcement(NodeId(0), context.connected).map(|it| it.term);
        }
        proposer.decides()
    };
    assert!(decides(0) || decides(1), "each witness waits for the other to void its proposal");
}

/// Shard 0 has lost both its disks, and the witness its own. Node 0 is still a member, on an empty
/// folder, and shard 0 is to start again on it.
#[test]
fn a_witness_on_an_empty_folder_starts_a_lost_shard_again_on_an_emptied_member() {
    start_a_lost_shard_again(false);
}

#[test]
fn that_promotion_can_be_repeated_if_the_witness_restarts_before_it_is_active() {
    start_a_lost_shard_again(true);
}

fn start_a_lost_shard_again(restarts: bool) {
    let at = |node: u64| Placement {
        shard: ShardIndex(node as u16 / 2),
        site: Site::BOTH[node as usize % 2],
        node: NodeId(node),
    };
    let mut active = base();
    active.members = (0..4).map(at).collect();
    (active.absent, active.removed_replicas, active.fallback) = Default::default();
    let mut copies =
        [0, 1, 2, 3].map(|node| match Acceptor::founder(NodeId(node), active.clone()) {
            copy if node < 2 => copy.without_image(),
            copy => copy,
        });
    let context = StepContext { connected: &|_| true, ..context(0, 0) };
    let exchange = |proposer: &mut Proposer, copy: &mut Acceptor, accepts: bool| {
        if let Some(announcement) = proposer.announcement(copy.node, context.connected) {
            copy.answer(&announcement).inspect(|step| copy.apply(step));
            let proposal = copy.proposal_to_accept(&announcement, Incarnation(1));
            if let Some(proposal) = proposal.filter(|_| accepts) {
                copy.apply(&AcceptorStep::Accept(proposal.clone()));
            }
        }
        let fitness = if copy.image == Image::Blank { Fitness::Blank } else { Fitness::Unvouched };
        proposer
            .hear(copy.node, Report { placement: at(copy.node.0), fitness, ..report(copy, 20) });
        proposer.step(&context)
    };
    let mut proposer = Proposer::learned(active.clone());
    for node in [0, 1, 2, 3, 0, 1, 2, 3] {
        exchange(&mut proposer, &mut copies[node], true);
    }
    assert!(!proposer.decides(), "the promise of an emptied member was counted");

    let (known, emptied) = (Timeline::default(), vec![NodeId(0), NodeId(1)]);
    let promotion = Promotion { site: Site::A, known, accept_older: true, emptied, preview: None };
    if restarts {
        proposer.promote(promotion.clone(), &context).unwrap();
        assert_eq!(exchange(&mut proposer, &mut copies[2], true), None);
        proposer = Proposer::learned(active.clone());
        for node in [0, 1, 2, 3].repeat(3) {
            exchange(&mut proposer, &mut copies[node], true);
        }
    }
    proposer.promote(promotion, &context).unwrap();
    assert_eq!(exchange(&mut proposer, &mut copies[2], true), None);
    assert_eq!(exchange(&mut proposer, &mut copies[0], false), None);
    assert_eq!(exchange(&mut proposer, &mut copies[0], true), Some(Rule::Promotion));
    assert_eq!(proposer.active_config().unwrap().members[..], [at(0), at(2)]);
}

#[test]
fn an_order_takes_the_images_of_its_preview_or_none() {
    let mut uneven = base();
    uneven.fallback.pop();
    uneven.removed_replicas[1] = removed_replica(2, 10);
    // Where the logs of nodes 1 and 2 end at the preview, and at the order; and who is then promoted.
    for (base, before, after, promoted) in [
        (&uneven, [Some(20), Some(10)], [Some(20), None], Some(1)),
        (&uneven, [Some(20), Some(10)], [None, Some(10)], None),
        (&uneven, [Some(20), None], [Some(19), None], None),
        (&uneven, [None, Some(10)], [Some(20), Some(10)], None),
        (&uneven, [None, None], [Some(20), None], None),
        (&base(), [None, Some(20)], [Some(20), Some(20)], Some(2)),
    ] {
        let context = context(0, 0);
        let [previewer, mut proposer] = [before, after].map(|ends| {
            let mut proposer = Proposer::restored(base.clone());
            for (node, end) in (1..).zip(ends).filter_map(|(node, end)| Some((node, end?))) {
                proposer.hear(NodeId(node), report(&left_behind(node), end));
            }
            proposer
        });
        let [images, _] = previewer.promoted_images(context.watermarks);
        let (known, preview) = (Timeline::default(), Some(Preview { images, holds_hosts: true }));
        let order =
            Promotion { site: Site::A, known, accept_older: true, emptied: vec![], preview };
        let verdict = proposer.promote(order, &context);
        let Some(node) = promoted else {
            assert_eq!(verdict, Err(PromotionRefused::OtherImages), "{before:?} {after:?}");
            continue;
        };
        let announcement = proposer.announcement(NodeId(node), context.connected).unwrap();
        let proposal = announcement.proposal.unwrap();
        assert_eq!(proposal.members[..], [placement(node)], "{before:?} {after:?}");
        let resumed = Resume::new(false, [proposal.losses[0], 0]);
        assert_eq!(Site::BOTH.map(|site| proposal.holds(site, Resume::Auto)), [true, true]);
        assert_eq!(Site::BOTH.map(|site| proposal.holds(site, resumed)), [false, true]);
    }
}
