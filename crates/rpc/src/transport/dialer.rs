//! Opens a TCP connection to a host that has several addresses.

use std::{io, net::SocketAddr, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::CONNECT_TIMEOUT;

/// The wait for the attempts in progress before the next address is tried beside them.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Returns the first connection that one of `sockets` accepts, or the last error.
pub async fn connect_first_available(sockets: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut remaining, mut attempts) = (sockets.iter(), FuturesUnordered::new());
    let mut last_error = io::Error::other("the host has no address");
    loop {
        if let Some(socket) = remaining.next() {
            attempts.push(timeout(CONNECT_TIMEOUT, TcpStream::connect(*socket)));
        }
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(Ok(stream))) => return Ok(stream),
                Some(Ok(Err(error))) => last_error = error,
                Some(Err(_)) => last_error = io::ErrorKind::TimedOut.into(),
                None => return Err(last_error),
            },
            () = sleep(ATTEMPT_DELAY), if remaining.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn address_that_drops_packets_does_not_hide_the_next_one() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        // Linux drops further handshakes once the accept queue is full.
        let silent_listener = socket.listen(0).unwrap();
        let silent_address = silent_listener.local_addr().unwrap();
        let _queued = TcpStream::connect(silent_address).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let expected = listener.local_addr().unwrap();
        let stream = connect_first_available(&[silent_address, expected]).await;
        assert_eq!(stream.unwrap().peer_addr().unwrap(), expected);
    }
}
