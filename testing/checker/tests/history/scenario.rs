//! A text notation for the histories in these tests, with one event on each line.
//! ```text
//! account 1 of 7 has 100 limit 20
//! 10-15 7@a t1 1>2 60 => settled     sent at 10 by member 7 to site A, and answered at 15
//! 20-25 op@b read 1 => 40            the operator reads account 1
//! 30 cut
//! 40-45 op o1 block 1 => done        an admin operation, with the ID 1
//! 50-55 op o2 cutoff => 1 7:-60 8:60 cut-off 1, by which member 7 has lost 60 and member 8 has gained it
//! 40-45 8 finds t1 1>2 60 settled    member 8 looks t1 up
//! 50 feed 8 t1 2<1 60 = 60 in 3      its feed shows 60 for account 2 from account 1, in cut-off 3
//! ```
//! An outcome or a posting may end with its settlement time, such as `time 500`. It is otherwise 0.

use meridian_checker::{
    Answer, Attempt, Checker, Event, Fault, Found, Lookup, Page, Promise, Request, Site, Time,
    Verdict,
};
use model::{
    Account, AccountStatus, Balance, CutoffNumber, Decision, DeclineReason, Movement, Opening,
    Outcome, Timestamp, Transfer, TransferId,
};
use service::{Caller, RetryReason};

/// The accounts that every scenario starts with.
const ACCOUNTS: &str = "
    account 1 of 7 has 100 limit 20
    account 2 of 8 has 0 limit 0
    account 3 of 7 has 1000000 limit 0
";

#[track_caller]
pub fn passes(scenario: &str) -> Verdict {
    breaks(&[], scenario)
}

/// Asserts that the scenario breaks exactly these promises, whether its events are recorded
/// forwards or backwards.
#[track_caller]
pub fn breaks(promises: &[Promise], scenario: &str) -> Verdict {
    let events = events(scenario);
    let verdicts = [judge(events.iter().rev()), judge(&events)];
    for verdict in &verdicts {
        assert!(
            verdict.broken.keys().eq(promises),
            "expected {promises:?} of{scenario}\n{verdict}"
        );
    }
    let [_, verdict] = verdicts;
    verdict
}

pub fn judge<'a>(events: impl IntoIterator<Item = &'a Event>) -> Verdict {
    let mut checker = Checker::default();
    events.into_iter().for_each(|event| checker.record(event));
    checker.verdict()
}

pub fn events(scenario: &str) -> Vec<Event> {
    let mut events = Vec::new();
    for line in ACCOUNTS.lines().chain(scenario.lines()).map(str::trim) {
        let words: Vec<_> = line.split_whitespace().collect();
        let (words, time) = match &words[..] {
            [rest @ .., "time", time] => (rest, Timestamp(number(time))),
            all => (all, Timestamp(0)),
        };
        let event = match *words {
            [] | ["#", ..] => continue,
            ["account", account, "of", member, "has", balance, "limit", limit] => Event::Opening(
                Opening::new(
                    number(account),
                    number(member),
                    Balance(balance.parse().unwrap()),
                    number(limit),
                )
                .unwrap(),
            ),
            [times, who, "finds", id, ref found @ ..] => lookup(times, who, id, found, time),
            [at, "feed", member, ref shown @ ..] => page(at, member, shown, time),
            ["whole", "ledger"] => Event::WholeLedger,
            [_, who, _, _, _, ..] if !who.contains('@') => crate::admin::event(words),
            [at, "cut"] => Event::Fault(Time(number(at)), Fault::LinkCut),
            [at, "heal"] => Event::Fault(Time(number(at)), Fault::LinkHealed),
            [times, who, "read", account, "=>", ref told @ ..] => attempt(
                times,
                who,
                Request::Balance(number(account)),
                read_answer(account, told, &events),
            ),
            [times, who, id, accounts, amount, "=>", ref told @ ..] => attempt(
                times,
                who,
                Request::Transfer(transfer(id, accounts, amount)),
                answer(told, time),
            ),
            _ => panic!("not an event: {line}"),
        };
        events.push(event);
    }
    events
}

fn transfer(id: &str, accounts: &str, amount: &str) -> Transfer {
    let (debit, credit) = accounts.split_once('>').unwrap();
    Transfer::new(TransferId(number(&id[1..])), number(debit), number(credit), number(amount))
        .unwrap()
}

fn caller(who: &str) -> Caller {
    if who == "op" { Caller::Operator } else { Caller::Member(number(who)) }
}

