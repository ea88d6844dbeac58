//! Scripts for a payee whose live feed is far behind. It reads at one node, and its holds are asked for at another.

use ledger::{Deadline, MemberId, PaymentStep};
use service::{
    Call, Caller, Chain, Cursor, FeedPage, FeedQuery, PaymentCall, ReaderPace, Reply, RetryReason,
    Status,
};

use super::payments::{begin, begin_payments_and_quiesce, first_step, reply};
use super::scripts;
use crate::clock::ms;
use crate::failure::check;
use crate::nodes::*;
use crate::payment_workload::{owner, party, step_call};
use crate::world::World;

scripts![
    hold_that_its_payee_would_see_too_late_gets_retry_until_the_feed_has_caught_up,
    hold_for_a_late_feed_gets_retry_although_its_partitions_are_on_other_machines: SixMachines,
    slow_reader_and_silent_bank_and_operators_reader_refuse_no_hold,
    second_feed_that_replays_history_refuses_no_hold,
    replay_refuses_no_hold_at_a_node_that_has_restarted_since_the_first_feed_was_read,
    feed_that_is_behind_gets_many_pages_in_a_call_and_the_oldest_items_first,
];

const PAYEE: u64 = 1;
const BACKLOG: usize = 40;
const PROMPT: ReaderPace = ReaderPace { pages: 1, is_prompt: true };

fn payee() -> MemberId {
    owner(party(PAYEE))
}

/// Gives the payee notices that are over three seconds old, in the partitions of both its accounts.
fn fall_behind(world: &mut World) {
    begin_payments_and_quiesce(world);
    for number in 0..BACKLOG {
        begin(world, 0, &[(if number % 4 == 0 { PAYEE + 3 } else { PAYEE }, 1)], 600);
    }
    world.run(ms(3_000));
    begin(world, 0, &[(2, 1)], 0);
}

struct Reader {
    caller: Caller,
    node: Nodes,
    after: Cursor,
}

impl Reader {
    fn at(node: Nodes) -> Self {
        Self { caller: Caller::Member(payee()), node, after: Cursor::default() }
    }

    fn call(&mut self, world: &mut World, limit: u16, pace: ReaderPace) -> Vec<FeedPage> {
        let query = FeedQuery { member: payee(), after: self.after.clone(), limit };
        let call = world.call(self.node.id(), self.caller, Call::LiveFeed(query, pace));
        let page = |reply: &Reply| match reply {
            Reply::Feed(page) => (**page).clone(),
            _ => panic!("the feed is told {reply:?}"),
        };
        let pages = Vec::from_iter(reply(world, call).items().iter().map(page));
        self.after = pages.last().expect("a reply has a page").next.clone();
        pages
    }

    /// Reads a few items, and waits until every node has heard of that.
    fn read_a_little(&mut self, world: &mut World, pace: ReaderPace) {
        self.call(world, 2, pace);
        world.run(ms(300));
    }

    fn catch_up(&mut self, world: &mut World) {
        while self.call(world, 1_000, PROMPT)[0].more {}
        world.run(ms(300));
    }
}

fn hold(world: &mut World, payee: u64, seconds: u32) -> PaymentStep {
    first_step(world, 0, &[(payee, 1)], Deadline::default(), seconds)
}

fn answer_to(world: &mut World, call: Call) -> Reply {
    let call = world.call(A1.id(), Caller::Member(owner(party(0))), call);
    world.expect("the call is answered", |world| world.clients.reply(call).is_some());
    world.clients.reply(call).expect("it is answered").clone()
}

fn status(world: &mut World) -> Status {
    let Reply::Status(status) = world.reply_to(A2, Call::Status) else { panic!("it is no status") };
    *status
}

