//! A verification finds sound books sound while transfers flow, and names what is wrong with others.

use meridian_ledger::{
    ArchiveBatch, Change, DamagedRecord, Discrepancy, Evidence, Legs, PartitionId, Proof, Record,
    Suspects, VerifyImage,
};

use crate::bank::{Bank, Hop, Phase, account, transfer};

/// Every proof is also made by way of clues, which must give the same evidence after one reading unless they give leads.
pub fn prove(sample: VerifyImage, archive: &[u8]) -> Result<Evidence, DamagedRecord> {
    let begin = || Proof::begin(sample.image.clone(), || {});
    let run = |proof: &mut Proof| {
        let (mut clues, mut readings) = (Vec::new(), 0);
        while let Some(range) = proof.wanted() {
            proof.read(&archive[range.start as usize..archive.len().min(range.end as usize)])?;
            clues.extend(proof.take_clues());
            readings += u32::from(range.start == 0);
        }
        Ok((clues, readings))
    };
    let mut alone = begin();
    run(&mut alone)?;
    let evidence = alone.finish();
    assert_eq!(evidence.ids_per_sample, 1, "an earlier release would call this replica wrong");
    for are_lost in [false, true] {
        let (mut proof, mut leads) = (begin().giving_clues(), meridian_ledger::Leads::default());
        let (mut clues, readings) = run(&mut proof)?;
        leads.add_among(&mut clues);
        let is_sound = evidence.discrepancies.is_empty();
        assert!(leads.is_empty() || !is_sound, "a sound archive has given a lead");
        proof.follow((!are_lost).then_some(leads));
        assert!(are_lost || !is_sound || proof.wanted().is_none(), "it is read again for nothing");
        run(&mut proof)?;
        let by_clues = proof.finish();
        assert!(readings <= 1 && by_clues == evidence, "{by_clues:?} after {readings} readings");
    }
    Ok(evidence)
}

pub fn encode(records: &[Record]) -> Vec<u8> {
    let mut batch = ArchiveBatch::default();
    records.iter().for_each(|record| _ = batch.push(record));
    batch.bytes
}

/// The discrepancies of all partitions and their legs added up, after `forge` has been at every
/// record.
pub fn judge(bank: &mut Bank, forge: impl Fn(&mut Record)) -> (Vec<Discrepancy>, Legs) {
    let (samples, mut discrepancies, mut legs) =
        (bank.take_verify_images(), Vec::new(), Legs::default());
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

fn verified_bank() -> Bank {
    let mut bank = Bank::with(&[(100, 0), (0, 0), (-5, 50)]);
    for (id, debit, credit, amount) in [(1, 1, 2, 30), (2, 2, 3, 10), (3, 1, 3, 7), (4, 2, 1, 999)]
    {
        bank.submit(transfer(id, debit, credit, amount));
    }
    bank.change(9, Change::Fund(account(2), 4.try_into().unwrap()));
    bank.change(10, Change::Block(account(3)));
    bank.send_verify(1);
    bank.run_epoch();
    bank
}

pub fn only(number: u64) -> Suspects {
    Suspects { named: vec![account(number)], unnamed: 0 }
}

#[test]
fn p3_sound_books_are_proved() {
    assert_eq!(judge(&mut verified_bank(), |_| {}), (vec![], Legs::default()));
}

#[test]
fn p3_legs_match_however_transfers_straddle_the_verification() {
    for (to, from) in [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)] {
        let mut bank = Bank::with(&[(900, 0), (900, 0), (900, 0)]);
        let mut ids = 1..;
        let mut pay_all_round = |bank: &mut Bank| {
            for (debit, credit) in [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)] {
                let id = ids.next().unwrap();
                bank.send(&[transfer(id, debit, credit, id as u64)]);
            }
            bank.commit_epoch()
        };
        pay_all_round(&mut bank);
        bank.exchange();
        bank.send_verify(1);
        let last = Phase::Verdicts.of(pay_all_round(&mut bank));
        pay_all_round(&mut bank);
        let held = Hop { from: PartitionId(from), to: PartitionId(to), step: last };
        bank.exchange_only(|hop| hop != held);
        bank.finish();
        assert_eq!(
            judge(&mut bank, |_| {}),
            (vec![], Legs::default()),
            "{from} was cut off from {to}"
        );
    }
}

#[test]
fn a_verification_outlives_a_restart_and_gives_way_to_a_later_one() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    let checkpoints = bank.checkpoints();
    bank.send_verify(1);
    bank.commit_epoch();
    bank.exchange_only(|hop| (hop.from, hop.to) != (PartitionId(2), PartitionId(1)));
    bank.send_verify(2);
    bank.commit_epoch();
    bank.restart(checkpoints);
    bank.exchange();
    let samples = bank.take_verify_images();
    assert_eq!(samples.iter().map(|it| it.id.0).collect::<Vec<_>>(), [2; 4]);
    bank.send_verify(2);
    bank.run_epoch();
    assert!(bank.take_verify_images().is_empty());
}

#[test]
fn a_forged_posting_in_the_middle_of_a_history_names_its_account() {
    let (discrepancies, legs) = judge(&mut verified_bank(), |record| match record {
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
    let (discrepancies, _) = judge(&mut verified_bank(), |record| match record {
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
    let (discrepancies, legs) = judge(&mut verified_bank(), |record| match record {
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
    let mut bank = verified_bank();
    for sample in bank.take_verify_images() {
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

/// Both decisions have their own postings, so every balance and every sum is in order.
#[test]
fn p2_an_id_that_was_decided_twice_is_named() {
    let mut bank = Bank::with(&[(100, 0), (0, 0)]);
    (1..=5).for_each(|id| _ = bank.submit(transfer(id, 1, 2, 3)));
    bank.send_verify(1);
    bank.run_epoch();
    let (discrepancies, legs) = judge(&mut bank, |record| match record {
        Record::Posted(posting) => posting.transfer.0 = 7,
        Record::Decided(decision) => decision.transfer.id.0 = 7,
        _ => {}
    });
    assert!(legs.add_up() && discrepancies.iter().all(|it| *it == Discrepancy::DecidedTwice(7)));
    assert!(discrepancies[0].to_string().contains("00000000-0000-0000-0000-000000000007"));
}
