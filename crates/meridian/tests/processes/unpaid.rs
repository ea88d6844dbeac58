//! Tests that a transfer which the commands report as unpaid is not paid, and that they never pay it.

use std::time::Duration;
use std::{fs, thread};

use serde_json::{Value, json};

use crate::backups::three_banks;
use crate::frozen::thaw;
use crate::harness::{TestDir, https, member, until};
use crate::recovery::lab;

fn lab_where_account_12_has(balance: u64) -> TestDir {
    let dir = TestDir::new();
    let accounts =
        format!("account,member,opening_balance,overdraft_limit\n12,7,{balance},0\n34,8,0,0\n");
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    dir
}

/// Writes member 7's own cluster file in a new directory, and returns its path.
fn connect(dir: &TestDir, place: &str) -> String {
    let cluster = dir.cluster();
    let own = cluster.credentials(member(7)).unwrap();
    let [ca, cert, key] = [&cluster.ca, &own.cert, &own.key].map(|it| it.display());
    let nodes = Vec::from_iter(cluster.data_nodes().map(|it| &*it.api)).join(" ");
    fs::create_dir(dir.path().join(place)).unwrap();
    let file = format!("{place}/bank.json");
    let connect = format!("connect --ca {ca} --cert {cert} --key {key} --to {file} {nodes}");
    until(|| dir.spawn(&connect).finish().0 == Some(0));
    file
}

#[test]
fn a_decline_that_a_restore_has_lost_is_not_paid_by_the_same_file_or_command() {
    let dir = lab_where_account_12_has(0);
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish();
    let id = |number: u8| format!("0c0ffee0-0000-4000-8000-00000000000{number}");
    let write = |ids: &[u8]| {
        let rows = String::from_iter(ids.iter().map(|&it| format!("{},12,34,900\n", id(it))));
        fs::write(dir.path().join("rows.csv"), format!("id,debit,credit,amount\n{rows}")).unwrap();
    };
    let batch = "batch rows.csv --member 7";
    let transfer = format!("transfer --member 7 --debit 12 --credit 34 --amount 70 --id {}", id(3));
    let fund = format!("accounts fund 12 --amount 5000 --id {}", id(9));
    dir.succeed("backup take --to backups --cluster lab.json");

    write(&[1]);
    assert_eq!([batch, &transfer, &fund].map(|it| run(it).0), [Some(1), Some(1), Some(0)]);
    write(&[1, 2]);
    assert_eq!((run(batch).0, &run("balance 34").1["balance"]), (Some(1), &"900".into()));

    dir.succeed("lab restore --from backups --dir .");
    run(&fund);
    let [with_reference, held] =
        ["--reference INV", "--hold-seconds 60"].map(|it| format!("{transfer} {it}"));
    let corrected = transfer.replace("--amount 70", "--amount 71");
    for (words, number) in
        [(batch, 1), (&transfer, 3), (&with_reference, 3), (&held, 3), (&corrected, 3)]
    {
        let (status, report) = run(&format!("{words} --reconciled {}", dir.cluster().id));
        let is_named = report["message"].as_str().is_some_and(|it| it.contains(&id(number)));
        assert!(status == Some(2) && is_named, "{report}");
    }
    assert_eq!(run("balance 34").1["balance"], "0");

    let use_up = format!("transfer --member 7 --debit 12 --credit 999 --amount 1 --id {}", id(1));
    assert_eq!(run(&use_up).1["outcome"], "declined");
    assert_eq!((run(batch).0, &run("balance 34").1["balance"]), (Some(1), &"900".into()));
}

#[test]
fn a_lost_decline_is_not_paid_from_another_directory() {
    let dir = lab_where_account_12_has(0);
    let id = |number: u8| format!("0c0ffee0-0000-4000-8000-00000000000{number}");
    fs::write(dir.path().join("rows.csv"), format!("id,debit,credit,amount\n{},12,34,70\n", id(1)))
        .unwrap();
    let send_from = |place: &str| {
        let file = connect(&dir, place);
        let word = format!("--reconciled {}", dir.cluster().id);
        dir.spawn(&format!("batch rows.csv --cluster {file} --timeout 60 {word}")).finish()
    };
    dir.succeed("backup take --to backups --cluster lab.json");
    assert_eq!(send_from("before").1["summary"]["declined"]["rows"], 1);
    dir.succeed("lab restore --from backups --dir .");
    dir.succeed(&format!(
        "accounts fund 12 --amount 99 --reconciled {} --cluster lab.json --timeout 60",
        dir.cluster().id
    ));
    let (status, report) = send_from("after");
    assert!(status == Some(2) && report["message"].to_string().contains(&id(1)), "{report}");
}

