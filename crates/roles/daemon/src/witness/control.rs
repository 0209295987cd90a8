//! The socket by which the operator's commands reach a witness on the same machine, with no manager.
//!
//! Its address is abstract, and is made of the identity of the witness's folder. So it leaves nothing in that
//! folder, whose path may be of any length. Each end deals only with root or the folder's owner.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, oneshot};
use twinsite_protocol::types::ids::GroupId;
use twinsite_protocol::witness::{UnsureGroup, WitnessLanes};

const TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
const MESSAGE_MAX: u64 = 64 << 20;

/// The groups for which the operator vouches. The answer lists all that were waiting before.
pub(super) type Request = (Vec<GroupId>, oneshot::Sender<Vec<UnsureGroup>>);

pub(super) struct Control {
    address: PathBuf,
    owner: u32,
}

impl Control {
    pub(super) fn of(dir: &Path) -> anyhow::Result<Control> {
        let folder = dir.metadata().with_context(|| format!("cannot find {}", dir.display()))?;
        let address = format!("\0twinsite-witness-{}-{}", folder.dev(), folder.ino()).into();
        Ok(Control { address, owner: folder.uid() })
    }

    /// Passes on one request at a time, to each lane.
    pub(super) async fn serve(self, lanes: WitnessLanes, senders: Vec<mpsc::Sender<Request>>) {
        let listener = match UnixListener::bind(&self.address) {
            Ok(listener) => listener,
            Err(error) => {
                return tracing::error!(%error, "cannot listen for the operator's commands");
            }
        };
        loop {
            let Ok((mut stream, _)) = listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let exchange = async {
                self.check_peer(&stream)?;
                let (groups, mut waiting): (Vec<GroupId>, _) =
                    (receive(&mut stream).await?, Vec::new());
                for (lane, requests) in lanes.all().zip(&senders) {
                    let own = groups.iter().copied().filter(|it| lanes.of_group(*it) == lane);
                    let (reply, answer) = oneshot::channel();
                    requests.send((own.collect(), reply)).await?;
                    waiting.extend(answer.await?);
                }
                send(&mut stream, &waiting).await
            };
            if let Err(error) = within_timeout(exchange).await {
                tracing::warn!(%error, "a command was not served");
            }
        }
    }

    /// Vouches for `groups`, and returns all that were waiting before.
    pub(super) async fn call(&self, groups: &[GroupId]) -> anyhow::Result<Vec<UnsureGroup>> {
        let mut stream = UnixStream::connect(&self.address)
            .await
            .context("that witness is not running on this machine")?;
        self.check_peer(&stream)?;
        let exchange = async {
            send(&mut stream, &groups).await?;
            receive(&mut stream).await
        };
        within_timeout(exchange)
            .await
            .context("the witness did not answer; it answers only root and its own user")
    }

    fn check_peer(&self, stream: &UnixStream) -> anyhow::Result<()> {
        let user = stream.peer_cred()?.uid();
        let allowed = [0, self.owner, rustix::process::geteuid().as_raw()];
        ensure!(allowed.contains(&user), "user {user} does not own the witness's folder");
        Ok(())
    }
}

async fn within_timeout<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::time::timeout(TIMEOUT, work).await?
}

async fn send(stream: &mut UnixStream, message: &impl Serialize) -> anyhow::Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

async fn receive<T: DeserializeOwned>(stream: &mut UnixStream) -> anyhow::Result<T> {
    let mut bytes = Vec::new();
    stream.take(MESSAGE_MAX).read_to_end(&mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}
