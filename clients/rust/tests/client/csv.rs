//! A file of payments is read as it was meant, or is refused with the line and the cause.

use meridian_client::{CsvFile, Holds};
use wire::text;

const ID: &str = "975835de-1c97-46ce-8000-0a0000000001";

/// Returns the credit account, the amount and the reference of each row. `@` stands for an ID.
fn read(text: &str) -> Result<Vec<(u64, u64, String)>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text.replace('@', ID)).unwrap();
    let columns = [
        ("id", Holds::Word),
        ("credit", Holds::Number),
        ("amount", Holds::Money),
        ("reference", Holds::Text),
    ];
    let rows = CsvFile::open(file.path(), columns).map_err(|it| it.to_string())?.rows(
        |[id, credit, amount, reference]| {
            id.parse(text::id)?;
            let reference = reference.parse(|text| Ok(text.to_owned()))?;
            Ok((credit.parse(text::account)?.get(), amount.parse(text::amount)?.get(), reference))
        },
    );
    rows.map(|row| row.map(|it| it.1).map_err(|it| it.to_string())).collect()
}

#[test]
fn a_row_that_could_be_read_in_two_ways_is_refused() {
    for (text, line, cause) in [
        ("id,credit,amount,reference\n@,34,2,500\n", 2, "one number, 2,500"),
        ("id,credit,reference,amount\n@,34,2,500\n", 2, "one number, 2,500"),
        ("reference,id,credit,name,amount\n,@,34,25,50\n", 2, "one number, 25,50"),
        ("id,credit,amount,reference\n@,34,25,5\n", 2, "one number, 25,5"),
        ("id,credit,reference,amount\n@,34,2024,25\n", 2, "one number, 2024,25"),
        ("id,credit,amount,reference\n@,1,234,5000\n", 2, "credit also reads as one number, 1,234"),
        ("id,reference,credit,amount\n@,1,234,5000\n", 2, "credit also reads as one number, 1,234"),
        ("id,credit,amount,reference,note\n@,1,234,567,5000\n", 2, "two readings"),
        ("id,reference,amount,credit\n@,2,500,3456\n", 2, "one number, 2,500"),
        ("id,reference,credit,amount\n@,3456,2,500\n", 2, "one number, 2,500"),
        ("id,amount,credit,reference,note\n@,2,500,000,34\n", 2, "one number, 2,500"),
        ("id,credit,amount,reference\n@,34,1250,125\n", 2, "one number, 1250,125"),
        ("id,credit,amount,reference\n@,34,25,50,\n", 2, "one number, 25,50"),
        ("id,credit,amount,reference\n\n@,34,1,250.00\n", 3, "one number, 1,250.00"),
        ("id,amount,credit,reference\n@,25,90,34\n", 2, "one number, 25,90"),
        ("reference,id,amount,credit,note\n,@,25,90,34\n", 2, "one number, 25,90"),
        (
            "id,credit,amount,reference,\"name\n@,34,1,,Ann\"\n@,34,2,,Bob\n",
            1,
            "quote is not closed",
        ),
        ("id,credit,amount,reference,\"name\n@,34,1,,Ann", 1, "quote is not closed"),
        ("id,credit,amount,reference,name\n@,34,1,,\"Ann", 2, "quote is not closed"),
        ("reference,id,credit,amount\n,@,34,\"25\"0\n", 2, "amount"),
        ("reference,id,credit,amount\n,@,34,100\n,@,34,25", 3, "may have been cut off"),
        ("reference;id;amount;credit\r\n;@;100;3", 2, "may have been cut off"),
        ("id,credit,amount,reference\n@,34,100,INV 1", 2, "may have been cut off"),
    ] {
        let error = read(text).expect_err(text);
        assert!(
            error.contains(&format!("line {line}: ")) && error.contains(cause),
            "{text}: {error}"
        );
    }
}

#[test]
fn the_end_of_an_amount_is_known_whatever_unit_follows_it() {
    let files = |cell: &str| {
        ["id,credit,amount,reference\n", "reference,id,credit,amount,note\n,"]
            .map(|start| format!("{start}@,34,25,{cell}\n"))
    };
    let ends = "50 EUR|50EUR|50 €|50\u{a0}€|5 zł|50 kr.|50 Swiss francs|50-|50 CR|500.00 USD|500.-|\
        500/-|5k|5E+06|23457E+11|5000 EUR|5000 €|500 000|5E-02|500 invoice 7|\
        500.00 (inv 12)|50 EUR (CHF 24)";
    for text in ends.split('|').flat_map(files) {
        assert!(read(&text).is_err_and(|it| it.contains("one number, 25,")), "{text}");
    }
    let others = "09/01/2027|09.01.2027|9 Jan 2027|20-45-77|2024 rent|EUR|-|97a5de-1c97|10:30";
    for text in others.split('|').flat_map(files) {
        assert!(read(&text).is_ok(), "{text}");
    }
}

