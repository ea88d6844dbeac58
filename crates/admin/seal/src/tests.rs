//! The frozen hashes here must never change. If one does, every seal that has been sent out breaks.

use std::path::Path;

use config::DocumentVerifier;
use model::*;
use service::{Cursor, FeedPage};

use crate::counterparties::{self, Payees};
use crate::feeds::{Reader, Spans, Tally};
use crate::{Differences, Hash, Seal, check};

const NEW_YEAR: Timestamp = Timestamp(1_767_225_600_000);
/// These two come from Python's `hashlib`, and the manual's description.
const MEMBER_HASH: &str = "a8771b89cc1b1a89d5de87ec66b7b23f9332db72d6213bb09ef7f7bf91f84dd8";
const CUTOFFS_HASH: &str = "a56218b046a0b3baa077b4f23f2fb4616d76690266b30c93c9781651b16dc628";
const AUDIT_HASH: &str = "75350d9f58ab28b43c3a3598ee63fc8032159fb27a30d38fbd79d55290d82633";
const SEAL_HASH: &str = "840421eb83731251013481cf8dc69a5c2353bf099e0deb51dd9c5bcc111c6e7a";

fn of<T: TryFrom<u64, Error: std::fmt::Debug>>(number: u64) -> T {
    number.try_into().unwrap()
}

/// A plain posting, a funding, a return and a post's fee, of two accounts in period 1.
fn postings() -> [Line; 4] {
    let line = |id, account, change, balance, cause: Option<PostingCause>| {
        let (counterparty, reference) = ((id != 2).then(|| of(34)), "A \"B\"".parse().unwrap());
        let (transfer, account, balance) = (TransferId(id), of(account), Balance(balance));
        let (cutoff, time) = (CutoffNumber(1), NEW_YEAR);
        let movement = Movement { transfer, account, counterparty, change, balance, cutoff, time };
        Line {
            detail: cause.map(|cause| PostingDetail { cause, reference }.into()),
            ..movement.into()
        }
    };
    let label =
        ReturnLabel { number: 2, return_id: ReturnId([1; 16]), code: "AM09".parse().unwrap() };
    [
        line(1, 12, -5, 95, None),
        line(2, 9, 70, 70, None),
        line(3, 12, 2, 97, Some(PostingCause::Return(label))),
        line(4, 9, -1, 69, Some(PostingCause::Post { leg: 1 })),
    ]
}

fn page(postings: &[&Line], next: &str, complete_through: u64) -> FeedPage {
    let (postings, next) = (postings.iter().copied().cloned().collect(), Cursor(next.into()));
    let (more, complete_through) = (complete_through == 0, CutoffNumber(complete_through));
    FeedPage { notices: Vec::new(), postings, next, more, complete_through }
}

fn reader() -> Reader<()> {
    Reader::new(Spans(vec![CutoffNumber(0)..=CutoffNumber(1)]), Cursor::default(), ())
}

fn hash_of(postings: &[&Line]) -> String {
    let mut reader = reader();
    assert!(!reader.take(&page(postings, "", 1)).unwrap());
    reader.finish().hashes[0].to_string()
}

#[test]
fn a_members_hash_never_changes_and_depends_only_on_each_accounts_own_order() {
    let [a, b, c, d] = &postings();
    assert_eq!([hash_of(&[a, b, c, d]), hash_of(&[b, d, a, c])], [MEMBER_HASH; 2]);
    let mut changed = c.clone();
    changed.detail.as_mut().unwrap().reference = "A".parse().unwrap();
    for other in [&[c, b, a, d][..], &[a, b, c], &[a, b, c, d, d], &[a, b, &changed, d]] {
        assert_ne!(hash_of(other), MEMBER_HASH);
    }
}

#[test]
fn a_later_periods_posting_is_neither_sealed_nor_passed_by_the_cursor_that_is_kept() {
    let ([a, b, c, d], mut reader) = (&postings(), reader());
    let later = Line::from(Movement { cutoff: CutoffNumber(2), ..a.movement });
    let pages =
        [page(&[a], "first", 0), page(&[c, &later], "second", 0), page(&[b, d], "third", 1)];
    assert_eq!(pages.map(|it| reader.take(&it).unwrap()), [true, true, false]);
    let reading = reader.finish();
    assert_eq!((&*reading.hashes[0].to_string(), &*reading.cursor), (MEMBER_HASH, "first"));
}

fn cutoff(totals: Option<&CutoffTotals>) -> CutoffReport {
    let positions = [(of(7), Position { balance: 95, opening_balance: 100 })].into();
    let cutoff =
        Cutoff { number: CutoffNumber(1), issuer: Some(-100), positions, ..Cutoff::default() };
    CutoffReport::new(cutoff, None).with_totals(totals)
}

fn totals(credits: Turnover) -> CutoffTotals {
    let debits = Turnover { sum: 6, count: 2 };
    CutoffTotals {
        is_partial: false,
        members: [(of(7), MemberTotals { debits, credits, issued: 70, held: 3 })].into(),
    }
}

#[test]
fn the_hash_of_a_cutoff_never_changes() {
    let mut hash = Hash::default();
    hash.add_cutoff(&cutoff(None));
    hash.add_cutoff(&cutoff(Some(&totals(Turnover { sum: 2, count: 1 }))));
    assert_eq!(hash.to_string(), CUTOFFS_HASH);
}

