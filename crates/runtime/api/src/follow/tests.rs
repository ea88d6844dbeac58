//! When a subscriber calls. The clock is paused, and moves only while every task waits.

use std::ops::Range;
use std::pin::pin;

use futures_util::StreamExt;
use ledger::{
    ArchiveOffset, BackupCut, CutTag, HoldEvent, HoldNews, Leg, Notice, PartitionId, Timestamp,
    TransferId,
};
use service::{Caller, Cursor, FeedPage, Verification, VerifyRefusal, VerifyRequest};
use tokio::time::sleep;

use super::*;
use crate::callers::Callers;
use crate::{Backend, Responder};

/// A node whose feed has as many new notices as the test has given it.
#[derive(Default)]
struct Node {
    bells: Arc<FeedBells>,
    notices: Mutex<usize>,
    calls: Mutex<usize>,
    /// While this is set, the feed is far behind, and each call takes 50 ms. It notes what each has asked for.
    paces: Mutex<Option<Vec<ReaderPace>>>,
}

fn member() -> MemberId {
    7.try_into().unwrap()
}

fn notice() -> Notice {
    let (account, amount) = (1.try_into().unwrap(), 1.try_into().unwrap());
    let hold = HoldNews {
        transfer: TransferId(1),
        debit: account,
        first: Leg { credit: account, amount },
        total: amount,
        reference: Default::default(),
        event: HoldEvent::Expired,
        time: Timestamp(1),
    };
    Notice { account, hold, cutoff: CutoffNumber(1), by_operator: false }
}

/// The cursor of each page is its number.
fn numbered_pages(after: &Cursor, count: u16) -> Reply {
    let page = |number: u32| {
        let (notices, postings, next) = (vec![notice()], Vec::new(), Cursor(number.to_string()));
        let page =
            FeedPage { notices, postings, next, more: true, complete_through: CutoffNumber(0) };
        Reply::Feed(page.into())
    };
    Reply::Batch((after.0.parse().unwrap_or(0) + 1..).take(count.into()).map(page).collect())
}

impl Backend for Node {
    fn submit(&self, _: Caller, calls: Vec<(Call, Responder)>) {
        for (call, responder) in calls {
            *self.calls.lock().unwrap() += 1;
            if let (Some(paces), Call::LiveFeed(query, pace)) =
                (&mut *self.paces.lock().unwrap(), call)
            {
                paces.push(pace);
                tokio::spawn(async move {
                    sleep(Duration::from_millis(50)).await;
                    responder.send(numbered_pages(&query.after, pace.pages));
                });
                continue;
            }
            responder.send(Reply::Feed(Box::new(FeedPage {
                notices: vec![notice(); std::mem::take(&mut self.notices.lock().unwrap())],
                postings: Vec::new(),
                next: Cursor::default(),
                more: false,
                complete_through: CutoffNumber(0),
            })));
        }
    }

    fn feed_bells(&self) -> Arc<FeedBells> {
        self.bells.clone()
    }

    fn calls_max(&self) -> usize {
        16_384
    }

    fn verify(&self, _: VerifyRequest) -> Result<Verification, VerifyRefusal> {
        unreachable!("the tests verify nothing")
    }

    fn begin_cut(&self, _: CutTag) {}

    fn records(&self, _: PartitionId, _: Range<ArchiveOffset>) -> Option<Vec<u8>> {
        None
    }

    fn snapshot(&self, _: PartitionId) -> Option<Arc<BackupCut>> {
        None
    }
}

impl Node {
    fn notify(&self) {
        *self.notices.lock().unwrap() += 1;
        self.bells.ring(&[member()]);
    }

    fn follow(self: &Arc<Self>) -> impl Stream<Item = Reply> + use<> {
        follow(self.session(), FeedQuery { member: member(), after: Cursor::default(), limit: 9 })
    }

    fn session(self: &Arc<Self>) -> Session {
        let directory = tempfile::TempDir::new().unwrap();
        let policy = Arc::new(config::PolicyFile::open(directory.path()).unwrap());
        let serial = serde_json::from_value(format!("{:032}", 1).into()).unwrap();
        Session::of_node(&Callers::new(policy, 16_384, 512), serial, self.clone())
    }
}

/// Reads 1,000 pages of a feed that is far behind. The connection waits this long for the reader after each.
/// Returns what the calls have asked for.
async fn catch_up(blocked_for: Duration) -> Vec<ReaderPace> {
    let node = Arc::new(Node { paces: Some(Vec::new()).into(), ..Node::default() });
    let session = node.session();
    let query = FeedQuery { member: member(), after: Cursor::default(), limit: 1_000 };
    let mut pages = pin!(follow(session.clone(), query));
    for number in 1..=1_000 {
        let page = pages.next().await;
        assert!(matches!(page, Some(Reply::Feed(page)) if page.next.0 == number.to_string()));
        sleep(blocked_for).await;
        session.blocked.add(blocked_for);
    }
    node.paces.lock().unwrap().take().unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_prompt_reader_that_is_behind_gets_many_pages_for_each_call() {
    let paces = catch_up(Duration::from_millis(1)).await;
    assert!(paces.len() < 70, "it took {} calls", paces.len());
    assert_eq!(paces[0], ReaderPace { pages: 1, is_prompt: false });
    assert_eq!(paces.last(), Some(&ReaderPace { pages: 16, is_prompt: true }));
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_gets_few_pages_ahead_and_never_counts_as_prompt() {
    let paces = catch_up(Duration::from_millis(100)).await;
    assert!(paces.iter().all(|pace| pace.pages <= 4 && !pace.is_prompt), "{paces:?}");
}

#[tokio::test(start_paused = true)]
async fn each_notice_is_sent_in_the_instant_in_which_its_bell_rings() {
    let node = Arc::new(Node::default());
    let mut pages = pin!(node.follow());
    node.notify();
    pages.next().await;
    for gap_ms in [1, 3, 37, 250, 2] {
        let notify = async {
            sleep(Duration::from_millis(gap_ms)).await;
            node.notify();
            Instant::now()
        };
        let (page, rung_at) = tokio::join!(pages.next(), notify);
        assert!(matches!(page, Some(Reply::Feed(page)) if page.notices.len() == 1));
        assert_eq!(Instant::now(), rung_at);
    }
}

#[tokio::test(start_paused = true)]
async fn a_subscriber_that_does_not_read_makes_no_call_and_one_that_has_left_keeps_no_bell() {
    let node = Arc::new(Node::default());
    let mut pages = Box::pin(node.follow());
    pages.next().await;
    for _ in 0..100 {
        node.notify();
        sleep(Duration::from_millis(10)).await;
    }
    assert_eq!((*node.calls.lock().unwrap(), node.bells.lock().len()), (1, 1));
    drop(node.follow());
    assert_eq!(node.bells.lock().len(), 1);
    drop(pages);
    assert!(node.bells.lock().is_empty());
}
