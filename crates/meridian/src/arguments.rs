//! Arguments that several commands share.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use client::{Client, Options};
use config::{Certificate, Cluster, Site};
use ledger::{MemberId, TimeSpan, Timestamp, TransferId};
use service::{Caller, Role};
use wire::text;

#[derive(clap::Args)]
pub struct ClusterArgs {
    /// The cluster file: a lab's lab.json, or the cluster.json that `meridian init` wrote
    #[arg(long, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// Use this operator's certificate, from the `operator` directory next to the cluster file
    #[arg(long = "as", env = "MERIDIAN_OPERATOR", value_name = "NAME")]
    acting_as: Option<ledger::OperatorName>,
}

impl ClusterArgs {
    pub fn load(&self) -> Result<Cluster, config::Error> {
        Ok(Cluster::load(&self.cluster)?.acting_as(self.operator()))
    }

    pub fn operator(&self) -> ledger::OperatorName {
        self.acting_as.unwrap_or_default()
    }

    /// The nodes enforce the role. This check only makes a command that lacks it fail before its first step.
    pub fn load_for(&self, role: Role) -> Result<Cluster, config::Error> {
        let cluster = self.load()?;
        match Certificate::load(&cluster.credentials(Caller::Operator)?.cert) {
            Ok(own) if !own.roles.include(role) => {
                Err(config::Error::LacksRole { needed: role, held: own.roles })
            }
            _ => Ok(cluster),
        }
    }
}

#[derive(clap::Args)]
pub struct CallerArgs {
    /// Use this member's certificate instead of the operator's
    #[arg(long, value_name = "N", value_parser = text::member)]
    member: Option<MemberId>,
}

impl CallerArgs {
    pub fn caller(&self) -> Caller {
        self.member.map_or(Caller::Operator, Caller::Member)
    }
}

#[derive(clap::Args)]
pub struct ClientArgs {
    #[command(flatten)]
    cluster: ClusterArgs,
    #[command(flatten)]
    caller: CallerArgs,
    /// The site to try first
    #[arg(long, value_parser = PossibleValuesParser::new(["a", "b"]).try_map(|name| name.parse::<Site>()))]
    site: Option<Site>,
    /// How long to keep trying for a final answer
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = value_parser!(u16).range(1..))]
    timeout: u16,
}

impl ClientArgs {
    pub fn member(&self) -> Option<MemberId> {
        self.caller.member
    }

    pub fn caller(&self) -> Caller {
        self.caller.caller()
    }

    /// The member that a command is about: the one that it names, or else the caller.
    pub fn member_or(&self, named: Option<MemberId>) -> anyhow::Result<MemberId> {
        named.or(self.member()).context("name a member, by its number or with --member")
    }

    pub fn with_timeout_of_at_least(self, seconds: u16) -> Self {
        Self { timeout: self.timeout.max(seconds), ..self }
    }

    pub fn cluster(&self) -> Result<Cluster, config::Error> {
        self.cluster.load()
    }

    /// As [`ClusterArgs::load_for`], unless the caller is a member.
    pub fn cluster_for(&self, role: Role) -> Result<Cluster, config::Error> {
        if self.member().is_some() { self.cluster() } else { self.cluster.load_for(role) }
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    /// A client for a command that moves money or changes accounts.
    pub fn treasury_client(&self) -> anyhow::Result<Client> {
        self.cluster_for(Role::Treasury)?;
        Ok(self.client()?)
    }

    /// The cluster file is where a command's user stores the ledger ID.
    pub fn client(&self) -> Result<Client, config::Error> {
        let options = Options { site: self.site, deadline: self.timeout() };
        Client::first_contact(&self.cluster.load()?, self.caller.caller(), options)
    }
}

#[derive(clap::Args)]
pub struct SpanArgs {
    /// Show only what happened at or after this time, such as 2026-01-01T00:00:00+01:00
    #[arg(long, value_name = "TIME", value_parser = text::time)]
    from: Option<Timestamp>,
    /// Show only what happened before this time
    #[arg(long, value_name = "TIME", value_parser = text::time)]
    to: Option<Timestamp>,
}

impl SpanArgs {
    pub fn span(&self) -> Result<TimeSpan, wire::Problem> {
        wire::time_span(self.from.unwrap_or_default(), self.to)
    }
}

/// Refuses to invent the ID of a request that moves money, unless a person is there to read it. A
/// script that was run again would get another ID, and pay twice.
pub fn require_id_in_scripts(id: Option<TransferId>) -> anyhow::Result<()> {
    let is_person =
        io::stdin().is_terminal() && io::stdout().is_terminal() && io::stderr().is_terminal();
    anyhow::ensure!(
        id.is_some() || is_person,
        "nothing was sent: without a terminal, this command needs --id, or running it again would \
         pay twice. Make a UUID, for example with uuidgen, store it, and pass it to every attempt"
    );
    Ok(())
}

/// The parser for an option whose text may begin with a hyphen.
///
/// In `--reference $REF --hold-seconds=30`, an empty variable would make the next option the text, and a hold would
/// become a payment. So text that looks like an option must be joined to its own with `=`.
pub fn free_text<T, E: Into<anyhow::Error>>(
    parse: fn(&str) -> Result<T, E>,
) -> impl Fn(&str) -> anyhow::Result<T> + Clone {
    move |text| {
        let is_an_option = text.starts_with("--") && std::env::args_os().any(|word| word == text);
        anyhow::ensure!(
            !is_an_option,
            "that looks like an option; if it is the text, join the two with ="
        );
        parse(text).map_err(Into::into)
    }
}
