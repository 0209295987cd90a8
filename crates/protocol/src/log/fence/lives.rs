//! Takes one disk through every sequence of what libvirt does with a guest, against the real log.
//!
//! The model knows which process is the running guest. After each step that guest must be able to write,
//! and no other may: not its former selves, their saved memory, another guest or a tool.

use self::Op::*;
use super::tests::{Process, Shard};
use crate::log::Entry;
use crate::types::fence::{Access, ClaimKind, Ending, GuestId, Plug as Plugging, RunId};
use crate::types::ids::GatewayId;
use crate::types::version::Version;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Op {
    /// The hook starts it at the other site. Its former self is left frozen.
    Start,
    /// A guest that the hook has started is given the disk.
    Plug,
    /// The same at the other site, while its former self is left frozen.
    StartAndPlug,
    /// The disk is unplugged, and plugged in again.
    Replug,
    /// A restore that fails after it has claimed the disk.
    FailRestore,
    /// A guest has been started under version 19.
    Upgrade,
    Write,
    /// Its connection breaks, and it makes a new one.
    Reconnect,
    BeginMigration,
    Complete,
    Cancel,
    /// The destination freezes, or its machine dies. The source is resumed.
    Abandon,
    /// Its memory is saved, and it ends.
    Save,
    Restore,
}

const BEGINNINGS: [Op; 3] = [Start, Plug, Upgrade];
const STEPS: [Op; 12] = [
    Start,
    StartAndPlug,
    Replug,
    FailRestore,
    Write,
    Reconnect,
    BeginMigration,
    Complete,
    Cancel,
    Abandon,
    Save,
    Restore,
];
const DEPTH: usize = 6;

const OURS: GuestId = GuestId(1);
const ANOTHER: GuestId = GuestId(2);
const RESTORE: ClaimKind = ClaimKind::Restore { saved_here: Some(true) };

#[derive(Clone)]
struct World {
    shard: Shard,
    gateways: u64,
    guest: Option<Process>,
    destination: Option<Process>,
    /// Those that must never write again.
    replaced: Vec<Process>,
    /// The destination of the last migration, if that has been abandoned.
    abandoned: Option<Process>,
    /// The run that was saved last, if nobody has run since.
    saved: Option<Process>,
    /// Those whose memory has missed a write, and those whose memory will miss the next.
    stale: Vec<Process>,
    superseded: Vec<Process>,
}

impl World {
    fn elsewhere(&mut self) -> GatewayId {
        self.gateways += 1;
        GatewayId(self.gateways)
    }

    /// Returns nothing if the step is not possible now.
    fn after(mut self, op: Op) -> Option<Result<World, String>> {
        let elsewhere = self.elsewhere();
        let shard = &mut self.shard;
        let refused = |what: &str| Some(Err(format!("{what} is refused")));
        match op {
            Start | StartAndPlug => {
                let plug = Plugging { run: Some(RunId(u64::MAX - elsewhere.0)), is_latest: true };
                let started = match op {
                    Start => Process::claim(shard, elsewhere, ClaimKind::Start, OURS, self.guest),
                    _ => Ok(Process::plug_into(shard, elsewhere, OURS, plug)),
                };
                let Ok(guest) = started else { return refused("a start") };
                let old =
                    [self.guest.replace(guest), self.destination.take(), self.abandoned.take()];
                self.replaced.extend(old.into_iter().flatten());
                self.superseded.extend(self.saved.take());
            }
            Plug => self.guest = Some(Process::plug(shard, elsewhere, OURS)),
            Replug if self.destination.is_some() => return None,
            Replug => {
                self.guest.as_mut()?.replug(shard);
                self.replaced.extend(self.abandoned.take());
            }
            FailRestore => {
                let image = self.saved?;
                let restored = image.successor(elsewhere).acquire(shard, RESTORE, None);
                let Ok(guest) = restored else { return refused("a restore") };
                guest.end(shard, Ending::Stopped);
            }
            Upgrade => {
                *shard = Shard::of_version_19(Access::Auto);
                let mut guest =
                    Process::claim(shard, elsewhere, ClaimKind::Start, OURS, None).ok()?;
                guest.write(shard, None).unwrap();
                shard.raise();
                guest.answer(shard);
                shard.commit(Entry::Version(Version::NEWEST)).unwrap();
                self.guest = Some(guest);
            }
            Write => {
                self.guest.as_mut()?.write(shard, None).expect("that has been checked");
                self.stale.append(&mut self.superseded);
            }
            Reconnect => {
                self.guest.as_mut()?.leave(shard);
                self.guest.as_mut()?.connect(shard);
            }
            BeginMigration if self.destination.is_some() => return None,
            BeginMigration => {
                let moved = self.guest?.successor(elsewhere);
                let claimed = moved.acquire(shard, ClaimKind::Handover, self.guest);
                let Ok(destination) = claimed else { return refused("a migration") };
                self.destination = Some(destination);
                self.replaced.extend(self.abandoned.take());
            }
            Complete => self.guest.replace(self.destination.take()?)?.leave(shard),
            Cancel => self.destination.take()?.end(shard, Ending::Stopped),
            Abandon => self.abandoned = Some(self.destination.take()?),
            Save if self.destination.is_some() => return None,
            Save => {
                self.saved = self.guest;
                self.guest.take()?.end(shard, Ending::SavedWithMark);
                self.replaced.extend(self.abandoned.take());
            }
            Restore => {
                let image = self.saved.take()?;
                let restored = image.successor(image.gateway).acquire(shard, RESTORE, None);
                let Ok(guest) = restored else { return refused("a restore") };
                self.guest = Some(guest);
                self.superseded.push(image);
            }
        }
        Some(self.check().map(|()| self))
    }

