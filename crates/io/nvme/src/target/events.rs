//! Asynchronous events. Once one has been reported, the next of its kind waits until its log page is read.

use std::collections::VecDeque;

use crate::Status;
use crate::command::log;

pub(super) const REQUESTS_MAX: usize = 4;
const NOTICE: u32 = 2;

#[derive(Clone, Copy)]
pub(super) struct Notice {
    /// In the feature that enables it, and in the sets below.
    pub(super) bit: u32,
    code: u8,
    page: u8,
}

impl Notice {
    pub(super) const NAMESPACES: Notice =
        Notice { bit: 1 << 8, code: 0x00, page: log::CHANGED_NAMESPACES };
    pub(super) const ACCESS: Notice = Notice { bit: 1 << 11, code: 0x03, page: log::ACCESS };
    pub(super) const PORTALS: Notice = Notice { bit: 1 << 31, code: 0xf0, page: log::DISCOVERY };
    /// A change of a path is the most urgent.
    const ALL: [Notice; 3] = [Notice::ACCESS, Notice::NAMESPACES, Notice::PORTALS];
}

#[derive(Default)]
pub(super) struct Events {
    /// The ids of the commands that wait for one.
    requests: VecDeque<u16>,
    pub(super) enabled: u32,
    due: u32,
    masked: u32,
}

impl Events {
    pub(super) fn request(&mut self, command: u16) -> Result<(), Status> {
        if self.requests.len() == REQUESTS_MAX {
            return Err(Status::TOO_MANY_EVENT_REQUESTS);
        }
        self.requests.push_back(command);
        Ok(())
    }

    /// Returns whether that command was waiting.
    pub(super) fn cancel(&mut self, command: u16) -> bool {
        let place = self.requests.iter().position(|it| *it == command);
        place.and_then(|place| self.requests.remove(place)).is_some()
    }

    pub(super) fn raise(&mut self, notice: Notice) {
        self.due |= notice.bit;
    }

    /// The host has read a page. One that it has read only in part may have changed in another, so its
    /// event stays due.
    pub(super) fn note_read(&mut self, page: u8, is_whole: bool) {
        for notice in Notice::ALL.iter().filter(|it| it.page == page) {
            self.masked &= !notice.bit;
            if is_whole {
                self.due &= !notice.bit;
            }
        }
    }

    /// Returns a command that can be completed now, and its result.
    pub(super) fn next(&mut self) -> Option<(u16, u32)> {
        let ready = self.due & self.enabled & !self.masked;
        let Notice { bit, code, page } = Notice::ALL.into_iter().find(|it| ready & it.bit != 0)?;
        let command = self.requests.pop_front()?;
        (self.due, self.masked) = (self.due & !bit, self.masked | bit);
        Some((command, NOTICE | u32::from(code) << 8 | u32::from(page) << 16))
    }
}
