//! A connection's way from its lane to the record of its process.

use std::io;
use std::rc::Rc;

use tokio::sync::{mpsc, oneshot};
use tokio::task::{JoinHandle, spawn_local};
use twinsite_protocol::types::fence::ProcessRecord;

use super::{Key, RECORDS_MAX, Records};

/// A connection sends one message at a time.
#[derive(Clone)]
pub(in crate::gateway) struct Recorder(mpsc::UnboundedSender<Message>, Key);

enum Message {
    Save(ProcessRecord, oneshot::Sender<io::Result<ProcessRecord>>),
    Refused,
    Closed { is_farewell: bool },
}

impl Recorder {
    pub(in crate::gateway) fn key(&self) -> &Key {
        &self.1
    }

    /// A fence has refused a request, for the first time on this connection.
    pub(in crate::gateway) fn note_refused(&self) {
        let _ = self.0.send(Message::Refused);
    }

    /// Saves the record for as long as the process lives, and returns what is kept.
    pub(in crate::gateway) fn save(
        &self,
        record: ProcessRecord,
    ) -> impl Future<Output = io::Result<ProcessRecord>> + use<> {
        let (answer, answered) = oneshot::channel();
        let _ = self.0.send(Message::Save(record, answer));
        async { answered.await.map_err(io::Error::other)? }
    }

    /// The client itself has closed the connection. That `is_farewell` if it has had every reply, and has
    /// said that it is done.
    pub(in crate::gateway) fn note_closed(&self, is_farewell: bool) {
        let _ = self.0.send(Message::Closed { is_farewell });
    }
}

impl Records {
    /// The task ends with the connection. If the process is then done with the export, it returns the
    /// record, which is forgotten. A guest says farewell only when it gives up a disk and all that it knows of
    /// that. Another program may come back with its caches, so it is only ever done with a snapshot.
    ///
    /// The first use of the export waits for `before_use`, which may give the process another grant.
    pub(in crate::gateway) fn recorder(
        self: &Rc<Self>,
        key: Key,
        before_use: impl AsyncFn() -> io::Result<()> + 'static,
    ) -> (Recorder, JoinHandle<Option<ProcessRecord>>) {
        let (this, (sender, mut messages)) = (self.clone(), mpsc::unbounded_channel());
        *self.connections.borrow_mut().entry(key.clone()).or_default() += 1;
        let recorder = Recorder(sender, key.clone());
        let task = spawn_local(async move {
            let (mut is_done, mut was_closed) = (false, false);
            while let Some(message) = messages.recv().await {
                match message {
                    Message::Save(record, answer) => {
                        let save = async {
                            if record.first_use.is_some() {
                                before_use().await?;
                            }
                            this.clone().save(key.clone(), record).await
                        };
                        let _ = answer.send(save.await);
                    }
                    Message::Refused => this.set_refused(key.0, true),
                    Message::Closed { is_farewell } => {
                        was_closed = true;
                        is_done = key.1.contains('@') || is_farewell && this.guests().has(key.0);
                    }
                }
            }
            let others = this.connections.borrow_mut().remove(&key).expect("it was counted") - 1;
            if others > 0 {
                this.connections.borrow_mut().insert(key, others);
                return None;
            }
            if was_closed {
                this.stand_ins.borrow_mut().remove(&key);
            }
            if !is_done {
                return None;
            }
            let record = this.table.borrow_mut().take(&key)?;
            if this.guests().has(key.0) && this.closed.borrow().len() < RECORDS_MAX {
                this.closed.borrow_mut().insert(key, record);
            }
            let mut is_whole = this.is_file_whole.lock().await;
            *is_whole = this.rewrite(None).await.is_ok();
            Some(record)
        });
        (recorder, task)
    }
}
