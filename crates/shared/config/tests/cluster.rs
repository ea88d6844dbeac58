//! The cluster's files, and which certificates each port accepts.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::SystemTime;

use meridian_config::{
    Certificate, Cluster, Credentials, Error, Identity, Loss, NodePlan, PeerClock, Predecessor,
    Site, Trust,
};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use serde_json::{Value, json};
use service::Caller;
use tempfile::TempDir;

fn plans() -> Vec<NodePlan> {
    let plan = |name: &str| NodePlan {
        name: name.into(),
        site: name[..1].parse().unwrap_or(Site::Witness),
        api: format!("{name}.example.com:7400"),
        peer: format!("[fd00::{}]:7401", name.replace("witness", "c")),
    };
    ["a1", "a2", "a3", "b1", "b2", "b3", "witness"].map(plan).into()
}

fn create_in(directory: &TempDir, plans: Vec<NodePlan>) -> Result<Cluster, Error> {
    Cluster::create(&directory.path().join("prod/cluster.json"), 6.try_into().unwrap(), plans)
}

/// With a certificate for member 7.
fn create() -> (TempDir, Cluster) {
    let directory = TempDir::new().unwrap();
    let mut cluster = create_in(&directory, plans()).unwrap();
    cluster.issue_members([7.try_into().unwrap()]).unwrap();
    (directory, cluster)
}

fn member() -> Caller {
    Caller::Member(7.try_into().unwrap())
}

#[test]
fn a_restored_ledger_s_id_is_greater_than_both_the_backup_s_and_the_old_cluster_file_s() {
    let (directory, old) = create();
    let ahead = uuid::Uuid::from_u128(0xf << 124);
    for (name, of_backup, of_file) in [("one", ahead, old.id), ("two", old.id, ahead)] {
        let origin = Predecessor { ledger: of_backup, loss: Loss::Since(1_767_225_600) };
        let (file, old) = (
            directory.path().join(name).join("cluster.json"),
            Cluster { id: of_file, ..old.clone() },
        );
        Cluster::create_successor(
            &file,
            old.placement().unwrap(),
            plans(),
            origin,
            meridian_config::Origin::Restore,
            Some(&old),
            &Default::default(),
        )
        .unwrap();
        let new = Cluster::load(&file).unwrap();
        assert!(new.id > ahead);
        assert_eq!(new.predecessor, Some(origin));
    }
}

#[test]
fn a_key_that_would_be_ignored_is_refused_by_name_anywhere_in_the_cluster_file() {
    let (_directory, cluster) = create();
    let mut sound: Value = serde_json::from_slice(&fs::read(&cluster.file).unwrap()).unwrap();
    let bucket = json!({ "endpoint": "", "region": "", "bucket": "", "credentials": "key.json" });
    let stores = json!([{ "name": "north", "folder": "/old" }, { "name": "south", "s3": bucket }]);
    sound["history"] = json!({ "keep_local": "1 GB", "stores": stores });
    sound["predecessor"] = json!({ "ledger": uuid::Uuid::nil(), "loss": "unknown" });
    let load = |file: &Value| {
        fs::write(&cluster.file, file.to_string()).unwrap();
        Cluster::load(&cluster.file)
    };
    let loaded = load(&sound).unwrap();
    loaded.save().unwrap();
    assert_eq!(Cluster::load(&cluster.file).unwrap(), loaded);
    for (place, key) in [
        ("", "History"),
        ("/nodes/0", "Since"),
        ("/operator", "ca"),
        ("/members/7", "keys"),
        ("/predecessor", "Loss"),
        ("/history/stores/0", "Site"),
        ("/history/stores/1", "folder"),
        ("/history/stores/1/s3", "Prefix"),
    ] {
        let mut slip = sound.clone();
        slip.pointer_mut(place).unwrap()[key] = "a".into();
        let error = load(&slip).expect_err(key).to_string();
        assert!(error.contains(&format!("`{key}`")), "{error}");
    }
}

