use ledger::{
    Advance, Balance, CallRef, Command, Entry, Epoch, Executor, Opening, Partition, Placement,
    Proof,
};

use super::super::finding::Kind;
use super::*;

/// A sound replica of the only partition, whose one account has this limit.
fn replica(limit: u64) -> Evidence {
    let ledger = Partition::new(
        PartitionId(0),
        Placement { key: [1; 16], partitions: 1.try_into().unwrap() },
    );
    let terms = Opening::new(
        12.try_into().unwrap(),
        7.try_into().unwrap(),
        Balance(5),
        limit.try_into().unwrap(),
    );
    let commands = vec![Command::Open(CallRef(0), vec![terms.unwrap()], Default::default())];
    let mut executor = Executor::new(ledger);
    executor.commit(Entry { epoch: Epoch(1), commands, ..Entry::default() }).unwrap();
    while executor.advance(&mut Vec::new()).unwrap() != Advance::Blocked {}
    let mut ledger = executor.into_partition();
    let archive = ledger.take_records().unwrap().bytes;
    let mut proof = Proof::begin(ledger.image(), || {});
    proof.read(&archive).unwrap();
    proof.finish()
}

fn judge(partitions: u16, replicas: Vec<Evidence>) -> Verdict {
    let answer = |(number, evidence)| {
        let check = ReplicaCheck {
            partition: PartitionId(0),
            damage: vec![],
            objects: None,
            evidence: Some(evidence),
            error: None,
        };
        (
            format!("n{number}"),
            Ok(Verification { replicas: vec![check], ..Verification::default() }),
        )
    };
    let replicas_of = |id| PartitionStatus {
        id,
        leader: None,
        term: 0,
        voters: vec![],
        replicas: vec!["n1".into(), "n2".into()],
    };
    Verdict::of_cluster(
        &(0..partitions).map(replicas_of).collect::<Vec<_>>(),
        (1..).zip(replicas).map(answer).collect(),
    )
}

fn advice(verdict: &Verdict) -> Vec<&str> {
    let mut advice: Vec<_> = verdict.findings.iter().map(|it| it.advice).collect();
    advice.dedup();
    advice
}

#[test]
fn a_machine_without_replicas_is_a_gap_only_if_it_should_have_some() {
    let gaps = |holder: &str| {
        let replicas = vec![holder.to_owned()];
        let partition = PartitionStatus { id: 0, leader: None, term: 0, voters: vec![], replicas };
        let verdict =
            Verdict::of_cluster(&[partition], vec![("a4".into(), Ok(Verification::default()))]);
        verdict.not_checked.iter().any(|gap| gap.node.as_deref() == Some("a4"))
    };
    assert_eq!([gaps("a4"), gaps("a1")], [true, false]);
}

#[test]
fn only_a_sound_majority_condemns_a_replica() {
    let outvoted = judge(1, vec![replica(1), replica(0), replica(0)]);
    assert_eq!(
        (advice(&outvoted), &outvoted.findings[0].nodes[..]),
        (vec![REBUILD], &["n1".into()][..])
    );
    assert_eq!(advice(&judge(1, vec![replica(1), replica(0)])), [ESCALATE]);
    let flawed = Evidence { discrepancies: vec![ledger::Discrepancy::Issuer], ..replica(0) };
    assert_eq!(advice(&judge(1, vec![replica(0), flawed.clone(), flawed])), [ESCALATE]);
}

#[test]
fn replicas_that_agree_on_money_from_nowhere_are_not_sound() {
    let mut rich = replica(0);
    assert_eq!(judge(1, vec![rich.clone(); 2]).verdict, Conclusion::Sound);
    rich.legs.net += 9;
    let verdict = judge(1, vec![rich; 2]);
    assert_eq!((verdict.findings[0].kind, verdict.total.as_deref()), (Kind::Unbalanced, Some("9")));
}

#[test]
fn replicas_of_different_instants_are_not_compared() {
    let verdict = judge(1, vec![Evidence { round: 2, ..replica(1) }, replica(0)]);
    assert_eq!((verdict.verdict, verdict.not_checked.len()), (Conclusion::Incomplete, 1));
}

#[test]
fn a_replica_on_a_machine_that_the_cluster_file_lacks_is_not_checked() {
    let verdict = judge(1, vec![replica(0)]);
    assert_eq!(
        (verdict.verdict, verdict.not_checked[0].node.as_deref()),
        (Conclusion::Incomplete, Some("n2"))
    );
}

#[test]
fn a_partition_that_nobody_speaks_for_leaves_the_ledger_unproved() {
    let verdict = judge(2, vec![replica(0); 2]);
    assert_eq!((verdict.verdict, verdict.total), (Conclusion::Incomplete, None));
}

#[test]
fn a_replica_that_skips_the_old_records_is_still_compared_and_breaks_no_tie() {
    let partial =
        |limit| Evidence { is_partial: true, archive: Default::default(), ..replica(limit) };
    let sound = judge(1, vec![replica(0), partial(0), partial(0)]);
    assert!(sound.verdict == Conclusion::Sound && !sound.skipped_old_records);
    let other_records = Evidence { recent: Default::default(), ..partial(0) };
    for odd in [partial(9), other_records] {
        let verdict = judge(1, vec![replica(0), partial(0), odd]);
        assert_eq!((advice(&verdict), &*verdict.findings[0].nodes[0]), (vec![REBUILD], "n3"));
    }
    assert_eq!(advice(&judge(1, vec![replica(0), replica(9), partial(0)])), [ESCALATE]);
    assert!(judge(1, vec![partial(0), partial(0)]).to_string().contains("were not read"));
}

#[test]
fn a_store_that_is_damaged_unreachable_or_unread_is_not_called_sound() {
    let judge = |objects: ObjectsCheck| {
        let (partition, objects, evidence) = (PartitionId(0), Some(objects), Some(replica(0)));
        let check = ReplicaCheck { partition, damage: vec![], objects, evidence, error: None };
        Verdict::of_directory("n1", vec![check]).verdict
    };
    let read = || ObjectsCheck { read: vec!["a".into()], ..ObjectsCheck::default() };
    assert_eq!(judge(read()), Conclusion::Sound);
    assert_eq!(judge(ObjectsCheck { left: vec!["b".into()], ..read() }), Conclusion::Incomplete);
    let unreachable = vec![("a".into(), "did not answer in time".into())];
    assert_eq!(judge(ObjectsCheck { unreachable, ..read() }), Conclusion::Incomplete);
    let (object, store, fault) = ("v1/0".into(), Some("a".into()), "has a damaged copy".into());
    let bad = vec![service::BadObject { object, store, fault }];
    assert_eq!(judge(ObjectsCheck { bad, ..read() }), Conclusion::Unsound);
}

#[test]
fn old_records_that_were_asked_for_and_that_nobody_has_read_are_a_gap() {
    let whole = judge(1, vec![replica(0); 2]);
    assert_eq!(whole.with_old_records_asked_for().verdict, Conclusion::Sound);
    let partial = judge(1, vec![Evidence { is_partial: true, ..replica(0) }; 2]);
    assert_eq!(partial.verdict, Conclusion::Sound);
    assert_eq!(partial.with_old_records_asked_for().verdict, Conclusion::Incomplete);
}
