//! One thread of the floor server, with its own connections and its own file.
//!
//! The thread that reads the sockets also waits for the disk, so a write is never handed from
//! thread to thread. Whatever arrives during one commit makes up the next.

use std::future::poll_fn;
use std::task::Poll;

use bytes::Bytes;
use tokio::sync::mpsc::UnboundedReceiver;
use twinsite_nbd::{Answer, Backend, Budgets, Client, Command, Failure, Table, Ticket};

use super::ring::Ring;

/// The requests for the next commit, each with its payload if it is a write. Each connection's limits
/// bound their number.
#[derive(Default)]
struct Batch(Vec<(Option<Bytes>, Ticket)>);

impl Backend for Batch {
    type Volume = ();

    fn submit(&mut self, (): &(), command: Command, ticket: Ticket) {
        let data = if let Command::Write { data, .. } = command { Some(data) } else { None };
        self.0.push((data, ticket));
    }
}

impl Batch {
    fn commit(&mut self, ring: &mut Ring, table: &mut Table<()>) {
        let result = ring.commit(self.0.iter().filter_map(|(data, _)| data.as_deref()));
        let result = result.map(|()| Answer::Written).map_err(|error| {
            tracing::error!(%error, "the floor cannot write");
            Failure::Io("the disk failed")
        });
        for (data, ticket) in self.0.drain(..) {
            let write = data.ok_or(Failure::Invalid("the floor takes only writes"));
            table.reply(ticket, write.and(result.clone()));
        }
    }
}

/// Serves the clients that it is sent, until their channel closes.
pub(super) async fn run(mut ring: Ring, budgets: Budgets, mut clients: UnboundedReceiver<Client>) {
    let (mut table, mut batch) = (Table::new(budgets), Batch::default());
    twinsite_busy_poll::wake_promptly();
    let mut busy_poll = crate::busy_poll();
    poll_fn(|cx| {
        while let Poll::Ready(client) = clients.poll_recv(cx) {
            let Some(client) = client else { return Poll::Ready(()) };
            table.insert(client, |_| ());
        }
        loop {
            let before = batch.0.len();
            table.poll(cx, &mut batch);
            if batch.0.len() == before || !table.is_busy() {
                break;
            }
        }
        if !batch.0.is_empty() {
            batch.commit(&mut ring, &mut table);
            while table.flush() {}
            busy_poll.worked();
        }
        if table.is_busy() || busy_poll.should_poll() {
            table.expect_events();
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}