fn handshake(
    client: Arc<ClientConfig>,
    name: ServerName<'static>,
    server: Arc<ServerConfig>,
) -> Option<Identity> {
    handshake_of(client, name, server).map(|certificate| certificate.identity)
}

/// Returns the client's certificate as the server sees it, if both ends finish the handshake.
fn handshake_of(
    client: Arc<ClientConfig>,
    name: ServerName<'static>,
    server: Arc<ServerConfig>,
) -> Option<Certificate> {
    let mut from = Connection::from(ClientConnection::new(client, name).unwrap());
    let mut to = Connection::from(ServerConnection::new(server).unwrap());
    for _ in 0..3 {
        let mut bytes = Vec::new();
        while from.wants_write() {
            from.write_tls(&mut bytes).unwrap();
        }
        let mut bytes = &bytes[..];
        while !bytes.is_empty() {
            to.read_tls(&mut bytes).unwrap();
            to.process_new_packets().ok()?;
        }
        std::mem::swap(&mut from, &mut to);
    }
    Certificate::of_peer(&from)
}

#[test]
fn members_and_operators_get_into_the_api_port_and_nobody_else() {
    let ((_ours, cluster), (_theirs, other)) = (create(), create());
    let a1 = &cluster.nodes[0];
    let visit = |credentials: &Credentials| {
        let client = Cluster { operator: credentials.clone(), ..cluster.clone() }
            .api_client_tls(Caller::Operator);
        handshake(
            client.unwrap(),
            "a1.example.com".try_into().unwrap(),
            cluster.api_server_tls(a1).unwrap(),
        )
    };
    assert_eq!(visit(&cluster.operator), Some(Identity::Operator(Default::default())));
    assert_eq!(visit(cluster.credentials(member()).unwrap()).unwrap().caller(), Some(member()));
    assert_eq!(visit(&Credentials { cert: a1.cert.clone(), key: a1.key.clone() }), None);
    assert_eq!(visit(&other.operator), None);
}

#[test]
fn only_this_clusters_nodes_get_into_the_peer_port() {
    let ((_ours, cluster), (_theirs, other)) = (create(), create());
    let (a1, b1) = (&cluster.nodes[0], &cluster.nodes[3]);
    let dial = |from, name| {
        handshake(
            cluster.peer_client_tls(from).unwrap(),
            name,
            cluster.peer_server_tls(a1).unwrap(),
        )
    };
    assert_eq!(dial(b1, a1.server_name()), Some(Identity::Node("b1".into())));
    assert!(dial(b1, "fd00::a1".try_into().unwrap()).is_some());
    assert_eq!(dial(b1, cluster.nodes[1].server_name()), None, "a1 passed for a2");
    assert_eq!(dial(&other.nodes[3], a1.server_name()), None);

    let impostors = [Caller::Operator, member()].map(|caller| {
        let Credentials { cert, key } = cluster.credentials(caller).unwrap().clone();
        meridian_config::Node { cert, key, ..b1.clone() }
    });
    impostors.iter().for_each(|impostor| assert_eq!(dial(impostor, a1.server_name()), None));
}

#[test]
fn a_node_refuses_to_serve_with_a_certificate_that_is_not_its_own() {
    let ((_ours, cluster), (_theirs, other)) = (create(), create());
    let error = |node| cluster.api_server_tls(node).unwrap_err().to_string();
    assert!(error(&other.nodes[0]).contains("another cluster's"));
    let misnamed = meridian_config::Node { name: "a2".into(), ..cluster.nodes[0].clone() };
    assert!(error(&misnamed).contains("not issued to the node a2"));
}

