//! A node's part in the override: taking an operator's declaration, and keeping quiet after one against it.

use replication::Replicator;
use service::{Loss, LossAnswer, Reply, RetryReason};

use crate::Effect;

pub(crate) fn answer(loss: &Loss, replicator: &mut Replicator) -> LossAnswer {
    consider(loss, replicator).unwrap_or_else(LossAnswer::Refused)
}

fn consider(loss: &Loss, replicator: &mut Replicator) -> Result<LossAnswer, String> {
    let find = |name: &String| {
        let node = replicator.topology().find(name);
        node.ok_or_else(|| format!("the cluster has no node named {name:?}"))
    };
    let nodes = loss.nodes.iter().map(find).collect::<Result<Vec<_>, _>>()?;
    let grant_epoch = replicator.overview().grant_epoch;
    let answer = match loss.confirmed_epoch {
        None => replicator.assess_loss(&nodes).map(|stakes| LossAnswer::Assessed { stakes, grant_epoch }),
        Some(epoch) if epoch == grant_epoch => replicator.declare_lost(&nodes).map(|()| LossAnswer::Declared),
        Some(_) => {
            return Err("there has been a grant or a declaration since the assessment: see the status".into());
        }
    };
    answer.map_err(|refusal| refusal.to_string())
}

/// A fenced node's data may be no part of the ledger, so it takes back whatever it was about to say of it.
pub(crate) fn withhold_answers(effects: &mut [Effect]) {
    for effect in effects {
        if let Effect::Reply(_, reply) = effect
            && !matches!(reply, Reply::Status(_) | Reply::Loss(_))
        {
            *reply = Reply::Retry(RetryReason::DeclaredLost);
        }
    }
}
