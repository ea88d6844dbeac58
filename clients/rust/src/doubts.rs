//! Keeps a refusal from passing for final while an earlier attempt can still take effect.
//!
//! The cause of a refusal can pass: an account is opened, a hold is posted, or an act is
//! approved. An earlier attempt that waits in a frozen node would then take effect, and a bank
//! that had been told "not paid" would pay twice. [`Reply::finality`] says which refusals those are.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::{Mutex, MutexGuard, PoisonError};

use model::{AccountId, AdminOpId, FollowUp, PaymentStep, TransferId};
use service::{Call, Finality, MemberCall, PaymentCall, Reply};

use crate::{BalanceAnswer, CallError, Client, NoAnswer};

/// One thing that a call asks for, and that takes effect at most once.
#[derive(Clone, Copy)]
pub(crate) struct Intent {
    key: Key,
    content: Content,
}

/// What is decided once.
#[derive(Clone, Copy, Eq, Hash, PartialEq)]
enum Key {
    First(TransferId),
    /// A post and a void are rivals for one step.
    Ending(TransferId),
    Return(TransferId, [u8; 16]),
    AdminOp(AdminOpId),
    Openings(NonZeroU64),
    OwnOpening(AccountId),
    /// Each of these two has the revision that the caller saw.
    OwnBlock(AccountId, Option<u32>),
    OwnUnblock(AccountId, u32),
}

/// As much of a request as can make it hopeless.
#[derive(Clone, Copy, PartialEq)]
enum Content {
    Debit(AccountId),
    FollowUp(FollowUp),
    Other,
}

impl Intent {
    pub fn all_of(call: &Call) -> Vec<Self> {
        match call {
            Call::Payment(call) if let PaymentCall::FollowUp(id, step) = **call => {
                let key = match step {
                    FollowUp::Post(_) | FollowUp::Void(_) => Key::Ending(id),
                    FollowUp::Return(return_id, ..) => Key::Return(id, return_id.0),
                };
                vec![Self { key, content: Content::FollowUp(step) }]
            }
            Call::AdminOp(op) => vec![Self { key: Key::AdminOp(op.id), content: Content::Other }],
            Call::OpenAccounts(_, batch) if let Some(id) = batch.id => {
                vec![Self { key: Key::Openings(id), content: Content::Other }]
            }
            Call::Member(_, call) if let MemberCall::Open(account) = **call => {
                vec![Self { key: Key::OwnOpening(account), content: Content::Other }]
            }
            Call::Member(_, call) if let MemberCall::Block(account, seen) = **call => {
                vec![Self { key: Key::OwnBlock(account, seen), content: Content::Other }]
            }
            Call::Member(_, call) if let MemberCall::Unblock(account, seen) = **call => {
                vec![Self { key: Key::OwnUnblock(account, seen), content: Content::Other }]
            }
            call => {
                let plain = call.transfers().iter().map(|&it| Self::of_first(it));
                plain.chain(call.first_steps().iter().map(|&it| Self::of_first(it))).collect()
            }
        }
    }

    pub fn of_first(step: impl Into<PaymentStep>) -> Self {
        let payment = step.into().payment;
        Self { key: Key::First(payment.id), content: Content::Debit(payment.debit) }
    }
}

/// For each undecided key, its attempts that may still be waiting in a node. An attempt counts from when
/// it is sent, because another call with the same key may be answered meanwhile. It stays if the caller
/// drops the call's future.
#[derive(Default)]
pub(crate) struct Doubts(Mutex<HashMap<Key, Vec<Attempts>>>);

struct Attempts {
    content: Content,
    count: u64,
}

impl Doubts {
    pub fn open(&self, intents: &[Intent]) {
        let mut keys = self.keys();
        for &Intent { key, content } in intents {
            let all = keys.entry(key).or_default();
            match all.iter_mut().find(|it| it.content == content) {
                Some(attempts) => attempts.count += 1,
                None => all.push(Attempts { content, count: 1 }),
            }
        }
    }

    /// One attempt has its reply, and the node does no more with it.
    pub fn close(&self, intents: &[Intent]) {
        self.close_up_to(1, intents);
    }

    fn close_up_to(&self, most: u64, intents: &[Intent]) {
        let mut keys = self.keys();
        for Intent { key, content } in intents {
            let Some(all) = keys.get_mut(key) else { continue };
            all.retain_mut(|it| {
                it.count = it.count.saturating_sub(if it.content == *content { most } else { 0 });
                it.count > 0
            });
            if all.is_empty() {
                keys.remove(key);
            }
        }
    }

    fn contents(&self, key: Key) -> Vec<Content> {
        self.keys().get(&key).into_iter().flatten().map(|it| it.content).collect()
    }

    fn keys(&self) -> MutexGuard<'_, HashMap<Key, Vec<Attempts>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Client {
    /// Succeeds if the reply holds for every attempt that this client has made. Otherwise the outcome is
    /// unknown.
    pub(crate) async fn confirm(&self, intent: Intent, reply: &Reply) -> Result<(), CallError> {
        match (reply.finality(), intent.content) {
            (Finality::Stored, _) => _ = self.doubts.keys().remove(&intent.key),
            (Finality::NeverValid, Content::FollowUp(_) | Content::Other) => {
                self.doubts.close_up_to(u64::MAX, &[intent]);
            }
            // A node of an earlier release does not tell another member's account from one that is not open.
            (Finality::NeverValid, Content::Debit(_))
            | (Finality::MayChange | Finality::NotTaken | Finality::InDoubt, _) => {}
        }
        for content in self.doubts.contents(intent.key) {
            if let Content::Debit(debit) = content
                && self.balance(debit).await? == BalanceAnswer::Forbidden
            {
                continue;
            }
            let reason = wire::refusal(reply.clone()).reason;
            let last = format!(
                "this attempt was refused with {reason}, but an earlier one has no answer, and can still \
                 take effect; keep the ID, also if you correct the request"
            );
            return Err(NoAnswer { deadline: self.deadline, last, is_paused: false }.into());
        }
        Ok(())
    }
}
