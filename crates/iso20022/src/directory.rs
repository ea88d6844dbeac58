//! The house's list of which agents are which members, and which of their accounts a payment uses.

use std::collections::{BTreeSet, HashMap};
use std::hash::Hash;
use std::path::Path;

use client::{BadFile, Cell, CsvFile, Holds};
use model::{AccountId, MemberId};
use wire::{Problem, text};

use crate::read::{Account, Agent, Side, quote};

const COLUMNS: [(&str, Holds); 4] = [
    ("member", Holds::Number),
    ("agent", Holds::Word),
    ("iban", Holds::Word),
    ("account", Holds::Number),
];

#[derive(Default)]
pub struct Directory {
    members: HashMap<String, MemberId>,
    /// By agent.
    settlement_accounts: HashMap<String, AccountId>,
    /// The first of each member's agents that has one, as the central bank is told it.
    settling_agents: HashMap<MemberId, String>,
    /// One member's row cannot divert another's payments, so the member is part of the key.
    by_iban: HashMap<(MemberId, String), AccountId>,
    /// By agent, because two banks can each have a customer with the same domestic number.
    by_number: HashMap<(String, String), AccountId>,
    owners: HashMap<AccountId, MemberId>,
}

/// One end of a payment.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Party {
    pub member: MemberId,
    pub account: AccountId,
}

impl Directory {
    pub fn load(path: &Path) -> Result<Self, BadFile> {
        let mut directory = Self::default();
        let bad = |line, problem| BadFile { path: path.to_owned(), line, problem };
        for row in CsvFile::open(path, COLUMNS)?.rows(row) {
            let (line, (party, agent, iban)) = row?;
            directory
                .add(party, agent, iban)
                .map_err(|what| bad(Some(line), format!("an earlier row gives this {what}")))?;
        }
        if directory.members.is_empty() {
            return Err(bad(None, "it has no rows".into()));
        }
        Ok(directory)
    }

    fn add(
        &mut self,
        Party { member, account }: Party,
        agent: String,
        iban: String,
    ) -> Result<(), &'static str> {
        fn agree<K: Eq + Hash, V: Copy + Eq>(
            map: &mut HashMap<K, V>,
            key: K,
            value: V,
        ) -> Option<()> {
            (*map.entry(key).or_insert(value) == value).then_some(())
        }
        let (published, agent) = (published_name(&agent), agent_key(&agent));
        agree(&mut self.members, agent.clone(), member).ok_or("agent to another member")?;
        agree(&mut self.owners, account, member).ok_or("account to another member")?;
        if iban.is_empty() {
            self.settling_agents.entry(member).or_insert(published);
            agree(&mut self.settlement_accounts, agent, account)
                .ok_or("agent another settlement account")
        } else {
            if is_iban(&iban) {
                agree(&mut self.by_iban, (member, iban.clone()), account)
                    .ok_or("IBAN another account")?;
            }
            agree(&mut self.by_number, (agent, iban), account).ok_or("number another account")
        }
    }

    /// The name under which the agent is listed, and its member.
    fn find(&self, agent: &Agent) -> Result<Option<(&String, MemberId)>, Problem> {
        let mut rows =
            agent.names.iter().filter_map(|it| self.members.get_key_value(&agent_key(it)));
        let Some((name, &member)) = rows.next() else { return Ok(None) };
        match rows.find(|(_, other)| **other != member) {
            None => Ok(Some((name, member))),
            Some((second, _)) => Err(Problem::invalid(
                "unknown_agent",
                format!(
                    "one agent is both {} and {}, which are two members",
                    quote(name),
                    quote(second)
                ),
            )),
        }
    }

    pub(crate) fn member(&self, agent: &Agent) -> Result<Option<MemberId>, Problem> {
        Ok(self.find(agent)?.map(|(_, member)| member))
    }

    pub(crate) fn members(&self) -> BTreeSet<MemberId> {
        self.members.values().copied().collect()
    }

    pub fn owner(&self, account: AccountId) -> Option<MemberId> {
        self.owners.get(&account).copied()
    }

    /// The instructing or instructed agent decides if it is listed, and otherwise the customer's agent.
    pub(crate) fn party(&self, side: &Side) -> Result<Option<Party>, Problem> {
        let listed = match self.find(&side.hop)? {
            None => self.find(&side.end)?,
            hop => hop,
        };
        let Some((agent, member)) = listed else { return Ok(None) };
        let own = match &side.account {
            None => None,
            Some(Account::Iban(iban)) if is_iban(&iban_key(iban)) => {
                self.by_iban.get(&(member, iban_key(iban)))
            }
            Some(Account::Iban(number) | Account::Other(number)) => {
                let holder = if side.end.names.is_empty() { &side.hop } else { &side.end };
                let row = |name: &String| self.by_number.get(&(agent_key(name), iban_key(number)));
                holder.names.iter().filter_map(row).find(|it| self.owner(**it) == Some(member))
            }
        };
        Ok(own.or(self.settlement_accounts.get(agent)).map(|&account| Party { member, account }))
    }

    /// The agent and the account of the member's first row without an IBAN.
    pub fn settlement_account(&self, member: MemberId) -> Option<(&str, AccountId)> {
        let agent = self.settling_agents.get(&member)?;
        Some((agent, self.settlement_accounts[&agent_key(agent)]))
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        self.members.values().any(|&listed| listed == member)
    }
}

