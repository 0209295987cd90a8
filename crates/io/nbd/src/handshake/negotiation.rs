//! Answers each option, and remembers what has been agreed. It touches no socket.

use bytes::BufMut;

use super::listing::Listing;
use super::options::{ClientOption, Contexts, InfoRequest};
use super::{Ending, Negotiated, Security, Selected, Session};
use crate::wire::{allocation, dirty_bitmap, export_flag, info, magic, option, option_reply};
use crate::{
    BLOCK_MIN, BLOCK_PREFERRED, Bitmap, Caller, ConnectionError, Export, Exports, Origin,
    PAYLOAD_MAX, Refusal,
};

/// The reserved bytes that the oldest clients expect after `EXPORT_NAME`.
const PADDING: usize = 124;

/// The most options in one negotiation that name no export which the client may use. The others are
/// not counted, because a client that lists the exports goes on to ask about each.
const IDLE_OPTIONS_MAX: u32 = 32;

pub(super) struct Negotiation<'a, B> {
    backend: &'a B,
    padded: bool,
    origin: Origin,
    security: Security<'a>,
    structured: bool,
    selection: Option<Selection>,
    listing: Listing,
    idle_options: u32,
}

/// The contexts that the client has selected for one export.
#[derive(Clone, Default)]
struct Selection {
    export: String,
    has_allocation: bool,
    bitmaps: Vec<u64>,
}

fn context_of(bitmap: &Bitmap) -> String {
    format!("{}{}", dirty_bitmap::PREFIX, bitmap.name)
}

impl<'a, B: Exports> Negotiation<'a, B> {
    pub(super) fn new(
        backend: &'a B,
        padded: bool,
        origin: Origin,
        security: Security<'a>,
    ) -> Self {
        Negotiation {
            backend,
            padded,
            origin,
            security,
            structured: false,
            selection: None,
            listing: Listing::default(),
            idle_options: 0,
        }
    }

    /// Handles one option. Returns the bytes to send and, if the option ends the negotiation, how.
    pub(super) async fn handle(
        &mut self,
        code: u32,
        data: &[u8],
    ) -> Result<(Vec<u8>, Option<Ending<B::Volume>>), ConnectionError> {
        if self.idle_options == IDLE_OPTIONS_MAX {
            return Err(ConnectionError::TooManyOptions);
        }
        let mut out = Replies { code, bytes: Vec::new(), found_export: false };
        let mut ending = None;
        if code == option::SET_META_CONTEXT {
            // Even a selection that fails replaces the last one.
            self.selection = None;
        }
        match ClientOption::decode(code, data) {
            _ if self.security == Security::Required
                && ![option::STARTTLS, option::ABORT].contains(&code) =>
            {
                if code == option::EXPORT_NAME {
                    return Err(ConnectionError::TlsRequired);
                }
                out.error(option_reply::TLS_REQUIRED, "this gateway requires TLS, with a host's certificate from `twinsite certificates`");
            }
            Some(ClientOption::StartTls) => ending = self.start_tls(&mut out),
            Some(ClientOption::ExportName(name)) => {
                ending = Some(self.open_by_name(name, &mut out.bytes).await?);
            }
            Some(ClientOption::Abort) => {
                out.ack();
                ending = Some(Ending::Leave);
            }
            Some(ClientOption::List) => {
                self.listing.begin();
                out.names(self.backend.list(self.security.host()));
            }
            Some(ClientOption::Info(info_request)) => {
                let caller = self.caller();
                let found = self.listing.find(self.backend, info_request.export, caller).await;
                if let Some(export) = out.accept(info_request.export, found) {
                    self.describe(&info_request, &export, &mut out);
                }
            }
            Some(ClientOption::Go(info_request)) => {
                let opened = self.backend.open(info_request.export, self.caller()).await;
                if let Some(export) = out.accept(info_request.export, opened) {
                    self.describe(&info_request, &export, &mut out);
                    ending = Some(self.session(info_request.export, export));
                }
            }
            Some(ClientOption::StructuredReply) => {
                self.structured = true;
                out.ack();
            }
            Some(ClientOption::ListContexts(asked)) => self.list_contexts(&asked, &mut out).await,
            Some(ClientOption::SetContexts(asked)) => self.set_contexts(&asked, &mut out).await,
            Some(ClientOption::Claim { export, terms }) => {
                let claimed = self.backend.claim(export, self.caller(), terms).await;
                if let Some(granted) = out.accept(export, claimed) {
                    out.names([granted]);
                }
            }
            Some(ClientOption::Guest(data)) => {
                let heard = self.backend.hear_of_guest(data, self.caller()).await;
                if let Some(answer) = out.accept("guest", heard) {
                    out.names([answer]);
                }
            }
            Some(ClientOption::Unsupported) => {
                out.error(option_reply::UNSUPPORTED, "this option is not supported");
            }
            None if code == option::EXPORT_NAME => return Err(unknown_export(data)),
            None => out.error(option_reply::INVALID, "the option is malformed"),
        }
        self.idle_options += u32::from(!out.found_export);
        Ok((out.bytes, ending))
    }