#[test]
fn a_lost_decline_is_not_paid_after_an_editor_has_saved_the_notes() {
    let dir = lab_where_account_12_has(0);
    let id = "0c0ffee0-0000-4000-8000-000000000001";
    let transfer = format!(
        "transfer --member 7 --debit 12 --credit 34 --amount 70 --id {id} --cluster lab.json --timeout 60"
    );
    let notes = format!("\u{feff}{} {id}\r\n", uuid::Uuid::nil());
    let utf16 = |order: fn(u16) -> [u8; 2]| Vec::from_iter(notes.encode_utf16().flat_map(order));
    for saved in [notes.as_bytes().into(), utf16(u16::to_le_bytes), utf16(u16::to_be_bytes)] {
        fs::write(dir.path().join("unpaid-transfers.txt"), saved).unwrap();
        dir.refuse(&transfer, "could pay twice");
    }
}

#[test]
fn a_declined_return_that_a_restore_has_lost_is_not_paid_by_the_same_command() {
    let dir = lab_where_account_12_has(900);
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish();
    let id = "0c0ffee0-0000-4000-8000-000000000001";
    let give_back =
        |amount: u8| run(&format!("return {id} --return-id {id} --amount {amount} --member 8"));
    let while_blocked = |amount| {
        run("accounts block 34");
        assert_eq!(give_back(amount).1["outcome"], "declined");
        run("accounts unblock 34");
    };
    run(&format!("transfer --member 7 --debit 12 --credit 34 --amount 70 --id {id}"));
    dir.succeed("backup take --to backups --cluster lab.json");
    while_blocked(30);
    dir.succeed("lab restore --from backups --dir .");
    assert_eq!([30, 1].map(|it| give_back(it).0), [Some(2); 2]);
    while_blocked(1);
    assert_eq!(give_back(30).1["outcome"], "conflict");
}

#[test]
fn a_row_that_was_paid_with_a_reference_is_not_called_unpaid_without_it() {
    let dir = lab_where_account_12_has(900);
    let run = |options: &str, second_amount: u8| {
        let row = |number, amount| {
            format!("0c0ffee0-0000-4000-8000-00000000000{number},12,34,{amount},INV\n")
        };
        let text =
            format!("id,debit,credit,amount,reference\n{}{}", row(1, 5), row(2, second_amount));
        fs::write(dir.path().join("rows.csv"), text).unwrap();
        let words = format!("batch rows.csv {options} --member 7 --cluster lab.json --timeout 60");
        let (status, report) = dir.spawn(&words).finish();
        (status, ["other_terms", "conflict"].map(|name| report["summary"][name]["rows"].as_u64()))
    };
    assert_eq!(run("--references", 6).0, Some(0));
    for options in ["", "--dry-run"] {
        assert_eq!(run(options, 7), (Some(1), [Some(1); 2]), "{options}");
    }
}

#[test]
fn a_lost_decline_that_is_paid_under_other_terms_stops_its_file_but_a_lost_conflict_spares_the_owner()
 {
    let dir = lab_where_account_12_has(100);
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish();
    let id = |number: u8| format!("0c0ffee0-0000-4000-8000-00000000000{number}");
    let pay = |number, terms: &str| {
        run(&format!("transfer --member 7 --debit 12 --credit 34 --id {} {terms}", id(number)))
    };
    dir.succeed("backup take --to backups --cluster lab.json");
    assert_eq!(pay(1, "--amount 900").1["outcome"], "declined");
    assert_eq!(pay(2, "--amount 5").1["outcome"], "settled");
    assert_eq!(pay(2, "--amount 6").1["outcome"], "conflict");
    dir.succeed("lab restore --from backups --dir .");
    assert_eq!(pay(2, "--amount 6").0, Some(2));
    assert_eq!(pay(2, "--amount 5").1["outcome"], "settled");

    // A program without the notes pays the declined ID.
    run(&format!("accounts fund 12 --amount 5000 --reconciled {}", dir.cluster().id));
    let body =
        json!({ "id": id(1), "debit": "12", "credit": "34", "amount": "900", "reference": "INV" });
    let answer = https(&dir.cluster(), member(7), "a1", "POST /v1/transfers", &body).unwrap().1;
    assert_eq!(answer["outcome"], "settled");
    let rows = format!("id,debit,credit,amount\n{},12,34,900\n{},12,34,900\n", id(1), id(3));
    fs::write(dir.path().join("rows.csv"), rows).unwrap();
    let batch = format!("batch rows.csv --member 7 --reconciled {}", dir.cluster().id);
    assert_eq!(run(&batch).0, Some(2));
    assert_eq!(run("balance 34").1["balance"], "905");
}

