//! What the main thread asks of a lane. No request of a host passes here.

use std::rc::Rc;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use twinsite_net::spawn_on_lane;
use twinsite_protocol::gateway::{Accepted, Identity};
use twinsite_protocol::types::outcome::Failure;

use super::{Backend, Client, Handle, Target};
use crate::gateway::records::Recorder;

/// Each listener bounds the number of its handshakes, and each has one order at a time.
#[derive(Clone)]
pub(in crate::gateway) struct Inbox(mpsc::UnboundedSender<Order>);

/// The lane's end of an [`Inbox`].
pub(in crate::gateway) struct Orders {
    first: Option<Order>,
    rest: mpsc::UnboundedReceiver<Order>,
}

impl Orders {
    /// Waits for the first. The future is safe to cancel.
    pub(in crate::gateway) async fn wait(&mut self) {
        self.first = self.rest.recv().await;
    }
}

type Order = Box<dyn FnOnce(Rc<Backend>) + Send>;

/// A lane's connection to a shard, which waits for its client. Dropping this ends it.
pub(in crate::gateway) struct Berth(oneshot::Sender<Arrival>);

type Arrival = Box<dyn FnOnce(&Backend, Handle) + Send>;

impl Berth {
    pub(in crate::gateway) fn take(self, client: impl Client) {
        let _ = self.0.send(Box::new(|backend, handle| {
            backend.with_front_end(|front_end| client.join(front_end, handle));
        }));
    }
}

impl Inbox {
    pub(in crate::gateway) fn new() -> (Inbox, Orders) {
        let (sender, rest) = mpsc::unbounded_channel();
        (Inbox(sender), Orders { first: None, rest })
    }

    /// Runs a task on the lane. A socket that carries several volumes of one shard moves there so, and
    /// its front end then [connects](Backend::connect) to each.
    pub(in crate::gateway) fn spawn<F: Future<Output = ()> + 'static>(
        &self,
        task: impl FnOnce(Rc<Backend>) -> F + Send + 'static,
    ) {
        // A lane that has failed is about to end the process.
        let _ = self.0.send(Box::new(|backend| spawn_on_lane(task(backend))));
    }

    /// Makes a connection to the volume's shard. A process needs a `recorder`. The future is safe to cancel.
    pub(in crate::gateway) async fn connect(
        &self,
        target: Target,
        identity: Identity,
        recorder: Option<Recorder>,
    ) -> Result<(Berth, Accepted), Failure> {
        let ((mut answer, answered), (berth, arrival)) =
            (oneshot::channel(), oneshot::channel::<Arrival>());
        self.spawn(async move |backend| {
            let connected = tokio::select! {
                biased;
                () = answer.closed() => return,
                connected = backend.connect(&target, identity, recorder) => connected,
            };
            let _ = answer.send(connected.as_ref().map(|it| it.1).map_err(|failure| *failure));
            if let (Ok((handle, _)), Ok(arrive)) = (connected, arrival.await) {
                arrive(&backend, handle);
            }
        });
        Ok((Berth(berth), answered.await.unwrap_or(Err(Failure::Unavailable))?))
    }

    /// The lane stops at once. The future ends as [`Backend::stop`] does.
    pub(in crate::gateway) fn stop(&self) -> impl Future<Output = Duration> + use<> {
        let (done, stopped) = oneshot::channel();
        self.spawn(async |backend| _ = done.send(backend.stop().await));
        async { stopped.await.unwrap_or(Duration::MAX) }
    }
}

impl Backend {
    pub(in crate::gateway) async fn follow_orders(
        self: Rc<Self>,
        Orders { first, mut rest }: Orders,
    ) {
        first.into_iter().for_each(|order| order(self.clone()));
        while let Some(order) = rest.recv().await {
            order(self.clone());
        }
    }
}
