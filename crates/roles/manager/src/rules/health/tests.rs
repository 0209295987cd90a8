use twinsite_api::admin::{GroupOptions, GroupState::*, ResumeMode, ResyncPhase, SpaceShortage};
use twinsite_protocol::types::ids::{Lane, ShardIndex};
use twinsite_protocol::types::status::ResyncState::{Away, Copying, NoRoom, Paused, Queued};
use twinsite_protocol::types::status::{Exposure, ReplicaState::*, ResyncState, ResyncStatus};
use twinsite_settings::NodeEntry;

use super::*;

const NAMES: [&str; 4] = ["a0", "b0", "a1", "b1"];

fn node(name: &str) -> NodeId {
    NodeId(NAMES.iter().position(|known| *known == name).unwrap() as u64)
}

fn site(node: NodeId) -> Site {
    Site::BOTH[node.0 as usize % 2]
}

/// A group, its newest configuration, and the fresh reports about it.
struct Fixture {
    group: Group,
    last_known: LastKnown,
    copies: Vec<ReplicaStatus>,
    witness_status: Option<GroupStatus>,
    just_served: &'static [Site],
}

/// Nodes a0 and b0 have shard 0. Nodes a1 and b1 have second copies of it, or shard 1.
fn fixture(copies_per_site: u8, shards: u16, members: &str) -> Fixture {
    let placement = |id: u16| {
        let node = NodeId(id.into());
        Placement { shard: ShardIndex(id / 2 % shards), site: site(node), node }
    };
    let placements = (0..2 * u16::from(copies_per_site) * shards).map(placement).collect();
    let options = GroupOptions { copies_per_site, shards, ..GroupOptions::default() };
    let group =
        Group { founded: true, ..Group::new("g".parse().unwrap(), Site::A, options, placements) };
    let mut config = Config::first(&group.layout());
    config.members.retain(|placement| members.split(' ').any(|name| node(name) == placement.node));
    config.note_exposure(Default::default());
    Fixture {
        group,
        last_known: LastKnown::new(&config),
        copies: Vec::new(),
        witness_status: None,
        just_served: &[],
    }
}

fn pair(members: &str) -> Fixture {
    fixture(1, 1, members)
}

pub(in crate::rules) fn copy(
    group: &Group,
    config: &Config,
    node: NodeId,
    state: ReplicaState,
) -> ReplicaStatus {
    ReplicaStatus {
        fences: Vec::new(),
        key: Default::default(),
        omitted: Vec::new(),
        group: group.id,
        placement: group.layout().placement_of(node).unwrap(),
        layout_revision: 1,
        settings: group.layout().settings(),
        config: Some(config.clone()),
        state,
        volumes: Vec::new(),
        at_risk: Exposure::default(),
        resyncs: Vec::new(),
        verify: None,
        scrub: None,
        slowness: None,
        within_reach: Vec::new(),
        connected_peers: Vec::new(),
        locks: Default::default(),
        snapshots: Vec::new(),
        is_rolling_back: false,
        date: None,
        contents: Default::default(),
        unvouched: false,
        repaired_bytes: 0,
        completeness: Completeness::Whole,
        version: Default::default(),
        lost_blocks: 0,
        unsaved: None,
    }
}

impl Fixture {
    fn says(mut self, names: &str, state: ReplicaState) -> Fixture {
        for name in names.split(' ') {
            self.copies.push(copy(&self.group, &self.last_known.config, node(name), state.clone()));
        }
        self
    }

    /// The copy that reported last is the source.
    fn feeding(mut self, joiner: &str, state: ResyncState) -> Fixture {
        self.copies.last_mut().unwrap().resyncs.push(ResyncStatus {
            zero_bytes: 0,
            fills_link: false,
            rewritten_bytes: 0,
            joiner: node(joiner),
            state,
            remaining_bytes: 30,
            copied_bytes: 4,
        });
        self
    }

