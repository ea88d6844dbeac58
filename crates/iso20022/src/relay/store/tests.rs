use std::fs;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;

use futures_util::future::join_all;

use super::*;

fn member(number: u64) -> MemberId {
    number.try_into().unwrap()
}

async fn put_within(
    store: &Store,
    quota: u64,
    sender: u64,
    key: &str,
    body: &str,
    stored_at: i64,
) -> Put {
    let envelope = Envelope {
        sender: member(sender),
        key: key.into(),
        to: member(8),
        stored_at,
        digest: None,
    };
    store.put(envelope, body.to_owned().into(), Source::Sender { quota }).await.unwrap()
}

async fn put(store: &Store, sender: u64, key: &str, body: &str, stored_at: i64) -> Put {
    put_within(store, u64::MAX, sender, key, body, stored_at).await
}

async fn get(store: &Store, key: &str) -> Lookup {
    store.get(member(7), key.into()).await.unwrap()
}

fn found(body: &str) -> Lookup {
    Lookup::Found(member(8), body.to_owned().into())
}

async fn scrub(store: &Store) {
    let mut place = Some(Position(0));
    while let Some(after) = place {
        place = store.scrub(after).await.unwrap();
    }
}

fn place_of(text: &str, file: &Path) -> Option<usize> {
    fs::read(file).unwrap().windows(text.len()).position(|it| it == text.as_bytes())
}

/// Opens a copy of the store, in which these bytes stand at the place that `find` gives.
async fn damaged_copy(
    store: &Store,
    find: impl Fn(&Path) -> usize,
    bytes: &[u8],
) -> (Arc<Store>, tempfile::TempDir) {
    store.expire(0).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("messages.sqlite");
    fs::copy(&store.database().file, &file).unwrap();
    fs::File::options()
        .write(true)
        .open(&file)
        .unwrap()
        .write_all_at(bytes, find(&file) as u64)
        .unwrap();
    (Store::open(directory.path()).unwrap(), directory)
}

/// testing/frozen/README.md describes the archives.
#[tokio::test]
async fn the_messages_of_every_frozen_release_are_served_whole() {
    let frozen = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/frozen");
    let releases = fs::read_dir(frozen).unwrap().map(|it| it.unwrap().path());
    let archives: Vec<_> =
        releases.map(|it| it.join("relay.tar.xz")).filter(|it| it.exists()).collect();
    assert!(!archives.is_empty());
    for archive in archives {
        let directory = tempfile::tempdir().unwrap();
        let mut tar = std::process::Command::new("tar");
        assert!(tar.arg("-xf").arg(archive).current_dir(&directory).status().unwrap().success());
        let messages = fs::read(directory.path().join("messages.json")).unwrap();
        let messages: BTreeMap<String, String> = serde_json::from_slice(&messages).unwrap();
        let store = Store::open(&directory.path().join("iso20022/relay-a")).unwrap();
        assert_eq!(put(&store, 7, "new", "text", 1).await, Put::Stored);
        scrub(&store).await;
        assert!(!messages.is_empty() && store.is_sound() && store.losses() == 0);
        for (key, body) in messages {
            assert_eq!(
                store.get(member(1), key).await.unwrap(),
                Lookup::Found(member(2), body.into())
            );
        }
    }
}

#[tokio::test]
async fn a_senders_first_write_wins_and_its_quota_is_freed_by_expiry() {
    let (directory, quota) = (tempfile::tempdir().unwrap(), 3 * u64::from(OVERHEAD_BYTES));
    let store = Store::open(directory.path()).unwrap();
    for (sender, key, body, stored_at, expected) in [
        (7, "a", "first", 1, Put::Stored),
        (7, "a", "second", 1, Put::Conflict),
        (9, "a", "another's", 1, Put::Stored),
        (7, "b", "", 2, Put::Stored),
        (7, "c", "", 2, Put::OverQuota),
        (7, "a", "first", 2, Put::Repeated),
    ] {
        assert_eq!(
            put_within(&store, quota, sender, key, body, stored_at).await,
            expected,
            "{key} {body}"
        );
    }
    let store = Store::open(directory.path()).unwrap();
    assert_eq!(get(&store, "a").await, found("first"));
    store.expire(2).await.unwrap();
    assert_eq!((get(&store, "a").await, get(&store, "b").await), (Lookup::Missing, found("")));
    assert_eq!(put_within(&store, quota, 7, "c", "", 2).await, Put::Stored);
}

