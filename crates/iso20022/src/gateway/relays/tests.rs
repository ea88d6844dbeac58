use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::Router;
use axum::http::{Method, StatusCode};

use super::*;

/// How a relay behaves.
#[derive(Clone, Copy, Debug)]
enum Is {
    Down,
    /// It answers pings, but no call.
    Hung,
    Empty,
    Refilling,
    Holding(&'static str),
}
use Is::*;

const TEXT: Is = Holding("text");
const OTHER: Is = Holding("other");

fn member() -> MemberId {
    7.try_into().unwrap()
}

fn relays_at(links: Vec<Link>, is_alone: bool) -> Relays {
    let ask_for_grant = Box::new(move || async move { is_alone.then_some(Site::A) }.boxed());
    Relays {
        member: member(),
        links,
        lanes: Lanes::default(),
        last_answer_ms: 0.into(),
        ask_for_grant,
        last_grant: Mutex::default(),
    }
}

/// The first half are in site a, which is the one that may serve alone. A write is always of "text".
async fn relays(kinds: &[Is], is_alone: bool) -> Relays {
    let mut links = Vec::new();
    for (place, &kind) in kinds.iter().enumerate() {
        let site = Some(if 2 * place < kinds.len() { Site::A } else { Site::B });
        let routes = Router::new().fallback(async move |method: Method| match (kind, method) {
            (Hung | Down, _) => std::future::pending().await,
            (Holding("other"), Method::PUT) => (StatusCode::CONFLICT, ""),
            (_, Method::PUT) => (StatusCode::OK, ""),
            (Empty, _) => (StatusCode::NOT_FOUND, ""),
            (Refilling, _) => (StatusCode::SERVICE_UNAVAILABLE, r#"{"reason":"catching_up"}"#),
            (Holding(text), _) => (StatusCode::OK, text),
        });
        links.push(if matches!(kind, Down) {
            Link::down()
        } else {
            Link::to_routes(routes, site).await
        });
    }
    relays_at(links, is_alone)
}

#[tokio::test(start_paused = true)]
async fn a_message_is_absent_only_on_the_word_of_a_quorum() {
    for (kinds, is_alone, key, expected) in [
        (&[Down, Hung, Empty, TEXT][..], false, "key", "text"),
        (&[OTHER, TEXT], false, "key", "text"),
        (&[Empty, Empty, Empty, TEXT], false, "key", "text"),
        (&[Empty, Hung, Empty, Empty], false, "key", "absent"),
        (&[OTHER, OTHER, OTHER, OTHER], false, "key", "absent"),
        (&[Empty, Empty, Down, Hung], true, "key", "absent"),
        (&[Empty, Refilling, Down, Hung], true, "key", "unknown"),
        (&[Empty, Refilling, Empty, Down], false, "key", "unknown"),
        (&[Empty, Empty, Down, Hung], false, "key", "unknown"),
        (&[Refilling, Refilling, Down, Down], true, "key", "unknown"),
        (&[Empty, Down, Down, Down], true, "key", "unknown"),
        (&[Empty, Down], true, "key", "unknown"),
        (&[Hung, Hung, Empty, Empty], true, "key", "unknown"),
        (&[Refilling, Hung, Empty, Empty], true, "key", "unknown"),
        (&[Empty, Down, Empty, Down], true, "key", "unknown"),
        (&[OTHER, Down, TEXT, TEXT], false, "return.key", "text"),
        (&[OTHER, Down, Down, Down], false, "return.key", "unknown"),
        (&[TEXT, Refilling, Down, Down], true, "return.key", "unknown"),
        (&[TEXT, TEXT, Down, Down], true, "return.key", "text"),
    ] {
        let is_right = |text: &[u8]| text == b"text" || key != "key";
        let relays = relays(kinds, is_alone).await;
        let outcome = match relays.fetch((member(), key), Lane::Payments, is_right).await {
            Fetched::Found(text) => text,
            Fetched::Absent => "absent".into(),
            Fetched::Unknown(_) => "unknown".into(),
        };
        assert_eq!(outcome, expected, "{kinds:?}, alone: {is_alone}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_is_stored_only_when_both_sites_or_two_disks_of_a_lone_site_have_it() {
    for (kinds, is_alone, key, expected) in [
        (&[Empty, Down, Empty, Empty][..], false, "key", Ok(())),
        (&[Hung, Empty, Empty, Empty], false, "key", Ok(())),
        (&[Empty, Empty, Down, Hung], true, "key", Ok(())),
        (&[Empty, Empty, Down, Hung], false, "key", Err("no_relay")),
        (&[Empty, Down, Down, Down], true, "key", Err("no_relay")),
        (&[Empty, Down], true, "key", Err("no_relay")),
        (&[Down, Down, Empty, Empty], true, "key", Err("no_relay")),
        (&[OTHER, Down, Down, Down], false, "key", Err("no_relay")),
        (&[Empty, OTHER, OTHER, OTHER], false, "key", Err("id_already_used")),
        (&[Empty, Empty, OTHER, OTHER], true, "return.key", Err("id_already_used")),
        (&[OTHER, TEXT, TEXT, TEXT], false, "return.key", Ok(())),
    ] {
        let stored = relays(kinds, is_alone).await.store(key, member(), &"text".into()).await;
        assert_eq!(stored.map_err(|it| it.reason), expected, "{kinds:?}, alone: {is_alone}");
    }
}

/// The line carries 100 messages a second, so the backlog takes far longer than any one call may.
#[tokio::test(start_paused = true)]
async fn a_backlog_on_a_thin_line_is_fetched_once_and_a_payment_passes_it() {
    const BACKLOG: usize = 3_000;
    let (line, carried) = (Arc::new(Mutex::new(())), Arc::new(AtomicUsize::new(0)));
    let counter = carried.clone();
    let routes = Router::new().fallback(async move || {
        let _turn = line.lock().await;
        sleep(Duration::from_millis(10)).await;
        counter.fetch_add(1, Relaxed);
        "text"
    });
    let relays =
        relays_at(join_all([(); 4].map(|()| Link::to_routes(routes.clone(), None))).await, false);
    let fetch = |lane| relays.fetch((member(), "key"), lane, |_| true);
    let payment = async {
        sleep(Duration::from_secs(1)).await;
        (fetch(Lane::Payments).await, carried.load(Relaxed))
    };
    let backlog = join_all((0..BACKLOG).map(|_| fetch(Lane::Background)));
    let (backlog, (payment, carried_before_it)) = tokio::join!(backlog, payment);
    assert!(backlog.iter().chain([&payment]).all(|it| *it == Fetched::Found("text".into())));
    assert!(carried_before_it < 200, "{carried_before_it}");
    assert_eq!(carried.load(Relaxed), BACKLOG + 1);
}

/// The nearest relay answers 30 messages a second, so it never stalls.
#[tokio::test(start_paused = true)]
async fn a_backlog_does_not_wait_for_one_slow_relay() {
    let line = Arc::new(Mutex::new(()));
    let slow = Router::new().fallback(async move || {
        let _turn = line.lock().await;
        sleep(Duration::from_millis(33)).await;
        "text"
    });
    let mut relays = relays(&[TEXT; 4], false).await;
    relays.links[0] = Link::to_routes(slow, Some(Site::A)).await;
    let began = Instant::now();
    let fetch = |_| relays.fetch((member(), "key"), Lane::Payments, |_| true);
    assert!(join_all((0..1_000).map(fetch)).await.iter().all(|it| matches!(it, Fetched::Found(_))));
    assert!(began.elapsed() < Duration::from_secs(5), "{:?} of paused time", began.elapsed());
}
