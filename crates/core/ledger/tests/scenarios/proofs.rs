//! An inspection finds sound books sound while transfers flow, and names what is wrong with others.

use meridian_ledger::{
    ArchiveBatch, Change, DamagedRecord, Discrepancy, Evidence, Legs, Proof, Record, Suspects,
    VerifyImage,
};

use crate::bank::{Bank, account, transfer};

fn prove(sample: VerifyImage, archive: &[u8]) -> Result<Evidence, DamagedRecord> {
    let mut proof = Proof::of_verify_image(sample, || {});
    while let Some(range) = proof.wanted() {
        proof.read(&archive[range.start as usize..archive.len().min(range.end as usize)])?;
    }
    Ok(proof.finish())
}

fn encode(records: &[Record]) -> Vec<u8> {
    let mut batch = ArchiveBatch::default();
    records.iter().for_each(|record| _ = batch.push(record));
    batch.bytes
}

/// The discrepancies of all partitions and their legs added up, after `forge` has been at every
/// record.
fn judge(bank: &mut Bank, forge: impl Fn(&mut Record)) -> (Vec<Discrepancy>, Legs) {
    let (samples, mut discrepancies, mut legs) = (bank.take_samples(), Vec::new(), Legs::default());
    assert_eq!(samples.len(), 4);
    for sample in samples {
        let mut records = bank.archive(sample.image.partition());
        records.iter_mut().for_each(&forge);
        let evidence = prove(sample, &encode(&records)).unwrap();
        discrepancies.extend(evidence.discrepancies);
        legs.merge(&evidence.legs);
    }
    (discrepancies, legs)
}

fn inspected_bank() -> Bank {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (-5, 50)]);
    for (id, debit, credit, amount) in [(1, 1, 2, 30), (2, 2, 3, 10), (3, 1, 3, 7), (4, 2, 1, 999)]
    {
        bank.submit(transfer(id, debit, credit, amount));
    }
    bank.change(9, Change::Fund(account(2), 4.try_into().unwrap()));
    bank.change(10, Change::Block(account(3)));
    bank.inspect(1);
    bank.carry();
    bank
}

fn only(number: u64) -> Suspects {
    Suspects { named: vec![account(number)], unnamed: 0 }
}

#[test]
fn p3_sound_books_are_proved() {
    assert_eq!(judge(&mut inspected_bank(), |_| {}), (vec![], Legs::default()));
}

#[test]
fn p3_legs_match_however_transfers_straddle_the_inspection() {
    for (to, from) in [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)] {
        let mut bank = Bank::with(&[(900, 0), (900, 0), (900, 0)]);
        let mut ids = 1..;
        let mut pay_all_round = |bank: &mut Bank| {
            for (debit, credit) in [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)] {
                let id = ids.next().unwrap();
                bank.vote_on(transfer(id, debit, credit, id as u64));
            }
        };
        pay_all_round(&mut bank);
        bank.carry_all_but(to, from);
        pay_all_round(&mut bank);
        bank.inspect(1);
        bank.carry_all_but(to, from);
        pay_all_round(&mut bank);
        bank.carry_all_but(to, from);
        bank.finish();
        assert_eq!(
            judge(&mut bank, |_| {}),
            (vec![], Legs::default()),
            "{from} was cut off from {to}"
        );
    }
}

#[test]
fn an_inspection_outlives_a_restart_and_gives_way_to_a_later_one() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    bank.inspect(1);
    bank.carry_all_but(1, 2);
    bank.inspect(2);
    bank.restore(bank.images());
    let samples = bank.take_samples();
    assert_eq!(samples.iter().map(|it| it.id.0).collect::<Vec<_>>(), [2; 4]);
    bank.inspect(2);
    bank.carry();
    assert!(bank.take_samples().is_empty());
}

#[test]
fn a_forged_posting_in_the_middle_of_a_history_names_its_account() {
    let (discrepancies, legs) = judge(&mut inspected_bank(), |record| match record {
        Record::Posted(posting) if posting.change == 30 => posting.change = 31,
        _ => {}
    });
    assert_eq!(
        (discrepancies, legs.unmatched.remainder()),
        (vec![Discrepancy::Unexplained(only(2))], Some(only(1)))
    );
}

#[test]
fn a_forged_opening_does_not_fit_the_balance_the_position_or_the_issuer() {
    let (discrepancies, _) = judge(&mut inspected_bank(), |record| match record {
        Record::Opened(opening) if opening.balance.0 == 100 => opening.balance.0 = 101,
        _ => {}
    });
    assert_eq!(
        discrepancies,
        [
            Discrepancy::Unexplained(only(1)),
            Discrepancy::Position(1.try_into().unwrap()),
            Discrepancy::Issuer
        ]
    );
}

#[test]
fn money_that_moved_needs_a_decision_that_says_so() {
    let (discrepancies, legs) = judge(&mut inspected_bank(), |record| match record {
        Record::Decided(it) if it.transfer.id.0 == 2 => it.transfer.amount = 11.try_into().unwrap(),
        _ => {}
    });
    assert_eq!(
        (discrepancies, legs.unmatched.remainder(), legs.undecided.remainder()),
        (vec![], None, Some(only(2)))
    );
}

#[test]
fn every_flipped_byte_and_every_cut_of_an_archive_is_found_at_its_record() {
    let mut bank = inspected_bank();
    for sample in bank.take_samples() {
        let archive = encode(&bank.archive(sample.image.partition()));
        for at in 0..sample.image.archive_end().0 as usize {
            let mut flipped = archive.clone();
            flipped[at] ^= 4;
            for spoiled in [&flipped[..], &archive[..at]] {
                let DamagedRecord(found) = prove(sample.clone(), spoiled).unwrap_err();
                assert!((found.0..found.0 + Record::LEN_MAX as u64).contains(&(at as u64)));
            }
        }
    }
}
