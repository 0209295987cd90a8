//! A host with an NVMe path to one volume through every gateway. It sends a request again until some
//! path gives a final answer, as Linux does, and writes that down as one request.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use super::nvme::{Answer, Namespace, SECTORS_MAX, Status};
use super::path::Path;
use super::{PATIENCE, Recorder, Request, SECTOR};
use crate::history::{Action, Op, Outcome, Paths, Site, Value, VolumeId};

const RESEND_AFTER: Duration = Duration::from_millis(2);

/// What hosts must know to connect.
pub struct Fabric {
    pub portals: Vec<(Site, SocketAddr)>,
    /// In the order of the volumes.
    pub namespaces: Vec<Namespace>,
}

/// The name and the NQN of a site's host.
pub fn host_names(site: Site, index: usize) -> (String, String) {
    let name = format!("audit-{site}-{index}");
    let nqn = format!("nqn.2027-01.test:{name}");
    (name, nqn)
}

pub(super) struct Host<'r> {
    recorder: &'r Recorder,
    site: Site,
    volume: VolumeId,
    paths: Vec<Arc<Path>>,
    /// Whether its requests take a site's paths in turn. Otherwise they keep to one.
    rotates: bool,
    turn: usize,
}

impl<'r> Host<'r> {
    pub(super) fn new(
        recorder: &'r Arc<Recorder>,
        site: Site,
        index: usize,
        volume: VolumeId,
    ) -> Self {
        let (_, nqn) = host_names(site, index);
        let portals = recorder.with_fabric(|it| it.portals.len());
        let paths = (0..portals).map(|it| Path::start(recorder, it, &nqn, volume)).collect();
        Host { recorder, site, volume, paths, rotates: index % 2 == 1, turn: index / 2 }
    }

    /// Returns whether it succeeded. All that it writes is unique, so that no repeat can hide: it
    /// writes data in place of zeros. It cuts a request down to what one command moves.
    pub(super) fn ask(&mut self, request: Request, sectors: Range<u64>) -> bool {
        let Host { recorder, volume, .. } = *self;
        let sectors = sectors.start..sectors.end.min(sectors.start + SECTORS_MAX);
        let places = || sectors.clone().map(|sector| recorder.place(volume, sector));
        let write = (request != Request::Read).then(|| recorder.next_write());
        let payload: Vec<u8> =
            write.iter().flat_map(|&id| places().flat_map(move |it| it.encode(id))).collect();

        let (start, mut paths) = (recorder.now(), Paths::default());
        let answered = self.insist(&sectors, &payload, &mut paths);
        let end = recorder.now();
        let (site, outcome, data) = match answered {
            Some((site, Answer { status: Status::SUCCESS, data, .. })) => {
                (site, Outcome::Done, data)
            }
            Some((site, answer)) => (site, Outcome::Error(answer.status.0.into()), Vec::new()),
            None => (self.site, Outcome::Disconnected(start), Vec::new()),
        };
        let seen = places().zip(data.chunks(SECTOR)).map(|(place, bytes)| place.decode(bytes));
        let action = match write {
            Some(id) => Action::Write(Value::Data(id)),
            None => Action::Read(seen.collect()),
        };
        let paths = Some(paths);
        recorder.add(Op { site, guest: None, paths, volume, sectors, action, start, end, outcome });
        outcome == Outcome::Done
    }

    /// Returns the final answer and the site that gave it, unless none came within [`PATIENCE`].
    fn insist(
        &mut self,
        sectors: &Range<u64>,
        payload: &[u8],
        paths: &mut Paths,
    ) -> Option<(Site, Answer)> {
        let limit = self.recorder.now() + PATIENCE;
        self.turn += usize::from(self.rotates);
        while self.recorder.now() < limit {
            if let Some(path) = self.choose() {
                paths.tried += 1;
                match path.ask(sectors, payload) {
                    Some(answer) if answer.status.is_final() => return Some((path.site, answer)),
                    Some(answer) => {
                        paths.turned_away += u32::from(answer.status == Status::PATH_INACCESSIBLE);
                        self.turn += usize::from(self.rotates);
                    }
                    None => paths.lost += 1,
                }
            }
            thread::sleep(RESEND_AFTER);
        }
        None
    }

    /// A path that serves, at its own site if it can.
    fn choose(&self) -> Option<&Path> {
        [self.site, self.site.other()].into_iter().find_map(|site| {
            let ready =
                Vec::from_iter(self.paths.iter().filter(|it| it.site == site && it.serves()));
            self.turn.checked_rem(ready.len()).map(|place| &**ready[place])
        })
    }
}
