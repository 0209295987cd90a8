//! Turns the name that an NBD client asks for into a connection to a volume, under the right identity.

use std::io;

use tokio::task::spawn_blocking;
use twinsite_api::{BadExportName, ExportName, Name};
use twinsite_nbd::{Caller, Export, Origin, Refusal, Terms};
use twinsite_protocol::gateway::{Accepted, Identity};
use twinsite_protocol::types::fence::{ClaimKind, ClaimTerms, Fenced, Memory};
use twinsite_protocol::types::outcome::Failure;

use super::Reception;
use crate::gateway::backend::{Berth, Purpose, Target};
use crate::gateway::records::{Emulator, Key, Standing};
use crate::gateway::translate;

const HIDDEN: &str = "the gateway cannot see the calling process in /proc; run the gateway in the \
    machine's own PID namespace and without hidepid, or use the name that `twinsite claim` prints";
const FORGOTTEN: &str = "this program is older than the gateway's records of grants, so it may have been \
    replaced; restart or migrate it, or use the name that `twinsite claim` prints";
const NAME_REUSED: &str = "the volume that this program knew by that name has been deleted; to use \
    the new one, restart the program, or use the name that `twinsite claim` prints";

pub(super) fn refusal(failure: Failure) -> Refusal {
    let reason = translate::reason(failure);
    match failure {
        Failure::Shared => Refusal::NothingToClaim(reason),
        Failure::Held => Refusal::Overdue,
        Failure::Unavailable => Refusal::Other(format!(
            "the volume takes no connection now: {reason}; see `twinsite status`, and try again"
        )),
        _ => Refusal::Other(reason.into()),
    }
}

/// A restart does not help a client that has its grant in its settings.
fn refusal_of_grant(failure: Failure) -> Refusal {
    let reason = match failure {
        Failure::OutOfRange => "it is another volume's, or its volume has been deleted",
        Failure::Fenced(Fenced::Promoted) => "a promotion has ended it, or it was never issued",
        Failure::Fenced(Fenced::Ended) => {
            "its volume has been rolled back, renamed or undeleted since"
        }
        Failure::Fenced(Fenced::Replaced) => "it has been replaced or released",
        _ => return refusal(failure),
    };
    Refusal::Other(format!(
        "the grant in this name is not valid: {reason}; restart the client with a new name from \
         `twinsite claim`"
    ))
}

impl Reception {
    pub(super) async fn resolve(
        &self,
        name: &str,
        caller: Caller<'_>,
    ) -> Result<(ExportName, Target), Refusal> {
        let name: ExportName = name.parse().map_err(|error| match error {
            BadExportName::Volume => Refusal::Unknown,
            _ => Refusal::Other(error.to_string()),
        })?;
        let target = self.look_up(name.volume.as_str(), caller, Purpose::Use).await;
        Ok((name, target.ok_or(Refusal::Unknown)?))
    }

    /// This leaves no trace in the log, and ends no path of a grant in the name.
    pub(super) async fn describe_export(
        &self,
        name: &str,
        caller: Caller<'_>,
    ) -> Result<Export<Berth>, Refusal> {
        let (name, target) = self.resolve(name, caller).await?;
        if name.grant.is_none() && !matches!(caller.origin, Origin::Unix(_)) {
            return self.open_anonymously(&name, target).await;
        }
        Ok(export(&name, self.connect_as(&target, Identity::Anonymous).await?))
    }

    pub(super) async fn open_export(
        &self,
        text: &str,
        caller: Caller<'_>,
    ) -> Result<Export<Berth>, Refusal> {
        let (name, target) = self.resolve(text, caller).await?;
        if let Origin::Unix(Some(process)) = caller.origin
            && let Some(connected) =
                self.connect_process(&target, &name, (process, text.into()), caller).await?
        {
            return Ok(export(&ExportName { grant: None, ..name }, connected));
        }
        let seat = seat_of(&name);
        let connected = match (name.grant, caller.origin) {
            (Some(grant), _) => self
                .connect(&target, Identity::Token { seat, grant }, None)
                .await
                .map_err(refusal_of_grant),
            (None, Origin::Unix(_)) => Err(Refusal::Other(HIDDEN.into())),
            (None, _) if seat.is_some() => Err(Refusal::Other(format!(
                "over TCP a seat needs a grant; use the name that `twinsite claim {name}` prints"
            ))),
            (None, Origin::Tcp(_) | Origin::Stream) => {
                return self.open_anonymously(&name, target).await;
            }
        }?;
        // A process is the owner of its own grant, but anybody may show a claimed one for its owner.
        let may_be_relayed = match caller.origin {
            Origin::Unix(Some(it)) => {
                !spawn_blocking(move || Emulator::is_qemu(it)).await.unwrap_or_default()
            }
            _ => true,
        };
        Ok(Export { may_be_relayed, ..export(&name, connected) })
    }

