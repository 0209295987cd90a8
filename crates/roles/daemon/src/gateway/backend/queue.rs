//! The inputs that wait for the gateway's state machine.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::task::Waker;
use std::time::Duration;

use tokio::sync::{Mutex, oneshot};
use twinsite_protocol::gateway::{Command, GatewayInput, Tag, VolumeAddress};
use twinsite_protocol::types::outcome::{Failure, Outcome};

type Answer = Result<Outcome, Failure>;

#[derive(Default)]
pub(super) struct InputQueue {
    inputs: RefCell<Vec<GatewayInput>>,
    driver: Cell<Option<Waker>>,
    last_tag: Cell<u64>,
    /// The callers that wait for the gateway's own requests, such as session changes.
    calls: RefCell<HashMap<Tag, oneshot::Sender<Answer>>>,
}

impl InputQueue {
    pub(super) fn new_tag(&self) -> Tag {
        self.last_tag.update(|last| last + 1);
        Tag(self.last_tag.get())
    }

    pub(super) fn push(&self, input: GatewayInput) {
        self.inputs.borrow_mut().push(input);
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }

    /// Moves the queued inputs to `inputs`. The next push wakes `driver`.
    pub(super) fn drain_into(&self, inputs: &mut Vec<GatewayInput>, driver: &Waker) {
        self.driver.set(Some(driver.clone()));
        inputs.append(&mut self.inputs.borrow_mut());
    }

    pub(super) async fn call(&self, address: VolumeAddress, command: Command) -> Answer {
        self.start(address, command).await.expect("every request is answered")
    }

    pub(super) fn start(
        &self,
        address: VolumeAddress,
        command: Command,
    ) -> oneshot::Receiver<Answer> {
        let (tag, (sender, answer)) = (self.new_tag(), oneshot::channel());
        self.calls.borrow_mut().insert(tag, sender);
        self.push(GatewayInput::Request(tag, address, command, Duration::ZERO));
        answer
    }

    pub(super) fn answer_call(&self, tag: Tag, answer: Answer) {
        let caller = self.calls.borrow_mut().remove(&tag).expect("a request is answered once");
        // The caller may have given up.
        let _ = caller.send(answer);
    }
}

/// A call that is under way at most once, however often its callers give up and try again.
#[derive(Default)]
pub(super) struct SingleCall(Mutex<Option<oneshot::Receiver<Answer>>>);

impl SingleCall {
    /// Waits for the call that is under way, or else makes one. An answer that came while nobody
    /// waited may be old, and is not used.
    pub(super) async fn call(
        &self,
        queue: &InputQueue,
        address: VolumeAddress,
        command: impl FnOnce() -> Command,
    ) -> Answer {
        let mut call = self.0.lock().await;
        call.take_if(|answer| answer.try_recv().is_ok());
        let answer = call.get_or_insert_with(|| queue.start(address, command())).await;
        *call = None;
        answer.expect("every request is answered")
    }
}