    fn caller(&self) -> Caller<'a> {
        Caller { host: self.security.host(), origin: self.origin }
    }

    fn start_tls(&self, out: &mut Replies) -> Option<Ending<B::Volume>> {
        match self.security {
            Security::Unavailable => out.error(option_reply::UNSUPPORTED, "TLS is not offered"),
            Security::Started { .. } => out.error(option_reply::INVALID, "TLS has been started"),
            Security::Offered | Security::Required => {
                out.ack();
                return Some(Ending::StartTls);
            }
        }
        None
    }

    /// Handles `NBD_OPT_EXPORT_NAME`, which can report an error only by closing the connection.
    async fn open_by_name(
        &self,
        name: &str,
        out: &mut Vec<u8>,
    ) -> Result<Ending<B::Volume>, ConnectionError> {
        let export = self
            .backend
            .open(name, self.caller())
            .await
            .map_err(|refusal| refused(name, refusal))?;
        out.put_u64(export.size);
        out.put_u16(self.export_flags(&export));
        out.put_bytes(0, if self.padded { PADDING } else { 0 });
        Ok(self.session(name, export))
    }

    fn describe<V>(&self, asked: &InfoRequest<'_>, export: &Export<V>, out: &mut Replies) {
        let sizes = [BLOCK_MIN, BLOCK_PREFERRED, PAYLOAD_MAX].map(u32::to_be_bytes);
        let (size, flags) = (export.size.to_be_bytes(), self.export_flags(export).to_be_bytes());
        out.add(option_reply::INFO, &[&info::EXPORT.to_be_bytes(), &size, &flags]);
        out.add(option_reply::INFO, &[&info::BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()]);
        if asked.wants_name {
            out.add(option_reply::INFO, &[&info::NAME.to_be_bytes(), asked.export.as_bytes()]);
        }
        out.ack();
    }

    async fn list_contexts(&self, asked: &Contexts<'_>, out: &mut Replies) {
        let Some(bitmaps) = self.check_name(asked.export, out).await else { return };
        let is_asked = |names: &[&str]| {
            asked.queries.is_empty() || asked.queries.iter().any(|query| names.contains(query))
        };
        if is_asked(&[allocation::NAME, allocation::NAMESPACE]) {
            out.context(0, allocation::NAME);
        }
        for name in bitmaps.iter().map(context_of) {
            if is_asked(&[&name, dirty_bitmap::PREFIX, dirty_bitmap::NAMESPACE]) {
                out.context(0, &name);
            }
        }
        out.ack();
    }

    async fn set_contexts(&mut self, asked: &Contexts<'_>, out: &mut Replies) {
        if !self.structured {
            return out.error(option_reply::INVALID, "block status needs structured replies");
        }
        let Some(mut bitmaps) = self.check_name(asked.export, out).await else { return };
        bitmaps.retain(|bitmap| asked.queries.contains(&&*context_of(bitmap)));
        if bitmaps.len() > u8::BITS as usize {
            return out.error(option_reply::TOO_BIG, "a connection has at most 8 dirty bitmaps");
        }
        let has_allocation = asked.queries.contains(&allocation::NAME);
        if has_allocation {
            out.context(allocation::ID, allocation::NAME);
        }
        (dirty_bitmap::FIRST_ID..)
            .zip(&bitmaps)
            .for_each(|(id, it)| out.context(id, &context_of(it)));
        let bitmaps = bitmaps.iter().map(|bitmap| bitmap.id).collect();
        self.selection =
            Some(Selection { export: asked.export.to_owned(), has_allocation, bitmaps });
        out.ack();
    }

    /// The export's bitmaps, if the client may use it. If not, it adds an error reply to `out`.
    async fn check_name(&self, name: &str, out: &mut Replies) -> Option<Vec<Bitmap>> {
        out.accept(name, self.backend.check_name(name, self.caller()).await)
    }

    fn export_flags<V>(&self, export: &Export<V>) -> u16 {
        use export_flag::*;
        let writing = if export.is_read_only { READ_ONLY } else { TRIM | WRITE_ZEROES | FAST_ZERO };
        let only_if = |holds, flag| if holds { flag } else { 0 };
        HAS_FLAGS
            | FLUSH
            | FUA
            | writing
            | only_if(self.structured, DONT_FRAGMENT)
            | only_if(export.allows_several_connections, MULTI_CONN)
    }

    fn session(&self, name: &str, export: Export<B::Volume>) -> Ending<B::Volume> {
        let selection = self.selection.clone().filter(|it| it.export == name);
        let Selection { has_allocation, bitmaps, .. } = selection.unwrap_or_default();
        let negotiated = Negotiated {
            size: export.size,
            is_read_only: export.is_read_only,
            structured: self.structured,
            contexts: Selected { allocation: has_allocation, bitmaps: bitmaps.len() as u8 },
        };
        let Export { volume, alias_of, fences_late_writes, may_be_relayed, .. } = export;
        let name = alias_of.unwrap_or_else(|| name.into());
        Ending::Transmit(
            volume,
            Session { name, fences_late_writes, may_be_relayed, negotiated, bitmaps },
        )
    }
}