    async fn open_anonymously(
        &self,
        name: &ExportName,
        target: Target,
    ) -> Result<Export<Berth>, Refusal> {
        let is_read_only = !self.allows_anonymous_writes;
        if is_read_only {
            tracing::info!(
                host = target.host,
                "{name} is read-only over TCP; a writer needs the name that `twinsite claim {name}` \
                 prints, or `anonymous_writes = true` in this gateway's settings"
            );
        }
        Ok(Export {
            is_read_only,
            ..export(name, self.connect_as(&target, Identity::Anonymous).await?)
        })
    }

    /// A grant in the name is replaced by the new one.
    pub(super) async fn claim_export(
        &self,
        name: &str,
        caller: Caller<'_>,
        Terms { is_handover, is_post_copy, locks }: Terms,
    ) -> Result<String, Refusal> {
        let (name, target) = self.resolve(name, caller).await?;
        let seat = seat_of(&name);
        let is_remote = matches!(caller.origin, Origin::Tcp(_));
        let shown = name.grant.filter(|it| it.volume == target.address.volume);
        let memory = shown.map_or(Memory::Unmarked, |it| Memory::Of(it.id));
        let kind = match (is_handover, is_post_copy) {
            (false, _) => ClaimKind::Seize,
            (true, false) => ClaimKind::Handover,
            (true, true) => ClaimKind::PostCopy,
        };
        let terms = ClaimTerms { kind, locks, memory, ..ClaimTerms::default() };
        let claim = Identity::Claim { seat, terms, is_remote };
        let (_, Accepted { grant, .. }) = self.connect_as(&target, claim).await?;
        assert!(grant.is_some(), "a claim that is accepted has a grant");
        let granted = ExportName { grant, ..name };
        tracing::info!(host = caller.host, is_handover, locks, "{granted} has been claimed");
        Ok(granted.to_string())
    }

    async fn connect_as(
        &self,
        target: &Target,
        identity: Identity,
    ) -> Result<(Berth, Accepted), Refusal> {
        self.connect(target, identity, None).await.map_err(refusal)
    }

    /// Returns nothing if the process is to be known by the grant in the name.
    async fn connect_process(
        &self,
        target: &Target,
        name: &ExportName,
        key: Key,
        caller: Caller<'_>,
    ) -> Result<Option<(Berth, Accepted)>, Refusal> {
        let records = self.records();
        let _turn = records.turn(&key).await;
        let (this, process, host) = (self.shared(), key.0, caller.host.map(String::from));
        let (recorder, unplugged) = records.recorder(key.clone(), async move || {
            let claimed = this.claim_for(process, host.as_deref()).await;
            claimed.map_err(|why| {
                io::Error::other(format!("its guest cannot have its disks: {why:?}"))
            })
        });
        self.report_unplugging(key.clone(), unplugged);
        if records.standing(&key) == Standing::New {
            self.recognise(process, caller.host).await?;
        }
        let identity = match records.standing(&key) {
            Standing::Recorded(record) if record.grant.volume != target.address.volume => {
                return Err(Refusal::Other(NAME_REUSED.into()));
            }
            Standing::Recorded(record) => Identity::Process {
                seat: self.seat_for(&key, name),
                record: self.with_guest(process, record),
            },
            Standing::New => match self.new_identity(&key, name, caller.host).await? {
                Some(identity) => identity,
                None => return Ok(None),
            },
            Standing::Forgotten if name.grant.is_some() => return Ok(None),
            Standing::Forgotten => return Err(Refusal::Other(FORGOTTEN.into())),
        };
        self.connect(target, identity, Some(recorder)).await.map(Some).map_err(refusal)
    }
}

pub(super) fn seat_of(name: &ExportName) -> Option<String> {
    name.seat.as_ref().map(Name::to_string)
}

#[allow(clippy::needless_pass_by_value)]
pub(super) fn unrecorded(error: io::Error) -> Refusal {
    tracing::error!(%error, "cannot keep a record of a process");
    refusal(Failure::Unrecorded)
}

fn export(name: &ExportName, (volume, accepted): (Berth, Accepted)) -> Export<Berth> {
    Export {
        size: accepted.size,
        volume,
        alias_of: Some(name.volume.to_string()),
        // Only one of the connections that show a grant may write.
        allows_several_connections: name.grant.is_none(),
        // The log does not order a late write of one seat against the writes of another.
        fences_late_writes: name.grant.is_some() && name.seat.is_none(),
        may_be_relayed: false,
        is_read_only: false,
    }
}
