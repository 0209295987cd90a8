//! The state of each open volume and of each connection to it.

use std::cell::{Cell, OnceCell, RefCell};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::rc::{Rc, Weak};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::task::spawn_local;
use twinsite_api::sync::Listing;
use twinsite_nbd::ClientProbe;
use twinsite_protocol::gateway::VolumeAddress;
use twinsite_protocol::log::fence::{Ending, SessionChange};
use twinsite_protocol::types::fence::{
    Access, AccessEpoch, Attachment, Connection, FencingToken, NameHash, SessionNumber, WriterStamp,
};
use twinsite_protocol::types::outcome::Failure;

use super::queue::{InputQueue, SingleCall};
use super::sessions::Session;
use super::size::UnconfirmedSize;
use super::stamps::Stamps;
use super::unclosed::Unclosed;

/// How long opening a session may take. With the volume lookup before it, this fits in the NBD
/// server's timeout for one handshake step.
const OPEN_TIMEOUT: Duration = Duration::from_secs(7);

/// A volume that has connections, or sessions that have yet to be closed.
pub(super) struct OpenVolume {
    pub(super) name: String,
    pub(super) address: VolumeAddress,
    pub(super) deleted: Cell<bool>,
    pub(super) queue: Rc<InputQueue>,
    pub(super) unclosed: Unclosed,
    /// The stamp that the gateway has last heard of.
    pub(super) stamp: Cell<WriterStamp>,
    /// Held by the session whose change is being sent.
    pub(super) session_lock: Mutex<()>,
    /// How many new sessions wait to be registered.
    pub(super) registering: Cell<usize>,
    /// Whether the recall of a lost connection that was never registered waits for the lock.
    pub(super) has_waiting_stand_in: Cell<bool>,
    handles: RefCell<Vec<Weak<ExportHandle>>>,
}

/// One NBD connection's handle on a volume, with the fencing token that its writes carry.
pub(in crate::gateway) struct ExportHandle {
    pub(super) volume: Rc<OpenVolume>,
    /// The name in the client's certificate.
    pub(super) host: Option<String>,
    /// What the log knows the client by: that name, or else its address.
    fencing_name: Option<String>,
    /// Whether the directory no longer allows this host. This is only an early check, and the
    /// shard's log makes the final decision on each write.
    pub(super) detached: Cell<bool>,
    /// Its stamp is left out. That is in `stamps`.
    pub(super) token: Cell<FencingToken>,
    pub(super) stamps: Stamps,
    /// The volume's access, as the directory has last given it.
    pub(super) access: Cell<AccessEpoch>,
    /// Whether it has registered since it began to write, or since the volume became exclusive.
    is_fully_registered: Cell<bool>,
    /// False if the shard has said in the handshake that no client has anything to gain by it.
    pub(super) is_contested: Cell<bool>,
    /// It is set when the handshake is complete.
    pub(super) client: OnceCell<ClientProbe>,
    /// The size that the client was told, until the shard has confirmed it.
    pub(super) unconfirmed_size: Cell<Option<UnconfirmedSize>>,
    /// Whether neither the shard nor the manager has answered, so that the handshake must fail.
    pub(super) is_size_in_doubt: Cell<bool>,
    pub(super) describing: SingleCall,
    /// Why the request that has last got a permit must fail instead of being submitted.
    pub(super) unready: Cell<Option<Failure>>,
    pub(super) has_written: Cell<bool>,
    pub(super) last_admitted: Cell<Option<std::time::Instant>>,
    /// How many of its writes have been submitted, and wait for something other than a check of its client.
    pub(super) writes_under_way: Rc<Cell<usize>>,
    /// The number of the connection's session, should it need one.
    pub(super) number: SessionNumber,
    session: RefCell<Option<Session>>,
}

impl OpenVolume {
    pub(super) fn new(
        name: &str,
        address: VolumeAddress,
        queue: Rc<InputQueue>,
        unclosed: Unclosed,
    ) -> Self {
        let (deleted, stamp, session_lock, registering, handles) = Default::default();
        let name = name.into();
        OpenVolume {
            name,
            address,
            deleted,
            queue,
            unclosed,
            stamp,
            session_lock,
            registering,
            has_waiting_stand_in: Cell::new(false),
            handles,
        }
    }