    fn witness_awaits(mut self, name: &str) -> Fixture {
        self.witness_status = Some(GroupStatus {
            group: self.group.id,
            config: self.last_known.config.clone(),
            waiting_for: vec![node(name)],
            heard: Vec::new(),
            slowness: None,
            promoted_images: Default::default(),
            watermarks: Vec::new(),
            tail_limits: Vec::new(),
            awaits_witness: false,
            is_unsure: false,
            at_risk: Exposure::default(),
        });
        self
    }

    fn with_health<T>(&self, question: impl FnOnce(&GroupHealth) -> T) -> T {
        let entry = |name: &str| {
            let id = node(name);
            NodeEntry {
                id,
                name: name.into(),
                site: site(id),
                address: String::new(),
                rack: None,
                host: None,
            }
        };
        question(&GroupHealth {
            fleet: &Fleet::new(NAMES.map(entry).into()),
            group: &self.group,
            last_known: Some(&self.last_known),
            copies: self.copies.iter().collect(),
            witness_status: self.witness_status.as_ref(),
            other_witnesses: Vec::new(),
            in_force: Version::NEWEST,
            missing: Vec::new(),
            diverged: Vec::new(),
            meter: None,
            just_served: self.just_served,
            now: Moment::ZERO,
        })
    }

    fn view(&self) -> GroupView {
        self.with_health(|health| health.view())
    }
}

#[test]
fn the_state_follows_from_members_and_fresh_reports() {
    let all = "a0 b0 a1 b1";
    let alone = || pair("a0").says("a0", Serving);
    let crossed = || fixture(1, 2, "a0 b1");
    let for_b0 = Waiting(Wait::Members(vec![node("b0")]));
    let paused = |members| Fixture { just_served: &[Site::A], ..pair(members) };
    let admitting = || paused("a0 b0").says("a0", Waiting(Wait::Witness));
    let for_witness = || pair("a0 b0").says("a0", Waiting(Wait::Witness));
    // The fixture, its state, the serving sites, the copies in sync, and who is waited for.
    #[rustfmt::skip]
    let table = [
        (pair("a0 b0").says("a0 b0", Serving),                InSync,      "a b", "a0 b0",    ""),
        (pair("a0 b0"),                                       Unavailable, "",    "",         "a0 b0"),
        (pair("a0 b0").says("a0", Serving),                   Degraded,    "a",   "a0",       ""),
        (pair("a0 b0").says("a0", for_b0),                    Unavailable, "",    "",         "b0"),
        (for_witness().says("b0", Waiting(Wait::Witness)),    Unavailable, "",    "",         "witness"),
        (for_witness().witness_awaits("b0"),                  Unavailable, "",    "",         "b0"),
        (pair("a0 b0").says("a0 b0", Out),                    Unavailable, "",    "",         "operator"),
        (alone(),                                             SingleSite,  "a",   "a0",       ""),
        (alone().says("b0", Serving),                         SingleSite,  "a",   "a0",       ""),
        (alone().feeding("b0", Away),                         SingleSite,  "a",   "a0",       ""),
        (alone().feeding("b0", Copying).says("b0", Out),      Resyncing,   "a",   "a0",       ""),
        (pair("a0").says("b0", Serving),                      Unavailable, "",    "",         "a0"),
        (pair("a0").says("a0", Waiting(Wait::Disk)),          Unavailable, "",    "",         "a0"),
        (pair("a0").says("a0", Waiting(Wait::Promotion)),     Unavailable, "",    "",         "operator"),
        (paused("a0").says("a0", Waiting(Wait::Witness)),     SingleSite,  "a",   "",         ""),
        (admitting().says("b0", Out),                         Degraded,    "a",   "",         ""),
        (admitting(),                                         Unavailable, "",    "",         "b0 witness"),
        (paused("a0").says("a0", Waiting(Wait::Disk)),        Unavailable, "",    "",         "a0"),
        (paused("b0").says("b0", Waiting(Wait::Witness)),     Unavailable, "",    "",         "witness"),
        (fixture(2, 1, all).says(all, Serving),                 InSync,      "a b", all,        ""),
        (fixture(2, 1, "a0 a1 b1").says(all, Serving),          Degraded,    "a b", "a1 a0 b1", ""),
        (fixture(2, 1, "b0 b1").says("b0 b1", Serving),         SingleSite,  "b",   "b0 b1",    ""),
        (fixture(1, 2, "a0 a1").says("a0 a1", Serving),         SingleSite,  "a",   "a0 a1",    ""),
        (crossed().says("a0 b1", Serving),                    SingleSite,  "a b", "a0 b1",    ""),
        (crossed().says("a0 b1", Serving).feeding("a1", Copying), Resyncing, "a b", "a0 b1",  ""),
        (crossed().says("a0 b1", Waiting(Wait::OtherSite)),   Unavailable, "",    "",         "link"),
        (fixture(1, 2, "a0 a1 b1").says("a0 a1 b1", Serving),   SingleSite,  "a",   "a0 a1 b1", ""),
        (fixture(1, 2, all).says("a0 b0", Serving).says("a1 b1", Out), Unavailable, "a b", "a0 b0", "operator"),
        (fixture(1, 2, "a0 a1").says("a0", Serving),            Unavailable, "a",   "a0",       "a1"),
    ];
    for (row, (fixture, state, sites, in_sync, waiting_for)) in table.into_iter().enumerate() {
        let view = fixture.view();
        let serving: Vec<_> = view.serving_sites.iter().map(Site::to_string).collect();
        assert_eq!((view.state, serving.join(" ").as_str()), (state, sites), "row {row}");
        for copy in &view.copies {
            assert_eq!(copy.in_sync, in_sync.contains(&copy.node), "row {row}: {copy:?}");
        }
        assert_eq!(view.waiting_for.join(" "), waiting_for, "row {row}");
        assert_eq!(view.resync.is_some(), state == Resyncing, "row {row}");
        assert_eq!(view.reason.is_none(), state == InSync, "row {row}");
        assert_eq!(
            fixture.with_health(|health| health.is_fully_in_sync()),
            state == InSync,
            "row {row}"
        );
    }
}