#[test]
fn the_directory_can_be_moved_and_still_issues_certificates() {
    let (directory, before) = create();
    let placement = before.placement().unwrap();
    fs::rename(before.directory(), directory.path().join("moved")).unwrap();
    let mut cluster = Cluster::load(&directory.path().join("moved/cluster.json")).unwrap();
    assert_eq!((cluster.id, cluster.placement().unwrap()), (before.id, placement));

    let key_of_7 =
        |cluster: &Cluster| fs::read(&cluster.credentials(member()).unwrap().key).unwrap();
    let old_key = key_of_7(&cluster);
    cluster.issue_members([7, 8].map(|member| member.try_into().unwrap())).unwrap();
    assert_eq!(key_of_7(&cluster), old_key);
    assert_eq!(Cluster::load(&cluster.file).unwrap(), cluster);
}

#[test]
fn secrets_are_private_and_never_overwritten() {
    let (directory, cluster) = create();
    let member = &cluster.credentials(member()).unwrap().key;
    for secret in [
        &cluster.ca_key,
        &cluster.placement_key,
        &cluster.operator.key,
        &cluster.nodes[0].key,
        member,
    ] {
        assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o077, 0, "{secret:?}");
    }
    let placement = cluster.placement().unwrap();
    fs::remove_file(&cluster.file).unwrap();
    assert!(matches!(create_in(&directory, plans()), Err(Error::Exists(_))));
    assert_eq!(cluster.placement().unwrap(), placement);
}

#[test]
fn a_bad_layout_is_explained_before_anything_is_written() {
    let refused = |complaint: &str, spoil: fn(&mut Vec<NodePlan>)| {
        let (directory, mut plans) = (TempDir::new().unwrap(), plans());
        spoil(&mut plans);
        let error = create_in(&directory, plans).unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 0);
    };
    refused("site a needs at least 3", |plans| drop(plans.remove(0)));
    refused("exactly one witness", |plans| drop(plans.pop()));
    refused("two nodes are named a2", |plans| plans[0].name = "a2".into());
    refused("cannot name a node", |plans| plans[0].name = "../a1".into());
    refused("write HOST:PORT", |plans| plans[0].api = "10.0.0.1".into());
    refused("write HOST:PORT", |plans| plans[0].peer = "nowhere".into());
    refused("write HOST:PORT", |plans| plans[0].peer = "x:99999".into());
    refused("write HOST:PORT", |plans| plans[0].api = "fd00::1:7400".into());
    refused("used twice", |plans| plans[0].peer = plans[1].api.clone());
}

#[test]
fn a_clock_that_jumps_out_of_the_nodes_own_validity_closes_no_link_and_prevents_none() {
    static DAYS_AHEAD: AtomicI64 = AtomicI64::new(0);
    let wall_clock =
        || SystemTime::now() + time::Duration::days(DAYS_AHEAD.load(Ordering::Relaxed));
    let (_directory, cluster) = create();
    let (a1, a2) = (&cluster.nodes[0], &cluster.nodes[1]);
    let (mut dialler, mut host) =
        (cluster.peer_client_tls(a1).unwrap(), cluster.peer_server_tls(a2).unwrap());
    let clock = Arc::new(PeerClock::new(a1, wall_clock));
    for provider in [
        &mut Arc::make_mut(&mut dialler).time_provider,
        &mut Arc::make_mut(&mut host).time_provider,
    ] {
        assert!(format!("{provider:?}").starts_with("PeerClock"));
        *provider = clock.clone();
    }
    for (days, believed) in [(9_000, 0), (-2, 0), (3, 3), (9_000, 3)] {
        DAYS_AHEAD.store(days, Ordering::Relaxed);
        let (right, time) = (time::OffsetDateTime::now_utc(), clock.now());
        assert_eq!((time - right + time::Duration::HOUR).whole_days(), believed);
        let pause = std::time::Duration::from_millis(20);
        std::thread::sleep(pause);
        assert!(
            clock.now() >= time + pause,
            "a clock that stands still lets no certificate expire"
        );
        assert!(handshake(dialler.clone(), a2.server_name(), host.clone()).is_some());
    }
}

