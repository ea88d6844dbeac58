//! Gives every bank a net debit cap before a run.

use anyhow::{Result, ensure};
use checker::AdminRequest;
use client::Options;
use config::Cluster;
use futures_util::future::try_join_all;
use model::{AdminAction, Cap, Change, MemberId, TransferId};
use service::{Caller, Reply};

use crate::operator::call_and_record;
use crate::pace::OUTAGE_TIMEOUT;
use crate::{Load, Population};

/// Two of the largest payments. A bank soon reaches this, and then pays only as it receives.
const TIGHT_CAP: u64 = 200_000;
/// One bank in this many has the tight cap. They hold 6% of the accounts.
const TIGHT_ONE_IN: u16 = 10;
/// No run reaches this, but a payment that no account can afford asks for more.
const AMPLE_CAP: u64 = 1_000_000_000_000;

/// Nobody else may ever have used the ledger, or the checker would not know the net debits.
pub fn set_caps(cluster: &Cluster, load: &Load) -> Result<()> {
    load.note_whole_ledger();
    let options = Options { site: None, deadline: OUTAGE_TIMEOUT };
    let client = load.client(cluster, Caller::Operator, options)?;
    let set_cap = async |member: MemberId| {
        let limit = if member.get().is_multiple_of(TIGHT_ONE_IN) { TIGHT_CAP } else { AMPLE_CAP };
        let cap = Cap { limit: limit.try_into()?, warn_below: (limit / 5).try_into()? };
        let action = AdminAction::Change(Change::SetCap(member, cap));
        let call = AdminRequest::Operation(TransferId(rand::random()), action).into();
        let reply = call_and_record(load, Caller::Operator, &client, call).await?;
        ensure!(matches!(reply, Reply::Changed { refusal: None, .. }), "a cap got {reply:?}");
        Ok(())
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(try_join_all(Population::members().map(set_cap))).map(drop)
}