#[test]
fn an_unavailable_group_names_the_volumes_that_are_still_served() {
    let mut fixture = fixture(1, 2, "a0 a1");
    for (name, shard) in [("served", 0), ("stopped", 1)] {
        fixture.group.add_volume(name.parse().unwrap(), ShardIndex(shard), 512);
    }
    assert_eq!(fixture.view().served_volumes, Some(Vec::new()));

    let fixture = fixture.says("a0", Serving);
    let view = fixture.view();
    assert_eq!((view.state, &view.serving_sites[..]), (Unavailable, &[Site::A][..]));
    assert_eq!(view.served_volumes, Some(vec!["served".parse().unwrap()]));
    assert!(view.reason.unwrap().starts_with("1 of 2 volumes still served: served;"));

    assert_eq!(fixture.says("a1", Serving).view().served_volumes, None);
}

#[test]
fn a_group_is_not_whole_until_each_copy_has_the_full_configuration() {
    let mut fixture = pair("a0 b0").says("a0 b0", Serving);
    fixture.copies[0].config = Some(pair("a0").last_known.config);
    assert!(!fixture.with_health(|health| health.is_fully_in_sync()));
}

#[test]
fn resync_is_summed_over_the_shards() {
    let short = SpaceShortage { node: "b1".into(), needed_bytes: 30, free_bytes: 7 };
    for (first, second, state, short_of_space) in [
        (Copying, Away, ResyncPhase::Copying, vec![]),
        (Queued, Copying, ResyncPhase::Copying, vec![]),
        (Queued, Queued, ResyncPhase::Queued, vec![]),
        (Paused, Away, ResyncPhase::Paused, vec![]),
        (Copying, NoRoom { needed: 30, free: 7 }, ResyncPhase::NoRoom, vec![short]),
    ] {
        let fixture = fixture(1, 2, "a0 a1").says("a0", Serving).feeding("b0", first);
        let resync = fixture.says("a1", Serving).feeding("b1", second).view().resync.unwrap();
        assert_eq!((resync.remaining_bytes, resync.copied_bytes, resync.to_site), (60, 8, Site::B));
        assert_eq!((resync.state, resync.short_of_space), (state, short_of_space));
    }
}