#[test]
fn a_node_takes_up_its_new_certificate_but_not_half_of_it_nor_anothers() {
    let (_directory, mut cluster) = create();
    let (a1, a2) = (cluster.nodes[0].clone(), cluster.nodes[1].clone());
    let (dialler, host) =
        (cluster.peer_client_tls(&a1).unwrap(), cluster.peer_server_tls(&a2).unwrap());
    let presented = || handshake_of(dialler.clone(), a2.server_name(), host.clone()).unwrap();
    let first = presented();
    cluster.issue(&[first.identity.clone()].into(), Some(30)).unwrap();
    let second = presented();
    assert!(second == Certificate::load(&a1.cert).unwrap() && second.serial != first.serial);

    for (from, to) in [(&a2.key, &a1.key), (&a2.cert, &a1.cert)] {
        fs::copy(from, to).unwrap();
        assert_eq!(presented(), second);
    }
    assert!(
        [first, second].iter().all(|certificate| cluster.issued().unwrap().contains(certificate))
    );
}

#[test]
fn a_nodes_certificate_lasts_a_year_and_a_members_five() {
    let (_directory, cluster) = create();
    let days = |cert| {
        (Certificate::load(cert).unwrap().expires - time::OffsetDateTime::now_utc()).whole_days()
            + 1
    };
    assert_eq!(days(&cluster.nodes[0].cert), 365);
    assert_eq!(days(&cluster.credentials(member()).unwrap().cert), 5 * 365);
}

#[test]
fn one_nodes_certificate_expires_well_before_the_others_also_after_a_rotation() {
    let (_directory, mut cluster) = create();
    for _ in 0..2 {
        let expiries = cluster.nodes.iter().map(|it| Certificate::load(&it.cert).unwrap().expires);
        let mut expiries = Vec::from_iter(expiries);
        expiries.sort();
        assert!((expiries[1] - expiries[0]).whole_days() >= 7, "the nodes all stop at once");
        let nodes = cluster.nodes.iter().map(|it| Identity::Node(it.name.clone())).collect();
        cluster.issue(&nodes, None).unwrap();
    }
}

/// The admin host that rotated the witness's certificate is lost, and no node can be asked.
#[test]
fn a_witness_for_a_recovery_is_not_revoked_by_rotations_that_its_admin_host_has_missed() {
    let (_directory, mut cluster) = create();
    let serial =
        |it: &Cluster| Certificate::load(&it.node("witness").unwrap().cert).unwrap().serial;
    let missed = serial(&cluster).predecessors();
    cluster.replace_witness_offline(plans().pop().unwrap(), 1).unwrap();
    assert!(!missed.covers(serial(&cluster)));
    let successor = meridian_config::new_ledger_id(Some(cluster.id));
    let generations = meridian_config::Generations::new(successor, []);
    assert!(generations.all_of(&Identity::Node("witness".into())).covers(serial(&cluster)));
}

/// Runs `openssl` in the cluster's directory.
fn openssl(cluster: &Cluster, words: &str) {
    let mut command = std::process::Command::new("openssl");
    let output = command.args(words.split(' ')).current_dir(cluster.directory()).output().unwrap();
    assert!(output.status.success(), "{words}: {output:?}");
}

/// Signs the request in `7.csr`, and then connects with member 7's files.
fn sign_and_connect(cluster: &mut Cluster) -> Result<(), String> {
    let request = cluster.directory().join("7.csr");
    cluster
        .sign_request(
            &Identity::Member(7.try_into().unwrap()),
            service::Roles::all(),
            &request,
            None,
        )
        .map_err(|it| it.to_string())?;
    let (node, client) = (&cluster.nodes[0], cluster.api_client_tls(member()));
    let (client, server) = (client.map_err(|it| it.to_string())?, cluster.api_server_tls(node));
    assert_eq!(
        handshake_of(client, node.server_name(), server.unwrap()).unwrap().identity.caller(),
        Some(member())
    );
    Ok(())
}