/// It fails if the API's form of an old kind of entry gains a field. Leave that field out of the hash.
#[test]
fn the_hash_of_each_kind_of_audit_entry_never_changes() {
    let (id, account, member, name) = (TransferId(1), of(12), of(7), "alice".parse().unwrap());
    let changes = [
        Change::Block(account),
        Change::Unblock(account),
        Change::Close(account),
        Change::SetLimit(account, of(5)),
        Change::Fund(account, of(5)),
        Change::Withdraw(account, of(5)),
        Change::Suspend(member),
        Change::Reinstate(member),
        Change::SetQuota(member, 5),
        Change::SetTwoPerson(true),
        Change::StopDebits(member),
        Change::ResumeDebits(member),
        Change::SetCap(member, Cap { limit: of(5), warn_below: of(1) }),
        Change::ClearCap(member),
    ];
    let range = OpenedRange { count: 1, lowest: account, highest: account };
    let payment = PaymentStep::from(Transfer::new(id, account, of(34), of(5)).unwrap()).payment;
    let others = [
        AuditAction::Changed { id, change: changes[4], refusal: Some(Refusal::AccountBlocked) },
        AuditAction::CutOff { id, cutoff: CutoffNumber(1) },
        AuditAction::Opened(range),
        AuditAction::OpenedFor(
            range,
            [(member, OpenedSums { count: 1, balance: 2, limit: 3 })].into(),
        ),
        AuditAction::Upgraded { rules: Rules::OVERSIGHT },
        AuditAction::Paid(PaymentKind::Pay, payment.into(), StepOutcome::Settled),
        AuditAction::Paid(
            PaymentKind::Hold,
            payment.into(),
            StepOutcome::Declined(DeclineReason::InsufficientFunds),
        ),
        AuditAction::ChangedOwn(OwnAct::Block, member, account),
        AuditAction::Noted { kind: "revoke".into(), what: "revoke member 7".into() },
        AuditAction::Proposed { acts: Acts::new(["an act".into()].into()), expires: NEW_YEAR },
        AuditAction::Approved(1),
        AuditAction::Cancelled(1),
        AuditAction::ConfirmedBlocks(Confirmation::Own(member)),
    ];
    let actions = changes.map(|change| AuditAction::Changed { id, change, refusal: None });
    let approval =
        Approval { proposal: 1, proposed_by: name, approved_by: name, expires: NEW_YEAR };
    let (attribution, mut hash) = (Attribution { operator: name, at_unix_ms: 1 }, Hash::default());
    for (number, action) in (1..).zip(actions.into_iter().chain(others)) {
        let (recorded, approval) =
            ((number > 1).then_some(NEW_YEAR), (number == 5).then_some(approval));
        hash.add_audit_entry(&AuditEntry { number, attribution, action, recorded, approval })
            .unwrap();
    }
    assert_eq!(hash.to_string(), AUDIT_HASH);
}

#[test]
fn a_seal_that_has_been_sent_out_keeps_its_hash_and_its_signature_however_it_is_laid_out() {
    let signer = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/signer.pem");
    let (signer, text) =
        (DocumentVerifier::load(&signer).unwrap(), include_str!("../samples/2.json"));
    for text in [text.into(), text.replace('\n', "\r\n"), text.replace([' ', '\n'], "")] {
        let seal = Seal::parse(&text).unwrap();
        assert!(seal.is_signed_by(&signer));
        assert_eq!(seal.contents.hash().to_string(), SEAL_HASH);
    }
    let altered = text.replace("\"cutoff\": \"2\"", "\"cutoff\": \"3\"");
    assert!(!Seal::parse(&altered).unwrap().is_signed_by(&signer));
    assert!(Seal::parse(&text.replacen('{', "{\"note\": 1,", 1)).is_err());
}

#[test]
fn a_missing_seal_is_a_gap_and_another_in_its_place_is_a_difference() {
    let second = Seal::parse(include_str!("../samples/2.json")).unwrap();
    let mut third = second.contents.clone();
    (third.cutoff, third.previous) = (3, Some(second.contents.hash()));
    let differs = |change: fn(&mut crate::Contents)| {
        let mut earlier = [second.clone()];
        change(&mut earlier[0].contents);
        check::chain(&third, &earlier).err().map(|it| it.is::<Differences>())
    };
    assert_eq!(differs(|_| {}), None);
    assert_eq!(differs(|it| it.members.clear()), Some(true));
    assert_eq!([differs(|it| it.cutoff = 1), differs(|it| it.cutoff = 4)], [Some(false); 2]);
}

#[test]
fn sums_by_counterparty_that_do_not_add_up_to_the_cutoff_name_the_member() {
    let mut payees = Payees::with_owners([(of(34), of(7))].into_iter().collect());
    postings().iter().for_each(|it| payees.add(it));
    let csv = |sum| {
        let report = cutoff(Some(&totals(Turnover { sum, count: 2 })));
        counterparties::csv([(of(7), &payees)].into_iter(), &report).map_err(|it| it.members)
    };
    assert_eq!([csv(6), csv(5)], [Ok("payer,payee,count,sum\n7,7,2,6\n".into()), Err(vec![of(7)])]);
}

#[test]
fn nothing_is_sealed_that_this_release_cannot_read_whole() {
    let [.., mut posting] = postings();
    posting.detail.as_mut().unwrap().cause = PostingCause::Other { step: 99, leg: 0 };
    assert!(reader().take(&page(&[&posting], "", 1)).is_err());
    let (id, change) = (TransferId(1), Change::Block(of(1)));
    let attribution = Attribution { operator: Default::default(), at_unix_ms: 1 };
    for action in
        [AuditAction::Other, AuditAction::Changed { id, change, refusal: Some(Refusal::Other) }]
    {
        let entry = AuditEntry { number: 1, attribution, action, recorded: None, approval: None };
        assert!(Hash::default().add_audit_entry(&entry).is_err());
    }
}
