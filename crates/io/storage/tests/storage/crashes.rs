//! Journal, store, checkpoint and recovery together, against the model, with crashes everywhere.

use proptest::collection::vec;
use proptest::prelude::*;
use twinsite_cipher::{Key, MasterKeys};
use twinsite_storage::{DiskError, FileKind, OpenError, SimDisk};

use crate::model::{Model, Op, any_op};
use crate::rig::{GEOMETRY, Rig, rng};

#[derive(Clone, Debug)]
enum Step {
    Append { op: Op, lazy: bool },
    WriteBatch,
    Apply,
    Tidy,
    WantCheckpoint,
    AdvanceCheckpoint,
    Settle,
    FillDisk,
    FailSync,
}

#[derive(Clone, Debug)]
struct Crash {
    /// The disk operations before the crash, and before each crash of the recovery after it.
    after: u64,
    in_recovery: Vec<u64>,
    seed: u64,
}

fn any_steps(max: usize) -> impl Strategy<Value = Vec<Step>> {
    let step = prop_oneof![
        60 => (any_op(), prop::bool::weighted(0.2)).prop_map(|(op, lazy)| Step::Append { op, lazy }),
        24 => Just(Step::WriteBatch),
        30 => Just(Step::Apply),
        30 => Just(Step::Tidy),
        6 => Just(Step::WantCheckpoint),
        30 => Just(Step::AdvanceCheckpoint),
        6 => Just(Step::Settle),
        3 => Just(Step::FillDisk),
        1 => Just(Step::FailSync),
    ];
    vec(step, 0..max)
}

fn any_crash() -> impl Strategy<Value = Crash> {
    (0..600u64, vec(0..120u64, 0..3), any::<u64>()).prop_map(|(after, in_recovery, seed)| Crash {
        after,
        in_recovery,
        seed,
    })
}

fn take(rig: &mut Rig, step: &Step) -> Result<(), DiskError> {
    match step {
        Step::Append { op, lazy } => rig.append(op.clone(), *lazy),
        Step::WriteBatch => rig.write_batch()?,
        Step::Apply => rig.apply(),
        Step::Tidy => rig.tidy()?,
        Step::WantCheckpoint => rig.journal.want_checkpoint(),
        Step::AdvanceCheckpoint => rig.advance_checkpoint()?,
        Step::Settle => rig.settle()?,
        Step::FillDisk => rig.disk.set_full(true),
        Step::FailSync => rig.disk.fail_next_sync(),
    }
    Ok(())
}

/// A kill or a power loss.
fn stop(disk: &mut SimDisk, random: &mut impl FnMut(u64) -> u64) {
    disk.revive();
    disk.set_full(false);
    if random(3) > 0 {
        disk.power_loss(random);
    }
}

fn restart(mut disk: SimDisk, crash: &Crash, masters: Option<&MasterKeys>) -> Rig {
    let mut random = rng(crash.seed);
    stop(&mut disk, &mut random);
    for operations in &crash.in_recovery {
        disk.fail_after(*operations);
        let outcome = Rig::recover_with(&mut disk, GEOMETRY, masters).map(drop);
        assert!(matches!(outcome, Ok(()) | Err(OpenError::Disk(_))), "{outcome:?}");
        stop(&mut disk, &mut random);
    }
    if random(2) == 0 {
        disk.rot(FileKind::Checkpoint, &mut random);
    }
    Rig::recover_with(&mut disk, GEOMETRY, masters).unwrap()
}

/// Runs `steps` until the crash, recovers, and checks what came back.
fn live_and_recover(mut old: Rig, steps: &[Step], crash: &Crash) -> Rig {
    old.disk.fail_after(crash.after);
    steps.iter().try_for_each(|step| take(&mut old, step)).ok();
    let new = restart(old.disk, crash, old.masters.as_ref());
    assert!(new.ops.len() >= old.durable, "a durable record was lost");
    assert!(old.ops.starts_with(&new.ops), "recovery did not give a prefix");

    // What recovery gave must also survive a power loss.
    let mut copy = new.disk.clone();
    copy.power_loss(rng(crash.seed));
    let mut copy = Rig::recover_with(&mut copy, GEOMETRY, new.masters.as_ref()).unwrap();
    assert_eq!(copy.ops, new.ops);
    assert_eq!(copy.image(), Model::of(&new.ops).image);
    new
}

/// What is staged shows only once it is admitted.
fn check_everything(mut rig: Rig) {
    assert_eq!(rig.image(), Model::of(&rig.ops).image);
    rig.run([Op::Admit { group: 0 }, Op::Admit { group: 1 }]);
    assert_eq!(rig.image(), Model::of(&rig.ops).image);
    rig.tidy_up();
    assert_eq!(rig.image(), Model::of(&rig.ops).image);
}

proptest! {
    #[test]
    fn crash_after_crash_keeps_a_prefix(lives in vec((any_steps(150), any_crash()), 1..6)) {
        let mut rig = Rig::new(GEOMETRY);
        for (steps, crash) in &lives {
            rig = live_and_recover(rig, steps, crash);
        }
        check_everything(rig);
    }

    /// Each life begins a rotation of the master key.
    #[test]
    fn crash_after_crash_keeps_a_prefix_of_an_encrypted_folder(
        lives in vec((any_steps(150), any_crash()), 1..6),
    ) {
        let masters = MasterKeys::new(Key::from_seed(0));
        let mut rig = Rig::recover_with(&mut SimDisk::new(), GEOMETRY, Some(&masters)).unwrap();
        for ((steps, crash), key) in lives.iter().zip((1..).map(Key::from_seed)) {
            let masters = rig.masters.as_mut().unwrap();
            masters.end_rotation();
            masters.begin_rotation(key);
            rig.store.set_master_key(key);
            rig = live_and_recover(rig, steps, crash);
        }
        check_everything(rig);
    }

    #[test]
    fn a_crash_at_every_operation_keeps_a_prefix(steps in any_steps(50), seed: u64) {
        let mut whole = Rig::new(GEOMETRY);
        let before = whole.disk.operations();
        steps.iter().try_for_each(|step| take(&mut whole, step)).ok();
        for after in 0..=whole.disk.operations() - before {
            let crash = Crash { after, in_recovery: Vec::new(), seed: seed ^ after };
            check_everything(live_and_recover(Rig::new(GEOMETRY), &steps, &crash));
        }
    }

    #[test]
    fn a_crash_at_every_operation_of_formatting_is_harmless(seed: u64) {
        for operations in 0..Rig::new(GEOMETRY).disk.operations() {
            let mut disk = SimDisk::new();
            disk.fail_after(operations);
            prop_assert!(Rig::recover(&mut disk, GEOMETRY).is_err());
            stop(&mut disk, &mut rng(seed ^ operations));
            prop_assert!(Rig::recover(&mut disk, GEOMETRY).unwrap().ops.is_empty());
        }
    }
}
