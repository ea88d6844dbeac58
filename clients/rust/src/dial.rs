//! Connects to a name that may have several addresses, of which some drop every packet.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, select_ok};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;

/// The head start that each address has over the next, as RFC 8305 advises.
const HEAD_START: Duration = Duration::from_millis(250);

pub(crate) async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_to_any(&Vec::from_iter(lookup_host(address).await?)).await
}

/// The next address is tried as soon as this one has failed, or has had its head start.
async fn connect_to_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let [first, others @ ..] = addresses else {
        return Err(io::Error::other("the name has no address"));
    };
    let mut first = TcpStream::connect(first).boxed();
    if others.is_empty() {
        return first.await;
    }
    match timeout(HEAD_START, &mut first).await {
        Ok(Ok(socket)) => Ok(socket),
        Ok(Err(_)) => later(others).await,
        Err(_still_waiting) => Ok(select_ok([first, later(others)]).await?.0),
    }
}

fn later(addresses: &[SocketAddr]) -> BoxFuture<'_, io::Result<TcpStream>> {
    connect_to_any(addresses).boxed()
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn an_address_that_is_silent_or_refuses_does_not_hide_the_next() {
        let [silent, refusing] = [(); 2].map(|()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket
        });
        // A listener whose queue is full answers no connection.
        let (silent, working) =
            (silent.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let _filler = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let addresses =
            [silent.local_addr(), refusing.local_addr(), working.local_addr()].map(Result::unwrap);
        let socket = timeout(Duration::from_secs(60), connect_to_any(&addresses)).await;
        assert_eq!(socket.unwrap().unwrap().peer_addr().unwrap(), addresses[2]);
    }
}
