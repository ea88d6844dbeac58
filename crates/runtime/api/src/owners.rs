//! Keeps a mistyped owner from becoming a member. A member exists from its first account, and neither can
//! ever be deleted.

use std::collections::BTreeSet;

use service::{Call, MemberCall, MemberReply, Reply};
use wire::{Class, Problem};

use crate::backend::Session;

/// Makes the call, unless it would open a member's first account. Until a cut-off shows any member, the
/// first ones are being loaded, and every owner is taken.
pub(crate) async fn call_if_known(session: &Session, call: Call) -> Result<Reply, Problem> {
    if let Call::OpenAccounts(openings, _) = &call
        && session.check_permission(call.operation()).is_ok()
    {
        let _waiting = session.memory.charge(size_of_val(&openings[..]));
        let mut owners = BTreeSet::from_iter(openings.iter().map(|it| it.member));
        match session.call(Call::Cutoff(None)).await {
            Reply::Cutoff(cutoff) if !cutoff.positions.is_empty() => {
                owners.retain(|it| !cutoff.positions.contains_key(it));
            }
            Reply::Cutoff(_) | Reply::UnknownCutoff => owners.clear(),
            refusal => return Ok(refusal),
        }
        for member in owners {
            let first = MemberCall::Accounts { after: Default::default(), limit: 1 };
            match session.call(Call::Member(member, first.into())).await {
                Reply::Member(reply) => match *reply {
                    MemberReply::Accounts(list) if !list.accounts.is_empty() => {}
                    _ => return Err(unknown(member)),
                },
                refusal => return Ok(refusal),
            }
        }
    }
    Ok(session.call(call).await)
}

fn unknown(member: ledger::MemberId) -> Problem {
    let message = format!(
        "member {member} has no account yet. An owner can never be changed, so this request has \
         opened nothing. If the number is right, set `new_members`"
    );
    Problem::new(Class::Conflict, "unknown_member", message)
}