fn row([member, agent, iban, account]: [Cell; 4]) -> Result<(Party, String, String), Problem> {
    let name = |text: &str| match text.len() {
        1..=35 if text.bytes().all(|it| matches!(it, b' '..=b'~')) => Ok(text.to_owned()),
        _ => Err(Problem::invalid(
            "invalid_agent",
            "an agent is a BIC or a MmbId, of 1 to 35 printable ASCII characters",
        )),
    };
    // A row that no message can match would silently leave its payments to the settlement account.
    let number = |text: &str| match iban_key(text) {
        key if key.contains("E+") || key.starts_with(['*', '`', '\'', '=']) => {
            Err(Problem::invalid(
                "invalid_iban",
                "a spreadsheet or an editor has formatted this account number; write it as plain text",
            ))
        }
        key if key.len() <= 34 && key.bytes().all(|it| it.is_ascii_graphic()) => Ok(key),
        _ => Err(Problem::invalid(
            "invalid_iban",
            "an IBAN or other account number has up to 34 printable ASCII characters",
        )),
    };
    let party =
        Party { member: member.parse(text::member)?, account: account.parse(text::account)? };
    Ok((party, agent.parse(name)?, iban.parse(number)?))
}

/// A BIC of eight characters means the branch `XXX`. Its fifth and sixth are a country's letters.
fn agent_key(name: &str) -> String {
    let is_short_bic = name.len() == 8 && name.as_bytes()[4..6].iter().all(u8::is_ascii_alphabetic);
    name.to_ascii_uppercase() + if is_short_bic { "XXX" } else { "" }
}

/// Only what is surely a BIC gets its branch. A member ID may look like one, and must stay as it was written.
fn published_name(name: &str) -> String {
    let is_bic =
        matches!(name.len(), 8 | 11) && name.bytes().take(6).all(|it| it.is_ascii_alphabetic());
    if is_bic { agent_key(name) } else { name.to_owned() }
}

/// An IBAN begins with its country's two letters, and two check digits.
fn is_iban(number: &str) -> bool {
    matches!(number.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..])
}

