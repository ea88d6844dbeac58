//! The machines of a lab, and the names with which a command picks machines and links.

use std::fmt;
use std::str::FromStr;

use config::Site;
use serde::{Deserialize, Serialize};

/// The fewest and the most machines in a site.
const SIZES: (u8, u8) = (3, 31);

/// Which machines each site of a lab has. Bit n stands for the machine numbered n + 1. Every lab
/// also has the witness.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub struct Roster([u32; 2]);

impl Roster {
    pub const USUAL: Self = Self::of_size(SIZES.0);
    pub(crate) const LARGEST: Self = Self::of_size(SIZES.1);

    const fn of_size(machines: u8) -> Self {
        Self([(1 << machines) - 1; 2])
    }

    pub(crate) fn with(mut self, machine: Machine) -> Self {
        self.0
            .get_mut(machine.site as usize)
            .into_iter()
            .for_each(|site| *site |= 1 << (machine.number - 1));
        self
    }

    pub(crate) fn without(mut self, machine: Machine) -> Self {
        self.0
            .get_mut(machine.site as usize)
            .into_iter()
            .for_each(|site| *site &= !(1 << (machine.number - 1)));
        self
    }

    pub fn all(self) -> impl Iterator<Item = Machine> + Clone {
        let has =
            move |machine: &Machine| self.0[machine.site as usize] >> (machine.number - 1) & 1 == 1;
        let of_site =
            move |site| (1..=SIZES.1).map(move |number| Machine { site, number }).filter(has);
        of_site(Site::A).chain(of_site(Site::B)).chain([Machine::WITNESS])
    }

    pub fn of(self, target: Target) -> impl Iterator<Item = Machine> + Clone {
        let standby = (target == Target::STANDBY).then_some(Machine::STANDBY);
        self.all().filter(move |&machine| target.includes(machine)).chain(standby)
    }

    /// Returns each pair of a sender and a receiver on the link, in the link's direction only.
    pub(crate) fn pairs(self, link: Link) -> impl Iterator<Item = (Machine, Machine)> {
        let receivers =
            move |from| self.of(link.1).filter(move |&to| to != from).map(move |to| (from, to));
        self.of(link.0).flat_map(receivers)
    }

    pub fn ensure_has(self, target: Target) -> Result<(), BadTarget> {
        self.of(target).next().map(drop).ok_or(BadTarget::Absent(target, self))
    }
}

impl FromStr for Roster {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (fewest, most) = SIZES;
        let count = text.parse().ok().filter(|count| (fewest..=most).contains(count));
        count.map(Self::of_size).ok_or(format!("a site has from {fewest} to {most} machines"))
    }
}

impl fmt::Display for Roster {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0.map(u32::count_ones) {
            [in_a, in_b] if in_a == in_b => write!(formatter, "{in_a} machines in each site"),
            [in_a, in_b] => write!(formatter, "{in_a} machines in site a and {in_b} in site b"),
        }
    }
}

/// One process, with its disk and its links.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(into = "String", try_from = "String")]
pub struct Machine {
    site: Site,
    /// The machine's number within its site, counting from 1.
    pub(crate) number: u8,
}

impl Machine {
    pub const WITNESS: Self = Self { site: Site::Witness, number: 1 };
    /// The whole far region, as the other end of a link. It is in no roster, so `all` leaves it out.
    pub(crate) const STANDBY: Self = Self { site: Site::Witness, number: 2 };

    pub fn name(self) -> String {
        if self == Self::WITNESS {
            self.site.to_string()
        } else if self == Self::STANDBY {
            "standby".into()
        } else {
            format!("{}{}", self.site, self.number)
        }
    }

    /// Returns the machine with the next number in the same site.
    pub fn next(self) -> Result<Self, BadTarget> {
        format!("{}{}", self.site, self.number + 1).parse()
    }

    pub fn site(self) -> Site {
        self.site
    }
}

impl FromStr for Machine {
    type Err = BadTarget;

    fn from_str(name: &str) -> Result<Self, BadTarget> {
        let known =
            Roster::LARGEST.all().chain([Self::STANDBY]).find(|machine| machine.name() == name);
        known.ok_or_else(|| BadTarget::Name(name.to_owned()))
    }
}

impl TryFrom<String> for Machine {
    type Error = BadTarget;

    fn try_from(name: String) -> Result<Self, BadTarget> {
        name.parse()
    }
}

impl From<Machine> for String {
    fn from(machine: Machine) -> Self {
        machine.name()
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.name())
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
    pub const STANDBY: Self = Self::One(Machine::STANDBY);

    pub fn includes(self, machine: Machine) -> bool {
        match self {
            Self::One(one) => one == machine,
            Self::SiteA => machine.site == Site::A,
            Self::SiteB => machine.site == Site::B,
            Self::All => machine != Machine::STANDBY,
        }
    }

    pub fn name(self) -> String {
        match self {
            Self::One(machine) => machine.name(),
            Self::SiteA => "a".into(),
            Self::SiteB => "b".into(),
            Self::All => "all".into(),
        }
    }
}

impl FromStr for Target {
    type Err = BadTarget;

    fn from_str(name: &str) -> Result<Self, BadTarget> {
        let group =
            [Self::SiteA, Self::SiteB, Self::All].into_iter().find(|group| group.name() == name);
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
    pub const TO_STANDBY: Self = Self(Target::All, Target::STANDBY);

    pub fn reversed(self) -> Self {
        Self(self.1, self.0)
    }
}

impl FromStr for Link {
    type Err = BadTarget;

    fn from_str(text: &str) -> Result<Self, BadTarget> {
        let (from, to) = text.split_once(':').ok_or(BadTarget::Link)?;
        let link = Self(from.parse()?, to.parse()?);
        Roster::LARGEST.pairs(link).next().map(|_| link).ok_or(BadTarget::Link)
    }
}

impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.0.name(), self.1.name())
    }
}

#[derive(Debug, Eq, PartialEq, thiserror::Error)]
pub enum BadTarget {
    #[error(
        "`{0}` is not in a lab; name a machine (a1, b2, witness), a site (a, b), standby, or all"
    )]
    Name(String),
    #[error("`{0}` is not in this lab, which has {1}")]
    Absent(Target, Roster),
    #[error("a link is two different ends around a colon, such as a:b or a1:witness")]
    Link,
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(link: &str) -> Vec<String> {
        Roster::USUAL
            .pairs(link.parse().unwrap())
            .map(|(from, to)| format!("{from}>{to}"))
            .collect()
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
