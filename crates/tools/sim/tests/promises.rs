//! Every promise holds in thousands of seeds, and the checks that say so can fail.

use std::ops::Range;

use twinsite_audit::cores::Cores;
use twinsite_sim::{Family, Lanes, Options, Summary};

const SEEDS: u64 = 3000;

/// `.config/nextest.toml` sets as many aside.
const CORES_MAX: usize = 8;

/// Takes its cores from the pool, so that it starves no lab.
fn sweep(seeds: Range<u64>, options: Options, failures_max: u64) -> Summary {
    let of_run = std::env::var("NEXTEST_TEST_THREADS").ok().and_then(|it| it.parse().ok());
    let cores = Cores::take(of_run.unwrap_or(CORES_MAX).min(CORES_MAX)).unwrap();
    twinsite_sim::sweep(seeds, options, cores.count(), failures_max)
}

fn only(family: Family) -> Options {
    Options { family, ..Options::default() }
}

const LANES: Lanes = Lanes { most: 8, whole_nodes: false, of_witness: None };

#[test]
fn every_promise_holds_at_a_witness_with_lanes() {
    let lanes = Lanes { most: 2, of_witness: 3.try_into().ok(), ..LANES };
    for family in [Family::Mixed, Family::WitnessStorms, Family::StoppedClocks] {
        let summary = sweep(0..SEEDS / 20, Options { lanes, ..only(family) }, 20);
        assert_eq!(summary.failed(), 0, "{family:?}: {summary}");
    }
}

