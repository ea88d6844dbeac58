//! A store that is down, slow or untruthful costs time, and never changes what is read.

use std::sync::Arc;

use meridian_objects::Fault::{Conflict, Damaged, Missing, Overwrites, Slow};
use meridian_objects::{Backend, Deadlines, Name, Stores};

use crate::faulty::{Faulty, Mode};
use crate::{BRIEF, PATIENT, SERIES, assert_says, at, faults, segment, stores};

const NAME: Name = Name { series: SERIES, segment: 0 };

fn over(a: &Arc<Faulty>, b: &Arc<Faulty>, deadlines: Deadlines) -> Stores {
    stores([Backend::new("a", a.clone()), Backend::new("b", b.clone())], deadlines)
}

fn filled() -> (Arc<Faulty>, Arc<Faulty>, Vec<u8>) {
    let ((a, b), bytes) = (Default::default(), segment(0));
    over(&a, &b, PATIENT).upload(NAME, &bytes).unwrap();
    (a, b, bytes)
}

#[test]
fn a_read_is_one_request_to_the_first_store() {
    let (a, b, bytes) = filled();
    [&a, &b].into_iter().for_each(|it| it.set(Mode::Sound));
    assert_eq!(over(&a, &b, PATIENT).read(NAME, 8000..9000).unwrap(), bytes[8000..9000]);
    assert_eq!((a.requests(), b.requests()), (1, 0));
}

#[test]
fn a_read_passes_over_a_faulty_store_and_the_next_read_does_not_wait_for_it() {
    use Mode::*;
    let (a, b, bytes) = filled();
    for mode in [DownFrom(0), Hangs, HangsInTheBody, EndsTheBodyEarly, IgnoresRanges] {
        let stores = over(&a, &b, Deadlines { hedge: BRIEF, ..PATIENT });
        for is_first in [true, false] {
            a.set(mode);
            assert_eq!(stores.read(NAME, 9000..9100).unwrap(), bytes[9000..9100], "{mode:?}");
            assert_eq!(a.requests() > 0, is_first, "{mode:?}");
        }
        a.set(Sound);
        b.set(mode);
        assert_eq!(stores.read(NAME, 9000..9100).unwrap(), bytes[9000..9100], "{mode:?}");
        b.set(Sound);
    }
}

#[test]
fn a_read_fails_while_both_stores_hang_and_works_once_one_is_back() {
    let (a, b, bytes) = filled();
    let stores = over(&a, &b, Deadlines { hedge: BRIEF / 4, read: BRIEF, ..PATIENT });
    a.set(Mode::Hangs);
    b.set(Mode::HangsInTheBody);
    // This is more than a store may have outstanding, so each must give its turn back.
    for _ in 0..70 {
        assert_eq!(faults(stores.read(NAME, 0..8)), [at("a", Slow), at("b", Slow)]);
    }
    assert_eq!(stores.take_suspects(), []);
    b.set(Mode::Sound);
    assert_eq!(stores.read(NAME, 8..16).unwrap(), bytes[8..16]);
    assert_eq!(stores.faults()[0].1, Some(Slow));
}

#[test]
fn an_upload_does_not_take_a_stores_word_for_it() {
    let bytes = segment(0);
    for (mode, fault) in [
        (Mode::DropsObjects, Missing),
        (Mode::CorruptsObjects, Damaged),
        (Mode::IgnoresCreateOnly, Overwrites),
    ] {
        let (a, b) = Default::default();
        let stores = over(&a, &b, PATIENT);
        b.set(mode);
        for _ in 0..2 {
            assert_eq!(faults(stores.upload(NAME, &bytes)), [at("b", fault.clone())]);
        }
        b.set(Mode::Sound);
        stores.upload(NAME, &bytes).unwrap();
        assert_eq!(stores.mend(NAME), Ok(0));
    }
}

#[test]
fn an_upload_that_is_cut_off_at_any_request_fails_and_another_node_finishes_it() {
    let (_, counted, bytes) = filled();
    let cuts =
        (0..counted.requests()).flat_map(|it| [Mode::DownFrom(it), Mode::LosesRepliesFrom(it)]);
    for mode in cuts {
        let (a, b): (_, Arc<Faulty>) = Default::default();
        b.set(mode);
        assert_says(over(&a, &b, PATIENT).upload(NAME, &bytes), "store b failed");
        b.set(Mode::Sound);
        let other = over(&a, &b, PATIENT);
        other.upload(NAME, &bytes).unwrap();
        assert_eq!(other.mend(NAME), Ok(0), "{mode:?}");
    }
}

