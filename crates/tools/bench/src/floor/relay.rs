//! A bare TCP relay. Where a gateway is a hop away from its nodes, it gives the floor that hop too.

use anyhow::Context;
use tokio::net::{TcpListener, TcpStream};

use crate::args::RelayArgs;

const BUFFER: usize = 64 << 10;

/// The `floor-relay` command.
pub(crate) fn run(RelayArgs { listen, to }: &RelayArgs) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let listener = TcpListener::bind(listen).await;
        let listener = listener.with_context(|| format!("the relay cannot listen on {listen}"))?;
        loop {
            let ((near, _), to) = (listener.accept().await?, to.clone());
            tokio::spawn(async move {
                if let Err(error) = relay(near, &to).await {
                    tracing::debug!(%error, "a relayed connection ended");
                }
            });
        }
    })
}

async fn relay(mut near: TcpStream, to: &str) -> std::io::Result<()> {
    let mut far = TcpStream::connect(to).await?;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    tokio::io::copy_bidirectional_with_sizes(&mut near, &mut far, BUFFER, BUFFER).await.map(drop)
}