const NEW_REQUEST: &str = "req -new -nodes -subj /CN=bank -keyout members/7.key -out 7.csr -newkey";

#[test]
fn a_signing_request_gives_a_certificate_that_works_or_is_refused() {
    let (_directory, mut cluster) = create();
    let cases = [
        ("P-256", true),
        ("P-256 -sha384", true),
        ("P-256 -sha512", true),
        ("P-384", true),
        ("P-521", true),
        ("ed25519", true),
        ("rsa:2048", true),
        ("rsa:2048 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:digest", true),
        ("P-256 -addext subjectKeyIdentifier=hash -addext nsCertType=client", true),
        ("P-256 -newhdr", true),
        ("P-256 -text", true),
        ("P-256 -outform DER", true),
        ("P-256 -sha1", false),
        ("P-256 -pkeyopt ec_param_enc:explicit", false),
        ("ec -pkeyopt ec_paramgen_curve:secp256k1", false),
        ("ed448", false),
        ("rsa:1024", false),
        ("rsa-pss", false),
    ];
    for (kind, works) in cases {
        openssl(
            &cluster,
            &format!("{NEW_REQUEST} {}", kind.replace("P-", "ec -pkeyopt ec_paramgen_curve:P-")),
        );
        match sign_and_connect(&mut cluster) {
            Ok(()) => assert!(works, "{kind}"),
            Err(why) => {
                assert!(!works && why.contains("not supported: its key is"), "{kind}: {why}")
            }
        }
    }
}

#[test]
fn keys_and_requests_work_as_people_save_them_or_the_error_names_the_cause() {
    let (_directory, mut cluster) = create();
    let [request, key] = ["7.csr", "members/7.key"].map(|it| cluster.directory().join(it));
    openssl(&cluster, "ecparam -name prime256v1 -genkey -out bank.key");
    openssl(&cluster, "req -new -subj /CN=bank -key bank.key -out 7.csr");
    let texts =
        [&request, &cluster.directory().join("bank.key")].map(|it| fs::read_to_string(it).unwrap());
    let savers: [fn(&str) -> Vec<u8>; 3] = [
        |text| text.into(),
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into(),
        |text| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
    ];
    for save in savers {
        fs::write(&request, save(&texts[0])).and(fs::write(&key, save(&texts[1]))).unwrap();
        sign_and_connect(&mut cluster).unwrap();
    }
    for (how, cause) in [
        ("-aes256 -passout pass:secret", "passphrase"),
        ("-aes256 -passout pass:secret -traditional", "passphrase"),
        ("-outform DER", "PEM"),
    ] {
        openssl(&cluster, &format!("pkey -in bank.key -out members/7.key {how}"));
        assert!(sign_and_connect(&mut cluster).unwrap_err().contains(cause), "{how}");
    }
    for (text, cause) in [(&texts[0].repeat(2)[..], "2 requests"), (&texts[0][..99], "not a whole")]
    {
        fs::write(&request, text).unwrap();
        assert!(sign_and_connect(&mut cluster).unwrap_err().contains(cause), "{cause}");
    }
}

#[test]
fn one_certificate_still_expires_first_after_that_nodes_replacement() {
    let (_directory, mut cluster) = create();
    let nodes = cluster.nodes.iter().map(|it| Identity::Node(it.name.clone())).collect();
    cluster.issue(&nodes, Some(100)).unwrap();
    cluster.issue(&[Identity::Node("b3".into())].into(), None).unwrap();
    let expiries = cluster.nodes.iter().map(|it| Certificate::load(&it.cert).unwrap().expires);
    let mut expiries = Vec::from_iter(expiries);
    expiries.sort();
    assert!((expiries[1] - expiries[0]).whole_days() >= 7, "the other nodes all stop at once");
}

