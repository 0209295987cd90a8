//! The commands of one controller that wait for a namespace's present size.
//!
//! The directory may have missed a growth, and Linux would shrink a mounted device to the size that it is told.
//! So the shard is asked anew for each such command.

use std::collections::{BTreeMap, BTreeSet};

use twinsite_nvme::Status;
use twinsite_nvme::target::{Subsystem, Ticket};

#[derive(Default)]
pub(super) struct SizeQuestions {
    /// By the ids of their namespaces. The sizes of the host's queues bound their number.
    unasked: BTreeMap<u32, Vec<Ticket>>,
    answered: Vec<(Ticket, Result<(), Status>)>,
    /// The namespaces whose sizes the host has been denied. It looks again only if it is told to.
    denied: BTreeSet<u32>,
    /// Those of them whose sizes are known now.
    regained: Vec<u32>,
}

impl SizeQuestions {
    pub(super) fn add(&mut self, namespace: u32, ticket: Ticket) {
        self.unasked.entry(namespace).or_default().push(ticket);
    }

    /// The namespaces to ask about now, with the commands that the answers are for.
    pub(super) fn begin(&mut self) -> BTreeMap<u32, Vec<Ticket>> {
        self.denied.iter().for_each(|id| _ = self.unasked.entry(*id).or_default());
        std::mem::take(&mut self.unasked)
    }

    pub(super) fn end(&mut self, namespace: u32, tickets: Vec<Ticket>, is_known: bool) {
        let result = if is_known { Ok(()) } else { Err(Status::PATH_ERROR) };
        self.answered.extend(tickets.into_iter().map(|it| (it, result)));
        if !is_known {
            self.denied.insert(namespace);
        } else if self.denied.remove(&namespace) {
            self.regained.push(namespace);
        }
    }

    pub(super) fn has_denied_any(&self) -> bool {
        !self.denied.is_empty()
    }

    /// The view of the `controller` must be up to date.
    pub(super) fn settle(
        &mut self,
        subsystem: &mut Subsystem,
        controller: impl Fn(&Subsystem) -> Option<u16>,
    ) {
        self.answered.drain(..).for_each(|(ticket, result)| subsystem.confirm_size(ticket, result));
        for namespace in self.regained.drain(..) {
            controller(subsystem).into_iter().for_each(|it| subsystem.announce(it, namespace));
        }
    }
}
