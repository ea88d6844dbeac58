//! A slow line must cost its own time, and not fill up with copies.

use std::sync::Arc;
use std::time::Duration;

use config::Cluster;
use meridian_client::{Batch, Client, Options, import};
use service::Caller;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::fake::{World, opening, transfer};

/// Returns an operator who reaches every node over one line, and the bytes that it has sent.
async fn behind_line(world: &World, bytes_per_s: u32) -> (Client, Arc<Mutex<usize>>) {
    let (mut cluster, line): (Cluster, _) = (world.cluster.clone(), Arc::new(Mutex::new(0)));
    for node in &mut cluster.nodes {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = std::mem::replace(&mut node.api, listener.local_addr().unwrap().to_string());
        let line = line.clone();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await
                && let Ok(far) = TcpStream::connect(&target).await
            {
                tokio::spawn(carry(near, far, line.clone(), bytes_per_s));
            }
        });
    }
    let options = Options { site: None, deadline: Duration::from_secs(60) };
    (Client::first_contact(&cluster, Caller::Operator, options).unwrap(), line)
}

async fn carry(mut near: TcpStream, mut far: TcpStream, line: Arc<Mutex<usize>>, bytes_per_s: u32) {
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) =
        (near.split(), far.split());
    let send = async {
        let mut buffer = [0; 8192];
        while let Ok(len @ 1..) = from_client.read(&mut buffer).await {
            let mut sent = line.lock().await;
            *sent += len;
            sleep(Duration::from_secs(len as u64) / bytes_per_s).await;
            to_node.write_all(&buffer[..len]).await?;
        }
        to_node.shutdown().await
    };
    let _ = tokio::try_join!(send, copy(&mut from_node, &mut to_client));
}

#[tokio::test]
async fn an_import_on_a_slow_line_sends_each_batch_once() {
    let world = World::start();
    let (operator, sent) = behind_line(&world, 250_000).await;
    let openings = (0..50_000).map(|number| opening(1_000_000_000 + number, 7, 1_250_000));
    assert_eq!(import(&operator, openings, |_| {}).await.unwrap().opened, 50_000);
    let sent = *sent.lock().await;
    assert!(sent < 50_000 * 18, "{sent} bytes");
}

#[tokio::test]
async fn a_payroll_on_a_slow_line_is_copied_only_until_the_client_knows_the_line() {
    let world = World::start();
    let (operator, sent) = behind_line(&world, 60_000).await;
    // Each takes 26 bytes.
    let transfers = (0..10_000).map(|id| transfer(id, 1, 2, 1)).collect();
    let answers = operator.transfer_batch(&Batch { transfers, ordered: false }).await.unwrap();
    let sent = *sent.lock().await;
    assert!(answers.iter().all(Result::is_ok) && sent < 10_000 * 26 * 3 / 2, "{sent} bytes");
}