impl Refusal {
    /// Names the export, for an option that concerns several.
    pub fn about(self, name: &str) -> Refusal {
        Refusal::Other(format!("{name}: {}", refused(name, self)))
    }
}

fn refused(name: &str, refusal: Refusal) -> ConnectionError {
    match refusal {
        _ if name.is_empty() => {
            ConnectionError::Refused("there is no default export: give the name of a volume".into())
        }
        Refusal::Unknown => unknown_export(name.as_bytes()),
        Refusal::NothingToClaim(reason) => ConnectionError::Refused(reason.into()),
        Refusal::Overdue => ConnectionError::Refused(
            "the volume was slow to answer, and nothing has been claimed; try again".into(),
        ),
        Refusal::Other(reason) => ConnectionError::Refused(reason),
    }
}

/// Shortens the name, which ends up in a log and in a message of limited length.
fn unknown_export(name: &[u8]) -> ConnectionError {
    ConnectionError::UnknownExport(String::from_utf8_lossy(name).chars().take(256).collect())
}

/// The replies to one option.
struct Replies {
    code: u32,
    bytes: Vec<u8>,
    found_export: bool,
}

impl Replies {
    fn add(&mut self, kind: u32, parts: &[&[u8]]) {
        self.bytes.put_u64(magic::OPTION_REPLY);
        self.bytes.put_u32(self.code);
        self.bytes.put_u32(kind);
        self.bytes.put_u32(parts.iter().map(|part| part.len() as u32).sum());
        parts.iter().for_each(|part| self.bytes.put_slice(part));
    }

    /// Passes on what the backend has found under a name, or adds an error reply.
    fn accept<T>(&mut self, name: &str, found: Result<T, Refusal>) -> Option<T> {
        self.found_export = found.is_ok();
        let kind = match found {
            Err(Refusal::NothingToClaim(_)) => option_reply::POLICY,
            Err(Refusal::Overdue) => option_reply::OVERDUE,
            _ => option_reply::UNKNOWN,
        };
        found.map_err(|refusal| self.error(kind, &refused(name, refusal).to_string())).ok()
    }

    fn names(&mut self, names: impl IntoIterator<Item = String>) {
        for name in names {
            self.add(option_reply::SERVER, &[&(name.len() as u32).to_be_bytes(), name.as_bytes()]);
        }
        self.ack();
    }

    fn ack(&mut self) {
        self.add(option_reply::ACK, &[]);
    }

    fn error(&mut self, kind: u32, message: &str) {
        self.add(kind, &[message.as_bytes()]);
    }

    fn context(&mut self, id: u32, name: &str) {
        self.add(option_reply::META_CONTEXT, &[&id.to_be_bytes(), name.as_bytes()]);
    }
}
