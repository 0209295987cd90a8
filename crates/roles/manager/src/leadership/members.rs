//! Watches each member of etcd, since the election notices only the loss of a majority.

use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use twinsite_api::transport;
use twinsite_etcd::Client;
use twinsite_identity::{Credential, Role};

use super::election::repeat;
use crate::catalog::LEADER_KEY;

const PROBE_PERIOD: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// A member that has not answered for this long is down. One probe may fail, as in an election.
const SILENCE: Duration = Duration::from_secs(7);

/// One member, and the thread that probes it until this is dropped.
pub(super) struct Member {
    pub address: String,
    answered: Arc<Mutex<Instant>>,
    _thread: SyncSender<()>,
}

impl Member {
    pub(super) fn watch(address: &str, credential: &Credential) -> std::io::Result<Member> {
        let answered = Arc::new(Mutex::new(Instant::now()));
        let (url, credential, shared) =
            (format!("https://{address}"), credential.clone(), answered.clone());
        // Each probe opens a new connection, which shows that both certificates are still valid.
        // Its read is linearizable, which shows that the member is part of a majority.
        let probe = move || {
            let agent = transport::tls_agent(&credential, Role::Catalog, PROBE_TIMEOUT);
            if Client::new(agent, vec![url.clone()], PROBE_TIMEOUT).get(LEADER_KEY).is_ok() {
                *shared.lock().expect("nothing panics while it holds the time") = Instant::now();
            }
        };
        let thread = repeat("etcd-probe", PROBE_PERIOD, probe)?;
        Ok(Member { address: address.to_owned(), answered, _thread: thread })
    }

    pub(super) fn is_down(&self) -> bool {
        self.answered.lock().expect("nothing panics while it holds the time").elapsed() > SILENCE
    }
}
