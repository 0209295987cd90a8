//! Opens the read-only export `VOLUME@SNAPSHOT[~ID]`, for whoever may use the volume.
//!
//! A client that reconnects must not get a later snapshot of the same name. The id sees to that, and on the
//! Unix socket so does the record of the process. A gateway that serves anonymous clients goes by their addresses.

use std::sync::Arc;

use twinsite_api::words::NOT_IN_SNAPSHOT;
use twinsite_nbd::{Bitmap, Caller, Export, Origin, Refusal};
use twinsite_protocol::gateway::Identity;
use twinsite_protocol::types::fence::{Grant, GrantId, ProcessRecord, Role};
use twinsite_protocol::types::outcome::Failure;
use twinsite_protocol::types::snapshot::SnapshotId;
use twinsite_protocol::types::version::Version;

use super::Reception;
use super::handshake::{refusal, unrecorded};
use crate::gateway::backend::{Berth, Purpose, Target};
use crate::gateway::readers::Unadmitted;
use crate::gateway::records::{Recorder, Standing};

const NO_SUCH_SNAPSHOT: &str =
    "the volume's group has no such snapshot; `twinsite snapshot list` shows those that it has";
const NAME_REUSED: &str = "the snapshot that this program was reading by that name has been deleted; \
    to read the new one, restart the program";
const FORGOTTEN: &str = "this program is older than the gateway's records; restart it, or use a name with the snapshot's id";
const NEEDS_ID: &str = "over TCP a snapshot needs its id, as in VOLUME@SNAPSHOT~ID, or a client that reconnects \
    could get a later one of that name; `twinsite snapshot create` and `twinsite snapshot list --json` show it";
const MAY_BE_RETURNING: &str = "a client at this address was reading an earlier snapshot of that name, and this may \
    be the same client; use VOLUME@SNAPSHOT~ID, with the id from `twinsite snapshot list --json`";
const BAD_ID: &str =
    "what follows the ~ is not a snapshot's id; `twinsite snapshot list --json` shows those";
const GIVEN_UP: &str = "a promotion has given that snapshot up";
pub(super) const NO_CLAIM: &str = "a snapshot is read-only, so it needs no grant";

/// The names of a volume and of a snapshot, which may have its id.
#[derive(Clone, Copy)]
pub(super) struct SnapshotExport<'a>(&'a str, &'a str);

impl SnapshotExport<'_> {
    pub(super) fn parse(name: &str) -> Option<SnapshotExport<'_>> {
        name.split_once('@').map(|(volume, snapshot)| SnapshotExport(volume, snapshot))
    }
}

fn parse_id(text: &str) -> Option<SnapshotId> {
    u64::from_str_radix(text, 16).ok().filter(|id| format!("{id:016x}") == text).map(SnapshotId)
}

impl Reception {
    async fn resolve_snapshot(
        &self,
        SnapshotExport(volume, snapshot): SnapshotExport<'_>,
        caller: Caller<'_>,
    ) -> Result<Target, Refusal> {
        let target = self.look_up(volume, caller, Purpose::Use).await.ok_or(Refusal::Unknown)?;
        let (name, id) = match snapshot.split_once('~') {
            None => (snapshot, None),
            Some((name, id)) => (name, Some(parse_id(id).ok_or(Refusal::Other(BAD_ID.into()))?)),
        };
        let snapshot = self.volumes.find_snapshot(target.address, name, id).await;
        snapshot.ok_or_else(|| Refusal::Other(NO_SUCH_SNAPSHOT.into()))?;
        let is_recognised = id.is_some() || matches!(caller.origin, Origin::Unix(Some(_)));
        let needs_id = !self.allows_anonymous_writes
            && self.in_force.known().is_none_or(|it| it >= Version::FACTS);
        if !is_recognised && needs_id {
            return Err(Refusal::Other(NEEDS_ID.into()));
        }
        Ok(Target { snapshot, ..target })
    }

    /// The id of each is that of its image of the volume.
    pub(super) async fn older_snapshots(
        &self,
        name: SnapshotExport<'_>,
        caller: Caller<'_>,
    ) -> Result<Vec<Bitmap>, Refusal> {
        let Target { address, snapshot, .. } = self.resolve_snapshot(name, caller).await?;
        let directory = self.volumes.current();
        let older =
            directory.snapshots_of(address.group).iter().take_while(|it| Some(it.1) != snapshot);
        let bitmaps = older
            .filter(|(_, id)| !directory.is_given_up(address.group, *id))
            .map(|(name, id)| Bitmap { name: name.to_string(), id: id.image_of(address.volume).0 });
        Ok(bitmaps.collect())
    }

    pub(super) async fn describe_snapshot(
        &self,
        name: SnapshotExport<'_>,
        caller: Caller<'_>,
    ) -> Result<Export<Berth>, Refusal> {
        self.connect_to_snapshot(&self.resolve_snapshot(name, caller).await?, None).await
    }

    /// A process whose connection has broken gets the same image again, or none. Its record names that.
    pub(super) async fn open_snapshot(
        &self,
        name: SnapshotExport<'_>,
        caller: Caller<'_>,
    ) -> Result<Export<Berth>, Refusal> {
        let target = self.resolve_snapshot(name, caller).await?;
        if name.1.contains('~') {
            return self.connect_to_snapshot(&target, None).await;
        }
        let export = format!("{}@{}", name.0, name.1);
        let volume = target.snapshot.expect("it has been found").image_of(target.address.volume);
        let Origin::Unix(Some(process)) = caller.origin else {
            let address = caller.origin.address().map(|it| it.to_canonical());
            let reader = match self.readers.admit((address, export), volume).await {
                Ok(reader) => Arc::new(reader),
                Err(Unadmitted::Namesake) => return Err(Refusal::Other(MAY_BE_RETURNING.into())),
                Err(Unadmitted::Unrecorded(error)) => {
                    tracing::error!(%error, "cannot keep a record of a snapshot's reader");
                    return Err(Refusal::Other(NEEDS_ID.into()));
                }
            };
            let target = Target { reader: Some(reader.clone()), ..target };
            return self.connect_to_snapshot(&target, None).await.inspect_err(|_| reader.end());
        };
        let key = (process, export);
        match self.records().standing(&key) {
            Standing::Recorded(it) if it.grant.volume != volume => {
                return Err(Refusal::Other(NAME_REUSED.into()));
            }
            Standing::Forgotten => return Err(Refusal::Other(FORGOTTEN.into())),
            Standing::Recorded(_) | Standing::New => {}
        }
        let (recorder, _) = self.records().recorder(key, async || Ok(()));
        let export = self.connect_to_snapshot(&target, Some(recorder.clone())).await?;
        let record =
            ProcessRecord::new(Grant { volume, id: GrantId::default() }, false, Role::Plain);
        recorder.save(record).await.map_err(unrecorded)?;
        Ok(export)
    }

    async fn connect_to_snapshot(
        &self,
        target: &Target,
        recorder: Option<Recorder>,
    ) -> Result<Export<Berth>, Refusal> {
        let is_given_up = |id| self.volumes.current().is_given_up(target.address.group, id);
        match self.connect(target, Identity::Anonymous, recorder).await {
            Ok((berth, accepted)) => {
                Ok(Export { is_read_only: true, ..Export::new(accepted.size, berth) })
            }
            Err(Failure::OutOfRange) if target.snapshot.is_some_and(is_given_up) => {
                Err(Refusal::Other(GIVEN_UP.into()))
            }
            Err(Failure::OutOfRange) => Err(Refusal::Other(NOT_IN_SNAPSHOT.into())),
            Err(failure) => Err(refusal(failure)),
        }
    }
}
