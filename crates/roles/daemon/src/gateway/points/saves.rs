//! One lane's saves, which end in the order in which they began.
//!
//! A lane that saves in the background has no ring. Each save ends at once, and the table catches up.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use twinsite_protocol::gateway::PointChanges;

use super::PointsFile;
use super::appender::{Appender, Step};

/// The pause after each save in the background, which bounds the load on the disk.
pub(super) const BACKGROUND_PAUSE: Duration = Duration::from_millis(100);

pub(in crate::gateway) struct Saves {
    pub(in crate::gateway) appender: Arc<Appender>,
    /// The state machine bounds their number.
    under_way: RefCell<VecDeque<(Instant, Step)>>,
    begun: Notify,
    /// Whether [`Saves::follow`] has been given those.
    are_followed: Cell<bool>,
    pub(in crate::gateway) are_in_background: bool,
}

/// How a save has ended.
pub(in crate::gateway) struct Ended {
    pub(in crate::gateway) took: Duration,
    /// If not, the disk has taken too long.
    pub(in crate::gateway) is_durable: bool,
}

impl Saves {
    pub(in crate::gateway) fn new(appender: Arc<Appender>, are_in_background: bool) -> Saves {
        let (under_way, begun, are_followed) = Default::default();
        Saves { appender, under_way, begun, are_followed, are_in_background }
    }

    /// Begins a save, and returns whether it has ended already. Otherwise [`Saves::collect`] or
    /// [`Saves::follow`] reports it.
    pub(in crate::gateway) fn begin(&self, changes: &PointChanges) -> bool {
        if self.are_in_background {
            self.appender.note(changes);
            self.begun.notify_one();
            return true;
        }
        let ((step, is_errand), mut under_way) =
            (self.appender.begin_save(changes), self.under_way.borrow_mut());
        let has_ended = matches!(step, Step::Nothing) && under_way.is_empty();
        if !has_ended {
            under_way.push_back((Instant::now(), step));
            if !is_errand {
                self.leave_to_follow();
            }
        }
        has_ended
    }

    /// Reports the saves that an errand has made durable, and leaves any other to [`Saves::follow`]. It must
    /// be called after each errand.
    pub(in crate::gateway) fn collect(&self, mut report: impl FnMut(Ended)) {
        let is_durable = |(_, step): &mut (_, Step)| matches!(step, Step::Append(number, durable) if *durable.borrow() >= *number);
        while !self.are_followed.get() && !self.under_way.borrow().is_empty() {
            let ended = self.under_way.borrow_mut().pop_front_if(is_durable);
            match ended {
                Some((began, _)) => report(Ended { took: began.elapsed(), is_durable: true }),
                None => self.leave_to_follow(),
            }
        }
    }

    fn leave_to_follow(&self) {
        self.are_followed.set(true);
        self.begun.notify_one();
    }

    /// Reports the end of each other save, in their order.
    pub(in crate::gateway) async fn follow(&self, mut report: impl FnMut(Ended)) {
        let mut table = self.appender.table();
        loop {
            let next = self.under_way.borrow().front().filter(|_| self.are_followed.get()).cloned();
            let Some((began, step)) = next else {
                self.are_followed.set(false);
                self.begun.notified().await;
                continue;
            };
            let is_durable = self.wait_for(step, &mut table, began).await;
            self.under_way.borrow_mut().pop_front();
            report(Ended { took: began.elapsed(), is_durable });
        }
    }

    /// Stands in for [`Saves::follow`] and [`Appender::keep_ring`] if the saves are in the background.
    pub(in crate::gateway) async fn keep_up(&self, mut report: impl FnMut(Ended)) {
        let mut table = self.appender.table();
        loop {
            self.begun.notified().await;
            report(self.fold_and_wait(&mut table).await);
            sleep(BACKGROUND_PAUSE).await;
        }
    }

    /// Waits until the table has every save that has ended, unless the disk takes too long.
    pub(in crate::gateway) async fn catch_up(&self) {
        self.fold_and_wait(&mut self.appender.table()).await;
    }

    async fn fold_and_wait(&self, table: &mut PointsFile) -> Ended {
        let (save, began) = (self.appender.fold(), Instant::now());
        let is_durable = table.wait_for(save, began).await;
        Ended { took: began.elapsed(), is_durable }
    }

    /// Returns whether the save is durable.
    async fn wait_for(&self, step: Step, table: &mut PointsFile, began: Instant) -> bool {
        let save = match step {
            Step::Nothing => return true,
            Step::Table(save) => save,
            Step::Append(number, mut durable) => {
                let append = async { durable.wait_for(|count| *count >= number).await.is_ok() };
                let has_succeeded = table.synced.spend_on(append, began).await;
                if has_succeeded == Some(true) {
                    return true;
                }
                let save = self.appender.give_up_ring();
                if has_succeeded.is_none() {
                    table.synced.give_up(save);
                }
                save
            }
        };
        let is_durable = table.wait_for(save, began).await;
        self.appender.set_disk_well(is_durable);
        is_durable
    }
}
