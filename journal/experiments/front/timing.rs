//! Times the Rust client against the lab in the current directory. It builds as an example of `meridian`.

use std::time::Instant;

use client::{Batch, Client, Options};
use futures_util::{StreamExt, stream};
use ledger::{Transfer, TransferId};

async fn report(name: &str, count: u64, rounds: usize, send: impl AsyncFn(Vec<Transfer>)) {
    let row = |it: u64| {
        let [debit, credit] = [1 + 8 * (it % 20_000), 2 + 8 * (it % 19_999)].map(|it| it.try_into().unwrap());
        Transfer::new(TransferId(uuid::Uuid::new_v4().as_u128()), debit, credit, 5.try_into().unwrap()).unwrap()
    };
    let mut walls = Vec::new();
    for _ in 0..rounds {
        let (rows, began) = ((0..count).map(row).collect(), Instant::now());
        send(rows).await;
        walls.push(began.elapsed());
    }
    walls.sort();
    print!("{name} {:.1} ms; ", walls[rounds / 2].as_secs_f64() * 1e3);
}

fn main() {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(time());
}

async fn time() {
    let cluster = config::Cluster::load("lab.json".as_ref()).unwrap();
    let bank = service::Caller::Member(1.try_into().unwrap());
    let client = &Client::first_contact(&cluster, bank, Options::default()).unwrap();
    let pay = async |row| _ = client.transfer(row).await.unwrap();
    report("rust: single", 1, 100, async |rows| pay(rows[0]).await).await;
    report("balance", 1, 100, async |rows| _ = client.balance(rows[0].debit).await.unwrap()).await;
    for (count, rounds) in [(10, 50), (1_000, 20), (100_000, 1)] {
        let send = async |transfers| {
            let answers = client.transfer_batch(&Batch { transfers, ordered: false }).await.unwrap();
            assert!(answers.iter().all(Result::is_ok));
        };
        report(&format!("batch{count}"), count, rounds, send).await;
    }
    report("singles20000", 20_000, 1, async |rows| stream::iter(rows).for_each_concurrent(256, pay).await).await;
    println!();
}
