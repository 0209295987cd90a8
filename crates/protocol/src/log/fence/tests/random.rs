//! Random histories of guests that start, lose their connections and reconnect, with restarts of
//! gateways, changes of access, `volume unfence` and promotions. Each gateway has one guest at a time.
//!
//! A guest that has been replaced must never write again. The last one to write must be able to go
//! on, and so must a new guest that is started after `volume unfence`.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 20_000;
const CROWDED_SEEDS: u64 = 500;
const STEPS: usize = 40;

#[derive(Clone, Default)]
struct Guest {
    /// The step in which it was started.
    started: usize,
    connection: Option<(Host, LostSession)>,
    is_fully_registered: bool,
    has_written: bool,
    /// A promotion has given up all its sessions.
    is_given_up: bool,
    is_replaced: bool,
}

#[derive(Default)]
struct History {
    scene: Scene,
    guests: [Option<Guest>; 3],
    lost: [Vec<LostSession>; 3],
    /// The gateway whose guest must be able to write by a new connection.
    entitled: Option<usize>,
    /// The step at which the sites parted, with the log and the guests as they were then.
    split: Option<(usize, Log, [Option<Guest>; 3])>,
    /// The last policy that the manager has heard of.
    catalog: FencePolicy,
    /// Whether other writers fill the table while the volume is shared, and gateways keep only their
    /// last lost session by name.
    is_crowded: bool,
    crowd: Vec<Host>,
    steps: Vec<String>,
}

impl History {
    fn note(&mut self, what: &str, gateway: usize) {
        self.steps.push(format!("{what} {gateway}"));
    }

    fn is_shared(&self) -> bool {
        self.scene.policy().access.access() == Access::Shared
    }

    fn open(&mut self, gateway: usize) -> (Host, LostSession) {
        let host =
            self.scene.host(gateway, Connection::Session(SessionNumber(self.scene.requests)));
        let saved = self.scene.saved(host);
        let change = match self.is_shared() {
            true => SessionChange::Register { host: None, since: saved.since, writes: false },
            false => SessionChange::Open { host: None, lost: self.lost[gateway].clone() },
        };
        _ = self.scene.change(host, change);
        (host, saved)
    }

    fn connect(&mut self, gateway: usize) {
        let connection = Some(self.open(gateway));
        let guest = self.guests[gateway].as_mut().unwrap();
        (guest.connection, guest.is_fully_registered) = (connection, false);
    }

    /// Returns what the guest's writes carry. A connection to a shared volume registers once more.
    fn register(&mut self, gateway: usize, writes: bool) -> Option<Host> {
        let guest = self.guests[gateway].as_mut()?;
        let (host, LostSession { since, .. }) = guest.connection.clone()?;
        if since.access() == Access::Exclusive {
            return Some(host);
        }
        if !std::mem::replace(&mut guest.is_fully_registered, true) {
            _ = self.scene.change(host, SessionChange::Register { host: None, since, writes });
        }
        Some(self.scene.host(gateway, Connection::Sessionless(since)))
    }

    fn disconnect(&mut self, gateway: usize, ending: Ending) {
        let connection = self.guests[gateway].as_mut().and_then(|it| it.connection.take());
        connection.into_iter().for_each(|it| self.close(gateway, it, ending));
    }

    fn close(&mut self, gateway: usize, (host, saved): (Host, LostSession), ending: Ending) {
        if ending == Ending::Lost {
            self.lost[gateway].push(saved);
            self.scene.change(host, SessionChange::Recall(self.lost[gateway].clone())).unwrap();
        }
        self.scene.close(host, ending);
        if let [.., dropped, last] = &self.lost[gateway][..]
            && self.is_crowded
        {
            self.lost[gateway] = vec![dropped.to_stand_in(), last.clone()];
        }
    }

    fn replace_crowd(&mut self) {
        self.crowd.iter().for_each(|it| self.scene.close(*it, Ending::ByClient));
        if !self.is_crowded || !self.is_shared() {
            return;
        }
        let since = self.scene.policy().access;
        self.crowd = Vec::from_iter((0..SESSIONS_MAX as u32).map(|number| {
            let session = Connection::Session(SessionNumber(number.into()));
            let host =
                Host { gateway: GatewayId(4 + number % 4), ..Scene::default().host(A, session) };
            _ = self
                .scene
                .change(host, SessionChange::Register { host: None, since, writes: true });
            host
        }));
    }

    fn restart(&mut self, gateway: usize, recalls_at_once: bool) {
        let connection = self.guests[gateway].as_mut().and_then(|it| it.connection.take());
        self.lost[gateway].extend(connection.map(|(_, saved)| saved));
        self.scene.boots[gateway] += 1;
        if recalls_at_once {
            let sender = self.scene.host(gateway, Connection::Session(SessionNumber(u64::MAX - 1)));
            self.scene.change(sender, SessionChange::Recall(self.lost[gateway].clone())).unwrap();
        }
    }

    fn stop(&mut self, gateway: usize, ending: Ending) {
        self.disconnect(gateway, ending);
        self.guests[gateway] = None;
        self.entitled.take_if(|it| *it == gateway);
    }

    fn start(&mut self, gateway: usize) {
        self.note("start", gateway);
        self.guests[gateway] = Some(Guest { started: self.steps.len(), ..Guest::default() });
        self.connect(gateway);
    }