#[test]
fn a_hold_that_was_posted_in_part_is_called_neither_paid_nor_unpaid() {
    let dir = lab_where_account_12_has(900);
    let run =
        |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish().1;
    let id = "0c0ffee0-0000-4000-8000-000000000001";
    run(&format!(
        "transfer --member 7 --id {id} --debit 12 --credit 34 --amount 500 --hold-seconds 600"
    ));
    assert_eq!(run(&format!("post {id} --member 8 --amount 100"))["outcome"], "settled");
    fs::write(dir.path().join("rows.csv"), format!("id,debit,credit,amount\n{id},12,34,500\n"))
        .unwrap();
    let report = run("batch rows.csv --member 7");
    assert_eq!(report["summary"]["partly_paid"]["rows"], 1, "{report}");
    assert!(report.to_string().contains("100 of it is paid"), "{report}");
}

#[test]
fn a_lost_hold_that_was_posted_in_part_and_a_lost_decline_of_1_are_not_paid_by_the_same_file() {
    let dir = lab_where_account_12_has(900);
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish();
    let [held, penny] = [1, 2].map(|it| format!("0c0ffee0-0000-4000-8000-00000000000{it}"));
    let hold = format!(
        "transfer --member 7 --id {held} --debit 12 --credit 34 --amount 500 --hold-seconds 600"
    );
    dir.succeed("backup take --to backups --cluster lab.json");
    run(&hold);
    run(&format!("post {held} --member 8 --amount 100"));
    run("accounts block 34");
    let rows = format!("id,debit,credit,amount\n{held},12,34,500\n{penny},12,34,1\n");
    fs::write(dir.path().join("rows.csv"), rows).unwrap();
    let summary = &run("batch rows.csv --member 7").1["summary"];
    assert!(["partly_paid", "declined"].iter().all(|it| summary[it]["rows"] == 1), "{summary}");

    dir.succeed("lab restore --from backups --dir .");
    let (status, report) = run("batch rows.csv --member 7");
    let is_named = |id: &String| report["message"].as_str().is_some_and(|it| it.contains(id));
    assert!(status == Some(2) && is_named(&held) && is_named(&penny), "{report}");
    assert!(is_named(&format!("{held} was a hold")), "{report}");
    assert_eq!(run(&format!("{hold} {}", dir.reconciled())).1["outcome"], "held");
}

#[test]
fn a_lost_hold_that_was_posted_in_full_is_paid_again_by_the_same_file() {
    let dir = lab_where_account_12_has(900);
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish();
    let id = "0c0ffee0-0000-4000-8000-000000000001";
    dir.succeed("backup take --to backups --cluster lab.json");
    run(&format!(
        "transfer --member 7 --id {id} --debit 12 --credit 34 --amount 500 --hold-seconds 600"
    ));
    assert_eq!(run(&format!("post {id} --member 8")).1["outcome"], "settled");
    let rows = format!("id,debit,credit,amount\n{id},12,34,500\n");
    fs::write(dir.path().join("rows.csv"), rows).unwrap();
    let report = run("batch rows.csv --member 7").1;
    assert!(report.to_string().contains("already paid"), "{report}");

    dir.succeed("lab restore --from backups --dir .");
    let (status, report) = run("batch rows.csv --member 7");
    assert_eq!(status, Some(0), "{report}");
    assert_eq!(run("balance 34").1["balance"], "500");
}

#[test]
fn a_lost_decline_that_was_reported_elsewhere_is_not_paid() {
    let dir = lab_where_account_12_has(0);
    let run =
        |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish().1;
    let id = "--id 0c0ffee0-0000-4000-8000-00000000000";
    let transfer = format!("transfer --member 7 --debit 12 --credit 34 --amount 70 {id}1");
    dir.succeed("backup take --to backups --cluster lab.json");
    assert_eq!(run(&transfer)["outcome"], "declined");
    fs::remove_file(dir.path().join("unpaid-transfers.txt")).unwrap();
    fs::remove_dir_all(dir.path().join("state")).unwrap();
    dir.succeed("lab restore --from backups --dir .");
    run(&format!("accounts fund 12 --amount 5000 {id}2 --reconciled {}", dir.cluster().id));
    assert_ne!(run(&transfer)["outcome"], "settled", "the lost decline was paid");
}

