//! Requests and files as people really write, save and resend them.

use config::Cluster;
use serde_json::json;
use service::Caller;

use crate::fake::World;
use crate::{Connection, order};

#[tokio::test]
async fn a_body_or_a_cluster_file_may_begin_with_a_byte_order_mark() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let batch = json!({ "transfers": [order(2, 1, 2, 7)] });
    for (path, body) in [("/v1/transfers", order(1, 1, 2, 5)), ("/v1/transfers/batch", batch)] {
        assert_eq!(operator.post(path, format!("\u{feff}{body}")).await.0, 200, "{path}");
    }
    assert_eq!(world.balance(2), 12);

    let file = &world.cluster.file;
    world.cluster.save().unwrap();
    std::fs::write(file, format!("\u{feff}{}", std::fs::read_to_string(file).unwrap())).unwrap();
    assert_eq!(Cluster::load(file).unwrap().id, world.cluster.id);
}

#[tokio::test]
async fn an_opening_may_quote_its_member_and_is_resent_under_its_id() {
    let world = World::start();
    let operator = Connection::open(&world, Caller::Operator).await;
    let accounts =
        json!([{ "account": "50", "member": "7", "opening_balance": "0", "overdraft_limit": "0" }]);
    for (id, result) in [(1, "opened"), (1, "opened"), (2, "already_open")] {
        let body = json!({ "id": order(id, 1, 2, 1)["id"], "accounts": accounts });
        assert_eq!(operator.post("/v1/accounts", body).await.1["results"], json!([result]));
    }
}
