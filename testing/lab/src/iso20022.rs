//! A lab's ISO 20022 relays and gateways: two relays in each site, a far one as their backup, and two gateways for each of a few members.
//!
//! They call the nodes and each other directly, as clients do, so no cut or delay of a link affects them.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use client::{ChangeAnswer, Client};
use config::{Identity, Site};
use model::{AccountId, Balance, Change, MemberId, Opening, OperatorName};
use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use service::{Caller, Cursor, Role};

use crate::control::{end, wait_until};
use crate::process::Process;
use crate::state::State;
use crate::{Lab, Target};

const FILE: &str = "iso20022.json";
const FOLDER: &str = "iso20022";
const SITES: [Site; 2] = [Site::A, Site::B];
/// The names of the relays, in the order of [`Iso20022::sites_relays`].
const RELAYS: [&str; 4] = ["relay-a", "relay-b", "relay-a2", "relay-b2"];
const FAR_RELAY: &str = "relay-far";
/// The place of a site's second relay among its addresses, beyond those of the gateways.
const SECOND_RELAYS_PLACE: u8 = 100;
const MEMBERS_WITH_GATEWAYS: usize = 4;
/// The relays read the revocations as this operator.
const VIEWER: &str = "relay";
const LISTENS_WITHIN: Duration = Duration::from_secs(60);

/// The contents of `iso20022.json`. A process reads them when it starts, so they may be edited.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Iso20022 {
    pub currency: String,
    pub decimals: u8,
    pub timeout_seconds: u32,
    /// Relative to the lab. It lists each member's first account, with the member's number as its agent.
    pub directory: PathBuf,
    pub reject_account: String,
    /// In sites a and b.
    pub relays: [SocketAddr; 2],
    /// Likewise. A lab that release 9 made has none, and no far relay.
    #[serde(default)]
    pub second_relays: Vec<SocketAddr>,
    pub far_relay: Option<SocketAddr>,
    /// The first of each member's prefers site a, and the second site b.
    pub gateways: BTreeMap<MemberId, [SocketAddr; 2]>,
}

/// Some of the relays and gateways, by a name such as `relay-a`, `relays-a`, `relays`, `gateway-7b`, `gateway-7` or `gateways`.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Services(String);

impl Services {
    /// The relays that share the fate of a whole site.
    pub fn within(target: Target) -> Option<Self> {
        match target {
            Target::SiteA | Target::SiteB => Some(Self(format!("relays-{}", target.name()))),
            Target::All => Some(Self("relays".into())),
            Target::One(_) => None,
        }
    }

    fn include(&self, name: &str) -> bool {
        let kind = name.split('-').next().unwrap_or_default();
        let group = match kind {
            "relay" => name.trim_end_matches('2').replace("relay-", "relays-"),
            _ => name.trim_end_matches(['a', 'b']).to_owned(),
        };
        [name, &group, &format!("{kind}s")].contains(&self.0.as_str())
    }
}

impl FromStr for Services {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let is_one = name.starts_with("relay") || name.starts_with("gateway");
        is_one.then(|| Self(name.to_owned())).ok_or("it is neither a relay nor a gateway")
    }
}

impl fmt::Display for Services {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

struct Service {
    name: String,
    address: SocketAddr,
    /// The arguments after `meridian iso20022`, but for those that all have.
    arguments: Vec<String>,
}

impl Iso20022 {
    /// Those of site a and of site b by turns.
    fn sites_relays(&self) -> Vec<SocketAddr> {
        [&self.relays[..], &self.second_relays].concat()
    }

