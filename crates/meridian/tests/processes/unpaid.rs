//! Tests that a transfer which the commands report as unpaid is not paid, and that they never pay it.

use std::fs;

use crate::harness::TestDir;

fn lab_where_account_12_has(balance: u64) -> TestDir {
    let dir = TestDir::new();
    let accounts =
        format!("account,member,opening_balance,overdraft_limit\n12,7,{balance},0\n34,8,0,0\n");
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    dir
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
    for (words, number) in [(batch, 1), (&transfer, 3)] {
        let (status, report) = run(words);
        let is_named = report["message"].as_str().is_some_and(|it| it.contains(&id(number)));
        assert!(status == Some(2) && is_named, "{report}");
    }
    assert_eq!(run("balance 34").1["balance"], "0");

    let use_up = format!("transfer --member 7 --debit 12 --credit 999 --amount 1 --id {}", id(1));
    assert_eq!(run(&use_up).1["outcome"], "declined");
    assert_eq!((run(batch).0, &run("balance 34").1["balance"]), (Some(1), &"900".into()));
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

mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the lost decline was paid")]
    fn a_lost_decline_that_was_reported_elsewhere_is_not_paid() {
        let dir = lab_where_account_12_has(0);
        let run =
            |words: &str| dir.spawn(&format!("{words} --cluster lab.json --timeout 60")).finish().1;
        let id = "--id 0c0ffee0-0000-4000-8000-00000000000";
        let transfer = format!("transfer --member 7 --debit 12 --credit 34 --amount 70 {id}1");
        dir.succeed("backup take --to backups --cluster lab.json");
        assert_eq!(run(&transfer)["outcome"], "declined");
        fs::remove_file(dir.path().join("unpaid-transfers.txt")).unwrap();
        dir.succeed("lab restore --from backups --dir .");
        run(&format!("accounts fund 12 --amount 5000 {id}2"));
        assert_ne!(run(&transfer)["outcome"], "settled", "the lost decline was paid");
    }
}
