//! `/metrics`, `/healthz` and `/readyz`, in plain HTTP and for anybody who can connect.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::serve::Listener;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use twinsite_handshakes::{Handshakes, Slot, maximize_backlog};

use crate::Page;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The timeout for a connection, which carries one request.
const PATIENCE: Duration = Duration::from_secs(5);

/// The most bytes of a request's headers, which is the least that hyper allows.
const HEAD_LEN_MAX: usize = 8 << 10;

/// Supplies a process's health and metrics to the listener's thread.
pub trait MetricsSource: Send + Sync + 'static {
    fn health(&self) -> Health;
    fn describe(&self, page: &mut Page);
}

/// The health of this process alone. Unreachable peers do not count, because a restart would not
/// help.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Ready,
    /// The process is alive but cannot serve, for this reason.
    Unready(&'static str),
    Stuck,
}

/// Listens on a thread of its own, for as long as the process runs.
pub fn serve(
    address: SocketAddr,
    role: &'static str,
    source: impl MetricsSource,
) -> io::Result<()> {
    let explain = |error: io::Error| {
        io::Error::new(error.kind(), format!("cannot serve metrics on {address}: {error}"))
    };
    let listener = std::net::TcpListener::bind(address).map_err(explain)?;
    listener.set_nonblocking(true)?;
    maximize_backlog(&listener)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = {
        let _inside = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let routes = Router::new()
        .route("/metrics", get(move |State(source)| metrics(role, source)))
        .route("/healthz", get(|State(source)| check(source, |it| it != Health::Stuck)))
        .route("/readyz", get(|State(source)| check(source, |it| it == Health::Ready)))
        .with_state(Arc::new(source) as Arc<dyn MetricsSource>);
    tracing::info!(%address, "serving metrics");
    let serve = move || runtime.block_on(accept_forever(listener, routes));
    std::thread::Builder::new().name("metrics".into()).spawn(serve).map(drop)
}

/// Nobody authenticates here, so a connection can be evicted for as long as it lasts. That keeps
/// strangers from using up the files of a process that carries writes.
async fn accept_forever(mut listener: TcpListener, routes: Router) {
    let slots = Handshakes::default();
    loop {
        let (stream, from) = Listener::accept(&mut listener).await;
        let (slot, routes) = (slots.admit(Some(from.ip())), routes.clone());
        tokio::spawn(tokio::time::timeout(PATIENCE, async move {
            slot.run(answer(stream, routes, &slot)).await
        }));
    }
}

async fn answer(stream: TcpStream, routes: Router, slot: &Slot) -> io::Result<()> {
    slot.wait_until_started(&stream).await?;
    let (stream, service) = (TokioIo::new(stream), TowerToHyperService::new(routes));
    let mut http = http1::Builder::new();
    let exchange =
        http.keep_alive(false).max_buf_size(HEAD_LEN_MAX).serve_connection(stream, service);
    exchange.await.map_err(io::Error::other)
}

async fn metrics(role: &str, source: Arc<dyn MetricsSource>) -> impl IntoResponse {
    let mut page = Page::default();
    page.gauge("build_info", "Always 1.")
        .set(&[("role", role), ("version", env!("CARGO_PKG_VERSION"))], 1.0);
    page.gauge("ready", "Whether /readyz succeeds.")
        .set(&[], f64::from(source.health() == Health::Ready));
    source.describe(&mut page);
    ([(CONTENT_TYPE, OPEN_METRICS)], page.render())
}

async fn check(source: Arc<dyn MetricsSource>, passes: fn(Health) -> bool) -> impl IntoResponse {
    let health = source.health();
    let words = match health {
        Health::Ready => "ready",
        Health::Unready(why) => why,
        Health::Stuck => "its main thread is stuck",
    };
    let status = if passes(health) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
    (status, format!("{words}\n"))
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn long_headers_are_refused() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        write!(client, "GET / HTTP/1.1\r\nx: {}\r\n\r\n", "x".repeat(3 * HEAD_LEN_MAX)).unwrap();
        let (stream, _) = listener.accept().unwrap();
        stream.set_nonblocking(true).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let outcome = runtime.block_on(async {
            let (stream, slot) = (TcpStream::from_std(stream)?, Handshakes::default().admit(None));
            answer(stream, Router::new(), &slot).await
        });
        let mut reply = String::new();
        _ = client.read_to_string(&mut reply);
        assert!(outcome.is_err(), "{reply}");
    }
}
