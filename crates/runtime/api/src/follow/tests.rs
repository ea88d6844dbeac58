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

impl Backend for Node {
    fn submit(&self, _: Caller, calls: Vec<(Call, Responder)>) {
        for (_, responder) in calls {
            *self.calls.lock().unwrap() += 1;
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
        let directory = tempfile::TempDir::new().unwrap();
        let policy = Arc::new(config::PolicyFile::open(directory.path()).unwrap());
        let serial = serde_json::from_value(format!("{:032}", 1).into()).unwrap();
        let session = Session::of_node(&Callers::new(policy, 16_384, 512), serial, self.clone());
        follow(session, FeedQuery { member: member(), after: Cursor::default(), limit: 9 })
    }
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
