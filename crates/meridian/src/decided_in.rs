//! The option `--ledger`, with which a command that may lift a restriction names the ledger in which its
//! user decided on it.
//!
//! The cluster file cannot say that, because a restore rewrites it. A script that is run again would then
//! name the new ledger, which has forgotten the script's ID or revision, and would lift a newer restriction.

use anyhow::ensure;
use client::CallError;
use uuid::Uuid;

use crate::arguments::ClientArgs;
use crate::runtime::block_on;
use crate::unpaid::{Lineage, as_call_error};

#[derive(clap::Args)]
pub struct DecidedIn {
    /// The ledger in which you decided on this. Nothing is sent if a recovery or a restore may have lost
    /// anything since. After such a loss, a command that could lift a restriction needs this beside --id,
    /// --revision or a proposal's number
    #[arg(long, value_name = "LEDGER_ID")]
    pub ledger: Option<Uuid>,
}

impl DecidedIn {
    /// Fails unless the cluster file's ledger has all of the one in which the act was decided on. If the user
    /// names none, a command that `may_repeat_a_lift` could stem from any ledger before it.
    pub fn check(
        &self,
        client: &ClientArgs,
        may_repeat_a_lift: bool,
    ) -> anyhow::Result<Result<(), CallError>> {
        if !may_repeat_a_lift && self.ledger.is_none() {
            return Ok(Ok(()));
        }
        let cluster = client.cluster()?;
        let lineage = match block_on(Lineage::learn(&client.client()?, &cluster))? {
            Ok(lineage) => lineage,
            Err(error) => return as_call_error(error).map(Err),
        };
        ensure!(
            self.ledger.map_or(lineage.lost.is_none(), |ledger| lineage.has_all_of(ledger)),
            "nothing was sent, because this may repeat a command that a recovery or a restore has lost, \
             and could now undo a newer block, suspension or limit. Look at the present state. If you \
             still want the change, give --ledger {}, and take any revision or proposal from that state",
            cluster.id
        );
        Ok(Ok(()))
    }
}
