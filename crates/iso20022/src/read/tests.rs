//! Each form in which a message may come reads as the plain one, and each bad one gets its reason.

use super::*;

const PAYMENT: &str = include_str!("../../samples/pacs.008.xml");
const VERDICT: &str = include_str!("../../samples/pacs.002.xml");
const RETURN: &str = include_str!("../../samples/pacs.004.xml");
const ALL: [&str; 6] = [
    PAYMENT,
    VERDICT,
    RETURN,
    include_str!("../../samples/pacs.028.xml"),
    include_str!("../../samples/camt.056.xml"),
    include_str!("../../samples/camt.029.xml"),
];
const UETR: &str = "5b0c1f6e-7a39-4d52-9c1e-3f8a2d64b701";

#[track_caller]
fn edit(sample: &str, old: &str, new: &str) -> String {
    assert!(sample.contains(old), "{old}");
    sample.replace(old, new)
}

#[track_caller]
fn content(xml: &str) -> Content {
    Message::read(xml.as_bytes()).unwrap().content
}

#[track_caller]
fn payment(old: &str, new: &str) -> Payment {
    let Content::Payment(payment) = content(&edit(PAYMENT, old, new)) else {
        panic!("it is no payment")
    };
    payment
}

fn quoted() -> String {
    format!("<SplmtryData><Envlp>{}</Envlp></SplmtryData>", PAYMENT.split_once('\n').unwrap().1)
}

fn other_forms(sample: &str) -> Vec<Vec<u8>> {
    let document = sample.split_once('\n').unwrap().1;
    let namespace = document.split('"').nth(1).unwrap();
    let message = document.split_once('>').unwrap().1.replace("</Document>", "");
    let prefixed = message.replace('<', "<p:").replace("<p:/", "</p:");
    let header = r#"<AppHdr xmlns="urn:iso:std:iso:20022:tech:xsd:head.001.001.02"><MsgId>0</MsgId></AppHdr>"#;
    let texts = [
        document.to_owned(),
        format!("\u{feff}{sample}"),
        sample.replace('\n', "\r\n"),
        sample.replace('\n', "\r"),
        sample.lines().map(str::trim).collect(),
        sample.replace("UTF-8", "utf-16"),
        sample.replace(UETR, &format!("\n\t{}\n", UETR.to_uppercase())),
        sample.replace("TX-1", "T<!-- -->X<![CDATA[-]]>&#49;").replace("2.50", "2<!--0-->.50"),
        sample.replace("urn:iso:std:iso:20022:tech:xsd:", "urn:swift:xsd:"),
        sample.replace("</TxInf>", &format!("{}</TxInf>", quoted())),
        format!(
            r#"<Env xmlns="urn:iso:std:iso:20022:tech:xsd:nvlp.001.001.01"><Doc>{document}</Doc></Env>"#
        ),
        format!(
            r#"<s:Envelope xmlns:s="urn:soap"><s:Body>{header}{document}</s:Body></s:Envelope>"#
        ),
        format!(
            r#"<Message xmlns="urn:scheme" xmlns:p="{namespace}">{header}<Any>{prefixed}</Any></Message>"#
        ),
    ];
    let utf_16 = |mark: &str, bytes: fn(u16) -> [u8; 2]| {
        Vec::from_iter(
            format!("{mark}{}", sample.replace("UTF-8", "UTF-16")).encode_utf16().flat_map(bytes),
        )
    };
    let latin = sample.replace("UTF-8", "ISO-8859-1");
    let encoded = [
        utf_16("\u{feff}", u16::to_le_bytes),
        utf_16("\u{feff}", u16::to_be_bytes),
        utf_16("", u16::to_le_bytes),
        utf_16("", u16::to_be_bytes),
        encoding_rs::WINDOWS_1252.encode(&latin).0.into_owned(),
    ];
    texts.map(String::into_bytes).into_iter().chain(encoded).collect()
}