async fn recalls(store: &Store, to: u64, after: Position) -> (Vec<String>, Position) {
    let listing = store.list(Some(member(to)), after, 100).await.unwrap();
    (Vec::from_iter(listing.messages.into_iter().map(|it| it.key)), listing.next)
}

#[tokio::test]
async fn a_position_from_a_lost_disk_skips_no_recall() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [lost, new] = directories.each_ref().map(|it| Store::open(it.path()).unwrap());
    for sender in 1..=20 {
        put(&lost, sender, "recall.old", "", 1).await;
    }
    let (_, position) = recalls(&lost, 8, Position(0)).await;
    assert_eq!(recalls(&lost, 8, position).await, (Vec::new(), position));
    put(&new, 7, "payment", "", 1).await;
    put(&new, 7, "recall.new", "", 1).await;
    assert_eq!(recalls(&new, 8, position).await.0, ["recall.new"]);
    assert_eq!(recalls(&new, 7, position).await, (Vec::new(), Position(0)));
}

#[tokio::test]
async fn a_recall_that_is_sent_again_is_listed_again_and_no_other_is() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    for key in ["recall.1", "recall.2"] {
        put(&store, 7, key, "", 1).await;
    }
    let (_, position) = recalls(&store, 8, Position(0)).await;
    assert_eq!(put(&store, 7, "recall.2", "", 1).await, Put::Repeated);
    assert_eq!(recalls(&store, 8, position).await.0, ["recall.2"]);
    store.expire(2).await.unwrap();
    assert_eq!(store.usage().await.unwrap(), [(member(7), 0)].into());
}

#[tokio::test]
async fn no_other_user_can_read_the_files_and_an_erased_text_is_in_none() {
    let directory = tempfile::tempdir().unwrap();
    let left_by_release_9 = directory.path().join("messages.sqlite");
    fs::File::create(left_by_release_9)
        .unwrap()
        .set_permissions(PermissionsExt::from_mode(0o644))
        .unwrap();
    let store = Store::open(directory.path()).unwrap();
    put(&store, 7, "key", "A private name", 1).await;
    let files = || fs::read_dir(&directory).unwrap().map(|it| it.unwrap().path());
    assert!(files().any(|it| place_of("A private name", &it).is_some()));
    assert!(files().all(|it| it.metadata().unwrap().permissions().mode() & 0o077 == 0));
    store.expire(2).await.unwrap();
    assert!(files().all(|it| place_of("A private name", &it).is_none()));
}

#[tokio::test]
async fn a_flipped_bit_is_never_served_and_makes_the_relay_copy_again() {
    let directory = tempfile::tempdir().unwrap();
    let whole = Store::open(directory.path()).unwrap();
    put(&whole, 7, "return.1", "DE02", 1).await;
    whole.set_copied_through("peer".into(), Position(5), 0).await.unwrap();
    whole.note_complete(0).await.unwrap();
    for is_found_by_scrub in [false, true] {
        let (store, _directory) =
            damaged_copy(&whole, |file| place_of("DE02", file).unwrap(), b"DE03").await;
        match is_found_by_scrub {
            true => scrub(&store).await,
            false => assert_eq!(get(&store, "return.1").await, Lookup::Damaged),
        }
        store.set_copied_through("peer".into(), Position(6), 0).await.unwrap();
        assert_eq!(store.copied_through("peer".into()).await.unwrap(), Position(0));
        assert_eq!(get(&store, "return.1").await, Lookup::Missing);

        // Once the message is back, the relay need not wait for peers that are down. After an unknown loss it must.
        assert!(!store.is_complete().await.unwrap());
        put(&store, 7, "return.1", "DE02", 1).await;
        assert!(store.is_complete().await.unwrap());
        store.note_loss().await.unwrap();
        assert!(!store.is_complete().await.unwrap());
    }
}

