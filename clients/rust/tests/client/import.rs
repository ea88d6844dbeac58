use meridian_client::{AccountsFile, BadFile, ImportError, ImportSummary, import};
use model::{Balance, Opening};
use service::Caller;
use tempfile::NamedTempFile;

use crate::client;
use crate::fake::{Behaviour, World, account, member, opening, until};

const HEADER: &str = "account,member,opening_balance,overdraft_limit\n";

fn check(text: impl AsRef<[u8]>) -> (NamedTempFile, Result<AccountsFile, BadFile>) {
    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let checked = AccountsFile::check(file.path(), drop);
    (file, checked)
}

#[tokio::test]
async fn an_import_outlasts_failing_nodes_and_is_safe_to_repeat() {
    let mut world = World::start();
    world.nodes[0].kill();
    world.nodes[1].behave(Behaviour::LoseReplies);
    let _pause = world.nodes[2].pause();
    let operator = client(&world, Caller::Operator);
    // The longest openings there are, which must still fit in a message.
    let longest = |number| {
        let (member, limit) = (65_535.try_into().unwrap(), (i64::MAX as u64).try_into().unwrap());
        Opening::new(account(u64::MAX - number), member, Balance(-i64::MAX), limit).unwrap()
    };
    let first = import(&operator, (0..65_000).map(longest), |_| {}).await.unwrap();
    assert_eq!((first.done(), first.conflicts), (65_000, 0));
    assert_eq!(world.book.lock().unwrap().accounts.len(), 9 + 65_000);

    let again = import(&operator, (0..65_000).map(longest).chain([opening(1, 99, 0)]), |_| {})
        .await
        .unwrap();
    assert_eq!(
        again,
        ImportSummary {
            opened: 0,
            already_open: 65_000,
            conflicts: 1,
            conflicting: vec![account(1)],
            member_suspended: 0,
            too_many_members: 0,
        }
    );
}

#[tokio::test]
async fn a_member_cannot_import() {
    let world = World::start();
    let refused = import(&client(&world, member(7)), [opening(50, 7, 999)], |_| {}).await;
    assert!(matches!(refused, Err(ImportError::Forbidden)));
}

#[tokio::test]
async fn a_spreadsheets_file_is_imported_as_it_stands() {
    let world = World::start();
    let (_file, checked) =
        check(format!("\u{feff}{HEADER}52,9,-5,10\n\n\"51\", \"3\" ,70,0").replace('\n', "\r\n"));
    let checked = checked.unwrap();
    assert_eq!(checked.members().map(|member| member.get()).collect::<Vec<_>>(), [3, 9]);
    checked.import(&client(&world, Caller::Operator), |_| {}).await.unwrap();
    assert_eq!((checked.rows(), world.balance(51), world.balance(52)), (2, 70, -5));
}

#[tokio::test]
async fn a_file_cut_short_after_its_check_is_not_reported_as_imported() {
    let world = World::start();
    let (file, checked) = check(format!("{HEADER}51,1,0,0\n52,1,0,0\n"));
    std::fs::write(&file, format!("{HEADER}51,1,0,0\n")).unwrap();
    assert!(checked.unwrap().import(&client(&world, Caller::Operator), |_| {}).await.is_err());
}

#[test]
fn a_bad_row_is_named_by_its_line() {
    for (row, complaint) in [
        (&b"0,1,0,0"[..], "account \"0\""),
        (b"2,65536,0,0", "member \"65536\""),
        (b"2,1,1.50,0", "opening_balance \"1.50\""),
        (b"2,1,0,-1", "overdraft_limit \"-1\""),
        (b"2,1,-6,5", "further below zero"),
        (b"2,1,0", "has 3 cells"),
        (b"2,1,1,000,0", "has 5 cells"),
        (b"2,1,0,\"0", "quote is not closed"),
        (b"2,1,\xff,0", "opening_balance \"\u{fffd}\""),
        (&[b'1'; 100_000], "too long"),
    ] {
        let error = check([HEADER.as_bytes(), b"1,1,0,0\r\n\r\n", row, b"\n3,1,0,0\n"].concat())
            .1
            .unwrap_err()
            .to_string();
        assert!(error.contains(", line 4: ") && error.contains(complaint), "{error}");
    }
    for headless in ["", "1,1,0,0\n", &format!("member,{HEADER}")] {
        assert!(
            check(headless).1.unwrap_err().to_string().contains("line 1: the header must name")
        );
    }
}