    fn services(&self) -> Vec<Service> {
        let Self { currency, decimals, timeout_seconds, reject_account, .. } = self;
        let relays = &self.sites_relays();
        let words = |text: String| Vec::from_iter(text.split(' ').map(str::to_owned));
        let mut services = Vec::new();
        let far = self.far_relay.iter().map(|address| (FAR_RELAY, address));
        for (name, &address) in RELAYS.into_iter().zip(relays).chain(far) {
            let mut arguments =
                words(format!("relay --as {VIEWER} --dir {FOLDER}/{name} --reader operator"));
            arguments.push(match name {
                FAR_RELAY => "--backup".into(),
                _ => format!("--site={}", name.trim_start_matches("relay-").trim_end_matches('2')),
            });
            let peers = relays.iter().filter(|&&peer| peer != address);
            arguments.extend(peers.map(|peer| format!("--peer={peer}")));
            services.push(Service { name: name.into(), address, arguments });
        }
        for (place, site) in SITES.into_iter().enumerate() {
            let of_site = |place| relays.iter().skip(place).step_by(SITES.len());
            let nearest_first = of_site(place).chain(of_site(1 - place));
            for (member, addresses) in &self.gateways {
                let mut arguments = words(format!(
                    "gateway --member {member} --site {site} --currency {currency} \
                     --decimals {decimals} --timeout-seconds {timeout_seconds} --reject-account {reject_account}"
                ));
                arguments.extend(nearest_first.clone().map(|relay| format!("--relay={relay}")));
                arguments.push("--trust-local-users".into());
                arguments.push(format!("--directory={}", self.directory.display()));
                services.push(Service {
                    name: format!("gateway-{member}{site}"),
                    address: addresses[place],
                    arguments,
                });
            }
        }
        services
    }

    /// Each process's name and address.
    pub fn addresses(&self) -> BTreeMap<String, SocketAddr> {
        self.services().into_iter().map(|it| (it.name, it.address)).collect()
    }
}

impl Lab {
    pub fn has_iso20022(&self) -> bool {
        self.directory.join(FILE).exists()
    }

    pub fn iso20022(&self) -> Result<Iso20022> {
        ensure!(
            self.has_iso20022(),
            "this lab has no gateways; `meridian lab up --iso20022` gives it some"
        );
        let file = self.directory.join(FILE);
        serde_json::from_slice(&fs::read(&file)?)
            .with_context(|| format!("cannot read {}", file.display()))
    }

    /// Writes the directory and the settings, unless the lab has them. The ledger must serve, and have its accounts.
    pub fn create_iso20022(&self) -> Result<()> {
        if self.has_iso20022() {
            return Ok(());
        }
        let (cluster, ports) = (self.cluster()?, State::load(&self.directory)?.ports);
        let reject_account = AccountId::try_from(u64::MAX)?;
        let accounts = tokio::runtime::Runtime::new()?.block_on(async {
            let client = Client::first_contact(&cluster, Caller::Operator, Default::default())?;
            let accounts = first_accounts(&client, cluster.members.keys().copied()).await?;
            ensure!(!accounts.is_empty(), "--iso20022 needs accounts; give --accounts or --sample");
            open_and_close(&client, reject_account).await.map(|()| accounts)
        })?;
        let mut rows = String::from("member,agent,iban,account\n");
        accounts
            .iter()
            .try_for_each(|(member, account)| writeln!(rows, "{member},{member},,{account}"))?;
        let members = accounts.keys().take(MEMBERS_WITH_GATEWAYS).zip(1..);
        let settings = Iso20022 {
            currency: "EUR".into(),
            decimals: 2,
            timeout_seconds: 20,
            directory: [FOLDER, "banks.csv"].iter().collect(),
            reject_account: reject_account.to_string(),
            relays: SITES.map(|site| ports.iso20022(site, 0)),
            second_relays: SITES.map(|site| ports.iso20022(site, SECOND_RELAYS_PLACE)).into(),
            far_relay: Some(ports.iso20022(Site::Witness, SECOND_RELAYS_PLACE)),
            gateways: members
                .map(|(&member, place)| (member, SITES.map(|site| ports.iso20022(site, place))))
                .collect(),
        };
        config::save_public(&self.directory.join(&settings.directory), &rows)?;
        Ok(config::save_public(
            &self.directory.join(FILE),
            &(serde_json::to_string_pretty(&settings)? + "\n"),
        )?)
    }

    /// The relays come first, so that the gateways find them.
    pub(crate) fn start_any_iso20022(&self) -> Result<()> {
        let all = ["relays", "gateways"].into_iter().filter(|_| self.has_iso20022());
        all.map(|name| Services(name.into()))
            .try_for_each(|it| self.resume_services(&it).and_then(|()| self.start_services(&it)))
    }

