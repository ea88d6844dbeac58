//! The house's list of which agents are which members, and which of their accounts a payment uses.

use std::collections::HashMap;
use std::hash::Hash;
use std::path::Path;

use client::{BadFile, Cell, CsvFile, Holds};
use model::{AccountId, MemberId};
use wire::{Problem, text};

use crate::read::{Agent, Side};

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
    /// The first of each member's agents that has one.
    settling_agents: HashMap<MemberId, String>,
    /// One member's row cannot divert another's payments, so the member is part of the key.
    by_iban: HashMap<(MemberId, String), AccountId>,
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
        agree(&mut self.members, agent.clone(), member).ok_or("agent to another member")?;
        agree(&mut self.owners, account, member).ok_or("account to another member")?;
        if iban.is_empty() {
            self.settling_agents.entry(member).or_insert_with(|| agent.clone());
            agree(&mut self.settlement_accounts, agent, account)
                .ok_or("agent another settlement account")
        } else {
            agree(&mut self.by_iban, (member, iban), account).ok_or("IBAN another account")
        }
    }

    /// The name under which the agent is listed, and its member.
    fn find(&self, agent: &Agent) -> Option<(&String, MemberId)> {
        let listed = |name: &String| self.members.get_key_value(&agent_key(name));
        agent.names.iter().find_map(listed).map(|(name, &member)| (name, member))
    }

    pub(crate) fn member(&self, agent: &Agent) -> Option<MemberId> {
        self.find(agent).map(|(_, member)| member)
    }

    pub fn owner(&self, account: AccountId) -> Option<MemberId> {
        self.owners.get(&account).copied()
    }

    /// The first of the side's agents that is listed decides.
    pub(crate) fn party(&self, side: &Side) -> Option<Party> {
        let (agent, member) = side.agents.iter().find_map(|agent| self.find(agent))?;
        let own =
            side.account.as_ref().and_then(|iban| self.by_iban.get(&(member, iban_key(iban))));
        Some(Party { member, account: *own.or(self.settlement_accounts.get(agent))? })
    }

    /// The agent and the account of the member's first row without an IBAN.
    pub fn settlement_account(&self, member: MemberId) -> Option<(&str, AccountId)> {
        let agent = self.settling_agents.get(&member)?;
        Some((agent, self.settlement_accounts[agent]))
    }

    pub fn has_member(&self, member: MemberId) -> bool {
        self.members.values().any(|&listed| listed == member)
    }
}

fn row([member, agent, iban, account]: [Cell; 4]) -> Result<(Party, String, String), Problem> {
    let name = |text: &str| match text.len() {
        1..=35 if text.bytes().all(|it| matches!(it, b' '..=b'~')) => Ok(agent_key(text)),
        _ => Err(Problem::invalid(
            "invalid_agent",
            "an agent is a BIC or a MmbId, of 1 to 35 printable ASCII characters",
        )),
    };
    // A row that no message can match would silently leave its payments to the settlement account.
    let number = |text: &str| match iban_key(text) {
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

    #[test]
    fn the_first_listed_agent_gives_the_member_and_its_iban_row_wins() {
        let rows =
            "7,ALFADEFF,,12\n7,ALFADEFFXXX,de02 1203,13\n8,011104238,,34\n9,ONLYFRPP,FR76,56\n";
        let directory = load(rows).unwrap();
        let account = |agents: &[&str], iban: &str| {
            let agents = agents.iter().map(|it| Agent { names: vec![it.to_string()] }).collect();
            directory.party(&Side { agents, account: Some(iban.into()) }).map(|it| it.account.get())
        };
        assert_eq!(account(&["ALFADEFFXXX"], "DE99"), Some(12));
        assert_eq!(account(&["FOREIGN", "ALFADEFF"], "DE021203"), Some(13));
        assert_eq!(account(&["011104238", "ALFADEFF"], "DE021203"), Some(34));
        assert_eq!(account(&["ALFADEFF500"], "DE021203"), None);
        assert_eq!(account(&["ONLYFRPP", "ALFADEFF"], "FR77"), None);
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