#[test]
fn after_a_loss_an_unknown_id_needs_its_members_word_once_for_each_ledger() {
    let dir = lab_where_account_12_has(900);
    let words = |words: &str| format!("{words} --cluster lab.json --timeout 60");
    let asks = |command: &str| dir.refuse(command, &format!("--reconciled {}", dir.cluster().id));
    let id = |number: u8| format!("0c0ffee0-0000-4000-8000-00000000000{number}");
    let pay = words("transfer --member 7 --debit 12 --credit 34 --amount 70");
    let [kept, lost] = [1, 2].map(|it| format!("{pay} --id {}", id(it)));
    let give_back = words(&format!("return {0} --return-id {0} --amount 5 --member 8", id(1)));
    let rows = format!("id,debit,credit,amount\n{},12,34,70\n{},12,34,9\n", id(1), id(3));
    fs::write(dir.path().join("rows.csv"), rows).unwrap();
    dir.succeed(&kept);
    fs::remove_dir_all(dir.path().join("state")).unwrap();
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed(&lost);
    // A run that leaves a row undecided says nothing of what another machine was told later.
    dir.succeed(&words("batch rows.csv --member 7 --dry-run"));
    dir.succeed("lab restore --from backups --dir .");

    let batch = format!("batch rows.csv --timeout 60 --cluster {}", connect(&dir, "bank"));
    [&pay, &batch, &give_back].into_iter().for_each(|it| asks(it));
    assert_eq!(dir.succeed(&format!("{batch} --dry-run"))["summary"]["new"]["rows"], 1);
    dir.succeed(&kept);
    dir.succeed(&lost);
    let use_up = words("transfer --member 7 --debit 12 --credit 999 --amount 1");
    assert_eq!(dir.spawn(&use_up).finish().1["outcome"], "declined");

    let with_word = format!("{pay} --reconciled {}", dir.cluster().id);
    dir.succeed(&with_word);
    dir.succeed(&batch);
    asks(&give_back);

    dir.succeed("lab restore --from backups --dir .");
    dir.refuse(&with_word, "Each change of ledger");
    dir.succeed("lab restore --from backups --dir .");
    // The ledger in between may have declined it.
    asks(&lost);
}

#[test]
fn a_lost_decline_is_not_paid_under_a_new_authority_whatever_the_user_says() {
    let dir = lab_where_account_12_has(0);
    let id = "0c0ffee0-0000-4000-8000-000000000001";
    let transfer = format!(
        "transfer --member 7 --debit 12 --credit 34 --amount 70 --id {id} --cluster lab.json --timeout 60"
    );
    dir.succeed("backup take --to backups --cluster lab.json");
    assert_eq!(dir.spawn(&transfer).finish().1["outcome"], "declined");
    dir.succeed("lab restore --from backups --dir .");
    fs::remove_file(dir.path().join("unpaid-transfers.txt")).unwrap();
    let own =
        dir.path().join("state/meridian").join(dir.cluster().authority_fingerprint().unwrap());
    fs::rename(&own, own.with_file_name("the-old-authority")).unwrap();
    dir.refuse(&format!("{transfer} --reconciled {}", dir.cluster().id), "would be paid now");
}

/// Sends a file whose first part stops at its last row, under a limit of one read a second.
fn assert_later_rows_are_not_started(later: u32, meanwhile: fn(&TestDir)) {
    let dir = lab_where_account_12_has(900);
    dir.succeed("limits set 7 --reads 1 --cluster lab.json");
    let row =
        |at| format!("0c0ffee0-0000-4000-8000-{at:012},{},34,2\n", if at == 999 { 99 } else { 12 });
    let rows = String::from_iter((0..1_000 + later).map(row));
    fs::write(dir.path().join("rows.csv"), format!("id,debit,credit,amount\n{rows}")).unwrap();
    let words = "batch rows.csv --ordered --member 7 --cluster lab.json --timeout 20";
    let batch = dir.spawn(words);
    meanwhile(&dir);
    let summary = &batch.finish().1["summary"];
    assert_eq!(summary["not_started"]["rows"], later, "{summary}");
}

/// Looking up the later rows takes longer than the timeout.
#[test]
fn rows_after_a_stop_are_not_called_possibly_paid_under_a_limit_of_one_read_a_second() {
    assert_later_rows_are_not_started(25, |_| {});
}

/// These lookups would take many minutes, so the limit is raised once the first have timed out.
#[test]
fn a_full_part_after_a_stop_is_not_called_possibly_paid_although_its_lookups_time_out() {
    assert_later_rows_are_not_started(1_000, |dir| {
        thread::sleep(Duration::from_secs(30));
        dir.succeed("limits set 7 --reads 100000 --cluster lab.json");
    });
}

#[test]
fn a_refused_post_and_a_conflicting_return_that_a_restore_has_lost_are_not_paid() {
    let dir = lab_where_account_12_has(900);
    let run = |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish();
    let [declined, voided, paid] =
        [1, 2, 3].map(|it| format!("0c0ffee0-0000-4000-8000-00000000000{it}"));
    let post = |id| format!("post {id} --member 8");
    let give_back =
        |amount| format!("return {paid} --return-id {paid} --amount {amount} --member 8");
    for id in [&declined, &voided, &paid] {
        run(&format!(
            "transfer --member 7 --id {id} --debit 12 --credit 34 --amount 50 --hold-seconds 6000"
        ));
    }
    dir.succeed("backup take --to backups --cluster lab.json");
    run("accounts block 34");
    assert_eq!(run(&post(&declined)).1["outcome"], "declined");
    run("accounts unblock 34");
    run(&format!("void {voided} --member 8"));
    let commands = [post(&declined), post(&voided), post(&paid), give_back(5), give_back(6)];
    assert_eq!(commands.each_ref().map(|it| run(it).0.unwrap()), [1, 1, 0, 0, 1]);

    dir.succeed("lab restore --from backups --dir .");
    let repeat =
        |at: usize| run(&format!("{} --reconciled {}", commands[at], dir.cluster().id)).0.unwrap();
    assert_eq!(run(&format!("{} --amount 7", post(&paid))).0, Some(2));
    assert_eq!(run(&post(&paid)).0, Some(0));
    assert_eq!([0, 1, 4, 3, 4].map(repeat), [2, 2, 2, 0, 1]);
    run(&format!("void {declined} --member 8"));
    assert_eq!(repeat(0), 1);
    assert_eq!(run("balance 34").1["balance"], "45");
}