#[test]
fn the_rotation_that_the_first_warning_asks_for_renews_the_certificate() {
    let (_directory, mut cluster) = create();
    let nodes = cluster.nodes.iter().map(|it| Identity::Node(it.name.clone())).collect();
    cluster.issue(&nodes, Some(69)).unwrap();
    cluster.issue(&[Identity::Node("b3".into())].into(), None).unwrap();
    let expiry = |name| Certificate::load(&cluster.node(name).unwrap().cert).unwrap().expires;
    assert!((expiry("b3") - expiry("a1")).whole_days() > 200);
}

#[test]
fn the_keys_of_an_abandoned_restore_are_still_refused_after_a_recovery() {
    let (_directory, cluster) = create();
    let after_ms = |ms: u128| uuid::Uuid::from_u128(cluster.id.as_u128() + (ms << 80));
    let mut restored = Cluster { id: after_ms(1_000), ..cluster.clone() };
    restored.issue(&[Identity::Node("a3".into())].into(), None).unwrap();
    let key = Certificate::load(&restored.node("a3").unwrap().cert).unwrap();
    let recoveries: std::collections::BTreeMap<_, _> =
        [(cluster.id, after_ms(2_000)), (after_ms(2_000), after_ms(3_000))].into();
    let policy = meridian_config::Policy::default();
    for ledger in [0, 2_000, 3_000].map(after_ms) {
        assert!(policy.is_of_abandoned_ledger(&key, ledger, &recoveries), "it is a peer's again");
        Cluster { id: ledger, ..cluster.clone() }
            .issue(&[Identity::Node("a2".into())].into(), None)
            .unwrap();
        let real = Certificate::load(&cluster.node("a2").unwrap().cert).unwrap();
        assert!(!policy.is_of_abandoned_ledger(&real, after_ms(3_000), &recoveries));
    }
}

fn restored(old: &Cluster, to: &std::path::Path, policy: &meridian_config::Policy) -> Cluster {
    // Each ledger's ID must be of a later millisecond than the last.
    std::thread::sleep(std::time::Duration::from_millis(2));
    let (file, placement) = (to.join("cluster.json"), old.placement().unwrap());
    let (backed_up, origin) =
        (Predecessor { ledger: old.id, loss: Loss::Unknown }, meridian_config::Origin::Restore);
    Cluster::create_successor(&file, placement, plans(), backed_up, origin, Some(old), policy)
        .unwrap()
}

#[test]
fn a_restore_keeps_the_memory_for_filters() {
    let (directory, mut old) = create();
    (old.filter_memory_mib, old.witness_space_mib) = (Some(9_000), Some(70));
    let new = restored(&old, &directory.path().join("new"), &Default::default());
    assert_eq!(Cluster::load(&new.file).unwrap().filter_memory_mib, Some(9_000));
    assert_eq!(Cluster::load(&new.file).unwrap().witness_bytes(), 70 << 20);
}

#[test]
fn a_later_restore_still_refuses_the_revoked_key_of_an_abandoned_one() {
    let ((directory, old), bank) = (create(), Identity::Member(7.try_into().unwrap()));
    let restore = |name, policy: &_| restored(&old, &directory.path().join(name), policy);
    let mut policy = meridian_config::Policy::default();
    let mut abandoned = restore("abandoned", &policy);
    abandoned.issue(&[bank.clone()].into(), None).unwrap();
    let key = Certificate::load(&abandoned.files_of(&bank).unwrap().cert).unwrap();
    let stamp = meridian_config::Stamp { at_ms: 0, by: Default::default() };
    policy.revoked.insert(old.generations([]).unwrap().all_of(&bank), stamp);
    let new = restore("new", &policy);
    let is_refused = policy.is_revoked(key.serial)
        || policy.is_of_abandoned_ledger(&key, new.id, &new.recoveries);
    assert!(is_refused, "the second restore has made that key valid again");
}

enum PassedOver {
    ByRestore,
    ByRecovery,
}

