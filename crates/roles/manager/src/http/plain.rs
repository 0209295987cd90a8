//! Serves plain HTTP on loopback, where callers authenticate with a token.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::Request;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::net::{TcpListener, TcpStream};
use tower_service::Service;
use twinsite_handshakes::{Handshakes, Slot};

use crate::caller::Socket;

/// Each request carries its connection's [`Slot`], which is released once a token has been checked.
pub(crate) async fn serve_plain(mut listener: TcpListener, routes: Router) -> Infallible {
    let slots = Handshakes::default();
    loop {
        let (stream, from) = Listener::accept(&mut listener).await;
        let (slot, routes) = (Arc::new(slots.admit(Some(from.ip()))), routes.clone());
        tokio::spawn(async move { slot.run(answer(stream, from, routes, &slot)).await });
    }
}

async fn answer(
    stream: TcpStream,
    from: SocketAddr,
    routes: Router,
    slot: &Arc<Slot>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    slot.wait_until_started(&stream).await?;
    let socket = Socket::of(&stream)?;
    let service = service_fn(|mut request: Request<_>| {
        request.extensions_mut().insert(slot.clone());
        request.extensions_mut().insert(socket.line());
        request.extensions_mut().insert(from);
        routes.clone().call(request)
    });
    let mut http = http1::Builder::new();
    let exchanges =
        http.max_buf_size(super::HEAD_LEN_MAX).serve_connection(TokioIo::new(stream), service);
    exchanges.await.map_err(io::Error::other)
}