#[test]
fn a_retry_without_its_reference_does_not_get_a_settled_transfer_called_unpaid() {
    let dir = lab_where_account_12_has(900);
    let plain = "transfer --member 7 --debit 12 --credit 34 --amount 50 --cluster lab.json \
        --timeout 60 --id 0c0ffee0-0000-4000-8000-000000000001";
    let original = format!("{plain} --reference INV");
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed(&original);
    assert_eq!(dir.spawn(plain).finish().1["outcome"], "conflict");
    dir.succeed("lab restore --from backups --dir .");
    dir.refuse(plain, "would be paid now");
    dir.succeed(&original);
}

#[test]
fn a_conflict_with_linked_legs_is_not_paid_and_spares_the_owner_of_its_id() {
    let dir = three_banks();
    let words = "transfer --member 7 --debit 1 --credit 2 --amount 50 --cluster lab.json \
        --timeout 60 --id 0c0ffee0-0000-4000-8000-000000000001";
    let [original, conflict] = [1, 2].map(|fee| format!("{words} --linked 3:{fee}"));
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed(&original);
    assert_eq!(dir.spawn(&conflict).finish().1["outcome"], "conflict");
    dir.succeed("lab restore --from backups --dir .");
    dir.refuse(&conflict, "would be paid now");
    dir.succeed(&original);
}

#[test]
fn the_rows_after_a_forbidden_one_count_against_a_rate_limit_only_once() {
    let dir = lab_where_account_12_has(900);
    dir.succeed("limits set 7 --transfers 10 --cluster lab.json");
    let row = |at| {
        let [debit, credit] = if at == 0 || at == 3 { ["34", "12"] } else { ["12", "34"] };
        json!({ "id": uuid::Uuid::new_v4(), "debit": debit, "credit": credit, "amount": "1" })
    };
    let batch = json!({ "transfers": Vec::from_iter((0..10).map(row)), "ordered": true });
    until(|| {
        std::thread::sleep(std::time::Duration::from_secs(1));
        let answer = https(&dir.cluster(), member(7), "a1", "POST /v1/transfers/batch", &batch);
        answer.unwrap().1["results"][9]["outcome"] == "settled"
    });
}

/// The file is edited to be what a recovery without loss makes of it.
#[test]
fn a_word_holds_until_the_next_loss() {
    let dir = lab_where_account_12_has(900);
    let pay =
        "transfer --member 7 --debit 12 --credit 34 --amount 7 --cluster bank.json --timeout 60";
    let [first, second] = [1, 2].map(uuid::Uuid::from_u128);
    let word = format!("{second} is reconciled by member 7.\n");
    fs::write(dir.path().join("unpaid-transfers.txt"), word).unwrap();
    let mut cluster = config::Cluster { file: dir.path().join("bank.json"), ..dir.cluster() };
    cluster.recoveries.insert(second, cluster.id);
    for (lost, status) in [(first, 0), (second, 2)] {
        cluster.lost_ledger = Some(lost);
        cluster.save().unwrap();
        assert_eq!(dir.spawn(pay).finish().0, Some(status));
    }
}

/// Has a transfer declined where the commands take no note, loses that, and returns the command for it.
fn lose_a_decline_of_another_program(dir: &TestDir) -> String {
    let id = uuid::Uuid::new_v4();
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed("accounts block 34 --cluster lab.json --timeout 60");
    let body = json!({ "id": id, "debit": "12", "credit": "34", "amount": "70" });
    let send = || https(&dir.cluster(), member(7), "a1", "POST /v1/transfers", &body).unwrap().1;
    until(|| send()["outcome"] == "declined");
    dir.succeed("lab restore --from backups --dir .");
    format!("transfer --member 7 --debit 12 --credit 34 --amount 70 --id {id} --timeout 60")
}

/// Removes what releases before `4702c5b8` did not write to a cluster file.
fn as_of_an_earlier_release(dir: &TestDir, file: &str) {
    let cluster = config::Cluster::load(&dir.path().join(file)).unwrap();
    config::Cluster { lost_ledger: None, remembers_losses: false, ..cluster }.save().unwrap();
}