#[test]
fn a_payment_gives_what_the_ledger_needs() {
    let side = |member: &str, iban: &str| Side {
        hop: Agent::default(),
        end: Agent { names: vec![member.into()] },
        account: Some(Account::Iban(iban.into())),
    };
    let expected = Payment {
        name: Name::Uetr(wire::text::id(UETR).unwrap()),
        labels: Labels {
            message: Some(("PAY-1".into(), "pacs.008.001.08".into())),
            instruction: None,
            end_to_end: Some("Miete <März> & Gas".into()),
            transaction: Some("TX-1".into()),
        },
        sums: Sums {
            money: Money { currency: "EUR".into(), text: "12.50".into() },
            totals: vec![],
        },
        payer: side("7", "DE02120300000000202051"),
        payee: side("8", "FR1420041010050500013M02606"),
        accepted_at: None,
        terms: Ok(Terms::default()),
    };
    assert_eq!(content(PAYMENT), Content::Payment(expected));
}

#[test]
fn envelopes_prefixes_encodings_and_line_ends_change_nothing() {
    for sample in ALL {
        let expected = Message::read(sample.as_bytes()).unwrap();
        for form in other_forms(sample) {
            assert_eq!(
                Message::read(&form).as_ref(),
                Ok(&expected),
                "{}",
                String::from_utf8_lossy(&form)
            );
            // This is what a hub gets in its inbox.
            let text = decode(&form).unwrap();
            assert_eq!(Message::read(text.as_bytes()).as_ref(), Ok(&expected));
            assert!(!text.starts_with('\u{feff}'));
        }
    }
}

#[test]
fn other_versions_and_schemes_are_read_by_the_same_paths() {
    for (namespace, kind) in
        [("pacs.008.001.02", "pacs.008.001.02"), ("sct:pacs.008.001.13.ch.02", "pacs.008.001.13")]
    {
        assert_eq!(payment("pacs.008.001.08", namespace).labels.message.unwrap().1, kind);
    }
    assert_eq!(payment(UETR, "").name, Name::TxId("TX-1".into()));
    let direct = "<InstdAgt><FinInstnId><BIC>BETAFRPP</BIC></FinInstnId></InstdAgt>";
    for place in ["</GrpHdr>", "<Dbtr>"] {
        assert_eq!(payment(place, &format!("{direct}{place}")).payee.hop.names, ["BETAFRPP"]);
    }
    let accepted_at = |time| {
        payment("<ChrgBr>", &format!("<AccptncDtTm>{time}</AccptncDtTm><ChrgBr>")).accepted_at
    };
    assert_eq!(accepted_at("1970-01-01T01:00:02.5+01:00"), Some(Timestamp(2_500)));
    assert_eq!(accepted_at("2026-01-05T09:30:00.123"), None);
    let Content::Return(unnamed) = content(&edit(RETURN, "RTR-1", "")) else {
        panic!("it is no return")
    };
    assert_eq!(unnamed.name, "RETURN-1");
}

#[test]
fn a_verdict_may_be_the_groups_and_its_code_proprietary() {
    let reason = |kind, code| format!("<StsRsnInf><Rsn><{kind}>{code}</{kind}></Rsn></StsRsnInf>");
    let of_group = |status: &str, more: &str| {
        let group = format!(
            "<OrgnlGrpInfAndSts><GrpSts>{status}</GrpSts>{more}</OrgnlGrpInfAndSts><TxInfAndSts>"
        );
        edit(&edit(VERDICT, "<TxSts>ACCP</TxSts>", ""), "<TxInfAndSts>", &group)
    };
    let rejection = |more: String| edit(VERDICT, "ACCP</TxSts>", &format!("RJCT</TxSts>{more}"));
    for (xml, expected) in [
        (of_group("ACCP", ""), None),
        (edit(VERDICT, "ACCP", "ACTC"), None),
        (edit(VERDICT, "ACCP", "ACSP"), None),
        (of_group("RJCT", &reason("Cd", "AC04")), Some("AC04")),
        (rejection(reason("Prtry", "E433")), Some("E433")),
        (rejection(reason("Prtry", "too long")), Some("")),
    ] {
        match (content(&xml), expected) {
            (Content::Accept(_), None) => {}
            (Content::Reject(_, code), Some(expected)) => {
                assert_eq!(code.get().unwrap_or_default(), expected)
            }
            (other, _) => panic!("{other:?} from {xml}"),
        }
    }
}

