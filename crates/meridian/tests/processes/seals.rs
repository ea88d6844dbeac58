//! Tests that a seal holds for the house and for a member, and shows a history that has been rewritten.

use std::fs;

use serde_json::{Value, json};

use crate::harness::TestDir;
use crate::lineage::shell;

#[test]
fn a_seal_shows_whose_postings_a_restore_has_replaced_and_the_chain_goes_on_from_the_last_that_holds()
 {
    let dir = TestDir::new();
    let accounts =
        "account,member,opening_balance,overdraft_limit\n1,7,0,900\n2,8,0,900\n3,9,0,900\n";
    fs::write(dir.path().join("accounts.csv"), accounts).unwrap();
    dir.succeed("lab up --dir . --accounts accounts.csv");
    let in_lab = |words: &str| format!("{words} --cluster lab.json --timeout 60");
    let yes = |words: &str| dir.succeed(&in_lab(words));
    let pay = |debit, credit, amount| {
        yes(&format!("transfer --debit {debit} --credit {credit} --amount {amount}"))
    };
    let read = |name: &str| fs::read_to_string(dir.path().join(name)).unwrap();
    // The exit status, and the members whose postings differ.
    let run = |words: &str| {
        let (status, report) = dir.spawn(&in_lab(words)).finish();
        json!([status, report["members"]])
    };
    let check = |words: &str| run(&format!("seal check {words} --signer house.pem"));
    let holds = json!([0, null]);
    dir.succeed("certs issue --operator auditor --role viewer --cluster lab.json");
    fs::copy(dir.path().join("operator/auditor.pem"), dir.path().join("house.pem")).unwrap();

    for (debit, credit, amount) in [(1, 2, 400), (1, 2, 50), (2, 3, 7)] {
        pay(debit, credit, amount);
    }
    yes("accounts fund 3 --amount 30");
    yes("cutoff take");
    dir.succeed("backup take --to backups --cluster lab.json");
    pay(1, 2, 100);
    yes("cutoff take");
    pay(3, 1, 1);

    dir.refuse(&in_lab("seal make 2 --dir seals"), "1.json is missing");
    dir.refuse(&in_lab("seal make 3 --dir seals"), "there is no cut-off 3");
    for words in ["1 --dir seals", "2 --dir seals", "2 --dir late --first"] {
        assert_eq!(yes(&format!("seal make {words} --as auditor"))["replayed"], false);
    }
    assert_eq!(read("seals/1-counterparties.csv"), "payer,payee,count,sum\n7,8,2,450\n8,9,1,7\n");
    assert_eq!(read("late/2-counterparties.csv"), "payer,payee,count,sum\n7,8,1,100\n");
    let sent_out = read("seals/2.json");
    assert_eq!(yes("seal make 2 --dir seals")["replayed"], true);
    assert_eq!(read("seals/2.json"), sent_out);

    // No seal is made on top of one that has been altered, or whose signer this host does not know.
    fs::create_dir(dir.path().join("copy")).unwrap();
    let mut altered: Value = read("seals/1.json").parse().unwrap();
    altered["members"]["8"] = altered["members"]["7"].clone();
    fs::write(dir.path().join("copy/1.json"), altered.to_string()).unwrap();
    assert_eq!([1, 2].map(|it| run(&format!("seal make {it} --dir copy"))[0].clone()), [1, 1]);
    fs::write(dir.path().join("copy/1.json"), read("seals/1.json")).unwrap();
    shell(&dir, "mkdir away && mv issued operator/auditor.pem away");
    assert_eq!(run("seal make 2 --dir copy"), json!([1, []]));
    yes("seal make 2 --dir copy --signer house.pem");
    shell(&dir, "mv away/auditor.pem operator && cp -r away/issued .");

    for words in [
        "seals/2.json --previous seals/1.json",
        "late/2.json",
        "seals/1.json --member 7 --cursors own",
        "seals/2.json --member 7 --cursors own",
    ] {
        assert_eq!(check(words), holds, "{words}");
    }
    assert_eq!(check("late/2.json --previous seals/1.json"), json!([1, []]));
    assert_eq!(run("seal check seals/2.json --signer operator/operator.pem"), json!([1, []]));

    dir.succeed("lab restore --from backups --dir .");
    assert_eq!(
        [check("seals/1.json"), check("seals/2.json --member 9")],
        [holds.clone(), json!([1, []])]
    );
    // The same payment under another ID leaves every sum as it was.
    yes(&format!("transfer --debit 1 --credit 2 --amount 100 {}", dir.reconciled()));
    yes("cutoff take");
    yes("cutoff take");
    assert_eq!(check("seals/2.json"), json!([1, [7, 8]]));
    assert_eq!(check("seals/2.json --member 7 --cursors own"), json!([1, [7]]));
    assert_eq!(check("seals/2.json --member 9"), holds);
    assert_eq!(
        [2, 3].map(|it| run(&format!("seal make {it} --dir seals"))),
        [json!([1, []]), json!([1, []])]
    );
    assert_eq!(read("seals/2.json"), sent_out);

    fs::remove_file(dir.path().join("seals/2.json")).unwrap();
    yes("seal make 2 --dir seals --as auditor");
    yes("seal make 3 --dir seals --as auditor");
    assert_eq!(check("seals/3.json --previous seals/2.json seals/1.json"), holds);
    // These cursors have passed a posting that the restore has lost.
    assert_eq!(check("seals/3.json --member 7 --cursors own"), holds);
}