/// A member gets a key from a ledger that a restore or a recovery then passes over. It is revoked by name so long
/// after that ledger was made, by the clocks, and only the earlier ledger's generations are known there.
fn is_refused_after(passed_over: PassedOver, revoked_after_ms: i64) -> bool {
    let ((directory, old), bank) = (create(), Identity::Member(7.try_into().unwrap()));
    let mut policy = meridian_config::Policy::default();
    // A ledger of the next two milliseconds does not look later.
    std::thread::sleep(std::time::Duration::from_millis(3));
    let mut between = restored(&old, &directory.path().join("between"), &policy);
    between.issue(&[bank.clone()].into(), None).unwrap();
    let key = Certificate::load(&between.files_of(&bank).unwrap().cert).unwrap();
    let at_ms = ((between.id.as_u128() >> 80) as u64).saturating_add_signed(revoked_after_ms);
    let stamp = meridian_config::Stamp { at_ms, by: Default::default() };
    policy.revoked.insert(old.generations([]).unwrap().all_of(&bank), stamp);
    let new = restored(&old, &directory.path().join("new"), &policy);
    if let PassedOver::ByRestore = passed_over {
        policy
            .revoked
            .extend(new.recorded_revocations().unwrap().into_iter().map(|it| (it, stamp)));
    }
    assert!(!policy.is_revoked(key.serial));
    policy.has_missed_by_name(&key, new.id, &new.recoveries)
}

#[test]
fn a_restore_from_an_old_file_keeps_the_keys_of_a_ledger_that_served_in_between() {
    use PassedOver::{ByRecovery, ByRestore};
    assert!(!is_refused_after(ByRestore, -1_000), "a key that was never revoked is refused");
    assert!(is_refused_after(ByRestore, 1_000), "a revoked key is valid again");
    assert!(is_refused_after(ByRecovery, -1_000), "a recovery has gone by the clocks");
}

#[test]
fn a_revocation_that_a_restore_repeats_keeps_its_time_unless_its_record_has_none() {
    let ((_directory, cluster), mut policy) = (create(), meridian_config::Policy::default());
    let range = |it: u64| {
        cluster.generations([]).unwrap().all_of(&Identity::Member(it.try_into().unwrap()))
    };
    let ranges = [7, 8].map(range);
    cluster.record_revocations(ranges).unwrap();
    std::fs::write(cluster.issued_file(ranges[1]).with_extension("revoked"), "").unwrap();
    let restored = meridian_config::Stamp { at_ms: u64::MAX, by: Default::default() };
    cluster.repeat_revocations(&mut policy, restored).unwrap();
    let [dated, undated] = ranges.map(|it| policy.revoked[&it].at_ms);
    assert!((1..restored.at_ms).contains(&dated));
    assert_eq!(undated, restored.at_ms);
}

/// The backup is of a ledger that passed over the abandoned one, and the file is from before both.
#[test]
fn a_restore_with_an_old_file_and_a_new_backup_refuses_the_revoked_key_of_an_abandoned_one() {
    let ((directory, old), bank) = (create(), Identity::Member(7.try_into().unwrap()));
    let mut policy = meridian_config::Policy::default();
    std::thread::sleep(std::time::Duration::from_millis(3));
    let mut abandoned = restored(&old, &directory.path().join("abandoned"), &policy);
    abandoned.issue(&[bank.clone()].into(), None).unwrap();
    let key = Certificate::load(&abandoned.files_of(&bank).unwrap().cert).unwrap();
    let stamp = meridian_config::Stamp { at_ms: u64::MAX, by: Default::default() };
    policy.revoked.insert(old.generations([]).unwrap().all_of(&bank), stamp);
    let served = restored(&old, &directory.path().join("served"), &policy);
    assert!(policy.has_missed_by_name(&key, served.id, &served.recoveries));

    let (file, placement) = (directory.path().join("new/cluster.json"), old.placement().unwrap());
    let (backed_up, origin) =
        (Predecessor { ledger: served.id, loss: Loss::Unknown }, meridian_config::Origin::Restore);
    let new = Cluster::create_successor(
        &file,
        placement,
        plans(),
        backed_up,
        origin,
        Some(&old.with_recoveries(&served.recoveries)),
        &policy,
    )
    .unwrap();
    let is_refused = policy.has_missed_by_name(&key, new.id, &new.recoveries);
    assert!(is_refused, "the old file has made that key valid again");
}

