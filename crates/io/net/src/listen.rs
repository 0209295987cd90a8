//! A TCP listener that can take many simultaneous connections.

use std::io;

use tokio::net::TcpListener;

/// Binds `address` with the largest allowed backlog. All nodes connect to a witness or a manager as
/// soon as it starts. With the usual backlog of 128 the kernel would drop most of those attempts,
/// and they would be retried only a second later.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address).await?;
    twinsite_handshakes::maximize_backlog(&listener)?;
    Ok(listener)
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;
    use std::time::Duration;

    #[tokio::test]
    async fn a_thousand_callers_get_through_before_any_is_accepted() {
        let listener = super::listen("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        for _ in 0..1000 {
            // A caller that hangs up keeps its place in the queue.
            TcpStream::connect_timeout(&address, Duration::from_secs(30)).unwrap();
        }
    }
}