/// The attempt that opens the account loses its reply, so the answer comes from a later one.
#[tokio::test]
async fn an_import_that_is_resent_counts_its_accounts_as_opened() {
    let world = World::start();
    world.nodes.iter().for_each(|node| node.behave(Behaviour::LoseReplies));
    let operator = client(&world, Caller::Operator);
    let recover = async {
        until(async || world.book.lock().unwrap().accounts.contains_key(&account(50))).await;
        world.nodes.iter().for_each(|node| node.behave(Behaviour::Serve));
    };
    let (summary, ()) = tokio::join!(import(&operator, [opening(50, 7, 0)], |_| {}), recover);
    assert_eq!(summary.unwrap().opened, 1, "a new account was counted as already open");
}

#[test]
fn a_repeated_account_is_named_with_its_lines() {
    let error = check(format!("{HEADER}1,1,0,0\r\n\r\n1,2,0,0\n3,1,0,0")).1.unwrap_err();
    assert_eq!(error.problem, "account 1 is on lines 2, 4");
}

#[test]
fn a_file_gives_the_same_accounts_however_it_was_saved() {
    let clean = format!("{HEADER}51,3,70,0\n52,9,5,0\n");
    let texts = [
        clean.replace(',', ";"),
        clean.replace(',', "\t"),
        clean.replace('\n', "\r"),
        clean.replace('\n', ",\n"),
        clean.replace("0\n", "0,\n"),
        clean.to_uppercase().replace('_', " "),
        format!("January,,,\n,,,\n{clean},,,\n"),
        format!("sep=;\n{}", clean.replace(',', ";")),
    ];
    let utf_16 = format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let named = b"Member,name,account,overdraft_limit,opening_balance\n\
        3,\"M\xfcller, A.\",51,0,70\n9,,52,0,5\n";
    for bytes in texts.map(String::into_bytes).into_iter().chain([utf_16, named.to_vec()]) {
        let (_file, checked) = check(&bytes);
        let read: Vec<_> = checked.unwrap().openings().unwrap().map(Result::unwrap).collect();
        assert_eq!(read, [opening(51, 3, 70), opening(52, 9, 5)], "{}", bytes.escape_ascii());
    }
}

#[test]
fn neither_a_title_nor_an_ignored_column_can_hide_a_row_or_part_of_a_number() {
    let named = HEADER.replace('\n', ",name\n");
    for (text, line, complaint) in [
        (format!("1,1,0,0\n{HEADER}2,1,0,0\n"), 1, "above the header on line 2"),
        (format!("{named}1,1,0,0,\"Ann\n2,1,0,0,Bob\n"), 2, "quote is not closed"),
        (format!("{named}1,1,0,0,\"Ann\n2,1,0,0,Bob\"\n"), 2, "quote is not closed"),
        (format!("{named}1,1,0,2,500,\n"), 2, "has 6 cells"),
        (format!("{named}1,1,0,2,500\n"), 2, "reads as one number, 2,500"),
        (format!("{named}1,1,0,2500,50\n"), 2, "reads as one number, 2500,50"),
        (format!("{}1,1,0,2,500\n", HEADER.replace('\n', ",\n")), 2, "has 5 cells"),
    ] {
        let error = check(&text).1.unwrap_err();
        assert!(error.line == Some(line) && error.problem.contains(complaint), "{text}: {error}");
    }
}