/// On paper, an IBAN has spaces.
fn iban_key(iban: &str) -> String {
    iban.split_whitespace().collect::<String>().to_ascii_uppercase()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(rows: &str) -> Result<Directory, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("member,agent,iban,account\n{rows}")).unwrap();
        Directory::load(file.path()).map_err(|bad| format!("{:?}: {}", bad.line, bad.problem))
    }

    fn side(hop: &str, end: &str, account: Account) -> Side {
        let agent =
            |names: &str| Agent { names: names.split_whitespace().map(Into::into).collect() };
        Side { hop: agent(hop), end: agent(end), account: Some(account) }
    }

    #[test]
    fn the_first_listed_agent_gives_the_member_and_its_iban_row_wins() {
        let rows =
            "7,ALFADEFF,,12\n7,ALFADEFFXXX,de02 1203,13\n8,011104238,,34\n9,ONLYFRPP,FR76,56\n";
        let directory = load(rows).unwrap();
        let account = |hop, end, iban: &str| {
            let party = directory.party(&side(hop, end, Account::Iban(iban.into()))).unwrap();
            party.map(|it| it.account.get())
        };
        assert_eq!(account("ALFADEFFXXX", "", "DE99"), Some(12));
        assert_eq!(account("FOREIGN", "ALFADEFF", "DE021203"), Some(13));
        assert_eq!(account("011104238", "ALFADEFF", "DE021203"), Some(34));
        assert_eq!(account("ALFADEFF500", "", "DE021203"), None);
        assert_eq!(account("ONLYFRPP", "ALFADEFF", "FR77"), None);
        let two_banks = side("ALFADEFF 011104238", "", Account::Iban("DE99".into()));
        assert_eq!(directory.party(&two_banks).unwrap_err().reason, "unknown_agent");
    }

    #[test]
    fn a_domestic_number_counts_only_at_its_own_agent() {
        let rows = "7,A,,12\n7,A,1001,13\n8,B,,34\n8,B,1001,35\n8,C,,36\n8,D,1001,37\n";
        let directory = load(rows).unwrap();
        for (hop, end, expected) in [
            ("", "B", 35),
            ("B", "", 35),
            ("", "C", 36),
            ("C", "D", 37),
            ("A", "FOREIGN", 12),
            ("A", "B", 12),
        ] {
            for account in [Account::Other, Account::Iban] {
                let party = directory.party(&side(hop, end, account("1001".into())));
                assert_eq!(party.unwrap().unwrap().account.get(), expected, "{hop} {end}");
            }
        }
    }

    #[test]
    fn settlement_gives_a_member_id_as_it_was_written() {
        for (written, published) in
            [("1002AB12", "1002AB12"), ("ab-7", "ab-7"), ("alfadeff", "ALFADEFFXXX")]
        {
            let directory = load(&format!("7,{written},,12\n")).unwrap();
            assert_eq!(directory.settlement_account(7.try_into().unwrap()).unwrap().0, published);
        }
    }

    #[test]
    fn an_agent_with_a_control_character_is_refused() {
        assert!(load("7,ALFA\u{1b}[0m,,12\n").is_err_and(|it| it.contains("printable ASCII")));
    }

    #[test]
    fn an_iban_that_is_garbled_or_has_an_invisible_character_is_refused() {
        let longest = "DE02".repeat(8) + "12";
        for iban in ["DE02\0", "DE\u{200b}02", "D\u{415}02", &format!("{longest}3")] {
            let error = load(&format!("7,ALFADEFF,{iban},12\n")).err();
            assert!(error.is_some_and(|it| it.contains("34 printable ASCII")), "{iban:?}");
        }
        for iban in ["1.23457E+18", "'0012", "**DE021203**"] {
            let error = load(&format!("7,ALFADEFF,{iban},12\n")).err();
            assert!(error.is_some_and(|it| it.contains("plain text")), "{iban:?}");
        }
        for iban in ["DE02\u{a0}1203", "12-3456/7", &longest] {
            assert!(load(&format!("7,ALFADEFF,{iban},12\n")).is_ok(), "{iban:?}");
        }
    }

    #[test]
    fn rows_that_contradict_each_other_are_refused() {
        for (second, what) in [
            ("8,ALFADEFFXXX,,34", "agent to another member"),
            ("8,BETAFRPP,,12", "account to another member"),
            ("7,ALFADEFF,,13", "agent another settlement account"),
        ] {
            let error = load(&format!("7,ALFADEFF,,12\n{second}\n")).err();
            assert_eq!(error, Some(format!("Some(3): an earlier row gives this {what}")));
        }
    }
}
