//! Takes one disk through every sequence of what libvirt does with a guest, against the real log.
//!
//! The model knows which process is the running guest, which the log has to work out. After each step that
//! guest must be able to write, and neither its former selves nor a process that was started by mistake.

use self::Op::*;
use crate::log::fence::tests::{Shard, VOLUME, late_taker, leave, local};
use crate::types::fence::{Access, FenceChange, FencingToken, GrantId, Role, Source, Taker};
use crate::types::ids::GatewayId;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Op {
    /// The hook starts it at the other site. Its former self is left frozen.
    Start,
    /// The same after `twinsite claim --lock`, or through a gateway that does not keep claims.
    StartByHand,
    /// A guest that the hook has started is given the disk.
    Plug,
    Write,
    /// Its connection breaks. It makes a new one when it next needs it.
    Disconnect,
    Reconnect,
    BeginMigration,
    Complete,
    Cancel,
    /// A former self that is still connected is killed.
    KillReplaced,
    /// The destination's machine dies, so the log never hears that it has left.
    LoseDestination,
    /// A tool opens the disk, another guest is given it by mistake, and either may write it at any later time.
    OpenTool,
}

const BEGINNINGS: [Op; 3] = [Start, StartByHand, Plug];
const STEPS: [Op; 10] = [
    Start,
    Write,
    Disconnect,
    Reconnect,
    BeginMigration,
    Complete,
    Cancel,
    KillReplaced,
    LoseDestination,
    OpenTool,
];
const DEPTH: usize = 8;

#[derive(Clone, Copy)]
struct Process {
    gateway: GatewayId,
    role: Role,
    grant: GrantId,
    token: Option<FencingToken>,
}

impl Process {
    fn start(shard: &mut Shard, gateway: GatewayId, role: Role) -> Process {
        let (grant, token) = shard.start(&local());
        Process { gateway, role, grant, token: Some(token) }
    }

    fn claim(shard: &mut Shard, gateway: GatewayId, is_handover: bool) -> Process {
        shard.gateway = gateway;
        let grant = shard.lock(is_handover.then_some(Source::Announced));
        Process { gateway, role: Role::Claimed, grant, token: None }
    }

    fn connect(&mut self, shard: &mut Shard) -> FencingToken {
        shard.gateway = self.gateway;
        *self.token.get_or_insert_with(|| shard.open(&local(), self.grant, true).unwrap())
    }

    fn leave(&mut self, shard: &mut Shard) {
        if let Some(token) = self.token.take() {
            shard.change(leave(token, token, true)).unwrap();
        }
    }

    /// QEMU completes a migration only if this succeeds at the source.
    fn flushes(&mut self, shard: &mut Shard) -> bool {
        let token = self.connect(shard);
        shard.log.check_flush(VOLUME, token).is_ok()
    }

    fn writes(&mut self, shard: &mut Shard) -> bool {
        let (token, first_use, has_waited) = (self.connect(shard), shard.now(), true);
        let taker = match self.role {
            Role::Plain => late_taker(&local(), first_use, has_waited, None),
            Role::Guest => {
                Taker::Guest { host: None, seat: None, first_use, has_waited, born: None }
            }
            Role::Claimed => Taker::Claimed { has_waited },
        };
        shard.change(FenceChange::Take { token, taker }).is_ok() && shard.write(token, 0, 1).is_ok()
    }
}

#[derive(Clone)]
struct World {
    shard: Shard,
    guest: Option<Process>,
    /// Whether the log has been told that the disk is the guest's.
    has_lock: bool,
    destination: Option<Process>,
    has_lost_destination: bool,
    replaced: Vec<Process>,
    strays: Vec<Process>,
}

