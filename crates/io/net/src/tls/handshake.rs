//! Runs rustls's handshake on a TCP stream, and takes the keys out of it.

use std::sync::Arc;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{ClientConfig, CommonState, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use twinsite_identity::{Anonymous, Credential, Identity, server_name};

use super::Socket;
use super::records::{Keys, Schedule, first_record};
use crate::Error;

/// The most bytes that a peer may send in a handshake, and that one step of ours can.
const HANDSHAKE_MAX: usize = 64 << 10;

/// Release 0.4.1 takes a peer that names no protocol in TLS for one of 0.3.
const PROTOCOL: &[u8] = b"twinsite";

/// A process's settings for both ends of a connection.
#[derive(Clone)]
pub(crate) struct Configs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    credential: Credential,
}

impl Configs {
    pub(crate) fn new(credential: &Credential) -> Configs {
        let mut client = Arc::unwrap_or_clone(credential.client());
        let mut server = Arc::unwrap_or_clone(credential.server(Anonymous::Refused));
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        client.alpn_protocols = vec![PROTOCOL.into()];
        server.alpn_protocols = vec![PROTOCOL.into()];
        Configs { client: client.into(), server: server.into(), credential: credential.clone() }
    }

    pub(crate) async fn connect(self, tcp: TcpStream) -> Result<(Socket, Identity), Error> {
        self.run(UnbufferedClientConnection::new(self.client.clone(), server_name())?, tcp).await
    }

    pub(crate) async fn accept(self, tcp: TcpStream) -> Result<(Socket, Identity), Error> {
        self.run(UnbufferedServerConnection::new(self.server.clone())?, tcp).await
    }

    async fn run(
        &self,
        mut end: impl End,
        mut tcp: TcpStream,
    ) -> Result<(Socket, Identity), Error> {
        // It is offered one more record at a time, so that it opens none after the handshake.
        let (mut received, mut start, mut offered) = (Vec::new(), 0, 0);
        loop {
            let mut answer = Vec::new();
            let outcome = advance(&mut end, &mut received[start..offered], &mut answer);
            // After an error, this is the alert that tells the peer why.
            let sent = tcp.write_all(&answer).await;
            start += outcome?;
            sent?;
            if !end.state().is_handshaking() {
                break;
            }
            offered += loop {
                match first_record(&received[offered..])? {
                    Some(len) => break len,
                    None if received.len() > HANDSHAKE_MAX => return Err(Error::Handshake),
                    None => received.reserve(1 << 10),
                }
                if tcp.read_buf(&mut received).await? == 0 {
                    return Err(Error::Closed);
                }
            };
        }
        if start != offered {
            return Err(Error::Handshake);
        }
        let identity = Identity::of_peer(end.state())?;
        let certificate = self.credential.peer_certificate(end.state());
        let socket = Socket::new(tcp, end.into_keys()?, certificate, received.split_off(offered));
        Ok((socket, identity))
    }
}

/// Has `end` take what it can of `records`, and returns how many bytes it is done with.
fn advance(end: &mut impl End, records: &mut [u8], answer: &mut Vec<u8>) -> Result<usize, Error> {
    let (mut done, mut failure) = (0, None);
    loop {
        // After a failure it is asked only for its alert. Without one it would look for the records
        // that it has begun, and panic.
        if let Some(failure) = failure.take_if(|_| !end.state().wants_write()) {
            return Err(failure);
        }
        let rest = if failure.is_some() { &mut [][..] } else { &mut records[done..] };
        let UnbufferedStatus { discard, state } = end.process(rest);
        done += discard;
        match state {
            Ok(ConnectionState::EncodeTlsData(mut data)) => {
                let mut room = vec![0; HANDSHAKE_MAX];
                let len = data.encode(&mut room).map_err(|_| Error::Handshake)?;
                answer.extend_from_slice(&room[..len]);
                if let Some(failure) = failure {
                    return Err(failure);
                }
            }
            _ if failure.is_some() => return Err(failure.expect("it has been checked")),
            Ok(ConnectionState::TransmitTlsData(data)) => data.done(),
            Ok(ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_)) => {
                return Ok(done);
            }
            Ok(_) => return Err(Error::Handshake),
            Err(error) => failure = Some(error.into()),
        }
    }
}

/// A client or a server, which rustls gives the same methods but no common trait.
trait End {
    type Side;

    fn process<'c, 'i>(&'c mut self, records: &'i mut [u8])
    -> UnbufferedStatus<'c, 'i, Self::Side>;
    fn state(&self) -> &CommonState;
    fn into_keys(self) -> Result<Keys, rustls::Error>;
}

macro_rules! impl_end {
    ($end:ty, $side:ty, $schedule:path) => {
        impl End for $end {
            type Side = $side;

            fn process<'c, 'i>(
                &'c mut self,
                records: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $side> {
                self.process_tls_records(records)
            }

            fn state(&self) -> &CommonState {
                self
            }

            fn into_keys(self) -> Result<Keys, rustls::Error> {
                let (secrets, schedule) = self.dangerous_into_kernel_connection()?;
                Keys::new(secrets, $schedule(schedule))
            }
        }
    };
}

impl_end!(UnbufferedClientConnection, ClientConnectionData, Schedule::Client);
impl_end!(UnbufferedServerConnection, ServerConnectionData, Schedule::Server);
