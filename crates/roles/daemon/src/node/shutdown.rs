//! Handing a node's groups over before it stops, so that a planned restart stalls nobody.

use std::time::Duration;

use tokio::sync::oneshot;
use twinsite_protocol::node::{Node, NodeInput};

/// After this the others find out by silence instead. It is enough for 12,000 groups.
const GRACE: Duration = Duration::from_secs(4);

/// The machine's end.
pub(super) struct Shutdown {
    asked: oneshot::Receiver<()>,
    done: Option<oneshot::Sender<()>>,
}

/// The future asks the node to depart, and ends when it has or has run out of time.
pub(super) fn shutdown() -> (impl Future<Output = ()>, Shutdown) {
    let ((ask, asked), (done, finished)) = (oneshot::channel(), oneshot::channel());
    let handover = async move {
        let _ = ask.send(());
        if tokio::time::timeout(GRACE, finished).await.is_err() {
            tracing::warn!("stopping before every group has been handed over");
        }
    };
    (handover, Shutdown { asked, done: Some(done) })
}

impl Shutdown {
    pub(super) fn poll(&mut self, node: &Node, inputs: &mut Vec<NodeInput>) {
        if self.asked.try_recv().is_ok() {
            inputs.push(NodeInput::Shutdown);
        }
        if let Some(done) = self.done.take_if(|_| node.has_handed_over()) {
            let _ = done.send(());
        }
    }
}
