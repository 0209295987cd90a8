//! Carries mail between the witness's lanes.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::Waker;
use std::time::{Duration, Instant};

use twinsite_protocol::types::ids::Lane;
use twinsite_protocol::witness::{Mail, WitnessLanes};

/// While so many letters wait for one lane, the others stop.
const WAITING_MAX: usize = 1 << 14;

/// They also stop while one has waited this long. Their heartbeats would otherwise keep the groups of a lane
/// that hangs from turning to a standby.
const WAIT_MAX: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Post(Arc<Shared>);

struct Shared {
    /// One lock covers them all, since no lane may get its part of a posting before another can.
    inboxes: Mutex<Vec<Inbox>>,
    changed: Condvar,
}

#[derive(Default)]
struct Inbox {
    mail: Vec<Mail>,
    letters: usize,
    first_posted: Option<Instant>,
    waker: Option<Waker>,
}

impl Inbox {
    fn is_full(&self) -> bool {
        self.letters >= WAITING_MAX
    }

    fn is_behind(&self) -> bool {
        self.is_full() || self.first_posted.is_some_and(|at| at.elapsed() >= WAIT_MAX)
    }
}

impl Post {
    pub(super) fn new(lanes: WitnessLanes) -> Post {
        let inboxes = Mutex::new(lanes.all().map(|_| Inbox::default()).collect());
        Post(Arc::new(Shared { inboxes, changed: Condvar::new() }))
    }

    pub(super) fn send(&self, all: Vec<(Lane, Mail)>) {
        let (mut wakers, mut is_any_full) = (Vec::with_capacity(all.len()), false);
        let (now, mut inboxes) = (Instant::now(), self.lock());
        for (lane, mail) in all {
            let inbox = &mut inboxes[usize::from(lane.0)];
            inbox.letters += mail.letters();
            inbox.mail.push(mail);
            inbox.first_posted.get_or_insert(now);
            wakers.extend(inbox.waker.take());
            is_any_full |= inbox.is_full();
        }
        drop(inboxes);
        wakers.into_iter().for_each(Waker::wake);
        if is_any_full {
            self.0.changed.notify_all();
        }
    }

    /// Takes all of a lane's mail, and has it woken for the next. It first waits while another lane
    /// is behind, unless it is too, so no two lanes wait for each other.
    pub(super) fn collect(&self, lane: Lane, waker: &Waker) -> Vec<Mail> {
        let own = usize::from(lane.0);
        // Its own comes last, since that may fall behind between the two looks.
        let must_wait =
            |all: &mut Vec<Inbox>| all.iter().any(Inbox::is_behind) && !all[own].is_behind();
        let inboxes = self.0.changed.wait_while(self.lock(), must_wait);
        let emptied = Inbox { waker: Some(waker.clone()), ..Inbox::default() };
        let inbox =
            std::mem::replace(&mut inboxes.expect("a panic ends the process")[own], emptied);
        if inbox.is_behind() {
            self.0.changed.notify_all();
        }
        inbox.mail
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Inbox>> {
        self.0.inboxes.lock().expect("a panic ends the process")
    }
}

#[test]
fn a_lane_that_hangs_stops_the_others_until_it_takes_its_mail() {
    let post = Post::new(WitnessLanes(2.try_into().unwrap()));
    post.send(vec![(Lane(1), Mail::default())]);
    std::thread::sleep(WAIT_MAX);
    std::thread::scope(|scope| {
        let other = scope.spawn(|| post.collect(Lane(0), Waker::noop()));
        std::thread::sleep(WAIT_MAX / 4);
        assert!(!other.is_finished());
        assert_eq!(post.collect(Lane(1), Waker::noop()).len(), 1);
    });
}