#[test]
fn the_room_to_free_is_that_of_all_the_lanes_of_a_node_once_all_are_compared() {
    let lane = NoRoom { needed: 30, free: 40 };
    let short = SpaceShortage { node: "b0".into(), needed_bytes: 60, free_bytes: 40 };
    for (last, state, short_of_space) in [
        (Queued, ResyncPhase::NoRoom, vec![short]),
        (ResyncState::Comparing, ResyncPhase::Comparing, vec![]),
    ] {
        let fixture = pair("a0").says("a0", Serving);
        let mut fixture =
            [lane, lane, last].into_iter().fold(fixture, |it, state| it.feeding("b0", state));
        for (lane, resync) in (0..).zip(&mut fixture.copies[0].resyncs) {
            resync.joiner = resync.joiner.with_lane(Lane(lane));
            let shard = ShardIndex(lane.into());
            fixture.group.placements.extend((lane > 0).then_some(Placement {
                shard,
                site: Site::B,
                node: resync.joiner,
            }));
        }
        let resync = fixture.with_health(|health| health.resync()).unwrap();
        assert_eq!((resync.state, resync.short_of_space), (state, short_of_space));
    }
}

#[test]
fn only_writes_that_one_site_holds_are_at_risk() {
    for (members, writes, shown) in [("a0", 0, false), ("a0", 1, true), ("a0 b0", 1, false)] {
        let mut fixture = pair(members).says(members, Serving);
        fixture.last_known.see_counts(Exposure { writes, bytes: 512 });
        assert_eq!(fixture.view().at_risk.is_some(), shown, "{members}, {writes}");
    }
}

#[test]
fn a_survivor_that_dies_before_it_has_counted_leaves_its_window() {
    let at_risk = pair("a0").says("b0", Out).view().at_risk.unwrap();
    assert_eq!((at_risk.site, at_risk.writes), (Some(Site::A), 0));
    assert_eq!(pair("a0 b0").view().at_risk, None);
}

#[test]
fn counts_last_as_long_as_their_exposure() {
    type Change = fn(&mut Config);
    let changes: [(&str, Change, u64); 5] = [
        ("the same members again", |_| (), 7),
        ("a later split", |config| config.exposed.clear(), 0),
        ("the survivor's own promotion", |config| config.id.timeline.promotions += 1, 7),
        (
            "the other site's promotion",
            |config| config.members = pair("b0").last_known.config.members.clone(),
            0,
        ),
        (
            "an admission",
            |config| config.members = pair("a0 b0").last_known.config.members.clone(),
            0,
        ),
    ];
    for (what, change, writes) in changes {
        let mut last_known = pair("a0").last_known;
        last_known.see_counts(Exposure { writes: 7, bytes: 512 });
        last_known.see_counts(Exposure { writes: 2, bytes: 512 });
        let (older, mut next) = (last_known.config.clone(), last_known.config.clone());
        next.id.epoch += 1;
        change(&mut next);
        next.note_exposure(Default::default());
        last_known.see_config(&next);
        last_known.see_config(&older);
        assert_eq!((last_known.at_risk.writes, last_known.config), (writes, next), "{what}");
    }
}

#[test]
fn a_site_is_held_until_its_loss_is_acknowledged() {
    for (resume, acknowledged, held) in [
        (ResumeMode::Auto, 0, false),
        (ResumeMode::Manual, 1, true),
        (ResumeMode::Manual, 2, false),
    ] {
        let mut fixture = pair("a0 b0").says("a0 b0", Serving);
        fixture.last_known.config.last_unclean_exit = [0, 2];
        (fixture.group.options.resume, fixture.group.acknowledged) = (resume, [0, acknowledged]);
        let view = fixture.view();
        assert_eq!(view.state, InSync);
        assert_eq!(view.held_sites.contains(&Site::B), held);
        assert_eq!(view.serving_sites.contains(&Site::B), !held);
    }
}

