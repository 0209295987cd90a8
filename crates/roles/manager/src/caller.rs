//! Whether anybody still waits for a command.
//!
//! A request can lie in a socket for as long as the manager is paused. Its caller has been told by
//! then that it failed, and has acted on that. So a command begins only while its caller is connected.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::error::Error;

/// Keeps its [`Line`]s open. The task that serves the connection holds it.
pub(crate) struct Socket(Arc<OwnedFd>);

/// The connection by which a request has come.
#[derive(Clone)]
pub(crate) struct Line(Weak<OwnedFd>);

impl Socket {
    pub(crate) fn of(stream: &impl AsFd) -> io::Result<Socket> {
        Ok(Socket(stream.as_fd().try_clone_to_owned()?.into()))
    }

    pub(crate) fn line(&self) -> Line {
        Line(Arc::downgrade(&self.0))
    }
}

impl Line {
    /// It asks the kernel, which sees a close that the server has yet to read.
    fn is_open(&self) -> bool {
        self.0.upgrade().is_some_and(|socket| {
            let mut closes = [PollFd::new(&socket, PollFlags::RDHUP)];
            rustix::io::retry_on_intr(|| poll(&mut closes, Some(&Timespec::default()))) == Ok(0)
        })
    }
}

/// One command of an operator.
pub(crate) struct Command {
    pub operator: Arc<str>,
    line: Line,
    has_begun: AtomicBool,
}

impl Command {
    pub(crate) fn new(operator: Arc<str>, line: Line) -> Command {
        Command { operator, line, has_begun: false.into() }
    }

    /// Fails if the caller has gone before the command has changed anything.
    pub(crate) fn check(&self) -> Result<(), Error> {
        let is_wanted = self.has_begun.load(Ordering::SeqCst) || self.line.is_open();
        is_wanted.then_some(()).ok_or_else(|| Error::Malformed("its caller has gone".to_owned()))
    }

    /// Called before each change. After the first, the command runs to its end.
    pub(crate) fn begin(&self) -> Result<(), Error> {
        self.check().map(|()| self.has_begun.store(true, Ordering::SeqCst))
    }
}
