//! The switch that a ledger makes by itself, so that rules before [`ledger::Rules::OLDEST_SERVED`] only replay.
//!
//! A new ledger begins with rules 1, and a migrated, recovered or restored one may have any earlier rules.
//! The admin partition's leader first executes all that its log holds, by the rules of its time. It then
//! logs the switch. Entries that other logs had received before the stop may fall on either side of that.
//!
//! Invariant: no leader logs a command until its own replica has executed the switch. Every log has
//! committed that epoch by then, so the command falls into a later one. This is the only gate on the rules.
//! A read waits here too, for its barrier, so the gateway and the API may take the served rules for granted.

use ledger::{Attribution, Command, Epoch, Partition, PartitionId, Timestamp, Upgrade};

use crate::trial::Trial;
use crate::{Config, Tuning};

/// Whom the audit log names for a switch that no operator has asked for.
const ITSELF: &str = "meridian";

pub(super) fn is_made(ledger: &Partition, tuning: &Tuning) -> bool {
    ledger.rules() >= tuning.served_rules().0
}

/// Whether this partition's log has yet to bring the switch.
pub(super) fn is_owed(ledger: &Partition, tuning: &Tuning) -> bool {
    ledger.id() == PartitionId::ADMIN && !is_made(ledger, tuning)
}

/// Whether the switch is missing from a log that ends with this epoch. Only a replica that has executed
/// the whole log can tell.
fn is_missing(ledger: &Partition, logged: Epoch, tuning: &Tuning) -> bool {
    !is_made(ledger, tuning) && ledger.epoch() == logged
}

/// Whether a leader should start an epoch for the switch. A new ledger logs nothing until it has work.
pub(super) fn needs_an_epoch(
    ledger: &Partition,
    logged: Epoch,
    has_work: bool,
    tuning: &Tuning,
) -> bool {
    let is_new = logged == Epoch::default();
    is_missing(ledger, logged, tuning)
        && if is_new { has_work } else { ledger.id() == PartitionId::ADMIN }
}

/// What a leader adds to the entry that follows the epoch `logged`.
pub(super) fn commands(
    ledger: &Partition,
    logged: Epoch,
    time: Option<Timestamp>,
    config: &Config,
    trial: &Trial,
) -> Vec<Command> {
    if ledger.id() != PartitionId::ADMIN || !is_missing(ledger, logged, &config.tuning) {
        return Vec::new();
    }
    let (oldest, newest) = config.tuning.served_rules();
    if logged == Epoch::default() {
        let two_person = config.begins_with_two_person.then_some(Command::BeginWithTwoPerson);
        // An upgrade may begin before a new ledger has had any work.
        let rules = if trial.is_mixed() { oldest } else { newest };
        let switch = Command::Upgrade(Upgrade::of_new_ledger(rules).into());
        return [switch].into_iter().chain(two_person).collect();
    }
    // Some machine may not know later rules than the oldest, so those wait for `meridian upgrade`.
    let switch = |Timestamp(at_unix_ms)| {
        let attribution =
            Attribution { operator: ITSELF.parse().expect("it is a name"), at_unix_ms };
        Command::Upgrade(Upgrade { rules: oldest, attribution: Some(attribution) }.into())
    };
    time.map(switch).into_iter().collect()
}