#[test]
fn bad_input_gets_its_reason_and_a_short_message() {
    let with_doctype = |doctype: &str| {
        edit(&edit(PAYMENT, "<Document", &format!("{doctype}<Document")), "PAY-1", "&e;")
    };
    let document = PAYMENT.split_once('\n').unwrap().1;
    let attributes: String = (0..6_000).map(|number| format!(" a{number}=''")).collect();
    let namespaces: String = (0..3_000).map(|number| format!("<a xmlns:n{number}='u'>")).collect();
    let group_rejects = "<OrgnlGrpInfAndSts><GrpSts>RJCT</GrpSts></OrgnlGrpInfAndSts><TxInfAndSts>";
    let outer =
        |namespace| format!("<Document xmlns='{namespace}'><Claim>{}</Claim></Document>", quoted());
    let with_header = |field| format!("<Env><AppHdr>{field}</AppHdr>{document}</Env>");
    let cases = [
        (
            outer("urn:iso:std:iso:20022:tech:xsd:camt.027.001.07"),
            "unsupported_message",
            "camt.027",
        ),
        (
            outer("urn:iso:std:iso:20022:tech:xsd:pacs.004.001.10"),
            "unsupported_message",
            "pacs.004",
        ),
        (outer("urn:a-scheme"), "unsupported_message", "namespace"),
        (with_header("<MsgDefIdr>pacs.009.001.08</MsgDefIdr>"), "unsupported_message", "MsgDefIdr"),
        (with_header("<CpyDplct>COPY</CpyDplct>"), "unsupported_term", "copy"),
        (edit(PAYMENT, "Ccy=", "xmlns:x='urn:x' x:Ccy='USD' Ccy="), "malformed_xml", "prefix"),
        (edit(PAYMENT, "<IBAN>", "<IBAN xmlns='urn:x'>"), "malformed_xml", "IBAN is not in"),
        (edit(PAYMENT, "<IBAN>", "<Othr><Id>1</Id></Othr><IBAN>"), "malformed_xml", "both"),
        (edit(PAYMENT, "<RmtInf>", "<RmtInf xmlns:x=''>"), "malformed_xml", "xmlns:x"),
        (edit(PAYMENT, "<RmtInf>", "<RmtInf :a='1'>"), "malformed_xml", "colon"),
        (edit(PAYMENT, "<RmtInf>", "<RmtInf><:a/>"), "malformed_xml", "colon"),
        (edit(PAYMENT, "<RmtInf>", "<RmtInf><?a:b?>"), "malformed_xml", "colon"),
        (edit(PAYMENT, "?>", " standalone='true'?>"), "malformed_xml", "standalone"),
        (edit(PAYMENT, "\"1.0\"", "'2.0'"), "malformed_xml", "version"),
        (edit(PAYMENT, "UTF-8", "US-ASCII"), "malformed_xml", "US-ASCII"),
        (edit(&edit(PAYMENT, "UTF-8", "ISO-8859-1"), "Rent", "€"), "malformed_xml", "8859-1"),
        (String::new(), "malformed_xml", "not accepted"),
        ("{\"id\": 1}".into(), "malformed_xml", "1:1"),
        (PAYMENT[..PAYMENT.len() - 12].into(), "malformed_xml", "not accepted"),
        (with_doctype("<!DOCTYPE Document [<!ENTITY e 'X'>]>"), "malformed_xml", "DTD"),
        (
            with_doctype("<!DOCTYPE Document [<!ENTITY e SYSTEM 'no-such-file'>]>"),
            "malformed_xml",
            "DTD",
        ),
        (with_doctype(""), "malformed_xml", "entity"),
        (edit(PAYMENT, "PAY-1", "&#1;"), "malformed_xml", "not accepted"),
        (edit(PAYMENT, "UTF-8", "EBCDIC"), "malformed_xml", "EBCDIC"),
        (format!("<a{attributes}/>"), "malformed_xml", "attributes"),
        (namespaces, "malformed_xml", "namespace"),
        ("<a>".repeat(9_000) + &"</a>".repeat(9_000), "unsupported_message", "namespace"),
        (
            edit(PAYMENT, "<ChrgBr>", "<IntrBkSttlmAmt Ccy='EUR'>1</IntrBkSttlmAmt><ChrgBr>"),
            "malformed_xml",
            "more than once",
        ),
        (edit(PAYMENT, "12.50", "1<b>2</b>"), "malformed_xml", "IntrBkSttlmAmt"),
        (
            edit(PAYMENT, "<ChrgBr>", "<AccptncDtTm>5.1.2026</AccptncDtTm><ChrgBr>"),
            "malformed_xml",
            "5.1.2026",
        ),
        (edit(PAYMENT, "xmlns=", "other="), "unsupported_message", "namespace"),
        (edit(PAYMENT, "pacs.008", "pacs.009"), "unsupported_message", "pacs.009.001.08"),
        (format!("<two>{document}{document}</two>"), "one_transaction_only", "several messages"),
        (
            edit(PAYMENT, "<CdtTrfTxInf>", "<CdtTrfTxInf/><CdtTrfTxInf>"),
            "one_transaction_only",
            "2 CdtTrfTxInf",
        ),
        (edit(PAYMENT, "<NbOfTxs>1", "<NbOfTxs>10"), "one_transaction_only", "NbOfTxs"),
        (edit(&edit(PAYMENT, UETR, ""), "TX-1", ""), "invalid_id", "PmtId/TxId"),
        (edit(PAYMENT, UETR, &"9".repeat(9_000)), "invalid_id", "UETR"),
        (edit(PAYMENT, "TX-1", &"ü".repeat(36)), "invalid_id", "35 characters"),
        (edit(PAYMENT, "IntrBkSttlmAmt", "InstdAmt"), "invalid_amount", "IntrBkSttlmAmt"),
        (edit(VERDICT, "ACCP", "PDNG"), "unsupported_status", "PDNG"),
        (edit(VERDICT, "<TxInfAndSts>", group_rejects), "unsupported_status", "GrpSts"),
    ];
    for (xml, reason, hint) in cases {
        let problem = match Message::read(xml.as_bytes()).map(|it| it.content) {
            Ok(Content::Payment(payment)) => payment.terms.unwrap_err(),
            other => other.unwrap_err(),
        };
        assert!(
            problem.reason == reason && problem.message.contains(hint),
            "{problem:?} for {xml:.300}"
        );
        assert!(problem.message.len() < 400, "{problem:?}");
    }
    let undeclared = Message::read(&encoding_rs::WINDOWS_1252.encode(PAYMENT).0).unwrap_err();
    assert!(undeclared.message.contains("not UTF-8"), "{undeclared:?}");
}