    pub(super) fn handles(&self) -> Vec<Rc<ExportHandle>> {
        self.handles.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    pub(super) fn handle(
        self: Rc<Self>,
        host: Option<&str>,
        address: Option<IpAddr>,
        attachment: Attachment,
        access: AccessEpoch,
    ) -> Rc<ExportHandle> {
        let fencing_name = host.map(String::from).or_else(|| address.and_then(name_of_address));
        let handle = Rc::new(ExportHandle {
            volume: self.clone(),
            host: host.map(Into::into),
            detached: Cell::new(false),
            token: FencingToken {
                attachment,
                host: fencing_name.as_deref().map(NameHash::of),
                connection: Connection::Sessionless(access),
                stamp: WriterStamp::default(),
            }
            .into(),
            fencing_name,
            stamps: Stamps::default(),
            access: Cell::new(access),
            is_fully_registered: Cell::new(false),
            is_contested: Cell::new(true),
            client: OnceCell::new(),
            unconfirmed_size: Cell::new(None),
            is_size_in_doubt: Cell::new(false),
            describing: SingleCall::default(),
            unready: Cell::new(None),
            has_written: Cell::new(false),
            last_admitted: Cell::new(None),
            writes_under_way: Rc::default(),
            number: SessionNumber(self.queue.new_tag().0),
            session: RefCell::new(None),
        });
        let mut handles = self.handles.borrow_mut();
        handles.retain(|handle| handle.strong_count() > 0);
        handles.push(Rc::downgrade(&handle));
        handle
    }
}

/// Clients on the gateway's own machine get none, so that they are one client by whatever socket.
fn name_of_address(address: IpAddr) -> Option<String> {
    let address = address.to_canonical();
    (address != Ipv4Addr::LOCALHOST && address != Ipv6Addr::LOCALHOST).then(|| address.to_string())
}

impl ExportHandle {
    pub(super) fn client(&self) -> &ClientProbe {
        self.client.get().expect("the handshake is complete")
    }

    fn sessionless_since(&self) -> Option<AccessEpoch> {
        let Connection::Sessionless(since) = self.token.get().connection else { return None };
        Some(since)
    }

    /// Opens a session if the volume was exclusive when the connection looked it up. Otherwise the
    /// handshake does not wait for the log, so that hosts can connect during an outage.
    pub(super) async fn open(&self) -> Result<(), Failure> {
        let Some(since) = self.sessionless_since().filter(|it| it.access() == Access::Exclusive)
        else {
            if self.volume.has_room_to_register() {
                self.send_registration(false);
            } else if let Some(since) = self.sessionless_since()
                && self.session.borrow().is_none()
            {
                let host = self.fencing_name.clone();
                self.session.replace(Some(self.volume.unregistered_session(
                    self.number,
                    host,
                    since,
                )));
            }
            return Ok(());
        };
        self.token.update(|it| FencingToken { connection: Connection::Session(self.number), ..it });
        let opening = async {
            self.end_cut_off_connections().await;
            self.volume.clone().open_session(self.number, self.fencing_name.clone(), since).await
        };
        let opened = tokio::time::timeout(OPEN_TIMEOUT, opening).await;
        let (session, fenced) = opened.unwrap_or(Err(Failure::Unavailable))?;
        self.session.replace(Some(session));
        if let Some(reason) = fenced {
            let volume = &self.volume.name;
            tracing::warn!(
                host = self.host,
                "a new connection to volume {volume} may not write: {reason}; once the old client \
                 has been stopped, run `twinsite volume unfence {volume}` and connect again"
            );
        }
        Ok(())
    }

    /// Ends this client's other connections as lost if it no longer answers on them. It may be
    /// reconnecting after a failure that only it has seen, and would otherwise get the newest rank.
    async fn end_cut_off_connections(&self) {
        let mut others = self.volume.handles();
        others.retain(|other| other.host == self.host && other.client.get().is_some());
        let must_answer = self.is_contested.get();
        let check = |other: Rc<ExportHandle>| async move {
            if other.client().is_cut_off(must_answer).await {
                other.end(Ending::Lost);
                other
                    .client()
                    .disconnect("its host has connected again, and is silent on this one");
            }
        };
        for check in Vec::from_iter(others.into_iter().map(|other| spawn_local(check(other)))) {
            check.await.expect("the check does not panic");
        }
    }

    /// Registers a session for a connection that has none, once its volume has become exclusive.
    pub(super) fn follow_access(&self, listing: &Listing) {
        self.access.set(listing.access);
        if self.sessionless_since().is_some_and(|since| since < listing.access)
            && listing.access.access() == Access::Exclusive
        {
            self.register(false);
        }
    }

    /// Registers the connection, although the log may have had no room for it as a reader.
    pub(super) fn register(&self, writes: bool) {
        if !self.is_fully_registered.replace(true) {
            self.send_registration(writes);
        }
    }

    /// Registers a session for a sessionless connection, so that the log notices if it is lost.
    fn send_registration(&self, writes: bool) {
        let Some(since) = self.sessionless_since() else { return };
        let change = SessionChange::Register { host: self.fencing_name.clone(), since, writes };
        self.session.borrow_mut().take_if(|it| !it.is_registered());
        match &mut *self.session.borrow_mut() {
            Some(_) => self.volume.clone().register_again(self.number, change),
            none => {
                *none = Some(self.volume.clone().register_session(
                    self.number,
                    self.fencing_name.clone(),
                    since,
                    change,
                ))
            }
        }
    }

    pub(super) fn end(&self, ending: Ending) {
        if let Some(session) = self.session.take() {
            let is_lost = matches!(ending, Ending::Lost | Ending::WithoutDisconnect);
            if is_lost && !session.is_registered() {
                self.volume.clone().lose_unregistered(self.number);
            }
            session.end(ending);
        }
    }
}
