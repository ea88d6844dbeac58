//! `meridian upgrade`

use std::time::{Duration, Instant};

use client::{UpgradeError, Upgraded};
use ledger::Rules;
use serde_json::json;

use crate::arguments::ClusterArgs;
use crate::report::Report;
use crate::runtime::block_on;

const AFTER_HELP: &str = "\
Example:
  meridian upgrade --cluster prod/cluster.json

Exit status: 0 the newest rules are in force; 1 some machine cannot follow; 2 no node confirmed it.
docs/upgrading.md has the whole procedure, and says what each version of the rules changes.";

/// Switch a running ledger to the newest rules
///
/// Every machine must be up, and run a release that knows those rules. Transfers continue meanwhile.
/// The switch cannot be undone, and a release that does not know the rules is refused from then on.
/// The command is safe to repeat.
#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// How long to keep trying
    #[arg(long, value_name = "SECONDS", default_value_t = 20)]
    timeout: u16,
}

pub fn run(Args { cluster, timeout }: Args) -> anyhow::Result<Report> {
    let (cluster, timeout) =
        (cluster.load_for(service::Role::Cluster)?, Duration::from_secs(timeout.into()));
    let started = Instant::now();
    match block_on(client::upgrade(&cluster, Rules::NEWEST, timeout))? {
        Ok(Upgraded { rules, before, ms }) => {
            let switched = before != Some(rules);
            let text = match switched {
                true => format!("Rules {rules} are in force. The switch took {ms} ms."),
                false => format!("Rules {rules} are in force already."),
            };
            let request_ms = started.elapsed().as_millis() as u64;
            let json =
                json!({ "rules": rules, "switched": switched, "ms": ms, "request_ms": request_ms });
            Ok(Report::new(&json, text))
        }
        Err(refusal @ UpgradeError::Refused(..)) => {
            let message = refusal.to_string();
            let json = json!({ "reason": "upgrade_refused", "message": message });
            Ok(Report::new(&json, message).answer(false))
        }
        Err(error) => Err(error.into()),
    }
}
