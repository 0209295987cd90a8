//! Gives each change an id, so that it cannot begin after its caller has given up, and can be settled.

use std::time::{Duration, Instant};

use twinsite_protocol::types::time::with_drift;
use ureq::http::{Method, StatusCode};

use super::{CHANGE_TIMEOUT, Client, Error, READ_TIMEOUT};
use crate::Name;
use crate::admin::{AuditEntry, AuditFilter, NewTicket, Settlement, Ticket};

/// How often a command is sent whose tickets lapse. Each lasts twice as long as the one before.
const TICKETS_MAX: u32 = 5;

impl Client {
    /// Says what has become of a command, and makes it void if it has not begun.
    pub fn settle(&self, id: &Name) -> Result<Settlement, Error> {
        let path = format!("/v1/commands/{id}/settle");
        self.decode(&self.ask(&path, Vec::new(), Some(CHANGE_TIMEOUT))?)
    }

    pub fn audit(&self, filter: AuditFilter) -> Result<Vec<AuditEntry>, Error> {
        let options = [("after", filter.after), ("limit", filter.limit.map(|it| it as u64))];
        let options = options.iter().filter_map(|(name, it)| Some(format!("{name}={}", (*it)?)));
        self.get(&format!("audit?{}", Vec::from_iter(options).join("&")))
    }

    /// Sends a request that changes something.
    pub(super) fn command(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
        timeout: Option<Duration>,
    ) -> Result<Vec<u8>, Error> {
        let (path, mut terms, mut tickets) = (format!("/v1/{path}"), NewTicket::default(), 1);
        loop {
            let id = self.ticket(terms)?;
            let lapses =
                Instant::now() + with_drift(Duration::from_secs(terms.valid_for_seconds.into()));
            // A manager that refuses a ticket leaves its body unread, and may be closing that connection.
            match self.exchange_on(
                id.is_none(),
                method.clone(),
                &path,
                id.as_ref(),
                body.clone(),
                timeout,
            ) {
                Err(Error::Refused { status, .. })
                    if status == StatusCode::GONE && tickets < TICKETS_MAX => {}
                Err(error @ Error::OutcomeUnknown { id: Some(_), .. }) => {
                    std::thread::sleep(lapses.saturating_duration_since(Instant::now()));
                    return Err(error);
                }
                outcome => return outcome,
            }
            (terms.valid_for_seconds, tickets) = (2 * terms.valid_for_seconds, tickets + 1);
        }
    }

    /// A manager of 0.4.1 has no tickets. A caller that is denied one is denied its command too, in
    /// words that say more.
    fn ticket(&self, terms: NewTicket) -> Result<Option<Name>, Error> {
        let body = serde_json::to_vec(&terms).expect("requests are plain data");
        match self.ask("/v1/commands", body, Some(READ_TIMEOUT)) {
            Err(Error::Refused { status: 403 | 404, .. }) => Ok(None),
            reply => self.decode(&reply?).map(|it: Ticket| Some(it.id)),
        }
    }
}
