//! Answers each option, and remembers what has been agreed. It touches no socket.

use std::net::IpAddr;

use bytes::BufMut;

use super::options::{ClientOption, Contexts, InfoRequest};
use super::{Ending, Negotiated, Security, Session};
use crate::wire::{allocation, export_flag, info, magic, option, option_reply};
use crate::{BLOCK_MIN, BLOCK_PREFERRED, Backend, ConnectionError, Export, PAYLOAD_MAX};

/// The reserved bytes that the oldest clients expect after `EXPORT_NAME`.
const PADDING: usize = 124;

/// The most options in one negotiation that name no export which the client may use. The others are
/// not counted, because a client that lists the exports goes on to ask about each.
const IDLE_OPTIONS_MAX: u32 = 32;

pub(super) struct Negotiation<'a, B> {
    backend: &'a B,
    padded: bool,
    address: Option<IpAddr>,
    security: Security<'a>,
    structured: bool,
    /// The export for which the client selected block status.
    block_status_of: Option<String>,
    idle_options: u32,
}

impl<'a, B: Backend> Negotiation<'a, B> {
    pub(super) fn new(
        backend: &'a B,
        padded: bool,
        address: Option<IpAddr>,
        security: Security<'a>,
    ) -> Self {
        Negotiation {
            backend,
            padded,
            address,
            security,
            structured: false,
            block_status_of: None,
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
            self.block_status_of = None;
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
                ending = Some(Ending::Transmit(self.open_by_name(name, &mut out.bytes).await?));
            }
            Some(ClientOption::Abort) => {
                out.ack();
                ending = Some(Ending::Leave);
            }
            Some(ClientOption::List) => self.list(&mut out),
            Some(ClientOption::Info(info_request)) => {
                if let Some(export) = self.find(info_request.export, &mut out).await {
                    self.describe(&info_request, &export, &mut out);
                }
            }
            Some(ClientOption::Go(info_request)) => {
                if let Some(export) = self.open(info_request.export, &mut out).await {
                    self.describe(&info_request, &export, &mut out);
                    ending = Some(Ending::Transmit(self.session(info_request.export, export)));
                }
            }
            Some(ClientOption::StructuredReply) => {
                self.structured = true;
                out.ack();
            }
            Some(ClientOption::ListContexts(asked)) => self.list_contexts(&asked, &mut out).await,
            Some(ClientOption::SetContexts(asked)) => self.set_contexts(&asked, &mut out).await,
            Some(ClientOption::Unsupported) => {
                out.error(option_reply::UNSUPPORTED, "this option is not supported");
            }
            None if code == option::EXPORT_NAME => return Err(unknown_export(data)),
            None => out.error(option_reply::INVALID, "the option is malformed"),
        }
        self.idle_options += u32::from(!out.found_export);
        Ok((out.bytes, ending))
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
    ) -> Result<Session<B::Volume>, ConnectionError> {
        let export = self
            .backend
            .find_from(self.address, name, self.security.host())
            .await
            .ok_or_else(|| unknown_export(name.as_bytes()))?;
        self.backend.check_size(&export.volume).map_err(ConnectionError::Refused)?;
        self.backend.open(&export.volume).await.map_err(ConnectionError::Refused)?;
        out.put_u64(export.size);
        out.put_u16(self.export_flags());
        out.put_bytes(0, if self.padded { PADDING } else { 0 });
        Ok(self.session(name, export))
    }

    fn list(&self, out: &mut Replies) {
        for name in self.backend.list(self.security.host()) {
            out.add(option_reply::SERVER, &[&(name.len() as u32).to_be_bytes(), name.as_bytes()]);
        }
        out.ack();
    }

    /// Finds and opens an export, or adds an error reply to `out`.
    async fn open(&self, name: &str, out: &mut Replies) -> Option<Export<B::Volume>> {
        let export = self.find(name, out).await?;
        let opened = self.backend.open(&export.volume).await;
        opened.inspect_err(|reason| out.error(option_reply::UNKNOWN, reason)).ok().map(|()| export)
    }

    fn describe(&self, asked: &InfoRequest<'_>, export: &Export<B::Volume>, out: &mut Replies) {
        let sizes = [BLOCK_MIN, BLOCK_PREFERRED, PAYLOAD_MAX].map(u32::to_be_bytes);
        let (size, flags) = (export.size.to_be_bytes(), self.export_flags().to_be_bytes());
        out.add(option_reply::INFO, &[&info::EXPORT.to_be_bytes(), &size, &flags]);
        out.add(option_reply::INFO, &[&info::BLOCK_SIZE.to_be_bytes(), sizes.as_flattened()]);
        if asked.wants_name {
            out.add(option_reply::INFO, &[&info::NAME.to_be_bytes(), asked.export.as_bytes()]);
        }
        out.ack();
    }

    async fn list_contexts(&self, asked: &Contexts<'_>, out: &mut Replies) {
        if self.find(asked.export, out).await.is_none() {
            return;
        }
        let matches = |query| [allocation::NAME, allocation::NAMESPACE].contains(query);
        if asked.queries.is_empty() || asked.queries.iter().any(matches) {
            out.allocation_context(0);
        }
        out.ack();
    }

    async fn set_contexts(&mut self, asked: &Contexts<'_>, out: &mut Replies) {
        if !self.structured {
            return out.error(option_reply::INVALID, "block status needs structured replies");
        }
        if self.find(asked.export, out).await.is_none() {
            return;
        }
        if asked.queries.contains(&allocation::NAME) {
            self.block_status_of = Some(asked.export.to_owned());
            out.allocation_context(allocation::ID);
        }
        out.ack();
    }

    /// Finds an export, or adds an error reply to `out`.
    async fn find(&self, name: &str, out: &mut Replies) -> Option<Export<B::Volume>> {
        let export = self.backend.find_from(self.address, name, self.security.host()).await;
        out.found_export = export.is_some();
        if export.is_none() {
            let message = match name {
                "" => "there is no default export: give the name of a volume".to_owned(),
                name => unknown_export(name.as_bytes()).to_string(),
            };
            out.error(option_reply::UNKNOWN, &message);
        }
        let export = export?;
        let checked = self.backend.check_size(&export.volume);
        checked.inspect_err(|reason| out.error(option_reply::UNKNOWN, reason)).ok().map(|()| export)
    }

    fn export_flags(&self) -> u16 {
        use export_flag::*;
        let always = HAS_FLAGS | FLUSH | FUA | TRIM | WRITE_ZEROES | FAST_ZERO | MULTI_CONN;
        if self.structured { always | DONT_FRAGMENT } else { always }
    }

    fn session(&self, name: &str, export: Export<B::Volume>) -> Session<B::Volume> {
        let block_status = self.block_status_of.as_deref() == Some(name);
        let negotiated =
            Negotiated { size: export.size, structured: self.structured, block_status };
        Session { name: name.into(), volume: export.volume, negotiated }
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

    fn ack(&mut self) {
        self.add(option_reply::ACK, &[]);
    }

    fn error(&mut self, kind: u32, message: &str) {
        self.add(kind, &[message.as_bytes()]);
    }

    fn allocation_context(&mut self, id: u32) {
        self.add(option_reply::META_CONTEXT, &[&id.to_be_bytes(), allocation::NAME.as_bytes()]);
    }
}
