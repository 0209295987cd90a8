//! Turns the name that an NBD client asks for into a connection to a volume, under the right identity.

use std::io;
use std::rc::Rc;

use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;
use twinsite_api::{BadExportName, ExportName, Name};
use twinsite_nbd::{Caller, Export, Origin, Refusal, Terms};
use twinsite_protocol::gateway::{Accepted, Identity};
use twinsite_protocol::types::fence::Fenced;
use twinsite_protocol::types::outcome::Failure;

use super::Reception;
use crate::gateway::backend::{Berth, Recorder, Target};
use crate::gateway::records::{Key, Records, Standing};
use crate::gateway::translate;

const HIDDEN: &str = "the gateway cannot see the calling process in /proc; run the gateway in the \
    machine's own PID namespace and without hidepid, or use the name that `twinsite claim` prints";
const FORGOTTEN: &str = "the gateway has lost its records of grants since this program started; \
    restart the program, or use the name that `twinsite claim` prints";
const NAME_REUSED: &str = "the volume that this program knew by that name has been deleted; to use \
    the new one, restart the program, or use the name that `twinsite claim` prints";

pub(super) fn refusal(failure: Failure) -> Refusal {
    let reason = translate::reason(failure);
    match failure {
        Failure::Shared => Refusal::NothingToClaim(reason),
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
        let target = self.look_up(name.volume.as_str(), caller).await;
        Ok((name, target.ok_or(Refusal::Unknown)?))
    }

    /// This leaves no trace in the log, and ends no path of a grant in the name.
    pub(super) async fn describe_export(
        &self,
        name: &str,
        caller: Caller<'_>,
    ) -> Result<Export<Berth>, Refusal> {
        let (name, target) = self.resolve(name, caller).await?;
        Ok(export(&name, self.connect_as(&target, Identity::Anonymous).await?))
    }

    pub(super) async fn open_export(
        &self,
        text: &str,
        caller: Caller<'_>,
    ) -> Result<Export<Berth>, Refusal> {
        let (name, target) = self.resolve(text, caller).await?;
        let seat = name.seat.as_ref().map(Name::to_string);
        let connected = match (name.grant, caller.origin) {
            (Some(grant), _) => self
                .connect(&target, Identity::Token { seat, grant }, None)
                .await
                .map_err(refusal_of_grant),
            (None, Origin::Unix(Some(process))) => {
                self.connect_process(&target, seat, (process, text.into())).await
            }
            (None, Origin::Unix(None)) => Err(Refusal::Other(HIDDEN.into())),
            (None, _) if seat.is_some() => Err(Refusal::Other(format!(
                "over TCP a seat needs a grant; use the name that `twinsite claim {name}` prints"
            ))),
            (None, Origin::Tcp(_) | Origin::Stream) => {
                self.connect_as(&target, Identity::Anonymous).await
            }
        };
        Ok(export(&name, connected?))
    }

    /// A grant in the name is replaced by the new one.
    pub(super) async fn claim_export(
        &self,
        name: &str,
        caller: Caller<'_>,
        Terms { is_handover, locks }: Terms,
    ) -> Result<String, Refusal> {
        let (name, target) = self.resolve(name, caller).await?;
        let seat = name.seat.as_ref().map(Name::to_string);
        let (_, Accepted { grant, .. }) =
            self.connect_as(&target, Identity::Claim { seat, is_handover, locks }).await?;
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

    async fn connect_process(
        &self,
        target: &Target,
        seat: Option<String>,
        key: Key,
    ) -> Result<(Berth, Accepted), Refusal> {
        let records = self.records.as_ref().expect("a gateway with a socket keeps records").clone();
        let _turn = records.turn(&key).await;
        let identity = match records.standing(&key) {
            Standing::Recorded(record) if record.grant.volume != target.address.volume => {
                return Err(Refusal::Other(NAME_REUSED.into()));
            }
            Standing::Recorded(record) => Identity::Process { seat, record },
            Standing::New { is_inherited } => Identity::NewProcess { seat, is_inherited },
            Standing::Forgotten => return Err(Refusal::Other(FORGOTTEN.into())),
        };
        self.connect(target, identity, Some(recorder(records.clone(), key))).await.map_err(refusal)
    }
}

/// Lets a lane have records saved by this thread. A connection asks for one at a time.
fn recorder(records: Rc<Records>, key: Key) -> Recorder {
    let (ask, mut asked) = mpsc::unbounded_channel::<(_, oneshot::Sender<_>)>();
    spawn_local(async move {
        while let Some((record, answer)) = asked.recv().await {
            let _ = answer.send(records.clone().save(key.clone(), record).await);
        }
    });
    Box::new(move |record| {
        let (answer, answered) = oneshot::channel();
        let _ = ask.send((record, answer));
        Box::pin(async { answered.await.map_err(io::Error::other)? })
    })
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
        is_read_only: false,
    }
}
