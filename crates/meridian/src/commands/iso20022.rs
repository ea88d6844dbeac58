//! `meridian iso20022`

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::builder::{FalseyValueParser, PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use config::{Certificate, Site, Size};
use iso20022::{Currency, GatewayOptions, HubTls, RelayOptions};
use ledger::{AccountId, HoldSeconds, MemberId, OperatorName};
use service::Caller;
use wire::text;

use crate::arguments::ClusterArgs;
use crate::report::Report;

const EXAMPLE: &str = "\
docs/iso20022.md explains these.

Example:
  meridian iso20022 gateway --cluster bank.json --directory banks.csv --currency EUR --decimals 2 \\
    --relay relay-a1 --relay relay-a2 --relay relay-b1 --relay relay-b2 --reject-account 1 \\
    --hub-ca hubs.pem --cert gateway.pem --key gateway.key
  meridian iso20022 relay --cluster cluster.json --as relay --dir /var/lib/meridian-relay \\
    --listen 0.0.0.0:7501 --host relay-a1 --site a --peer relay-a2 --peer relay-b1 --peer relay-b2
  meridian lab up --dir lab --sample 1000 --iso20022 && meridian iso20022 bench --dir lab";

/// Run a bank's ISO 20022 gateway, or the house's relay for its messages
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
pub struct Args {
    #[command(subcommand)]
    program: Program,
    // As a node's option of this name, and off for the same reason.
    /// Log one JSON object per line, for a log collector
    #[arg(long, global = true, env = "MERIDIAN_LOG_JSON", value_parser = FalseyValueParser::new())]
    log_json: bool,
}

#[derive(clap::Subcommand)]
enum Program {
    /// Take a bank's ISO 20022 messages over HTTP, and serve its inbox and its statements
    #[command(after_help = EXAMPLE)]
    Gateway(Gateway),
    /// Keep members' messages for their recipients
    #[command(after_help = EXAMPLE)]
    Relay(Relay),
    /// Pay between two members of a lab through their gateways, and check every answer against the ledger
    #[command(after_help = EXAMPLE)]
    Bench(Bench),
}

#[derive(clap::Args)]
struct Gateway {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Whose gateway it is [default: the member for which `meridian connect` wrote the cluster file]
    #[arg(long, value_name = "N", value_parser = text::member)]
    member: Option<MemberId>,
    /// The house's list of banks, whose header is member,agent,iban,account
    #[arg(long, value_name = "FILE.csv")]
    directory: PathBuf,
    /// The ledger's currency, such as EUR
    #[arg(long, value_name = "CODE")]
    currency: String,
    /// How many decimal places its minor unit has
    #[arg(long, value_name = "N")]
    decimals: u8,
    /// A relay. Name each one of both sites, the nearest first [default port: 7501]
    #[arg(long = "relay", value_name = "HOST[:PORT]", required = true)]
    relays: Vec<String>,
    /// The house's closed account, at which a payment to an unknown payee is declined
    #[arg(long, value_name = "ACCOUNT", value_parser = text::account)]
    reject_account: AccountId,
    /// How long a payee has to accept a payment
    #[arg(long, value_name = "N", default_value = "20", value_parser = text::hold_seconds)]
    timeout_seconds: HoldSeconds,
    /// The site whose nodes are tried first
    #[arg(long, value_parser = PossibleValuesParser::new(["a", "b"]).try_map(|name| name.parse::<Site>()))]
    site: Option<Site>,
    /// Where the bank's hubs connect
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7500")]
    listen: SocketAddr,
    /// Serve with mutual TLS, to whoever has a certificate from this authority of the bank's own
    #[arg(long, value_name = "FILE", requires_all = ["cert", "key"])]
    hub_ca: Option<PathBuf>,
    /// The certificate that the gateway shows to hubs
    #[arg(long, value_name = "FILE", requires = "hub_ca")]
    cert: Option<PathBuf>,
    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "hub_ca")]
    key: Option<PathBuf>,
    // This spares a lab, or a hub with a machine to itself, the certificates. It is off because it admits
    // every local program. See journal/decisions/2062-a-gateway-demands-certificates.md.
    /// Without --hub-ca, serve plain HTTP on loopback. Every user of this machine can then pay in your name
    #[arg(long, env = "MERIDIAN_TRUST_LOCAL_USERS", value_parser = FalseyValueParser::new())]
    trust_local_users: bool,
}