    /// Starts those that are not running, and returns once they listen.
    pub fn start_services(&self, which: &Services) -> Result<()> {
        let services = self.services(which)?;
        self.change(|state| {
            self.issue_to_relays()?;
            for Service { name, address, arguments } in &services {
                if !state.services.get(name).is_some_and(Process::is_running) {
                    let mut command = Command::new(&self.program);
                    command
                        .arg("iso20022")
                        .args(arguments)
                        .arg("--cluster")
                        .arg(self.cluster_file());
                    self.spawn(command.arg(format!("--listen={address}")), name, |process| {
                        state.services.insert(name.clone(), process.clone());
                        state.save(&self.directory)
                    })?;
                }
            }
            Ok(())
        })?;
        for (Service { name, address, .. }, process) in services.iter().zip(self.processes(which)?)
        {
            let listens = || TcpStream::connect_timeout(address, LISTENS_WITHIN).is_ok();
            ensure!(
                wait_until(LISTENS_WITHIN, || !process.is_running() || listens()),
                "{name} does not listen"
            );
            ensure!(process.is_running(), self.exit_error(name));
        }
        Ok(())
    }

    pub fn kill_services(&self, which: &Services) -> Result<()> {
        self.change(|_| end(&self.processes(which)?))
    }

    pub fn pause_services(&self, which: &Services) -> Result<()> {
        self.processes(which)?.iter().try_for_each(|process| process.signal(Signal::STOP))
    }

    pub fn resume_services(&self, which: &Services) -> Result<()> {
        self.processes(which)?.iter().try_for_each(|process| process.signal(Signal::CONT))
    }

    /// Only a relay has anything to lose.
    pub fn wipe_services(&self, which: &Services) -> Result<()> {
        self.kill_services(which)?;
        let folders =
            self.services(which)?.into_iter().map(|it| self.directory.join(FOLDER).join(it.name));
        Ok(folders.into_iter().try_for_each(|folder| crate::disks::remove(&folder))?)
    }

    fn services(&self, which: &Services) -> Result<Vec<Service>> {
        let (chosen, others): (Vec<_>, Vec<_>) =
            self.iso20022()?.services().into_iter().partition(|it| which.include(&it.name));
        let others = Vec::from_iter(others.into_iter().map(|it| it.name)).join(", ");
        ensure!(!chosen.is_empty(), "this lab has no {which}; it has {others}");
        Ok(chosen)
    }

    fn processes(&self, which: &Services) -> Result<Vec<Process>> {
        let mut started = State::load(&self.directory)?.services;
        Ok(self.services(which)?.iter().filter_map(|it| started.remove(&it.name)).collect())
    }

    /// A restore leaves the lab without its viewer's key, so this is checked at every start.
    fn issue_to_relays(&self) -> Result<()> {
        let (cluster, viewer) = (self.cluster()?, OperatorName::from_str(VIEWER)?);
        if !cluster.has_issued_to(&Identity::Operator(viewer)) {
            cluster.issue_to_operator(viewer, vec![Role::Viewer].into(), None)?;
        }
        let settings = self.iso20022()?;
        for host in settings
            .sites_relays()
            .iter()
            .chain(&settings.far_relay)
            .map(|address| address.ip().to_string())
        {
            if !cluster.files_of_relay(&host)?.cert.exists() {
                cluster.issue_to_relay(&host, None)?;
            }
        }
        Ok(())
    }
}

/// The lowest account on the first page of each member that has any.
async fn first_accounts(
    client: &Client,
    members: impl Iterator<Item = MemberId>,
) -> Result<BTreeMap<MemberId, AccountId>> {
    let mut accounts = BTreeMap::new();
    for member in members {
        let mut next = Some(Cursor::default());
        while let Some(after) = next.filter(|_| !accounts.contains_key(&member)) {
            let page = client.accounts(member, after).await?;
            accounts.extend(page.accounts.iter().map(|it| it.id).min().map(|it| (member, it)));
            next = page.next;
        }
    }
    Ok(accounts)
}

/// It is the last member's, so that it shows in no other's list of accounts.
async fn open_and_close(client: &Client, account: AccountId) -> Result<()> {
    let opening =
        Opening::new(account, u64::from(u16::MAX).try_into()?, Balance(0), 0.try_into()?)?;
    client::import(client, [opening], |_| {}).await?;
    let closing =
        client.change(client::new_id(), Change::Close(account), client.ledger().id()).await?;
    let is_closed = matches!(
        closing,
        ChangeAnswer::Done { .. }
            | ChangeAnswer::Refused { reason: model::Refusal::AccountClosed, .. }
    );
    ensure!(is_closed, "cannot close the reject account {account}: {closing:?}");
    Ok(())
}
