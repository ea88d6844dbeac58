//! A bit that flips outside TLS, before a node's parser or after its encoder, changes no payment and no answer.

use std::sync::{Arc, Mutex};

use config::{Amendment, Cluster};
use meridian_client::{Client, Options, TransferAnswer, policies};
use service::{Caller, Cursor, FeedQuery};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, split};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::fake::{TIME, World, transfer};

/// The bytes that are waited for, until they have come. The last of them then loses or gains a bit.
type Flip = Arc<Mutex<Option<Vec<u8>>>>;

/// Returns a cluster file in which each node lies behind a proxy that sees the plain text, as its buffers do.
async fn behind_bad_memory(world: &World, flip: &Flip) -> Cluster {
    let mut cluster = world.cluster.clone();
    for (node, listed) in world.cluster.data_nodes().zip(&mut cluster.nodes) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        listed.api = listener.local_addr().unwrap().to_string();
        let acceptor = TlsAcceptor::from(world.cluster.api_server_tls(node).unwrap());
        let connector = TlsConnector::from(world.cluster.api_client_tls(Caller::Operator).unwrap());
        let (node, flip) = (node.clone(), flip.clone());
        let relay = async move |socket| {
            let (from_client, to_client) = split(acceptor.accept(socket).await?);
            let far = TcpStream::connect(&node.api).await?;
            let (from_node, to_node) = split(connector.connect(node.server_name(), far).await?);
            tokio::try_join!(carry(from_client, to_node, &flip), carry(from_node, to_client, &flip))
        };
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                let relay = relay.clone();
                tokio::spawn(async move { relay(socket).await });
            }
        });
    }
    cluster
}

async fn carry(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    flip: &Flip,
) -> std::io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    while let len @ 1.. = from.read(&mut buffer).await? {
        flip.lock().unwrap().take_if(|wanted| {
            let found = buffer[..len].windows(wanted.len()).position(|bytes| bytes == wanted);
            found.inspect(|at| buffer[at + wanted.len() - 1] ^= 2).is_some()
        });
        to.write_all(&buffer[..len]).await?;
        to.flush().await?;
    }
    to.shutdown().await
}

#[tokio::test]
async fn a_flipped_amount_time_or_cursor_is_not_believed() {
    let (world, flip) = (World::start(), Flip::default());
    let cluster = behind_bad_memory(&world, &flip).await;
    let client = Client::first_contact(&cluster, Caller::Operator, Options::default()).unwrap();
    let mut time = Vec::new();
    prost::encoding::encode_varint(TIME.0, &mut time);
    // The first are the debit 1, the credit 2 and the amount 5.
    for (id, bytes) in [(1, b"\x10\x01\x18\x02\x20\x05".to_vec()), (2, time)] {
        *flip.lock().unwrap() = Some(bytes);
        let answer = client.transfer(transfer(id, 1, 2, 5)).await.unwrap();
        assert!(matches!(answer, TransferAnswer::Settled { time: TIME, .. }), "{answer:?}");
        assert_eq!((world.balance(2), flip.lock().unwrap().take()), (5 * id as i64, None));
    }

    // Only the cursor `full` gets postings, and each is 2^63 - 1.
    let most = [&[0xfe][..], &[0xff; 7]].concat();
    for bytes in [b"full".to_vec(), most] {
        *flip.lock().unwrap() = Some(bytes);
        let query =
            FeedQuery { member: 7.try_into().unwrap(), after: Cursor("full".into()), limit: 1 };
        let page = client.follow(query).next().await.unwrap();
        assert_eq!(Vec::from_iter(page.postings.iter().map(|posting| posting.change)), [i64::MAX]);
        assert_eq!(flip.lock().unwrap().take(), None);
    }
}

#[tokio::test]
async fn a_flipped_request_or_answer_in_json_is_not_believed() {
    let (world, flip) = (World::start(), Flip::default());
    let cluster = behind_bad_memory(&world, &flip).await;
    let amendment = Amendment::default();
    for amendment in [Some(&amendment), None] {
        // This changes the first letter of a document's first key.
        let document = match amendment {
            Some(amendment) => serde_json::to_vec(amendment),
            None => serde_json::to_vec(&config::Policy::default()),
        };
        *flip.lock().unwrap() = Some(document.unwrap()[..6].to_vec());
        let answers = policies(&cluster, amendment).await.unwrap();
        let errors = answers.iter().filter_map(|(_, answer)| answer.as_ref().err());
        assert_eq!(
            errors.filter(|error| error.to_string().contains("checksum")).count(),
            1,
            "{answers:?}"
        );
    }
}
