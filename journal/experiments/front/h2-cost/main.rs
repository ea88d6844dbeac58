//! h2-cost framing|h2 CONNECTIONS RATE   Prints the serving thread's CPU for a request. See ../README.md.
//!
//! As in a node, one thread works every 250 µs, one task drives each connection, and each request is
//! answered 5 ms after it came. There is no TLS, JSON or ledger, which cost the same either way.

use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::io::{Read, Write};
use std::sync::Mutex;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::Bytes;
use framing::{Event, Http2, Protocol, Socket};
use http::{HeaderName, HeaderValue};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static DUE: Mutex<VecDeque<(Instant, UnboundedSender<u32>, u32)>> = Mutex::new(VecDeque::new());

const LEDGER: &str = "975835de-1c97-46ce-8000-0a0000000001";
const HEADERS: [(&str, &str); 3] =
    [("content-type", "application/json"), ("meridian-ledger", LEDGER), ("date", "Fri, 08 Jan 2027 18:00:00 GMT")];
const BODY: &[u8] = &[b'x'; 120];
const WINDOW: u32 = 8 << 20;
const SECONDS: u32 = 3;

fn submit(answers: &UnboundedSender<u32>, stream: u32, body: &[u8]) {
    assert_eq!(body, BODY);
    DUE.lock().unwrap().push_back((Instant::now() + Duration::from_millis(5), answers.clone(), stream));
}

async fn serve_with_framing(socket: TcpStream) {
    let (mut socket, mut http2) = (Socket::new(tokio::io::BufReader::new(socket)), Http2::server(1_024, WINDOW));
    let ((sender, mut answers), mut open) = (unbounded_channel(), BTreeMap::new());
    poll_fn(|context| {
        while let Poll::Ready(Some(stream)) = answers.poll_recv(context) {
            let headers = HEADERS.into_iter().map(|it| (it.0, it.1.as_bytes()));
            http2.respond(stream, http::StatusCode::OK, headers, Some(120), false);
            http2.send(stream, BODY, true);
        }
        _ = socket.read(context, |input| {
            while let Some(event) = http2.next_event(input) {
                if let Event::Head { stream, fields, .. } = event {
                    open.insert(stream, (fields, Vec::new()));
                } else if let Event::Data { stream, bytes, ends } = event {
                    http2.release(stream);
                    open.get_mut(&stream).unwrap().1.extend_from_slice(bytes);
                    ends.then(|| submit(&sender, stream, &open.remove(&stream).unwrap().1));
                }
            }
            true
        });
        _ = socket.write(context, http2.output());
        Poll::Pending
    })
    .await
}

async fn serve_with_h2(socket: TcpStream) {
    let mut builder = h2::server::Builder::new();
    builder.max_concurrent_streams(1_024).initial_connection_window_size(WINDOW);
    let mut connection = builder.handshake::<_, Bytes>(socket).await.unwrap();
    let ((sender, mut answers), mut arriving) = (unbounded_channel(), Vec::new());
    let mut open = BTreeMap::<u32, h2::server::SendResponse<Bytes>>::new();
    let headers = HEADERS.into_iter().chain([("content-length", "120")]);
    let headers = http::HeaderMap::from_iter(headers.map(|it| (HeaderName::from_static(it.0), HeaderValue::from_static(it.1))));
    poll_fn(|context| {
        while let Poll::Ready(Some(stream)) = answers.poll_recv(context) {
            let mut response = http::Response::new(());
            *response.headers_mut() = headers.clone();
            let mut body = open.remove(&stream).unwrap().send_response(response, false).unwrap();
            body.send_data(BODY.into(), true).unwrap();
        }
        while let Poll::Ready(Some(Ok((request, respond)))) = connection.poll_accept(context) {
            arriving.push((respond.stream_id().as_u32(), request, Vec::new()));
            open.insert(respond.stream_id().as_u32(), respond);
        }
        arriving.retain_mut(|(stream, request, body)| loop {
            match request.body_mut().poll_data(context) {
                Poll::Ready(Some(Ok(bytes))) => {
                    request.body_mut().flow_control().release_capacity(bytes.len()).unwrap();
                    body.extend_from_slice(&bytes);
                }
                Poll::Ready(_) => {
                    submit(&sender, *stream, body);
                    break false;
                }
                Poll::Pending => break true,
            }
        });
        Poll::Pending
    })
    .await
}

/// Returns the number of answers.
fn send(address: std::net::SocketAddr, connections: u32, rate: u32) -> u32 {
    let connect = |_| {
        let socket = std::net::TcpStream::connect(address).unwrap();
        socket.set_nodelay(true).and(socket.set_nonblocking(true)).unwrap();
        (socket, Http2::client(WINDOW), Vec::new())
    };
    let (mut clients, began, mut answered) = (Vec::from_iter((0..connections).map(connect)), Instant::now(), 0);
    let head = [(":method", "POST"), (":scheme", "https"), (":authority", "a1"), (":path", "/v1/transfers"), HEADERS[0], HEADERS[1]];
    for number in 0..rate * SECONDS {
        std::thread::sleep((Duration::from_secs(1) * number / rate).saturating_sub(began.elapsed()));
        let (socket, http2, input) = &mut clients[(number % connections) as usize];
        _ = socket.read_to_end(input);
        let mut rest = &input[..];
        while let Some(event) = http2.next_event(&mut rest) {
            answered += u32::from(matches!(event, Event::Data { ends: true, .. }));
        }
        input.drain(..input.len() - rest.len());
        if http2.has_room() {
            let stream = http2.request(head.into_iter().map(|it| (it.0, it.1.as_bytes())), false);
            http2.send(stream, BODY, true);
        }
        socket.write_all(&std::mem::take(http2.output())).unwrap();
    }
    answered
}

fn main() {
    let [kind, connections, rate] = &Vec::from_iter(std::env::args())[1..] else { panic!("see the first line") };
    let (connections, rate) = (connections.parse().unwrap(), rate.parse().unwrap());
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().on_thread_park(|| {
        std::thread::sleep(Duration::from_micros(200));
        let (mut due, now) = (DUE.lock().unwrap(), Instant::now());
        while let Some((_, answers, stream)) = due.pop_front_if(|it| it.0 <= now) {
            _ = answers.send(stream);
        }
    });
    let (is_h2, runtime) = (kind == "h2", builder.build().unwrap());
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap();
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            socket.set_nodelay(true).unwrap();
            _ = if is_h2 { tokio::spawn(serve_with_h2(socket)) } else { tokio::spawn(serve_with_framing(socket)) };
        }
    });
    let answered = runtime.block_on(runtime.spawn_blocking(move || send(address, connections, rate))).unwrap();
    let times = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    let nanos: f64 = times.split(' ').next().unwrap().parse().unwrap();
    println!("{kind} {connections} {rate}: {answered} answers, {:.1} µs each", nanos / 1e3 / f64::from(answered));
}
