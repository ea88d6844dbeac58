//! Judges what an operator should look at, even though the mode may be normal. `meridian status` and the
//! console both show these warnings, and judge none of their own.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Mode, Status};

const MARK: &str = "mark";

#[derive(Clone, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
pub struct Warning {
    pub topic: Topic,
    /// The node or the site that it concerns, or else `standby`, `mark` or `ledger`.
    pub about: String,
    /// A sentence for an operator. Its wording may change.
    pub text: String,
}

#[derive(Clone, Copy, Debug, Deserialize, Eq, JsonSchema, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
#[schemars(rename = "WarningTopic")]
pub enum Topic {
    Clock,
    DiskSpace,
    History,
    Standby,
    Witness,
    Certificate,
    Duty,
    /// A topic of a later release.
    #[serde(other)]
    Other,
}

impl Warning {
    pub fn new(topic: Topic, about: &str, text: String) -> Self {
        Self { topic, about: about.to_owned(), text }
    }

    /// The only warning that does not follow from the other fields of a status.
    pub fn of_mark(node: &str, fault: &str) -> Self {
        let text = format!(
            "{node} cannot raise the mark, so the ledger may need a vouch after a power failure: {fault}"
        );
        Self::new(Topic::History, MARK, text)
    }

    /// Adds another node's warnings, except on what is warned of already. Two nodes' figures differ a little.
    pub fn merge(known: &mut Vec<Self>, others: impl IntoIterator<Item = Self>) {
        let is_news =
            |new: &Self| known.iter().all(|old| (old.topic, &old.about) != (new.topic, &new.about));
        let news = Vec::from_iter(others.into_iter().filter(is_news));
        known.extend(news);
    }
}

impl Status {
    /// Fills in `warnings` from the other fields.
    pub fn judge(&mut self) {
        let mut warnings = Vec::from_iter(self.witness_warning());
        warnings.extend(self.waiver_warning());
        for node in &self.nodes {
            let warn = |topic| move |text| Warning::new(topic, &node.name, text);
            warnings.extend(node.clock_warning().map(warn(Topic::Clock)));
            warnings.extend(node.space_warning().map(warn(Topic::DiskSpace)));
            let history = node.history.iter().flat_map(|it| it.warnings(&node.name));
            warnings.extend(history.map(warn(Topic::History)));
        }
        let standby = self.standby.iter().flat_map(|it| it.warnings());
        warnings.extend(standby.map(|text| Warning::new(Topic::Standby, "standby", text)));
        warnings.extend(
            self.warnings.drain(..).filter(|it| (it.topic, &*it.about) == (Topic::History, MARK)),
        );
        self.warnings = warnings;
    }

    fn waiver_warning(&self) -> Option<Warning> {
        let text = "the witness runs with `witness_space_mib: 0`, so a site that serves alone acknowledges transfers \
                    that only it has";
        self.protection_waived.then(|| Warning::new(Topic::Witness, "ledger", text.to_owned()))
    }

    /// The other site's view shows nothing of this, and its mode stays normal.
    fn witness_warning(&self) -> Option<Warning> {
        let me = self.nodes.iter().find(|it| it.name == self.seen_by && it.site != "witness")?;
        let is_cut = self.nodes.iter().all(|it| it.site != "witness" || !it.up);
        (is_cut && self.mode != Mode::Unavailable && self.grant.is_none()).then(|| {
            let (name, site) = (&me.name, &me.site);
            let text = format!(
                "{name} does not reach the witness, which site {site} needs to serve if the other site is lost"
            );
            Warning::new(Topic::Witness, site, text)
        })
    }
}