fn recover_without_loss(dir: &TestDir) {
    dir.succeed("verify --wait 60 --cluster lab.json");
    dir.succeed("lab kill all --dir .");
    let report = dir.succeed("recover --lost a3 --yes --timeout 60 --cluster lab.json");
    assert_eq!(report["may_lose_transfers"], false, "{report}");
}

#[test]
fn a_lost_decline_is_not_paid_with_the_cluster_files_of_an_earlier_release() {
    let dir = lab_where_account_12_has(900);
    let transfer = lose_a_decline_of_another_program(&dir);
    let is_refused_from = |place| {
        let file = connect(&dir, place);
        as_of_an_earlier_release(&dir, &file);
        // The second run goes by what the first has stored.
        (0..2).for_each(|_| dir.refuse(&format!("{transfer} --cluster {file}"), &dir.reconciled()));
    };
    is_refused_from("restored");

    recover_without_loss(&dir);
    dir.succeed("lab down --dir .");
    as_of_an_earlier_release(&dir, "lab.json");
    lab(&dir, &["wipe a3", "up"]);
    is_refused_from("recovered");
}

/// The frozen ledger's ID is over a day old, like one from a restoring host whose clock was behind.
#[test]
fn an_id_that_is_stamped_long_after_the_ledgers_needs_the_word_too() {
    let dir = thaw("d1827beb/young.tar.xz");
    dir.succeed("lab up --dir .");
    config::Cluster { lost_ledger: Some(uuid::Uuid::nil()), ..dir.cluster() }.save().unwrap();
    let transfer = format!(
        "transfer --debit 1 --credit 2 --amount 7 --id {} --cluster lab.json --timeout 60",
        uuid::Uuid::now_v7()
    );
    dir.refuse(&transfer, &dir.reconciled());
}

#[test]
fn a_recovery_without_loss_needs_no_word() {
    let dir = lab_where_account_12_has(900);
    recover_without_loss(&dir);
    dir.succeed("transfer --debit 12 --credit 34 --amount 7 --timeout 60 --cluster lab.json");
}

#[test]
fn a_new_cluster_file_needs_no_second_word_after_a_recovery_without_loss() {
    let dir = lab_where_account_12_has(900);
    let pay = "transfer --debit 12 --credit 34 --amount 7 --timeout 60 --cluster";
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed("lab restore --from backups --dir .");
    dir.succeed(&format!("{pay} {} {}", connect(&dir, "restored"), dir.reconciled()));
    recover_without_loss(&dir);
    lab(&dir, &["wipe a3", "up"]);
    dir.succeed(&format!("{pay} {}", connect(&dir, "recovered")));
}

#[test]
fn a_voided_hold_is_not_called_paid_if_it_is_kept_nor_placed_again_unasked_if_it_is_lost() {
    let dir = lab_where_account_12_has(900);
    let words = |words: String| format!("{words} --cluster lab.json --timeout 60");
    let [kept, lost] = [1, 2].map(|it| format!("0c0ffee0-0000-4000-8000-00000000000{it}"));
    let pay =
        |id| words(format!("transfer --member 7 --id {id} --debit 12 --credit 34 --amount 50"));
    let hold = |id| pay(id) + " --hold-seconds 6000";
    let hold_and_void = |id| {
        dir.succeed(&hold(id));
        dir.succeed(&words(format!("void {id} --member 8")));
    };
    hold_and_void(&kept);
    assert_eq!(dir.spawn(&pay(&kept)).finish().1["outcome"], "conflict");
    dir.succeed("backup take --to backups --cluster lab.json");
    hold_and_void(&lost);
    dir.succeed("lab restore --from backups --dir .");
    let [kept, lost] = [&kept, &lost].map(|id| dir.spawn(&hold(id)).finish().1);
    let is_asked = lost["message"].to_string().contains(&dir.reconciled());
    assert!(kept["replayed"] == true && is_asked, "{kept}\n{lost}");
}

#[test]
fn a_hold_whose_void_is_lost_is_not_called_paid() {
    let dir = lab_where_account_12_has(900);
    let id = "0c0ffee0-0000-4000-8000-000000000001 --cluster lab.json --timeout 60";
    let pay = format!("transfer --member 7 --debit 12 --credit 34 --amount 50 --id {id}");
    let (hold, void) = (format!("{pay} --hold-seconds 6000"), format!("void {id} --member 8"));
    for words in [&hold, "backup take --to backups --cluster lab.json", &void] {
        dir.succeed(words);
    }
    assert_eq!(dir.spawn(&pay).finish().1["outcome"], "conflict");
    dir.succeed("lab restore --from backups --dir .");
    dir.refuse(&hold, "is still held");
    dir.succeed(&void);
    dir.succeed(&hold);
}