#[tokio::test]
async fn a_bad_page_costs_only_its_own_messages() {
    const PAGE: usize = 4_096;
    let directory = tempfile::tempdir().unwrap();
    let whole = Store::open(directory.path()).unwrap();
    let keys = Vec::from_iter((0..600).map(|number| format!("m{number}")));
    let bodies = Vec::from_iter(keys.iter().map(|key| format!("{:.<1400}", format!("<{key}>"))));
    join_all(keys.iter().zip(&bodies).map(|(key, body)| put(&whole, 7, key, body, 1))).await;
    let page_of_tenth = |file: &Path| place_of("<m10>", file).unwrap() / PAGE * PAGE;
    let (store, directory) = damaged_copy(&whole, page_of_tenth, &[0; PAGE]).await;
    assert_eq!(store.list(None, Position(0), 1_000).await.unwrap().messages.len(), 598);
    let _ = store.scrub(Position(0)).await;
    assert!(store.is_damaged());

    store.mend(0).await.unwrap();
    scrub(&store).await;
    store.delete_earlier_files().unwrap();
    assert!(
        store.is_sound()
            && store.losses() > 0
            && !directory.path().join("messages.sqlite").exists()
    );
    let store = Store::open(directory.path()).unwrap();
    let mut kept = 0;
    for (key, body) in keys.iter().zip(&bodies) {
        kept += usize::from(get(&store, key).await == found(body));
    }
    assert_eq!(kept, 598);

    // Without its first page nothing can be read, and the relay starts empty.
    let (store, _directory) = damaged_copy(&whole, |_| 0, &[0xff; PAGE]).await;
    store.mend(0).await.unwrap();
    assert_eq!(put(&store, 7, "m0", "", 1).await, Put::Stored);
}

#[tokio::test]
async fn a_relay_stops_at_its_reserve_and_erased_messages_make_room() {
    let (directory, body) = (tempfile::tempdir().unwrap(), "x".repeat(50_000));
    let mut store = Store::open(directory.path()).unwrap();
    put(&store, 7, "old", &body, 1).await;
    store.expire(0).await.unwrap();
    Arc::get_mut(&mut store).unwrap().spare_bytes = |_| Ok(0);
    assert_eq!(
        (put(&store, 7, "new", "", 2).await, store.takes_messages().await),
        (Put::Full, false)
    );
    assert_eq!(put(&store, 7, "old", &body, 2).await, Put::Repeated);
    store.expire(2).await.unwrap();
    assert_eq!(
        (store.takes_messages().await, put(&store, 7, "new", "", 2).await),
        (true, Put::Stored)
    );
}

#[tokio::test]
async fn a_return_that_has_no_stored_digest_is_never_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let store = Store::open(directory.path()).unwrap();
    for key in ["return.old", "return.new"] {
        put(&store, 7, key, "first", 1).await;
    }
    let as_in_release_9 = "UPDATE messages SET digest = NULL WHERE key = 'return.old'";
    store.write(move |database| database.execute(as_in_release_9, [])).await.unwrap();
    for (key, expected) in [("return.old", "first"), ("return.new", "second")] {
        let envelope = Envelope {
            sender: member(7),
            key: key.into(),
            to: member(8),
            stored_at: 1,
            digest: None,
        };
        store.put(envelope, "second".into(), Source::Correction).await.unwrap();
        assert_eq!(get(&store, key).await, found(expected));
    }
}