#[test]
fn a_site_whose_hosts_use_the_copies_of_a_held_site_serves() {
    use twinsite_protocol::types::layout::WhenStale::{Forward, Refuse};

    for (when_stale, has_link, serves) in
        [(Forward, true, true), (Forward, false, false), (Refuse, true, false)]
    {
        let mut fixture = pair("a0").says("a0", Serving).says("b0", Out);
        fixture.last_known.config.last_unclean_exit = [1, 0];
        (fixture.group.options.resume, fixture.group.options.when_stale) =
            (ResumeMode::Manual, when_stale);
        fixture.copies[0].within_reach.extend(has_link.then(|| node("b0")));
        let view = fixture.view();
        assert_eq!(view.serving_sites, Vec::from_iter(serves.then_some(Site::B)));
        assert!(!view.is_wholly_served_at(Site::B));
    }
}

#[test]
fn an_image_of_unknown_age_is_shown_with_the_time_when_its_copy_last_left() {
    use twinsite_protocol::types::config::RemovedReplica;
    use twinsite_protocol::types::status::{ImageAge, PromotedImage};

    let (mut fixture, admission) = (pair("a0"), pair("a0 b0").last_known.config);
    let (at, log_point) =
        (twinsite_protocol::types::time::WallTime(86_400_000), Default::default());
    let (omitted, passed_over, deposed) = Default::default();
    let mut split = fixture.last_known.config.clone();
    split.removed_replicas.push(RemovedReplica {
        node: node("b0"),
        at,
        log_point,
        omitted,
        passed_over,
        deposed,
    });
    // The copy gives up an admission that then becomes active, and that forgets when it had left.
    for (epoch, mut config) in (1..).zip([split, admission]) {
        config.id.epoch = epoch;
        fixture.last_known.see_config(&config);
    }
    let mut fixture = fixture.says("b0", Out).witness_awaits("a0");
    let image = PromotedImage { placement: fixture.copies[0].placement, age: ImageAge::Unknown };
    fixture.witness_status.as_mut().unwrap().promoted_images[Site::B.index()] = vec![image];
    let reason = fixture.view().reason.unwrap();
    assert!(reason.contains("its copy last left the group at 1970-01-02T00:00:00"), "{reason}");
}

#[test]
fn a_copy_that_lacks_blocks_serves_but_is_not_in_sync() {
    for completeness in [Completeness::Unscrubbed, Completeness::Repairing] {
        let mut fixture = pair("a0 b0").says("a0 b0", Serving);
        fixture.copies[1].completeness = completeness;
        let view = fixture.view();
        assert_eq!((view.state, &view.serving_sites[..]), (Degraded, &Site::BOTH[..]));
        assert_eq!(Vec::from_iter(view.copies.iter().map(|copy| copy.in_sync)), [true, false]);
        assert_eq!(Site::BOTH.map(|site| view.lacks_blocks_at(site)), [false, true]);
        assert!(!fixture.with_health(|health| health.is_fully_in_sync()));
    }
}

#[test]
fn a_backup_is_advised_only_once_every_copy_has_been_asked() {
    for (members, advice) in [("a0", "do not restore them"), ("a0 b0", "; restore them")] {
        let mut fixture = pair(members).says(members, Serving);
        (fixture.copies[0].lost_blocks, fixture.copies[0].scrub) = (3, Some(Default::default()));
        let warnings = fixture.view().warnings;
        assert!(warnings.len() == 1 && warnings[0].contains(advice), "{warnings:?}");
    }
}

#[test]
fn a_witness_is_ready_only_if_it_hears_every_copy_in_service_and_can_save() {
    let is_ready = |heard: &[&str], slowness| {
        let mut fixture = pair("a0 b0").says("a0 b0", Serving).witness_awaits("a0");
        let status = fixture.witness_status.as_mut().unwrap();
        status.waiting_for.clear();
        (status.heard, status.slowness) = (heard.iter().map(|it| node(it)).collect(), slowness);
        fixture.view().witness_ready
    };
    assert!(is_ready(&["a0", "b0"], None));
    assert!(!is_ready(&["a0"], None));
    assert!(!is_ready(&["a0", "b0"], Some(Slowness::Disk)));
    assert!(!is_ready(&["a0", "b0"], Some(Slowness::Path)));
}