#[test]
fn a_repeated_unblock_does_not_lift_a_block_that_has_its_revision_after_a_restore() {
    let dir = lab_where_account_12_has(900);
    let block = "accounts block 12 --member 7 --cluster lab.json --timeout 60";
    let unblock = block.replace("block", "unblock --revision 1");
    let in_this_ledger = || format!("{unblock} --ledger {}", dir.cluster().id);
    let in_the_lost_ledger = in_this_ledger();
    dir.succeed("backup take --to backups --cluster lab.json");
    for words in [block, &unblock, "lab restore --from backups --dir .", block] {
        dir.succeed(words);
    }
    for words in [&unblock, &in_the_lost_ledger] {
        dir.refuse(words, "a newer block");
    }
    assert_eq!(dir.succeed(&in_this_ledger())["replayed"], false);
}

#[test]
fn an_operators_repeated_command_does_not_undo_a_newer_restriction_after_a_restore() {
    let dir = lab_where_account_12_has(900);
    let at_the_lab = |words: &str| format!("{words} --cluster lab.json --timeout 60");
    let pairs = [
        ("accounts block 12", "accounts unblock 12"),
        ("members suspend 7", "members reinstate 7"),
        ("accounts set-limit 12 --limit 0", "accounts set-limit 12 --limit 500"),
        ("members set-quota 7 --accounts 0", "members set-quota 7 --accounts 5"),
    ]
    .map(|(restrict, lift)| {
        (at_the_lab(restrict), format!("{} --id {}", at_the_lab(lift), uuid::Uuid::new_v4()))
    });
    let lost = dir.cluster().id;
    dir.succeed("backup take --to backups --cluster lab.json");
    for (restrict, lift) in &pairs {
        dir.succeed(restrict);
        dir.succeed(lift);
    }
    dir.succeed("lab restore --from backups --dir .");
    for (restrict, lift) in &pairs {
        dir.succeed(restrict);
        dir.refuse(lift, "undo a newer");
        dir.refuse(&format!("{lift} --ledger {lost}"), "undo a newer");
        let meant = format!("{lift} --ledger {}", dir.cluster().id);
        dir.succeed(&meant);
    }

    let unblock = at_the_lab("accounts unblock 12");
    let remarks = String::from_utf8(dir.command(&unblock).output().unwrap().stderr).unwrap();
    let (_, advice) = remarks.lines().find_map(|it| it.split_once("repeat it with ")).unwrap();
    assert_eq!(dir.succeed(&format!("{unblock} {advice}"))["replayed"], true);
}

#[test]
fn the_advice_after_an_unanswered_repeat_does_not_vouch_for_the_restored_ledger() {
    let dir = lab_where_account_12_has(900);
    let block = "accounts block 12 --cluster lab.json --timeout 60";
    let (unblock, id) = ("accounts unblock 12 --cluster lab.json", uuid::Uuid::new_v4());
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed(block);
    dir.succeed(&format!("{unblock} --timeout 60 --id {id}"));
    // A confirmation would tell this host of the loss, and it would then refuse without asking a node.
    dir.succeed_and_leave_paused("lab restore --from backups --dir .");
    dir.succeed(block);

    dir.succeed("lab kill all --dir .");
    let report = dir.spawn(&format!("{unblock} --timeout 1 --id {id}")).finish().1;
    dir.succeed("lab up --dir .");
    dir.refuse(&format!("{unblock} --timeout 60 {}", advice_in(&report)), "undo a newer");
}

#[test]
fn the_repeat_that_is_advised_after_a_recovery_without_loss_is_accepted() {
    let dir = lab_where_account_12_has(900);
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed("lab restore --from backups --dir .");
    fs::copy(dir.path().join("lab.json"), dir.path().join("stale.json")).unwrap();
    recover_without_loss(&dir);
    let unblock = "accounts unblock 12 --timeout 60";
    let report = dir.spawn(&format!("{unblock} --cluster stale.json")).finish().1;
    assert_eq!(report["reason"], "ledger_changed", "{report}");
    dir.succeed(&format!("{unblock} --cluster lab.json {}", advice_in(&report)));
}

#[test]
fn after_a_loss_an_approved_limit_is_set_with_the_options_that_its_proposal_advised() {
    let dir = lab_where_account_12_has(900);
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed("lab restore --from backups --dir .");
    let common = "--cluster lab.json --timeout 60";
    dir.succeed("certs issue --operator bob --cluster lab.json");
    dir.succeed(&format!("approvals on {common}"));
    let set = format!("accounts set-limit 34 --limit 70 {common}");
    let propose = |id| {
        let output = dir.command(&format!("{set} --propose {id}")).output().unwrap();
        let remarks = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success(), "{remarks}");
        remarks.lines().find_map(|it| Some(it.split_once("make the change with ")?.1.to_owned()))
    };
    let advice = propose("").expect("the proposal advises no options");
    let list = dir.succeed(&format!("approvals list {common}"));
    let number = list["proposals"][0]["proposal"].as_str().unwrap();
    let approve = format!("approvals approve {number} --as bob {common}");
    dir.refuse(&approve, "undo a newer");
    dir.succeed(&format!("{approve} --ledger {}", dir.cluster().id));
    dir.succeed(&format!("{set} {advice}"));
    let old_id = "--id 0c0ffee0-0000-4000-8000-000000000002";
    assert_eq!(
        propose(old_id),
        None,
        "the advice vouches for an ID that may be from before the loss"
    );
}

