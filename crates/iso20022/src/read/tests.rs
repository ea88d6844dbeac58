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
        agents: vec![Agent::default(), Agent { names: vec![member.into()] }],
        account: Some(iban.into()),
    };
    let expected = Payment {
        name: Name::Uetr(wire::text::id(UETR).unwrap()),
        labels: Labels {
            message: Some(("PAY-1".into(), "pacs.008.001.08".into())),
            instruction: None,
            end_to_end: Some("Miete <März> & Gas".into()),
            transaction: Some("TX-1".into()),
        },
        money: Money { currency: "EUR".into(), text: "12.50".into() },
        total: None,
        payer: side("7", "DE02120300000000202051"),
        payee: side("8", "FR1420041010050500013M02606"),
        accepted_at: None,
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
            assert_eq!(Message::read(decode(&form).unwrap().as_bytes()).as_ref(), Ok(&expected));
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
        assert_eq!(payment(place, &format!("{direct}{place}")).payee.agents[0].names, ["BETAFRPP"]);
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
    let cases = [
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
        let problem = Message::read(xml.as_bytes()).unwrap_err();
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