#[derive(clap::Args)]
struct Relay {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// Where the messages are kept
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The HOST for which `meridian certs issue --relay` made its certificate [default: the IP of --listen]
    #[arg(long)]
    host: Option<String>,
    /// The site in which it stands. While that serves alone, gateways rely on its relays
    #[arg(long, conflicts_with = "backup", value_parser = PossibleValuesParser::new(["a", "b"]).try_map(|name| name.parse::<Site>()))]
    site: Option<Site>,
    /// Another relay, from which it copies the messages that it has missed. Name each [default port: 7501]
    #[arg(long = "peer", value_name = "HOST[:PORT]")]
    peers: Vec<String>,
    /// Be the backup, far from both sites: take messages only from --peer, and no change to one
    #[arg(long, requires = "peers")]
    backup: bool,
    /// An operator who may read every message, with its names and IBANs. Each read is logged
    #[arg(long = "reader", value_name = "OPERATOR")]
    readers: Vec<OperatorName>,
    /// How long a message is kept
    #[arg(long, value_name = "N", default_value_t = 90, value_parser = value_parser!(u16).range(1..))]
    keep_days: u16,
    /// How much of each member's messages it keeps, before it refuses more
    #[arg(long, value_name = "SIZE", default_value = "100GB")]
    quota: Size,
}

#[derive(clap::Args)]
struct Bench {
    /// The directory of a lab that was started with --iso20022
    #[arg(long)]
    dir: PathBuf,
    /// Payments a second
    #[arg(long, value_name = "N", default_value_t = 2_000, value_parser = value_parser!(u32).range(1..=100_000))]
    rate: u32,
    /// How long new payments begin
    #[arg(long, value_name = "N", default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    seconds: u16,
    // This checks every kind of message. It is off because the rate of one gateway is then not measured.
    // Use it while you inject faults. See journal/decisions/1340-iso-20022-beside-the-ledger.md.
    /// Pay both ways through all gateways, and also reject, ignore, repeat, return and recall payments
    #[arg(long)]
    mixed: bool,
    // This shows what the gateways add to a payment's time. It is off because it tests no gateway. See the
    // same entry.
    /// Make the same holds and posts without gateways, for comparison
    #[arg(long, conflicts_with = "mixed")]
    direct: bool,
}

pub fn run(Args { program, log_json }: Args) -> Result<Report> {
    let ended = match program {
        Program::Bench(args) => return bench(args),
        Program::Gateway(args) => {
            let (options, _log) = (gateway(args)?, telemetry::log_to_stderr(log_json));
            iso20022::run_gateway(options)
        }
        Program::Relay(args) => {
            let (options, _log) = (relay(args)?, telemetry::log_to_stderr(log_json));
            iso20022::run_relay(options)
        }
    };
    ended.map(|never| match never {})
}

fn gateway(args: Gateway) -> Result<GatewayOptions> {
    let Gateway { directory, relays, reject_account, site, listen, .. } = args;
    let cluster = args.cluster.load()?;
    let of_file = || {
        let own = Certificate::load(&cluster.credentials(Caller::Operator).ok()?.cert).ok()?;
        own.identity.caller()?.member()
    };
    let member = args
        .member
        .or_else(of_file)
        .context("this is not a member's cluster file, so give --member")?;
    let hub_tls = args.hub_ca.zip(args.cert.zip(args.key)).map(|(hub_ca, (cert, key))| HubTls {
        hub_ca,
        cert,
        key,
    });
    let (currency, timeout) = (Currency::new(&args.currency, args.decimals)?, args.timeout_seconds);
    Ok(GatewayOptions {
        cluster,
        member,
        site,
        directory,
        currency,
        relays,
        reject_account,
        timeout,
        listen,
        hub_tls,
        trusts_local_users: args.trust_local_users,
    })
}

fn relay(
    Relay { cluster, dir, listen, host, site, peers, backup, readers, keep_days, quota }: Relay,
) -> Result<RelayOptions> {
    let (cluster, host) = (cluster.load()?, host.unwrap_or_else(|| listen.ip().to_string()));
    let cert = cluster.files_of_relay(&host)?.cert;
    ensure!(
        cert.exists(),
        "there is no {}; make it with `meridian certs issue --relay HOST`, and give that HOST as --host",
        cert.display()
    );
    Ok(RelayOptions {
        cluster,
        site,
        host,
        listen,
        directory: dir,
        keep_days,
        quota: quota.0,
        peers,
        is_backup: backup,
        readers,
    })
}

#[cfg(not(feature = "lab"))]
fn bench(_: Bench) -> Result<Report> {
    crate::labs::hand_over()
}

#[cfg(feature = "lab")]
fn bench(Bench { dir, rate, seconds, mixed, direct }: Bench) -> Result<Report> {
    let (lab, progress) =
        (lab::Lab::open(&dir, &crate::labs::program()?)?, crate::progress::Progress::start());
    let way = match (mixed, direct) {
        (true, _) => hubs::Way::Mixed,
        (_, true) => hubs::Way::Direct,
        _ => hubs::Way::OneGateway,
    };
    let plan = hubs::Plan { way, rate, length: std::time::Duration::from_secs(seconds.into()) };
    let result = hubs::run(&lab, plan, &|line| progress.show(line))?;
    Ok(Report::new(&result, result.to_string()).answer(result.violations == 0))
}