/// The options with which the report says to repeat its command.
fn advice_in(report: &Value) -> &str {
    report["message"].as_str().unwrap().rsplit_once("the command with ").unwrap().1
}

#[test]
fn another_members_dry_run_does_not_call_a_paid_row_unpaid() {
    let dir = three_banks();
    let rows = format!("id,debit,credit,amount\n{},1,2,5\n", uuid::Uuid::new_v4());
    fs::write(dir.path().join("rows.csv"), rows).unwrap();
    let batch = "batch rows.csv --cluster lab.json --timeout 60";
    dir.succeed(&format!("{batch} --member 7"));
    let report = dir.spawn(&format!("{batch} --member 9 --dry-run")).finish().1;
    assert_eq!(report["summary"]["forbidden"]["rows"], 1, "{report}");
    assert!(!dir.path().join("unpaid-transfers.txt").exists());
}

const REFUSED_FUNDING: &str = "accounts fund 12 --amount 7 --cluster lab.json --timeout 60 \
    --id 0c0ffee0-0000-4000-8000-000000000001";

fn lose_a_refused_funding(dir: &TestDir) {
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed("accounts block 12 --cluster lab.json --timeout 60");
    assert_eq!(dir.spawn(REFUSED_FUNDING).finish().0, Some(1));
    dir.succeed("lab restore --from backups --dir .");
}

#[test]
fn a_funding_whose_refusal_is_lost_is_not_made_and_a_kept_refusal_is_replayed() {
    let dir = lab_where_account_12_has(0);
    let kept = REFUSED_FUNDING.replace("fund", "withdraw").replace("0001", "0002");
    assert_eq!(dir.spawn(&kept).finish().0, Some(1));
    lose_a_refused_funding(&dir);
    dir.refuse(REFUSED_FUNDING, "would be paid now");
    assert_eq!(dir.spawn(&kept).finish().0, Some(1));
}

#[test]
fn a_funding_whose_conflict_is_lost_does_not_pass_for_the_one_that_had_its_id() {
    let dir = lab_where_account_12_has(0);
    dir.succeed("backup take --to backups --cluster lab.json");
    dir.succeed(&REFUSED_FUNDING.replace("--amount 7", "--amount 5"));
    assert_eq!(dir.spawn(REFUSED_FUNDING).finish().0, Some(1));
    dir.succeed("lab restore --from backups --dir .");
    dir.refuse(REFUSED_FUNDING, "--reconciled");
}

#[test]
fn a_funding_whose_lost_refusal_was_reported_elsewhere_is_not_made() {
    let dir = lab_where_account_12_has(0);
    lose_a_refused_funding(&dir);
    fs::remove_file(dir.path().join("unpaid-transfers.txt")).unwrap();
    fs::remove_dir_all(dir.path().join("state")).unwrap();
    assert_ne!(dir.spawn(REFUSED_FUNDING).finish().0, Some(0), "the refused funding was made");
}

mod known_issues {
    use std::io::{BufRead, BufReader};
    use std::process::Command;

    use rustix::pty::{self, OpenptFlags};

    use super::*;

    /// No ledger has seen that ID, but the repeat cannot know that the command made it.
    #[test]
    #[should_panic(expected = "it could pay twice")]
    fn after_a_loss_an_unanswered_transfer_can_be_repeated_with_the_id_that_it_made() {
        let dir = lab_where_account_12_has(900);
        dir.succeed("backup take --to backups --cluster lab.json");
        lab(&dir, &["restore --from backups", "kill all"]);
        let pay = "transfer --debit 12 --credit 34 --amount 5 --cluster lab.json";
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let screen = pty::openpt(flags).unwrap();
        pty::unlockpt(&screen).unwrap();
        let terminal = || pty::ioctl_tiocgptpeer(&screen, flags).unwrap();
        let mut typed = Command::new(env!("CARGO_BIN_EXE_meridian"));
        typed.args(pay.split(' ')).args(["--timeout", "1"]).current_dir(dir.path());
        typed.env("XDG_STATE_HOME", dir.path().join("state"));
        typed.stdin(terminal()).stdout(terminal()).stderr(terminal()).status().unwrap();
        let remark = BufReader::new(fs::File::from(screen)).lines().next().unwrap().unwrap();
        let (_, advice) = remark.split_once("repeat it with ").unwrap();
        lab(&dir, &["up"]);
        dir.succeed(&format!("{pay} --timeout 60 {advice}"));
    }
}