#[test]
fn a_payment_that_release_9_took_stays_readable_although_a_new_one_is_refused() {
    let latin = edit(&edit(PAYMENT, "UTF-8", "ISO-8859-1"), "Miete", "€");
    let bytes = encoding_rs::WINDOWS_1252.encode(&latin).0;
    let Content::Payment(read) = Message::read(&bytes).unwrap().content else { panic!("{latin}") };
    assert_eq!(read.labels.end_to_end.unwrap(), "€ <März> & Gas");
    assert_eq!(read.terms.unwrap_err().reason, "malformed_xml");
    assert!(decode(&bytes).unwrap().contains('€'));
    assert_eq!(payment("<RmtInf>", "<RmtInf xmlns:x=''>").labels.transaction.unwrap(), "TX-1");
}

#[test]
fn a_type_is_known_however_a_hub_spells_it() {
    for (expected, texts) in [
        (Some(Kind::Payment), "pacs.008.001.08,PACS008,pacs.008,MT103,MT 103 STP,103,fin.103"),
        (Some(Kind::Return), "pacs.004.001.10,MT103 RETN"),
        (Some(Kind::Recall), "camt.056.001.08,MT192"),
        (Some(Kind::Other), "pacs.009.001.08,pacs.002,camt.008,MT202COV,202"),
        (Some(Kind::Unknown), "CTR,1000,MT,FIToFIPmtCxlReq,MTn92,camt.56"),
        (None, "NOTPROVIDED"),
    ] {
        texts.split(',').for_each(|text| assert_eq!(Kind::named(text), expected, "{text}"));
    }
}

