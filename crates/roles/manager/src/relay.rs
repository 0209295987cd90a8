//! `twinsite console`, which serves the web console on the operator's own machine.
//!
//! A browser has no cluster certificate and cannot find the leading manager. This proxy listens on
//! loopback, requires a freshly drawn token, and forwards requests under the operator's credential.

use std::io::Write;
use std::net::Ipv4Addr;

use anyhow::Context;
use tokio::net::TcpListener;
use twinsite_api::admin::Client;

use crate::http;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The port on loopback. By default, any that is free.
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

/// Serves until the process is ended.
pub fn run(manager: Client, &Args { port }: &Args) -> anyhow::Result<()> {
    let token = format!("{:032x}", rand::random::<u128>());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let bound = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = bound.with_context(|| format!("cannot listen on port {port}"))?;
        let address = listener.local_addr()?;
        writeln!(
            std::io::stdout(),
            "Until Ctrl-C, the console is at http://{address}/#token={token}"
        )?;
        match http::serve_plain(listener, http::relay(manager, &token)).await {}
    })
}