fn lookup(times: &str, who: &str, id: &str, found: &[&str], time: Timestamp) -> Event {
    let found = match *found {
        ["nothing"] => Found::Nothing,
        ["forbidden"] => Found::Forbidden,
        [accounts, amount, told] => {
            let Some(Answer::Decided { outcome, .. }) = answer(&[told], time) else {
                panic!("not an outcome: {told}")
            };
            Found::Decision(Decision { transfer: transfer(id, accounts, amount), outcome, time })
        }
        _ => panic!("not a finding: {found:?}"),
    };
    let (sent, answered) = times.split_once('-').unwrap();
    let (sent, answered) = (Time(number(sent)), Time(number(answered)));
    Event::Lookup(Lookup {
        caller: caller(who),
        id: TransferId(number(&id[1..])),
        sent,
        answered,
        found,
    })
}

/// A page's time is also its sequence number.
fn page(at: &str, member: &str, shown: &[&str], time: Timestamp) -> Event {
    let (mut postings, mut complete_through) = (Vec::new(), CutoffNumber(0));
    match *shown {
        ["ends"] => {}
        ["completes", cutoff] => complete_through = CutoffNumber(number(cutoff)),
        [id, accounts, change, "=", balance, ref cutoff @ ..] => {
            let (account, other) = accounts.split_once('<').unwrap();
            postings.push(Movement {
                transfer: TransferId(number(&id[1..])),
                account: number(account),
                counterparty: Some(number(other)),
                change: change.parse().unwrap(),
                balance: Balance(balance.parse().unwrap()),
                cutoff: CutoffNumber(cutoff.last().map_or(1, |cutoff| number(cutoff))),
                time,
            });
        }
        _ => panic!("not a page: {shown:?}"),
    }
    let (member, answered, is_last) = (number(member), Time(number(at)), shown == ["ends"]);
    Event::Page(Page { member, number: number(at), answered, postings, complete_through, is_last })
}

fn attempt(times: &str, who: &str, request: Request, answer: Option<Answer>) -> Event {
    let (sent, answered) = times.split_once('-').unwrap();
    let (caller, site) = who.split_once('@').unwrap();
    Event::Attempt(Attempt {
        caller: self::caller(caller),
        site: if site == "a" { Site::A } else { Site::B },
        request,
        sent: Time(number(sent)),
        answer: answer.map(|answer| (Time(number(answered)), answer)),
    })
}

fn answer(told: &[&str], time: Timestamp) -> Option<Answer> {
    let decided = |outcome| Answer::Decided { outcome, time, replayed: told.contains(&"again") };
    Some(match told[0] {
        "silence" => return None,
        "retry" => Answer::Retry(RetryReason::Overloaded),
        "conflict" => Answer::Conflict,
        "forbidden" => Answer::Forbidden,
        "unapproved" => Answer::NeedsApproval,
        "not-found" => Answer::UnknownAccount,
        "settled" => decided(Outcome::Settled),
        "no-funds" => decided(Outcome::Declined(DeclineReason::InsufficientFunds)),
        "no-account" => decided(Outcome::Declined(DeclineReason::UnknownAccount)),
        "blocked" => decided(Outcome::Declined(DeclineReason::AccountBlocked)),
        "closed" => decided(Outcome::Declined(DeclineReason::AccountClosed)),
        "over-cap" => decided(Outcome::Declined(DeclineReason::CapExceeded)),
        "stopped" => decided(Outcome::Declined(DeclineReason::DebitsStopped)),
        "overflow" => decided(Outcome::Declined(DeclineReason::Overflow)),
        other => panic!("not an answer: {other}"),
    })
}

/// Parses the answer to a read. A balance is given the account's own member and limit, unless it is
/// followed by `as` and another account, by `limit` and a limit, or by `blocked`.
fn read_answer(account: &str, told: &[&str], events: &[Event]) -> Option<Answer> {
    let Ok(balance) = told[0].parse().map(Balance) else { return answer(told, Timestamp(0)) };
    let after = |word| told.iter().position(|&it| it == word).map(|place| told[place + 1]);
    let id = number(after("as").unwrap_or(account));
    let terms = events.iter().find_map(|event| match event {
        Event::Opening(opening) if opening.account == id => Some((opening.member, opening.limit)),
        _ => None,
    });
    let (member, limit) = terms.unwrap_or((number("7"), number("0")));
    let status =
        if told.contains(&"blocked") { AccountStatus::Blocked } else { AccountStatus::Open };
    Some(Answer::Account(Account {
        id,
        member,
        balance,
        limit: after("limit").map_or(limit, number),
        status,
    }))
}

pub fn number<T: TryFrom<u64>>(word: &str) -> T {
    word.parse::<u64>()
        .ok()
        .and_then(|number| number.try_into().ok())
        .unwrap_or_else(|| panic!("bad number {word}"))
}

/// Returns more credits to account 2 than the checker searches exactly. All are in flight from time
/// 1 to time 1000.
pub fn many_credits_in_flight() -> String {
    (100..140).map(|id| format!("1-1000 7@a t{id} 3>2 10 => settled\n")).collect()
}