fn refuse_holds_until_the_feed_has_caught_up(world: &mut World) {
    fall_behind(world);
    let granted = hold(world, PAYEE, 10);
    answer_to(world, step_call(PaymentCall::Begin(granted)));
    let mut reader = Reader::at(B2);
    reader.read_a_little(world, PROMPT);

    let (alone, chained) = (hold(world, PAYEE, 10), [2, PAYEE].map(|it| hold(world, it, 10)));
    let chain = Chain::new(chained.into()).expect("the steps form a chain");
    let calls = [step_call(PaymentCall::Begin(alone)), Call::PaymentChain(chain)];
    for call in calls.clone() {
        let told = answer_to(world, call);
        check!(told == Reply::Retry(RetryReason::Overloaded), "a hold gets {told:?}");
    }
    let Status { late_feeds, waiting_for, .. } = status(world);
    let is_named = waiting_for.iter().any(|it| it.contains(&format!("member {}", payee())));
    check!(late_feeds[&payee().get()] >= 3_000 && is_named, "the status has {waiting_for:?}");

    // Nothing else is refused: a repetition, a long hold, a plain payment, or a hold for another bank.
    reader.read_a_little(world, PROMPT);
    let told = answer_to(world, step_call(PaymentCall::Begin(granted)));
    check!(matches!(told, Reply::Payment(_)), "a repetition gets {told:?}");
    for (payee, seconds) in [(PAYEE, 600), (PAYEE, 0), (2, 10)] {
        begin(world, 0, &[(payee, 1)], seconds);
    }
    check!(world.steps(alone.payment.id).1.is_empty(), "a refused hold has been logged");

    reader.catch_up(world);
    for call in calls {
        let told = answer_to(world, call);
        check!(told.items().iter().all(|it| matches!(it, Reply::Payment(_))), "it gets {told:?}");
    }
    check!(status(world).late_feeds.is_empty(), "the status still names a feed");
}

fn hold_that_its_payee_would_see_too_late_gets_retry_until_the_feed_has_caught_up(
    world: &mut World,
) {
    refuse_holds_until_the_feed_has_caught_up(world);
}

fn hold_for_a_late_feed_gets_retry_although_its_partitions_are_on_other_machines(
    world: &mut World,
) {
    refuse_holds_until_the_feed_has_caught_up(world);
}

fn slow_reader_and_silent_bank_and_operators_reader_refuse_no_hold(world: &mut World) {
    fall_behind(world);
    Reader { caller: Caller::Operator, ..Reader::at(B1) }.read_a_little(world, PROMPT);
    begin(world, 0, &[(PAYEE, 1)], 10);

    let mut reader = Reader::at(B2);
    reader.read_a_little(world, ReaderPace { is_prompt: false, ..PROMPT });
    begin(world, 0, &[(PAYEE, 1)], 10);

    reader.read_a_little(world, PROMPT);
    let is_late = !status(world).late_feeds.is_empty();
    world.require("the feed is late before its bank falls silent", is_late);
    world.run(ms(2_000));
    begin(world, 0, &[(PAYEE, 1)], 10);
}

fn second_feed_that_replays_history_refuses_no_hold(world: &mut World) {
    fall_behind(world);
    Reader::at(B1).catch_up(world);
    // The first feed falls silent meanwhile, which changes nothing.
    let mut replay = Reader::at(A1);
    for _ in 0..10 {
        replay.read_a_little(world, PROMPT);
        begin(world, 0, &[(PAYEE, 1)], 10);
    }
}

fn replay_refuses_no_hold_at_a_node_that_has_restarted_since_the_first_feed_was_read(
    world: &mut World,
) {
    fall_behind(world);
    Reader::at(B1).catch_up(world);
    world.restart(A1);
    world.await_that("the cluster is back to normal", World::is_normal);
    world.quiesce();
    let mut replay = Reader::at(B2);
    for _ in 0..3 {
        replay.read_a_little(world, PROMPT);
        begin(world, 0, &[(PAYEE, 1)], 10);
    }
}

fn feed_that_is_behind_gets_many_pages_in_a_call_and_the_oldest_items_first(world: &mut World) {
    fall_behind(world);
    let mut reader = Reader::at(B2);
    // The first call tells the gateway how long the feed is.
    reader.read_a_little(world, PROMPT);
    let pages = reader.call(world, 3, ReaderPace { pages: 100, ..PROMPT });
    let notices = Vec::from_iter(pages.iter().flat_map(|page| &page.notices));
    check!(notices.len() >= BACKLOG - 2, "one call has brought only {} notices", notices.len());
    check!(notices.is_sorted_by_key(|it| it.hold.time), "a newer hold has come first");
    let (last, earlier) = pages.split_last().expect("a reply has a page");
    check!(earlier.iter().all(|page| page.more) && !last.more, "the wrong page is the last");
}