#[test]
fn every_promise_holds_on_nodes_with_lanes() {
    let summary = sweep(0..SEEDS / 3, Options { lanes: LANES, ..Options::default() }, 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["fault OneLane", "fault BadFile", "rule promotion", "rule rearranged"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn a_group_on_lanes_does_all_that_is_demanded_of_one_without() {
    use Family::*;
    for family in
        [Availability, Counterexamples, Rollbacks, BadFiles, Slowness, StoppedClocks, Blips]
    {
        let summary = sweep(0..SEEDS / 20, Options { lanes: LANES, ..only(family) }, 20);
        assert_eq!(summary.failed(), 0, "{family:?}: {summary}");
    }
}

#[test]
fn snapshots_are_instants_and_survive_every_fault() {
    let two_lanes = Lanes { most: 2, ..LANES };
    for (family, lanes) in [
        (Family::Mixed, two_lanes),
        (Family::Decay, Lanes::default()),
        (Family::Rollbacks, Lanes::default()),
    ] {
        let summary = sweep(0..SEEDS / 10, Options { snapshots: true, lanes, ..only(family) }, 20);
        assert_eq!(summary.failed(), 0, "{family:?}: {summary}");
        for state in [
            "snapshot Taken",
            "record Step.Staging.Follow",
            "record Step.Staging.Release",
            "record Step.DirtyLog.CompareLevel",
        ] {
            assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
        }
    }
}

fn with_restores() -> Options {
    Options {
        snapshots: true,
        restores: true,
        lanes: Lanes { most: 2, ..LANES },
        ..only(Family::Mixed)
    }
}

#[test]
fn rollbacks_and_clones_survive_every_fault() {
    let summary = sweep(0..SEEDS / 10, with_restores(), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["snapshot RolledBack", "snapshot Cloned"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn what_is_restored_in_a_split_outlives_the_loss_or_the_rot_of_the_survivor() {
    for lanes in [Lanes::default(), Lanes { most: 2, ..LANES }] {
        let summary = sweep(0..SEEDS / 20, Options { lanes, ..only(Family::Restores) }, 20);
        assert_eq!(summary.failed(), 0, "{summary}");
        for state in ["promotion OriginExamined", "rule crossed", "copy Repaired"] {
            assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
        }
    }
}

#[test]
fn every_promise_holds_through_an_upgrade() {
    let summary = sweep(0..SEEDS / 10, Options { upgrade: true, ..Options::default() }, 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["upgrade WentBack", "upgrade Unheard", "upgrade Heard", "rule promotion"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn every_promise_holds_while_starved_processes_are_patient() {
    let summary = sweep(0..SEEDS / 20, Options { starved: true, ..Options::default() }, 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    assert!(summary.reach.seeds("process Starved") > 0, "{}", summary.reach);
}

#[test]
fn a_sibling_that_records_gives_up_no_more_than_it_says() {
    for family in [Family::Availability, Family::WitnessStorms] {
        let summary = sweep(0..SEEDS / 20, Options { record_at_sibling: true, ..only(family) }, 20);
        assert_eq!(summary.failed(), 0, "{family:?}: {summary}");
    }
}

#[test]
fn every_promise_holds() {
    // Other families take 15% of these seeds, which leaves about `SEEDS` with random deployments.
    let summary = sweep(0..SEEDS * 100 / 85, Options::default(), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in [
        "rule preference",
        "rule silence",
        "rule unfit",
        "rule admission",
        "rule promotion",
        "rule handover",
        "rule rearranged",
        "rule new-shard",
        "record DropReplica",
        "record DeleteGroup",
        "record Step.DirtyLog.Unsent",
        "record Step.Staging.Delete",
        "answer NoSpace",
        "fate BadFile",
        "fate RolledBack",
        "fate RottenJournal",
        "promotion Examined",
        "promotion LeftEarly",
        "fault CandidateRolledBack",
        "fence Detachment",
        "fence Takeover",
        "fence Reconnection",
        "fence KeptByLayout",
        "fence Claim",
        "fence Promotion",
        "answer Fenced.Outrun",
        "answer Fenced.OldPath",
        "answer Fenced.NeedsGrant",
        "host Migration",
        "copy ResyncComparing",
        "copy Repaired",
        "disk Checkpoint",
        "disk CrashInsideStep",
        "disk DirtyMapFilesInRecovery",
        "disk EncryptedRecovery",
        "disk JournalDamaged",
        "disk Stalled",
        "fault BadFile",
        "fault BadRedundantFile",
        "disk ReadFailed",
        "disk ReadFailedInRecovery",
        "file RolledBack",
        "file Lost",
        "file Truncated",
        "file DroppedWrite",
        "file MisplacedWrite",
        "net Receiving",
    ] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn resync_spreads_no_rot_and_ends_despite_it() {
    let summary = sweep(0..SEEDS / 3, only(Family::Decay), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["copy Repaired", "admission WithLostSectors"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn a_bad_file_never_gives_a_wrong_answer() {
    let options = only(Family::BadFiles);
    let summary = sweep(0..SEEDS / 3, options, 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["copy Repaired", "disk JournalDamaged"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn a_blip_between_two_nodes_splits_nothing() {
    let summary = sweep(0..SEEDS / 3, only(Family::Blips), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    assert!(summary.reach.seeds("fault Blip") > 0, "{}", summary.reach);
}

#[test]
fn two_ordinary_faults_cost_only_a_stall() {
    let summary = sweep(0..SEEDS / 6, only(Family::Availability), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["rule crossed", "script NodeDiskReplaced"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn the_rest_go_on_without_a_path_or_disk_that_does_too_little() {
    let summary = sweep(0..SEEDS / 12, only(Family::Slowness), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
}

#[test]
fn an_omitted_member_never_causes_a_wrong_answer() {
    let summary = sweep(0..SEEDS / 6, only(Family::Counterexamples), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["record Step.Omit", "record Step.PromiseView", "script NodeDiskReplaced"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn crossed_shards_never_give_a_wrong_answer() {
    let summary = sweep(0..SEEDS / 6, only(Family::CrossedShards), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["rule crossed", "promotion Crossed", "promotion StartedEmpty"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn a_write_that_its_host_has_left_does_not_land_on_those_of_a_new_connection() {
    let summary = sweep(0..SEEDS / 10, only(Family::Failovers), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    assert!(summary.reach.seeds("host Gone") > 0, "{}", summary.reach);
}

#[test]
fn a_write_on_a_path_that_its_host_has_given_up_lands_on_no_later_one() {
    let summary = sweep(0..SEEDS / 10, only(Family::Paths), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in
        ["host Retried", "host KeyReported", "answer Bounced", "write Beneath", "fence Promotion"]
    {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
    let summary = sweep(0..SEEDS / 30, Options { family: Family::Paths, ..with_restores() }, 20);
    assert_eq!(summary.failed(), 0, "{summary}");
}

#[test]
fn every_promise_holds_for_groups_that_are_born_at_one_site() {
    for lanes in [Lanes::default(), LANES] {
        let summary = sweep(0..SEEDS / 20, Options { lanes, ..only(Family::Births) }, 20);
        assert_eq!(summary.failed(), 0, "{summary}");
    }
}

#[test]
fn no_process_takes_a_locked_volume() {
    let summary = sweep(0..SEEDS / 12, only(Family::Locks), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    let summary = sweep(0..SEEDS / 30, Options { family: Family::Locks, ..with_restores() }, 20);
    assert_eq!(summary.failed(), 0, "{summary}");
}

#[test]
fn blocks_that_both_sites_rewrite_keep_their_order() {
    let summary = sweep(0..SEEDS / 6, only(Family::HotBlocks), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in ["write Beneath", "write Overtaken", "write Uncovered", "write CoverDenied"] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn a_write_that_a_limit_has_held_up_never_lands_late() {
    let summary = sweep(0..SEEDS / 12, Options { limits: true, ..only(Family::Failovers) }, 20);
    assert_eq!(summary.failed(), 0, "{summary}");
}

#[test]
fn local_reads_are_fresh_while_the_gateways_clocks_run() {
    let options = |family| Options { local_reads: true, ..only(family) };
    for family in [Family::Mixed, Family::StoppedClocks, Family::CrossedShards] {
        let summary = sweep(0..SEEDS / 12, options(family), 20);
        assert_eq!(summary.failed(), 0, "{family:?}: {summary}");
    }
    let bug = Some(twinsite_protocol::mutants::Mutant::IgnoreGatewaysClock);
    let summary = sweep(0..SEEDS, Options { bug, ..options(Family::StoppedClocks) }, 1);
    assert!(summary.failed() > 0 || !cfg!(debug_assertions), "{summary}");
}

#[test]
fn a_stopped_clock_gives_no_stale_answer() {
    let summary = sweep(0..SEEDS / 6, only(Family::StoppedClocks), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    assert!(summary.reach.seeds("fault StoppedClock") > 0, "{}", summary.reach);
}

#[test]
fn a_disk_that_goes_back_is_noticed_even_if_the_witness_has_forgotten() {
    let summary = sweep(0..SEEDS / 3, only(Family::Rollbacks), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
    for state in [
        "fault ShortRollback",
        "fault LastBatchRot",
        "fault SurvivorRotten",
        "fault NodeAndWitnessDisks",
        "fault SurvivorAndWitnessDisks",
        "disk Diverged",
    ] {
        assert!(summary.reach.seeds(state) > 0, "no seed reached {state}\n{}", summary.reach);
    }
}

#[test]
fn a_storm_leaves_nothing_behind_that_makes_a_later_fault_worse() {
    let summary = sweep(0..SEEDS / 15, only(Family::Aftershocks), 20);
    assert_eq!(summary.failed(), 0, "{summary}");
}

/// Panics with the kind of failure if a seed has it once the known issues are not excused.
fn expect_no_failure(family: Family, kind: &str) {
    const BATCH: u64 = 50;
    for first in (0..SEEDS).step_by(BATCH as usize) {
        let options = Options { strict: true, ..only(family) };
        let summary = sweep(first..first + BATCH, options, u64::MAX);
        assert!(!summary.failures.contains_key(kind), "{summary}");
    }
}

#[test]
#[should_panic = "yet the group is down"]
fn known_issue_a_survivor_that_restarts_waits_for_every_recorder() {
    expect_no_failure(
        Family::Aftershocks,
        "P9 a witness hears every member, yet the group is down",
    );
}

#[cfg(debug_assertions)]
#[test]
fn every_deliberate_bug_is_caught() {
    use twinsite_protocol::mutants::Mutant;

    /// The search stops at the first failure, which for most bugs is among the first seeds.
    const SEEDS_MAX: u64 = 20_000;

    let is_caught = |bug: &Mutant| {
        let family = match bug {
            Mutant::SealInDoubt | Mutant::DropRepairs => Family::Decay,
            Mutant::PredictableSalt | Mutant::LinearChecksum | Mutant::SkipRescrub => {
                Family::BadFiles
            }
            Mutant::LoneSurvivorOfFour
            | Mutant::StandbySkipsMember
            | Mutant::PromoteOmitted
            | Mutant::PromoteResigned
            | Mutant::CommitUnrecorded
            | Mutant::UseUnlistedRecorder
            | Mutant::HearOneWitness
            | Mutant::VouchForOtherWitness
            | Mutant::TrustLoneDisk
            | Mutant::TrustSibling
            | Mutant::OmitWithoutConsent
            | Mutant::OmitWithoutLeaseWait
            | Mutant::ReuseViewNumber
            | Mutant::KeepOmitted
            | Mutant::TrustOmitted => Family::Counterexamples,
            Mutant::ServeCrossedInSplit
            | Mutant::ServeCrossedAfterPromotion
            | Mutant::WriteCrossedOnLease
            | Mutant::WriteWithComplements
            | Mutant::AdmitPartOfSite => Family::CrossedShards,
            Mutant::KeepLateWrites | Mutant::ExpireByClockAlone => Family::StoppedClocks,
            Mutant::EchoIsYes
            | Mutant::IgnoreVoidCover
            | Mutant::NoteOnlyLoggedWrites
            | Mutant::PassWaitingWrites => Family::HotBlocks,
            Mutant::LockOnlyByWriting
            | Mutant::HandOverEarly
            | Mutant::TakeAfterStaleRead
            | Mutant::ReviveAttachment => Family::Locks,
            Mutant::IgnoreStamp => Family::Failovers,
            Mutant::IgnoreMark
            | Mutant::SendUnasked
            | Mutant::MarkOnArrival
            | Mutant::RenewMark
            | Mutant::MarkUncommitted
            | Mutant::ReviveHost
            | Mutant::DoubtWinner
            | Mutant::IgnoreHostsSite => Family::Paths,
            Mutant::InventCut => Family::Births,
            Mutant::OutlivePromotion => Family::LostTakeovers,
            Mutant::IgnoreDeficit => Family::Slowness,
            Mutant::DiscardDiverged
            | Mutant::ForgetDeposed
            | Mutant::IgnorePreview
            | Mutant::IgnoreRecall
            | Mutant::SkipRecallWait
            | Mutant::IgnoreJournalEnd => Family::Rollbacks,
            Mutant::DeleteClonesOrigin
            | Mutant::DeleteRollbacksTarget
            | Mutant::RollBackWithComplements
            | Mutant::SearchOnlyVolumes
            | Mutant::ForgetSectorsAtSnapshot => Family::Restores,
            Mutant::StayDeposed => Family::Availability,
            _ => Family::Mixed,
        };
        let lanes = match bug {
            Mutant::RemoveLaneAlone | Mutant::AdmitLaneAlone | Mutant::TrustLaneAlone => LANES,
            _ => Lanes::default(),
        };
        let sound = match bug {
            Mutant::TakeWithoutHold
            | Mutant::TakeAfterHold
            | Mutant::IdFromOrder
            | Mutant::ResyncOnlyVolumes
            | Mutant::ForgetDeletedLayer
            | Mutant::ResyncAcrossSnapshot
            | Mutant::ScrubOnlyVolumes => {
                Options { snapshots: true, lanes: Lanes { most: 2, ..LANES }, ..only(family) }
            }
            Mutant::RollBackAlone
            | Mutant::ServeWhilePrepared
            | Mutant::KeepDateAfterWrite
            | Mutant::OutliveRollback
            | Mutant::EndOnAbort
            | Mutant::ResyncMissesRollback
            | Mutant::ResyncMissesClone
            | Mutant::ResyncMissesOrphan => with_restores(),
            _ => Options { lanes, upgrade: *bug == Mutant::SwitchUnasked, ..only(family) },
        };
        let summary = sweep(0..SEEDS_MAX, Options { bug: Some(*bug), ..sound }, 1);
        println!("{bug:?}: {summary}");
        // It counts only if the same seed passes without the bug.
        let mut seeds = summary.failures.values().flat_map(|seeds| seeds.keys());
        seeds.any(|seed| twinsite_sim::run(*seed, sound).violation.is_none())
    };
    let missed: Vec<Mutant> = Mutant::ALL.iter().copied().filter(|bug| !is_caught(bug)).collect();
    assert!(missed.is_empty(), "no checker caught {missed:?}");
}
