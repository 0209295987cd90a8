//! Where the NBD server's tasks and the machine's task meet. They share a thread.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::convert::Infallible;
use std::rc::{Rc, Weak};
use std::task::{Context, Waker};

use twinsite_api::sync::Listing;
use twinsite_nbd::{self as nbd, Backend, ConnectionId, Export, Reply};
use twinsite_net::{Host, clock};
use twinsite_protocol::gateway::{Failure, Gateway, GatewayInput, GatewayOutput, VolumeAddress};
use twinsite_protocol::ids::{GroupId, VolumeId};
use twinsite_protocol::layout::Seat;

use super::directory::Volumes;
use super::queue::{Queue, Request};
use super::translate;

pub(super) struct Desk {
    volumes: Volumes,
    attached: RefCell<HashMap<VolumeId, Weak<Attachment>>>,
    /// What the machine has been told. It hears only of groups that hosts have used.
    seats: RefCell<HashMap<GroupId, Vec<Seat>>>,
    queue: RefCell<Queue<Reply>>,
    driver: Cell<Option<Waker>>,
}

/// A volume that has connections.
pub(super) struct Attachment {
    name: String,
    address: VolumeAddress,
    deleted: Cell<bool>,
}

impl Desk {
    pub(super) fn new(volumes: Volumes) -> Desk {
        let (attached, seats, driver) = Default::default();
        Desk { volumes, attached, seats, queue: RefCell::new(Queue::new()), driver }
    }

    /// Applies each change of the directory to the volumes that have connections.
    pub(super) async fn follow_directory(self: Rc<Desk>) {
        let mut volumes = self.volumes.clone();
        while volumes.changed().await {
            let directory = volumes.current();
            self.attached.borrow_mut().retain(|_, attachment| {
                let Some(attachment) = attachment.upgrade() else { return false };
                match directory.volumes.get(attachment.name.as_str()) {
                    Some(listing) if listing.address == attachment.address => self.seat(listing),
                    _ => attachment.deleted.set(true),
                }
                !attachment.deleted.get()
            });
        }
    }

    fn attach(&self, name: &str, address: VolumeAddress) -> Rc<Attachment> {
        let mut attached = self.attached.borrow_mut();
        let known = attached.entry(address.volume).or_default();
        known.upgrade().unwrap_or_else(|| {
            let attachment =
                Rc::new(Attachment { name: name.into(), address, deleted: false.into() });
            *known = Rc::downgrade(&attachment);
            attachment
        })
    }

    fn seat(&self, Listing { address, seats, .. }: &Listing) {
        if self.seats.borrow_mut().insert(address.group, seats.clone()).as_ref() != Some(seats) {
            self.queue.borrow_mut().inputs.push(GatewayInput::Seats(address.group, seats.clone()));
            self.wake_driver();
        }
    }

    fn wake_driver(&self) {
        if let Some(driver) = self.driver.take() {
            driver.wake();
        }
    }
}

impl Backend for Desk {
    type Volume = Rc<Attachment>;

    fn list(&self) -> Vec<String> {
        self.volumes.current().volumes.keys().map(ToString::to_string).collect()
    }

    async fn find(&self, name: &str) -> Option<Export<Rc<Attachment>>> {
        let listing = self.volumes.find(name).await?;
        self.seat(&listing);
        Some(Export { size: listing.size, volume: self.attach(name, listing.address) })
    }

    fn submit(&self, volume: &Rc<Attachment>, command: nbd::Command, reply: Reply) {
        if volume.deleted.get() {
            return reply.send(translate::answer(Err(Failure::OutOfRange)));
        }
        self.queue.borrow_mut().submit(Request {
            connection: reply.connection(),
            address: volume.address,
            command: translate::command(command),
            came: clock::now(),
            reply,
        });
        self.wake_driver();
    }

    fn abandon(&self, connection: ConnectionId) {
        self.queue.borrow_mut().abandon(connection);
        self.wake_driver();
    }
}

impl Host<Gateway> for &Desk {
    type Error = Infallible;

    fn poll_inputs(
        &mut self,
        _: &Gateway,
        cx: &mut Context<'_>,
        inputs: &mut Vec<GatewayInput>,
    ) -> Result<(), Infallible> {
        self.driver.set(Some(cx.waker().clone()));
        inputs.append(&mut self.queue.borrow_mut().inputs);
        Ok(())
    }

    fn tick(&mut self, inputs: &mut Vec<GatewayInput>) {
        let mut queue = self.queue.borrow_mut();
        queue.expire(clock::now());
        inputs.append(&mut queue.inputs);
    }

    fn output(&mut self, GatewayOutput::Done(tag, result): GatewayOutput) {
        if let Some(reply) = self.queue.borrow_mut().finish(tag) {
            reply.send(translate::answer(result));
        }
    }

    fn end_turn(&mut self) {
        self.queue.borrow_mut().advance();
    }
}

#[cfg(test)]
mod tests;