#[test]
fn a_copy_is_called_cut_off_only_if_its_source_cannot_reach_it() {
    use twinsite_api::admin::Condition;
    let mut fixture = pair("a0").says("b0", Out).says("a0", Serving).feeding("b0", Away);
    assert_eq!(fixture.view().copies[1].condition, Condition::CutOff);
    fixture.copies[1].within_reach.push(node("b0"));
    assert_eq!(fixture.view().copies[1].condition, Condition::Behind);
    fixture.copies[0].slowness = Some(Slowness::Disk);
    assert_eq!(fixture.view().copies[1].condition, Condition::SlowDisk);
}

#[test]
fn reported_fences_reach_the_nodes_without_being_saved() {
    use twinsite_api::sync::wire::{
        Call, Changes, LaneReport, NodeOrder, NodeReport, Report, RunId, Stamp,
    };
    use twinsite_protocol::types::fence::{Access, FenceStatus};

    use crate::catalog::Record;
    use crate::state::{Nodes, Role};

    let Fixture { mut group, mut copies, .. } = pair("a0").says("a0", ReplicaState::Serving);
    let volume = group.add_volume("v".parse().unwrap(), ShardIndex(0), 4096).spec.id;
    let mut fence = FenceStatus::default();
    fence.policy.access = fence.policy.access.changed_to(Access::Exclusive);
    (copies[0].key, copies[0].fences) = (group.key, vec![(volume, fence.clone())]);
    let (id, survivor) = (group.id, node("a0"));
    let (name, address) = ("a0".to_owned(), String::new());
    let entry = NodeEntry { id: survivor, name, site: Site::A, address, rack: None, host: None };
    let mut state = State::new(vec![entry], vec![Record::Group(group)]);
    let body = NodeReport {
        lanes: vec![LaneReport {
            copies: Changes { changed: copies, gone: Vec::new() },
            diverged: Changes { changed: Vec::new(), gone: Vec::new() },
            traffic: Default::default(),
            usage: Default::default(),
        }],
        disk: None,
    };
    let gathered_after = Stamp { manager: state.run, elapsed: Moment::from_millis(1) };
    let call = Call {
        id: survivor,
        run: RunId(1),
        applied: None,
        report: Some(Report { gathered_after, full: true, body }),
        metrics: None,
        certificate_expires: std::time::SystemTime::UNIX_EPOCH,
        removals: Default::default(),
    };
    Nodes::hear(&mut state, call).unwrap();

    assert!(state.send_unsaved_fences(id));
    let (orders, _) = Nodes::orders(&state, node("b0"), 0);
    let Some((_, NodeOrder::Layout(layout))) = orders.last() else { panic!("{orders:?}") };
    assert_eq!((layout.revision, &layout.fences), (1, &vec![(volume, fence.policy)]));
}

#[test]
fn a_witness_whose_report_predates_an_admission_is_ready() {
    let mut group = pair("a0 b0").says("a0 b0", Serving).witness_awaits("a0");
    let witness = group.witness_status.as_mut().unwrap();
    (witness.waiting_for, witness.heard) = (Vec::new(), vec![node("a0")]);
    assert!(!group.view().witness_ready);
    group.witness_status.as_mut().unwrap().config.members.pop();
    assert!(group.view().witness_ready);
}

#[test]
fn a_pause_is_told_from_a_missing_copy() {
    let only_pauses = |group: Fixture| group.with_health(|health| health.only_pauses());
    let beside_a = || pair("a0 b0").says("a0", Serving);
    assert!(only_pauses(beside_a().says("b0", Waiting(Wait::Witness))));
    assert!(!only_pauses(beside_a()));
    assert!(!only_pauses(beside_a().says("b0", Waiting(Wait::Disk))));
    assert!(!only_pauses(beside_a().says("b0", Out)));
}