mod known_issues {
    use super::*;

    /// The abandoned restore was made a minute before the revocation, on a host whose clock was an hour ahead.
    #[test]
    #[should_panic(expected = "the second restore has made that key valid again")]
    fn a_later_restore_refuses_the_revoked_key_of_an_abandoned_one_whatever_the_clocks_said() {
        let is_refused = is_refused_after(PassedOver::ByRestore, 60_000 - 3_600_000);
        assert!(is_refused, "the second restore has made that key valid again");
    }

    /// The revocation is made at another admin host.
    #[test]
    #[should_panic(expected = "that witness's key still works")]
    fn a_revocation_by_name_covers_the_witness_of_an_abandoned_recovery() {
        let (_directory, mut cluster) = create();
        let range = cluster.generations([]).unwrap().all_of(&Identity::Node("witness".into()));
        cluster.replace_witness_offline(plans().pop().unwrap(), 1).unwrap();
        let serial = Certificate::load(&cluster.node("witness").unwrap().cert).unwrap().serial;
        assert!(range.covers(serial), "that witness's key still works");
    }
}

#[test]
fn running_programs_follow_ca_pem_unless_it_is_damaged_earlier_or_another_clusters() {
    let ((_directory, mut cluster), (_other_directory, other)) = (create(), create());
    let (a1, first) = (cluster.node("a1").unwrap().clone(), fs::read(&cluster.ca).unwrap());
    let (client, server) =
        (cluster.api_client_tls(member()).unwrap(), cluster.api_server_tls(&a1).unwrap());
    let root_seen =
        || handshake_of(client.clone(), a1.server_name(), server.clone()).map(|it| it.root);

    let root = cluster.add_root().unwrap();
    cluster.issue(&[Identity::Member(7.try_into().unwrap())].into(), None).unwrap();
    assert!(root_seen().unwrap().is_first());
    cluster.switch_root().unwrap();
    let holders = [Identity::Member(7.try_into().unwrap()), Identity::Node("a1".into())];
    cluster.issue(&holders.into(), None).unwrap();
    let (both, trust) = (fs::read(&cluster.ca).unwrap(), Trust::load(&cluster.ca).unwrap());
    cluster.retire_roots().unwrap();
    assert_eq!(trust.roots().names(), [root]);
    assert_eq!(root_seen(), Some(root));
    assert_eq!(fs::read(cluster.ca.with_extension("retired.pem")).unwrap(), first);
    assert!(cluster.key_of_root(Default::default()).exists());

    let (last, foreign) = (fs::read(&cluster.ca).unwrap(), fs::read(&other.ca).unwrap());
    for wrong in [&last[..300], b"", &first, &both, &foreign, &[&last[..], &foreign].concat()] {
        fs::write(&cluster.ca, wrong).unwrap();
        assert_eq!(trust.roots().names(), [root]);
        assert_eq!(root_seen(), Some(root));
    }
}

#[test]
fn a_root_whose_key_is_lost_can_be_replaced() {
    let (_directory, mut cluster) = create();
    fs::remove_dir_all(cluster.ca_key.parent().unwrap()).unwrap();
    let root = cluster.add_root().unwrap();
    cluster.switch_root().unwrap();
    cluster.issue_members([8.try_into().unwrap()]).unwrap();
    let files = cluster.credentials(Caller::Member(8.try_into().unwrap())).unwrap();
    assert_eq!(Certificate::load(&files.cert).unwrap().root, root);
}
