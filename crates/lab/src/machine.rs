//! The seven machines of a lab, and the words that pick some of them.

use std::fmt;
use std::str::FromStr;

use cluster::Site;
use serde::{Deserialize, Serialize};

const NAMES: [&str; 7] = ["a1", "a2", "a3", "b1", "b2", "b3", "witness"];

/// One of the seven processes, with its disk and its links.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "&str", try_from = "String")]
pub struct Machine(u8);

impl Machine {
    pub const WITNESS: Self = Self(6);

    pub fn all() -> impl Iterator<Item = Self> + Clone {
        (0..NAMES.len() as u8).map(Self)
    }

    pub fn name(self) -> &'static str {
        NAMES[self.index()]
    }

    pub fn site(self) -> Site {
        [Site::A, Site::B, Site::Witness][self.index() / 3]
    }

    pub(crate) fn index(self) -> usize {
        self.0.into()
    }
}

impl FromStr for Machine {
    type Err = BadTarget;

    fn from_str(name: &str) -> Result<Self, BadTarget> {
        Self::all().find(|machine| machine.name() == name).ok_or_else(|| BadTarget::Name(name.to_owned()))
    }
}

impl TryFrom<String> for Machine {
    type Error = BadTarget;

    fn try_from(name: String) -> Result<Self, BadTarget> {
        name.parse()
    }
}

impl From<Machine> for &str {
    fn from(machine: Machine) -> Self {
        machine.name()
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.name())
    }
}

/// What a fault is aimed at.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Target {
    One(Machine),
    SiteA,
    SiteB,
    All,
}

impl Target {
    pub const WITNESS: Self = Self::One(Machine::WITNESS);

    pub fn machines(self) -> impl Iterator<Item = Machine> + Clone {
        Machine::all().filter(move |&machine| self.includes(machine))
    }

    pub fn includes(self, machine: Machine) -> bool {
        self == Self::All || self.name() == machine.name() || self.name() == machine.site().name()
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::One(machine) => machine.name(),
            Self::SiteA => "a",
            Self::SiteB => "b",
            Self::All => "all",
        }
    }
}

impl FromStr for Target {
    type Err = BadTarget;

    fn from_str(name: &str) -> Result<Self, BadTarget> {
        let group = [Self::SiteA, Self::SiteB, Self::All].into_iter().find(|group| group.name() == name);
        group.map_or_else(|| name.parse().map(Self::One), Ok)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::One(machine) => machine.fmt(formatter),
            Self::SiteA | Self::SiteB => write!(formatter, "site {}", self.name()),
            Self::All => formatter.write_str("every machine"),
        }
    }
}

/// The network from one target to another, written `X:Y`.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Link(pub Target, pub Target);

impl Link {
    pub const BETWEEN_SITES: Self = Self(Target::SiteA, Target::SiteB);
    pub const EVERY: Self = Self(Target::All, Target::All);

    pub fn reversed(self) -> Self {
        Self(self.1, self.0)
    }

    /// Each sender and receiver, in this direction only.
    pub(crate) fn pairs(self) -> impl Iterator<Item = (Machine, Machine)> {
        let receivers = move |from| self.1.machines().filter(move |&to| to != from).map(move |to| (from, to));
        self.0.machines().flat_map(receivers)
    }
}

impl FromStr for Link {
    type Err = BadTarget;

    fn from_str(text: &str) -> Result<Self, BadTarget> {
        let (from, to) = text.split_once(':').ok_or(BadTarget::Link)?;
        let link = Self(from.parse()?, to.parse()?);
        link.pairs().next().map(|_| link).ok_or(BadTarget::Link)
    }
}

impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.0.name(), self.1.name())
    }
}

#[derive(Debug, Eq, PartialEq, thiserror::Error)]
pub enum BadTarget {
    #[error("`{0}` is not in a lab; name a1, a2, a3, b1, b2, b3, witness, a site (a, b), or all")]
    Name(String),
    #[error("a link is two different ends around a colon, such as a:b or a1:witness")]
    Link,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(link: &str) -> Vec<String> {
        link.parse::<Link>().unwrap().pairs().map(|(from, to)| format!("{from}>{to}")).collect()
    }

    #[test]
    fn a_link_covers_each_pair_in_one_direction() {
        assert_eq!(pairs("a1:b"), ["a1>b1", "a1>b2", "a1>b3"]);
        assert_eq!(pairs("a:a2"), ["a1>a2", "a3>a2"]);
        assert_eq!(pairs("witness:all").len(), 6);
    }

    #[test]
    fn a_link_that_joins_nothing_is_refused() {
        assert_eq!("a".parse::<Link>(), Err(BadTarget::Link));
        assert_eq!("a1:a1".parse::<Link>(), Err(BadTarget::Link));
        assert_eq!("a:c".parse::<Link>(), Err(BadTarget::Name("c".to_owned())));
    }
}