    fn check(&self) -> Result<(), String> {
        let shard = || self.shard.clone();
        let require =
            |holds: bool, otherwise: &str| holds.then_some(()).ok_or(otherwise.to_owned());
        // The guest's gateway may or may not be there to answer for it.
        let writes = |it: Process| {
            [None, self.guest]
                .into_iter()
                .any(|present| { it }.write(&mut shard(), present).is_ok())
        };
        let claims =
            |at, kind, guest| Process::claim(&mut shard(), at, kind, guest, self.guest).is_ok();
        require(!self.replaced.iter().copied().any(writes), "a replaced guest writes")?;
        let moves = |it: &Process, kind| {
            it.successor(it.gateway).acquire(&mut shard(), kind, self.guest).is_ok()
        };
        require(!self.stale.iter().any(|it| moves(it, RESTORE)), "stale memory is restored")?;
        let Some(mut guest) = self.guest else { return Ok(()) };
        let refused = &mut shard();
        self.stale
            .iter()
            .for_each(|it| _ = it.successor(GatewayId(0)).acquire(refused, RESTORE, None));
        let is_unlocked = Process::start(refused, GatewayId(0)).write(refused, None).is_ok();
        require(self.stale.is_empty() || !is_unlocked, "a refused restore unlocks the disk")?;
        require(guest.write(&mut shard(), None).is_ok(), "the guest cannot write")?;
        let early = self.destination.into_iter().chain(self.abandoned).any(writes);
        require(!early, "a destination writes beside its source")?;
        require(!claims(GatewayId(0), ClaimKind::Start, ANOTHER), "another guest is started")?;
        let strays: [fn(&mut Shard) -> Process; 2] =
            [|it| Process::start(it, GatewayId(0)), |it| Process::plug(it, GatewayId(0), ANOTHER)];
        let has_written = strays.into_iter().any(|start| {
            let shard = &mut shard();
            start(shard).write(shard, None).is_ok()
        });
        require(!has_written, "a stray process writes")
    }

    /// Returns the number of histories, or the first that fails.
    fn explore(&self, ops: &[Op], depth: usize) -> Result<usize, String> {
        let mut count = 1;
        for &op in ops.iter().filter(|_| depth > 0) {
            let Some(next) = self.clone().after(op) else { continue };
            let explored = next.and_then(|it| it.explore(&STEPS, depth - 1));
            count += explored.map_err(|rest| format!("{op:?}, {rest}"))?;
        }
        Ok(count)
    }
}

/// The shortest history that fails comes first.
fn explore() -> Result<usize, String> {
    let (gateways, guest, destination, replaced, abandoned, saved, stale, superseded) =
        Default::default();
    let shard = Shard::new(Access::Auto);
    let world = World {
        shard,
        gateways,
        guest,
        destination,
        replaced,
        abandoned,
        saved,
        stale,
        superseded,
    };
    (1..=DEPTH).try_fold(0, |_, depth| world.explore(&BEGINNINGS, depth))
}

#[test]
fn only_the_running_guest_writes_and_nothing_routine_stops_it() {
    println!("{} histories", explore().unwrap_or_else(|history| panic!("{history}")));
}

#[test]
#[cfg(debug_assertions)]
fn every_planted_bug_is_caught() {
    use crate::mutants::{Mutant, plant};
    for (bug, finding) in [
        (Mutant::IgnoreOwner, "another guest is started"),
        (Mutant::HandOverEarly, "a destination writes beside its source"),
        (Mutant::RestoreStaleMemory, "stale memory is restored"),
        (Mutant::LockOnlyByWriting, "another guest is started"),
    ] {
        plant(Some(bug));
        let history = explore().err().unwrap_or_default();
        assert!(history.ends_with(finding), "{bug:?}: {history}");
    }
}