    fn write(&mut self, gateway: usize) {
        self.note("write", gateway);
        if self.guests[gateway].as_ref().unwrap().connection.is_none() {
            self.connect(gateway);
        }
        let host = self.register(gateway, true).unwrap();
        let guest = self.guests[gateway].clone().unwrap();
        if self.scene.write(host).is_err() {
            return assert!(self.entitled != Some(gateway), "it is fenced: {:?}", self.steps);
        }
        if self.is_shared() {
            // The catalog keeps the sharing, so a promotion does not undo that it has been let in.
            let earlier = self.split.as_mut().and_then(|(.., guests)| guests[gateway].as_mut());
            earlier.into_iter().for_each(|it| it.is_replaced = false);
            let guest = self.guests[gateway].as_mut().unwrap();
            return (guest.has_written, guest.is_replaced) = (true, false);
        }
        assert!(!guest.is_replaced, "a replaced guest has written: {:?}", self.steps);
        // A promotion may have given up the close of an earlier guest's session there.
        self.entitled = Some(gateway).filter(|_| !self.fenced().contains(&gateway));
        for other in self.guests.iter_mut().flatten() {
            if other.started == guest.started {
                (other.has_written, other.is_given_up) = (true, false);
            } else {
                other.is_replaced |=
                    other.has_written || other.is_given_up && other.started < guest.started;
            }
        }
    }

    fn fenced(&self) -> Vec<usize> {
        let clients = self.scene.log.fences()[&VOLUME].sessions.fenced_clients();
        let is_listed = |id| clients.iter().any(|it| [id, ANY_GATEWAY].contains(&it.gateway));
        (0..3).filter(|gateway| is_listed(GatewayId(*gateway as u32))).collect()
    }

    /// The operator first stops the guests that are listed as fenced.
    fn unfence(&mut self) {
        self.note("unfence", 0);
        self.fenced().into_iter().for_each(|gateway| self.stop(gateway, Ending::Lost));
        self.command(|policy| policy.unfence_requests += 1);
    }

    fn command(&mut self, edit: impl FnOnce(&mut FencePolicy)) {
        self.catalog.merge(&self.scene.policy());
        edit(&mut self.catalog);
        self.scene.order(self.catalog.clone());
    }

    fn promote(&mut self, split: usize, log: Log, earlier: [Option<Guest>; 3]) {
        self.note("promote", 0);
        (self.scene.log, self.entitled) = (log, None);
        self.scene.promote();
        self.scene.order(self.catalog.clone());
        self.replace_crowd();
        for (guest, earlier) in self.guests.iter_mut().zip(earlier) {
            let Some(guest) = guest else { continue };
            let earlier = earlier.filter(|_| guest.started <= split);
            let Guest { has_written, is_given_up, is_replaced, .. } =
                earlier.unwrap_or(Guest { is_given_up: true, ..Guest::default() });
            *guest = Guest { has_written, is_given_up, is_replaced, ..guest.clone() };
        }
    }

    fn step(&mut self, rng: &mut StdRng) {
        let gateway = rng.random_range(0..3);
        match (rng.random_range(0..17), &self.guests[gateway]) {
            (0, _) => {
                self.note("restart", gateway);
                self.restart(gateway, rng.random());
            }
            (1, _) => {
                self.unfence();
                if self.guests[gateway].is_none() && rng.random() {
                    self.start(gateway);
                    self.entitled =
                        Some(gateway).filter(|_| self.scene.log.end().view.promotions == 0);
                    self.write(gateway);
                }
            }
            (2, _) => {
                self.note(if self.is_shared() { "make exclusive" } else { "share" }, 0);
                let least = AccessEpoch::first_after(self.scene.log.end().view.promotions);
                let access = if self.is_shared() { Access::Exclusive } else { Access::Shared };
                self.command(|it| it.access = it.access.max(least).with(access));
                self.entitled = None;
                if access == Access::Exclusive {
                    (0..3).for_each(|gateway| _ = self.register(gateway, false));
                }
                self.replace_crowd();
            }
            (16, _) => {
                let ending = if rng.random() { Ending::Lost } else { Ending::ByClient };
                self.note(&format!("read and end as {ending:?}"), gateway);
                let reader = self.open(gateway);
                self.close(gateway, reader, ending);
            }
            (3, _) => {
                self.note("report", 0);
                self.catalog.merge(&self.scene.policy());
            }
            (4..6, _) => match self.split.take() {
                Some((step, log, guests)) => self.promote(step, log, guests),
                None => {
                    self.note("split", 0);
                    self.split =
                        Some((self.steps.len(), self.scene.log.clone(), self.guests.clone()));
                }
            },
            (_, None) => self.start(gateway),
            (6..8, _) => {
                self.note("lose", gateway);
                self.disconnect(gateway, Ending::Lost);
            }
            (8, _) => {
                self.note("kill", gateway);
                self.stop(gateway, Ending::Lost);
            }
            (9, _) => {
                self.note("shut down", gateway);
                self.stop(gateway, Ending::ByClient);
            }
            _ => self.write(gateway),
        }
    }
}

fn run(seeds: u64, is_crowded: bool) {
    for seed in 0..seeds {
        let scene = Scene::new(Access::Exclusive);
        let mut history = History { scene, is_crowded, ..History::default() };
        let mut rng = StdRng::seed_from_u64(seed);
        for _ in 0..STEPS {
            history.step(&mut rng);
            history.scene.log.fences()[&VOLUME].validate().unwrap();
        }
    }
}

#[test]
fn no_replaced_guest_writes_and_the_last_writer_goes_on() {
    run(SEEDS, false);
}

#[test]
fn so_it_is_when_the_table_and_the_gateways_lists_are_full() {
    run(CROWDED_SEEDS, true);
}