impl World {
    /// Returns nothing if the step is not possible now.
    fn after(mut self, op: Op) -> Option<World> {
        let shard = &mut self.shard;
        let elsewhere = GatewayId(self.guest.map_or(0, |it| 1 - it.gateway.0));
        match op {
            Start => {
                let mut guest = Process::claim(shard, elsewhere, false);
                guest.connect(shard);
                self.replaced
                    .extend(self.guest.replace(guest).into_iter().chain(self.destination.take()));
                self.has_lock = true;
            }
            StartByHand => {
                Process::claim(shard, elsewhere, false);
                self.guest = Some(Process::start(shard, elsewhere, Role::Plain));
            }
            Plug => self.guest = Some(Process::start(shard, elsewhere, Role::Guest)),
            Write => self.has_lock = self.guest.as_mut()?.writes(shard),
            Disconnect => self.guest.as_mut().filter(|it| it.token.is_some())?.leave(shard),
            Reconnect => _ = self.guest.as_mut().filter(|it| it.token.is_none())?.connect(shard),
            // A guest without a connection looks like one that has ended.
            BeginMigration if self.destination.is_some() || self.guest?.token.is_none() => {
                return None;
            }
            BeginMigration => {
                self.destination.insert(Process::claim(shard, elsewhere, true)).connect(shard);
                self.has_lost_destination = false;
            }
            Complete => {
                self.guest.replace(self.destination.take()?)?.leave(shard);
            }
            Cancel => self.destination.take()?.leave(shard),
            KillReplaced => self.replaced.iter_mut().find(|it| it.token.is_some())?.leave(shard),
            LoseDestination => {
                self.destination.take()?;
                self.has_lost_destination = true;
            }
            OpenTool if !self.strays.is_empty() => return None,
            OpenTool => {
                self.strays.push(Process::start(shard, elsewhere, Role::Plain));
                // Unless the disk has been claimed, that looks like the guest's successor.
                if self.has_lock && self.guest?.role != Role::Guest {
                    self.strays.push(Process::start(shard, elsewhere, Role::Guest));
                }
            }
        }
        Some(self)
    }

    fn check(&self) -> Result<(), String> {
        let mut shard = self.shard.clone();
        let stray = Process::start(&mut shard, GatewayId(0), Role::Plain);
        let writes = |mut process: Process| process.writes(&mut shard.clone());
        let writes_once_migrated = |mut source: Process| {
            // The log need never have heard of a guest that has made no claim.
            source.role == Role::Claimed && source.token.is_some() && {
                let shard = &mut shard.clone();
                let mut destination = Process::claim(shard, GatewayId(2), true);
                destination.connect(shard);
                let has_flushed = source.flushes(shard);
                source.leave(shard);
                has_flushed && destination.writes(shard)
            }
        };
        let guest = self.guest.expect("it has begun");
        let is_locked = self.has_lock && guest.token.is_some();
        // A known issue: until it writes, the log cannot tell it from another guest that was given the disk.
        let may_be_refused = guest.role == Role::Guest
            && !self.has_lock
            && (self.destination.is_some() || self.has_lost_destination);
        if !writes(guest) && !may_be_refused {
            Err("the guest cannot write".into())
        } else if self.replaced.iter().copied().any(writes) {
            Err("a guest that has been replaced writes".into())
        } else if is_locked && self.replaced.iter().copied().any(writes_once_migrated) {
            Err("a guest that has been replaced writes once it has been migrated".into())
        } else if is_locked && self.strays.iter().copied().chain([stray]).any(writes) {
            Err("a stray process writes".into())
        } else {
            Ok(())
        }
    }

    /// Returns the number of histories, or the first that fails.
    fn explore(&self, ops: &[Op], depth: usize) -> Result<usize, String> {
        let mut count = 1;
        for &op in ops.iter().filter(|_| depth > 0) {
            let Some(next) = self.clone().after(op) else { continue };
            let explored = next.check().and_then(|()| next.explore(&STEPS, depth - 1));
            count += explored.map_err(|rest| format!("{op:?}, {rest}"))?;
        }
        Ok(count)
    }
}

#[test]
fn only_the_running_guest_writes_and_nothing_routine_stops_it() {
    let (guest, has_lock, destination, has_lost_destination, replaced, strays) = Default::default();
    let world = World {
        shard: Shard::of_version_19(Access::Auto),
        guest,
        has_lock,
        destination,
        has_lost_destination,
        replaced,
        strays,
    };
    // The shortest history that fails comes first.
    for depth in 1..=DEPTH {
        let count = world.explore(&BEGINNINGS, depth).unwrap_or_else(|history| panic!("{history}"));
        println!("{count} histories of up to {depth} steps");
    }
}
