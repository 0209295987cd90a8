//! The HTTP clients for the manager and etcd. They use mutual TLS, or plain HTTP on loopback.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::Duration;

use rustls::{ClientConfig, ClientConnection, StreamOwned};
use twinsite_identity::{Credential, Identity, Role, server_name};
use twinsite_names::Names;
use ureq::Agent;
use ureq::config::Config;
use ureq::http::Uri;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, TcpConnector, Transport,
    TransportAdapter,
};

/// Returns a client that shows `credential`, and accepts only servers whose certificate has the
/// role `server`.
pub fn tls_agent(credential: &Credential, server: Role, connect_timeout: Duration) -> Agent {
    let connector =
        ().chain(TcpConnector::default()).chain(RoleConnector(server, credential.client()));
    Agent::with_parts(config(connect_timeout), connector, CachedResolver(Names::system()))
}

pub(crate) fn plain_agent(connect_timeout: Duration) -> Agent {
    config(connect_timeout).into()
}

/// The common settings: no proxy, no redirects, and HTTP error statuses are returned as responses.
fn config(connect_timeout: Duration) -> Config {
    let builder = Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
    builder.timeout_connect(Some(connect_timeout)).build()
}

/// Resolves names from a cache. ureq asks before every call, even on a connection that is open, so
/// its own resolver would make each call wait for a name server.
#[derive(Debug)]
struct CachedResolver(Names);

impl Resolver for CachedResolver {
    fn resolve(
        &self,
        uri: &Uri,
        _: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        /// As many as ureq takes.
        const ADDRESSES_MAX: usize = 16;
        let name = uri.scheme().zip(uri.authority());
        let name = name.and_then(|(scheme, host)| DefaultResolver::host_and_port(scheme, host));
        let name = name.ok_or_else(|| ureq::Error::BadUri(uri.to_string()))?;
        let addresses =
            self.0.resolve(&name, *timeout.after).map_err(|_| ureq::Error::HostNotFound)?;
        let mut resolved = self.empty();
        addresses.into_iter().take(ADDRESSES_MAX).for_each(|address| resolved.push(address));
        Ok(resolved)
    }
}

/// A TLS connector that checks the role in the server's certificate. ureq's own would check the
/// host name.
#[derive(Debug)]
struct RoleConnector(Role, Arc<ClientConfig>);

impl<Plain: Transport> Connector<Plain> for RoleConnector {
    type Out = TlsTransport;

    fn connect(
        &self,
        details: &ConnectionDetails,
        plain: Option<Plain>,
    ) -> Result<Option<TlsTransport>, ureq::Error> {
        let Some(plain) = plain else { return Ok(None) };
        let mut socket = TransportAdapter::new(plain.boxed(), details.current_time.clone());
        socket.set_timeout(details.timeout);
        let mut tls = ClientConnection::new(self.1.clone(), server_name()).map_err(refusal)?;
        tls.complete_io(&mut socket)?;
        let server = Identity::of_peer(&tls).map_err(refusal)?;
        if server.role() != self.0 {
            return Err(refusal(format!("{server} is at that address")));
        }
        let config = details.config;
        let buffers = LazyBuffers::new(config.input_buffer_size(), config.output_buffer_size());
        Ok(Some(TlsTransport { buffers, stream: StreamOwned::new(tls, socket) }))
    }
}

fn refusal(reason: impl ToString) -> ureq::Error {
    std::io::Error::other(reason.to_string()).into()
}

struct TlsTransport {
    buffers: LazyBuffers,
    stream: StreamOwned<ClientConnection, TransportAdapter>,
}

impl Transport for TlsTransport {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, len: usize, timeout: NextTimeout) -> Result<(), ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        self.stream.write_all(&self.buffers.output()[..len])?;
        Ok(self.stream.flush()?)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, ureq::Error> {
        self.stream.sock.set_timeout(timeout);
        let len = self.stream.read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(len);
        Ok(len > 0)
    }

    fn is_open(&mut self) -> bool {
        self.stream.sock.get_mut().is_open()
    }

    fn is_tls(&self) -> bool {
        true
    }
}

impl std::fmt::Debug for TlsTransport {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.stream.conn.fmt(f)
    }
}