#[test]
fn a_term_is_honoured_or_refused() {
    const NOON: u64 = 36 * 3_600_000;
    // The deadline in hours from now, if the payment may begin now. That is noon in UTC on 2 January 1970.
    let deadline = |created: &str, date: &str, times: &str| {
        let terms = format!(
            "<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq>{times}</SttlmTmReq><ChrgBr>"
        );
        let xml = edit(&edit(PAYMENT, "<ChrgBr>", &terms), "2026-01-05T09:30:00Z", created);
        let Content::Payment(Payment { terms, .. }) = content(&xml) else { panic!("{xml}") };
        let terms = terms.map_err(|it| it.reason)?;
        terms.require_begun(Timestamp(NOON)).map_err(|it| it.reason)?;
        Ok(terms.deadline.map(|it| (it.0 as i64 - NOON as i64) / 3_600_000))
    };
    let (in_utc, in_paris) = ("1970-01-02T12:00:00Z", "1970-01-02T13:00:00+01:00");
    let refused = Err("unsupported_term");
    for (created, date, times, expected) in [
        (in_utc, "1970-01-01", "", Ok(None)),
        // That day has begun in New Zealand, where the bank may be.
        (in_utc, "1970-01-03", "", Ok(None)),
        (in_utc, "1970-01-04", "", refused),
        (in_utc, "1970-01-03Z", "", refused),
        (in_paris, "1970-01-03", "", refused),
        (in_utc, "2.1.1970", "", Err("malformed_xml")),
        (in_utc, "1970-01-02", "<FrTm>12:30:00+01:00</FrTm>", Ok(None)),
        (in_utc, "1970-01-02", "<FrTm>12:30:00Z</FrTm>", refused),
        (in_utc, "", "<TillTm>15:00:00Z</TillTm><RjctTm>17:00:00Z</RjctTm>", Ok(Some(3))),
        (in_utc, "1970-01-01", "<RjctTm>17:00:00-01:00</RjctTm>", Ok(Some(-18))),
        (in_paris, "1970-01-02", "<CLSTm>17:00:00</CLSTm>", Ok(Some(4))),
        (in_utc, "1970-01-02", "<RjctTm>17:00:00</RjctTm>", refused),
    ] {
        assert_eq!(deadline(created, date, times), expected, "{created} {date} {times}");
    }
    for method in ["COVE", "INDA", "INGA"] {
        assert_eq!(payment("CLRG", method).terms.unwrap_err().reason, "unsupported_term");
    }
}

#[test]
fn a_recoded_message_loses_its_declaration_however_that_is_spaced() {
    let recoded = |start: &str| {
        let bytes =
            Vec::from_iter(format!("{start}<a/>").encode_utf16().flat_map(u16::to_le_bytes));
        decode(&bytes).unwrap().into_owned()
    };
    for space in [" ", "\t", "\r\n"] {
        assert_eq!(recoded(&format!("<?xml{space}version='1.0' encoding='UTF-16'?>")), "<a/>");
    }
    assert_eq!(recoded("<?xml-stylesheet a?>"), "<?xml-stylesheet a?><a/>");
}
