//! The inputs that wait for the gateway's state machine.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::task::Waker;
use std::time::Duration;

use tokio::sync::oneshot;
use twinsite_protocol::gateway::{Command, Failure, GatewayInput, Outcome, Tag, VolumeAddress};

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
        let (tag, (sender, answer)) = (self.new_tag(), oneshot::channel());
        self.calls.borrow_mut().insert(tag, sender);
        self.push(GatewayInput::Request(tag, address, command, Duration::ZERO));
        answer.await.expect("every request is answered")
    }

    pub(super) fn answer_call(&self, tag: Tag, answer: Answer) {
        let caller = self.calls.borrow_mut().remove(&tag).expect("a request is answered once");
        // The caller is gone only if the process is stopping.
        let _ = caller.send(answer);
    }
}
