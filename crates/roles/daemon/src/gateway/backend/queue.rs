//! The inputs that wait for the gateway's state machine.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use tokio::sync::oneshot;
use twinsite_protocol::gateway::{Command, Failure, GatewayInput, Outcome, Tag, VolumeAddress};

type Answer = Result<Outcome, Failure>;

pub(super) struct InputQueue {
    inputs: RefCell<Vec<GatewayInput>>,
    driver: Cell<Option<Waker>>,
    last_tag: Cell<Tag>,
    /// The callers that wait for the gateway's own requests, such as session changes.
    calls: RefCell<HashMap<Tag, oneshot::Sender<Answer>>>,
}

impl InputQueue {
    pub(super) fn new(first_tag: Tag) -> InputQueue {
        let (inputs, driver, calls) = Default::default();
        InputQueue { inputs, driver, last_tag: first_tag.into(), calls }
    }

    pub(super) fn new_tag(&self) -> Tag {
        self.last_tag.update(|last| Tag(last.0 + 1));
        self.last_tag.get()
    }

    pub(super) fn push(&self, input: GatewayInput) {
        self.inputs.borrow_mut().push(input);
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }

    pub(super) fn poll_not_empty(&self, cx: &Context<'_>) -> Poll<()> {
        if !self.inputs.borrow().is_empty() {
            return Poll::Ready(());
        }
        self.driver.set(Some(cx.waker().clone()));
        Poll::Pending
    }

    pub(super) fn drain_into(&self, inputs: &mut Vec<GatewayInput>) {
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
