//! A channel by which other threads, such as the manager's client, send inputs to a state machine
//! and read its status.

use std::task::{Context, Poll};

use tokio::sync::{mpsc, oneshot};

/// The channel's capacity. It is also the most commands taken in one turn of the event loop, so
/// that a large import cannot delay I/O.
const CAPACITY: usize = 64;

enum Command<Input, Status> {
    Order(Input),
    StatusWanted(oneshot::Sender<Status>),
}

pub(crate) fn mailbox<Input, Status>() -> (MailboxSender<Input, Status>, Mailbox<Input, Status>) {
    let (sender, commands) = mpsc::channel(CAPACITY);
    (MailboxSender(sender), Mailbox { commands, status_wanted: None })
}

/// The sending end of a [`Mailbox`]. Its methods block.
pub(crate) struct MailboxSender<Input, Status>(mpsc::Sender<Command<Input, Status>>);

impl<Input, Status> Clone for MailboxSender<Input, Status> {
    fn clone(&self) -> Self {
        MailboxSender(self.0.clone())
    }
}

impl<Input, Status> MailboxSender<Input, Status> {
    pub(crate) fn order(&self, input: Input) {
        // It fails only while the process is exiting.
        let _ = self.0.blocking_send(Command::Order(input));
    }

    /// Returns the state machine's status after it has handled all earlier orders.
    pub(crate) fn status(&self) -> Option<Status> {
        self.ask_status()?.blocking_recv().ok()
    }

    /// The same without the wait, so that several lanes can gather theirs at once.
    pub(crate) fn ask_status(&self) -> Option<oneshot::Receiver<Status>> {
        let (reply, status) = oneshot::channel();
        self.0.blocking_send(Command::StatusWanted(reply)).ok().and(Some(status))
    }
}

/// The receiving end, which the event loop polls.
pub(crate) struct Mailbox<Input, Status> {
    commands: mpsc::Receiver<Command<Input, Status>>,
    /// A status request. The next poll answers it, by when the state machine has handled the orders
    /// before it.
    status_wanted: Option<oneshot::Sender<Status>>,
}

impl<Input, Status> Mailbox<Input, Status> {
    /// `status` returns `None` if it needs another turn.
    pub(crate) fn poll(
        &mut self,
        cx: &mut Context<'_>,
        inputs: &mut Vec<Input>,
        status: impl FnOnce() -> Option<Status>,
    ) {
        if let Some(reply) = self.status_wanted.take() {
            let Some(status) = status() else {
                self.status_wanted = Some(reply);
                return cx.waker().wake_by_ref();
            };
            let _ = reply.send(status);
        }
        for _ in 0..CAPACITY {
            match self.commands.poll_recv(cx) {
                Poll::Ready(Some(Command::Order(input))) => inputs.push(input),
                Poll::Ready(Some(Command::StatusWanted(reply))) => {
                    self.status_wanted = Some(reply);
                    return cx.waker().wake_by_ref();
                }
                Poll::Ready(None) | Poll::Pending => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[test]
    fn a_status_reflects_every_earlier_order() {
        let (sender, mut mailbox) = mailbox::<(), usize>();
        let manager = std::thread::spawn(move || {
            (0..1000).for_each(|_| sender.order(()));
            sender.status()
        });
        let (mut taken, mut is_ready) = (0, false);
        while !manager.is_finished() {
            let mut inputs = Vec::new();
            let status = || std::mem::replace(&mut is_ready, true).then_some(taken);
            mailbox.poll(&mut Context::from_waker(Waker::noop()), &mut inputs, status);
            assert!(inputs.len() <= CAPACITY);
            taken += inputs.len();
        }
        assert_eq!(manager.join().unwrap(), Some(1000));
    }
}