#[test]
fn a_row_that_can_be_read_in_only_one_way_is_taken() {
    for (text, reference) in [
        ("id,credit,amount,reference\n@,34,25,\"50\"\n", "50"),
        ("id,credit,amount,reference\n@,34,\"25\",50\n", "50"),
        ("id,credit,amount,reference\n@,34,25,0\n", "0"),
        ("id,credit,amount,reference\n@,34,25,2024\n", "2024"),
        ("id,credit,reference,amount\n@,34,\"2\",25\n", "2"),
        ("id;credit;amount;reference\n@;34;25;50\n", "50"),
        ("id,amount,credit,reference\n@,25,34,INV 1\n", "INV 1"),
        ("id,amount,credit,reference\n@,25,34,\n", ""),
        ("reference,id,amount,credit\n7,@,25,34\n", "7"),
        ("reference,id,credit,amount\n,@,34,\"25\"", ""),
        ("reference,credit,amount,id\n,34,25,@", ""),
        ("reference,id,credit,amount,name\n,@,34,25,Ann", ""),
        ("\"Payroll\nJanuary\"\n\nreference,id,credit,amount\n\n,@,34,25\r,,,", ""),
    ] {
        assert_eq!(read(text), Ok(vec![(34, 25, reference.into())]), "{text}");
    }
    for (text, credit, reference) in [
        ("id,credit,reference,amount\n@,34,20270117,500\n", 34, "20270117"),
        ("id,credit,amount,reference\n@,1234,500,20270117\n", 1234, "20270117"),
        ("id,credit,amount,reference\n@,34,500,INV 7\n", 34, "INV 7"),
        ("id,credit,amount,reference\n@,34,500,\n", 34, ""),
        ("id,credit,amount,reference\n@,\"34\",500,20270117\n", 34, "20270117"),
    ] {
        assert_eq!(read(text), Ok(vec![(credit, 500, reference.into())]), "{text}");
    }
}

#[test]
fn a_quoted_reference_is_kept_exactly() {
    for (cell, reference) in [
        (r#""""Alfa"" for ""Beta""""#, r#""Alfa" for "Beta""#),
        (r#""Alfa" for "Beta""#, r#""Alfa" for "Beta""#),
        (r#""""INV 7""""#, r#""INV 7""#),
        (r#""  0042 ""#, "  0042 "),
        (r#" "INV 8" "#, "INV 8"),
        (" INV 8 ", "INV 8"),
    ] {
        let text = format!("id,credit,amount,reference\n@,\" 34\",25,{cell}\n");
        assert_eq!(read(&text), Ok(vec![(34, 25, reference.into())]), "{cell}");
    }
}

/// Returns the amount and the seconds of each row.
fn read_holds(rows: &str) -> Result<Vec<(u64, Option<u32>)>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, rows).unwrap();
    let columns = [("credit", Holds::Number), ("amount", Holds::Money), ("hold", Holds::Seconds)];
    let rows = CsvFile::open(file.path(), columns).map_err(|it| it.to_string())?.rows(
        |[_, amount, hold]| {
            Ok((amount.parse(text::amount)?.get(), hold.parse_if_any(text::count)?))
        },
    );
    rows.map(|row| row.map(|(_, row)| row).map_err(|error| error.to_string())).collect()
}

#[test]
fn seconds_could_be_an_amounts_end_only_in_a_file_that_has_rows_without_them() {
    let read = |rows| read_holds(&format!("credit,amount,hold\n{rows}"));
    assert_eq!(read("2,500,30\n2,25,3600\n"), Ok(vec![(500, Some(30)), (25, Some(3600))]));
    assert_eq!(read("2,\"500\",30\n2,25,\n"), Ok(vec![(500, Some(30)), (25, None)]));
    assert_eq!(read_holds("credit,amount\n2,500\n"), Ok(vec![(500, None)]));
    for (rows, cause) in [
        ("34,2,500\n34,25,\n", "line 2: the row has two readings"),
        ("34,25,\n34,2,500\n", "line 3: the row has two readings"),
        ("34,2,500,\n", "line 2: the row has 4 cells"),
        ("34,25,36", "may have been cut off"),
        ("34,25,", "may have been cut off"),
    ] {
        assert!(read(rows).is_err_and(|error| error.contains(cause)), "{rows}");
    }
    let with_a_last_comma = read_holds("credit,amount,hold,\n34,900,3600\n34,2,500,\n");
    assert!(with_a_last_comma.is_err_and(|error| error.contains("line 2: the row has 3 cells")));
}

#[test]
fn a_file_with_a_mainframes_line_ends_is_not_taken_for_a_header_without_rows() {
    // A byte that is not valid UTF-8 is read as the last of these.
    for end in ['\u{85}', '\u{2028}', '\u{15}', '\0', '\u{fffd}'] {
        for (title, last) in [("", ""), ("", "\n"), ("Wages\n", "\n,,\n"), ("", "\n3,500,tax\n")] {
            let read = read_holds(&format!("{title}credit,amount,note{end}2,500,rent{end}{last}"));
            assert!(read.is_err_and(|error| error.contains("ordinary line ends")), "{end:?}");
        }
    }
    assert_eq!(read_holds("credit,amount,note"), Ok(vec![]));
    assert_eq!(read_holds("credit,amount,2026\n2,\"500\",x\n"), Ok(vec![(500, None)]));
}