#[test]
fn a_store_that_is_down_counts_neither_as_full_nor_as_wiped() {
    let (a, b, _) = filled();
    [(&a, Mode::Sound), (&b, Mode::DownFrom(0))].into_iter().for_each(|(it, mode)| it.set(mode));
    let stores = over(&a, &b, PATIENT);
    assert_eq!((stores.lacking(SERIES, 0..1), a.requests()), (Vec::new(), 1));
    assert!(matches!(stores.faults()[..], [(_, None), (_, Some(_))]));
}

#[test]
fn a_full_store_is_reported_until_it_takes_an_object() {
    let (a, b): (_, Arc<Faulty>) = Default::default();
    let stores = over(&a, &b, PATIENT);
    stores.upload(SERIES.name(7), &segment(1)).unwrap();
    b.set(Mode::Full);
    assert_says(stores.upload(NAME, &segment(1)), "store b failed");
    assert_eq!(stores.mend(SERIES.name(7)), Ok(0));
    assert!(matches!(stores.faults_to_report()[..], [(_, None), (_, Some(_))]));
    b.set(Mode::Sound);
    stores.upload(NAME, &segment(1)).unwrap();
    assert!(matches!(stores.faults_to_report()[..], [(_, None), (_, None)]));
}

/// A server with checksums of its own sends an error, and never the wrong bytes.
#[test]
fn a_copy_that_its_store_fails_to_give_counts_as_damaged_and_is_replaced() {
    let (a, b, bytes) = filled();
    let stores = over(&a, &b, PATIENT);
    a.set(Mode::RottenAt(1_000));
    assert_eq!(stores.read(NAME, 0..8).unwrap(), bytes[0..8]);
    assert_eq!(stores.take_suspects(), [NAME]);
    assert_eq!(stores.inspect(NAME, &["a".into()]).faults, [at("a", Damaged)]);
    assert_eq!((stores.mend(NAME), stores.mend(NAME)), (Ok(1), Ok(0)));

    [&a, &b].into_iter().for_each(|it| it.set(Mode::RottenAt(1_000)));
    assert!(stores.mend(NAME).unwrap_err().is_loss_in(2));
    assert_eq!(faults(stores.upload(NAME, &segment(1))), [at("a", Conflict), at("b", Conflict)]);
    stores.upload(NAME, &bytes).unwrap();
    assert_eq!(stores.read(NAME, 0..8).unwrap(), bytes[0..8]);
}

#[test]
fn a_read_that_failed_while_its_store_was_down_makes_no_suspect() {
    let (a, b, _) = filled();
    let stores = over(&a, &b, PATIENT);
    for is_back in [false, true] {
        [&a, &b].into_iter().for_each(|it| it.set(Mode::DownFrom(0)));
        assert!(stores.read(NAME, 0..8).is_err());
        a.set(if is_back { Mode::Sound } else { Mode::DownFrom(0) });
        assert_eq!(stores.take_suspects(), []);
    }
}

#[test]
fn an_empty_store_is_filled_from_one_that_is_full() {
    let ((a, ..), empty) = (filled(), Arc::default());
    a.set(Mode::Full);
    let stores = over(&a, &empty, PATIENT);
    assert_eq!(stores.mend(NAME), Ok(1));
    stores.probe(NAME).unwrap();
}

/// A listing or a whole object would otherwise take until the long deadline, which here never comes.
#[test]
fn a_store_that_hangs_does_not_hold_up_the_filling_of_another() {
    let ((a, dead, _), empty) = (filled(), Arc::<Faulty>::default());
    dead.set(Mode::Hangs);
    let backends = [("a", a), ("b", dead), ("c", empty)].map(|(name, it)| Backend::new(name, it));
    let stores = stores(backends, Deadlines { read: BRIEF, bulk: 1_000 * PATIENT.bulk, ..PATIENT });
    assert_eq!(stores.lacking(SERIES, 0..1), [NAME]);
    assert_eq!(faults(stores.mend(NAME)), [at("b", Slow)]);
    assert_eq!(stores.lacking(SERIES, 0..1), []);
}
