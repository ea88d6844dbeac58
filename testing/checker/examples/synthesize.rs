//! Writes a correct history that resembles the contract workload, for timing the checker.
//!
//!     cargo run --release -p meridian-checker --example synthesize -- 40000000 > big.history
//!     time meridian check big.history

use std::error::Error;
use std::io;

use meridian_checker::{Answer, Attempt, Event, Request, Site, Time, Writer};
use model::{
    Account, AccountId, AccountStatus, Balance, DeclineReason, Opening, Outcome, Timestamp,
    Transfer, TransferId,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use service::Caller;

const ACCOUNTS: usize = 30_000_000;
/// 50,000 attempts a second, each in flight for up to 12 ms.
const GAP_NS: u64 = 20_000;
const DELAY_NS_MAX: u64 = 6_000_000;

fn main() -> Result<(), Box<dyn Error>> {
    let attempts: u64 = std::env::args().nth(1).ok_or("how many attempts?")?.parse()?;
    let random = &mut ChaCha8Rng::seed_from_u64(0);
    let mut writer = Writer::new(io::stdout().lock())?;
    let (member, limit) = (1.try_into()?, 0.try_into()?);
    let mut balances = vec![Balance(200_000); ACCOUNTS];
    for (index, &balance) in balances.iter().enumerate() {
        writer.record(&Event::Opening(Opening::new(account(index), member, balance, limit)?))?;
    }
    for now in (0..attempts).map(|count| DELAY_NS_MAX + count * GAP_NS) {
        let (debit, credit) = (pick(random, 0, 0.15), pick(random, 1, 0.25));
        let (request, answer) = if debit == credit || random.random_bool(0.2) {
            let (id, balance, status) = (account(credit), balances[credit], AccountStatus::Open);
            (Request::Balance(id), Answer::Account(Account { id, member, balance, limit, status }))
        } else {
            let amount = random.random_range(1..100_000).try_into()?;
            let outcome =
                match balances[debit].debit(amount, limit).zip(balances[credit].credit(amount)) {
                    Some(after) => {
                        (balances[debit], balances[credit]) = after;
                        Outcome::Settled
                    }
                    None => Outcome::Declined(DeclineReason::InsufficientFunds),
                };
            let transfer = Transfer::new(
                TransferId(random.random()),
                account(debit),
                account(credit),
                amount,
            )?;
            let time = Timestamp(now / 1_000_000);
            (Request::Transfer(transfer), Answer::Decided { outcome, time, replayed: false })
        };
        let sent = Time(now - random.random_range(0..DELAY_NS_MAX));
        let answer = Some((Time(now + random.random_range(0..DELAY_NS_MAX)), answer));
        writer.record(&Event::Attempt(Attempt {
            caller: Caller::Member(member),
            site: Site::A,
            request,
            sent,
            answer,
        }))?;
    }
    Ok(writer.finish().map(drop)?)
}

/// Picks the hot account with the probability `share`. Otherwise picks from a Zipf-like or a
/// uniform distribution, each half of the time.
fn pick(random: &mut impl Rng, hot: usize, share: f64) -> usize {
    if random.random_bool(share) {
        hot
    } else if random.random() {
        (ACCOUNTS as f64).powf(random.random()) as usize - 1
    } else {
        random.random_range(0..ACCOUNTS)
    }
}

fn account(index: usize) -> AccountId {
    (index as u64 + 1).try_into().expect("not zero")
}
