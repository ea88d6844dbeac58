//! Finds the payment that a later message is about.
//!
//! Invariant: a step is taken, and a status is given, only for a [`Matched`] payment. If two payments fit a
//! message, it is refused. An answer's labels come from the stored pacs.008, and never from the question.
//!
//! A UETR is unique, so the labels beside it may be loose: hubs give another hop's `MsgId`, or an amount
//! net of charges. A `TxId` is unique only among one bank's, and banks use it again, so every label beside
//! it must agree. The kind of message, the two banks and the direction must always agree.

use futures_util::{StreamExt, stream};
use model::{AccountId, MemberId, Reference, Transfer, TransferId};
use service::PaymentHistory;
use wire::{Class, Problem};

use super::Gateway;
use super::delivery::{Mismatch, Summary};
use super::relays::Fetched;
use crate::http::Failure;
use crate::ids;
use crate::read::{Content, Kind, Labels, Message, Name, Original, PLACEHOLDERS, quote};
use crate::relay::Lane;

pub const LOOKUPS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Purpose {
    Verdict,
    Question,
    Return,
    Recall,
    RecallAnswer,
}

/// A payment that agrees with all that a message says about it.
pub struct Matched {
    /// The first leg, as it was asked for.
    pub hold: Transfer,
    /// The payer and the payee, unless the directory lacks another member's account.
    pub parties: [Option<MemberId>; 2],
    pub message: Fetched<Result<Summary, Mismatch>>,
    /// The stored message's. Without that, only those that the ledger's own record confirms.
    pub labels: Labels,
    /// Whether the message is about the payment itself, or about a return or a recall of it.
    pub kind: Kind,
    reference: Reference,
    /// A recent payment is matched without asking the ledger.
    history: Option<PaymentHistory>,
}

/// What a message says about its payment, with its agents looked up in the directory.
struct Claim<'a> {
    original: &'a Original,
    purpose: Purpose,
    sender: MemberId,
    hop: [Option<MemberId>; 2],
    ends: [Option<MemberId>; 2],
    /// Whose `MsgId` it gives: the payment's, a return's or a recall's.
    kind: Kind,
}

impl Gateway {
    /// `sender` is this member, except for a recall or an answer that another has left at the relays.
    pub(super) async fn resolve(
        &self,
        original: &Original,
        purpose: Purpose,
        sender: MemberId,
    ) -> Result<Matched, Failure> {
        let members = |[first, second]: &[_; 2]| {
            Ok::<_, Problem>([self.directory.member(first)?, self.directory.member(second)?])
        };
        let (hop, ends) = (members(&original.hop)?, members(&original.ends)?);
        let claim = &Claim { original, purpose, sender, hop, ends, kind: original.kind(purpose)? };
        let ids = self.candidates(claim)?;
        if let [only] = ids[..] {
            return self.try_candidate(claim, only).await;
        }
        let tries = stream::iter(ids).map(|id| self.try_candidate(claim, id));
        let (mut tries, mut matches) = (tries.buffer_unordered(LOOKUPS_AT_ONCE), Vec::new());
        while let Some(result) = tries.next().await {
            matches.extend(unless_refused(result)?);
        }
        match matches.len() {
            // If none fits, the right one may still be on its way, under an ID of its own.
            0 | 1 => matches.pop().ok_or_else(|| unknown_payment().into()),
            _ => Err(ambiguous("several banks have used this TxId").into()),
        }
    }

    pub(super) async fn history(&self, matched: &Matched) -> Result<PaymentHistory, Failure> {
        match &matched.history {
            Some(history) => Ok(history.clone()),
            None => self.require(matched.hold.id).await,
        }
    }

    pub(super) async fn require(&self, id: TransferId) -> Result<PaymentHistory, Failure> {
        self.look_up(id).await?.ok_or_else(|| unknown_payment().into())
    }

    /// The IDs that the payment may have. One that comes from a `TxId` depends on who paid.
    fn candidates(&self, claim: &Claim) -> Result<Vec<TransferId>, Problem> {
        let &Claim { original: Original { name, .. }, sender, hop, ends: [debtors, _], .. } = claim;
        let other = hop.into_iter().flatten().find(|&member| member != sender);
        let payers = match (claim.purpose, other) {
            _ if matches!(name, Name::Uetr(_)) => vec![sender],
            (Purpose::Recall, _) => vec![sender],
            (Purpose::RecallAnswer, _) if sender != self.member => vec![self.member],
            (Purpose::Question, Some(other)) if hop[0] == Some(other) => vec![other],
            (Purpose::Question, _) if debtors.is_none_or(|it| it == sender) => vec![sender],
            (Purpose::Question, Some(other)) => vec![other, sender],
            // Schemes differ in whether the payee's message swaps the payment's agents.
            (_, Some(other)) => vec![other],
            _ if hop == [Some(sender); 2] => vec![sender],
            // The debtor's agent has usually paid, but any member may have done so on its behalf.
            _ if debtors.is_some() => Vec::from_iter(self.directory.members()),
            _ => {
                let message = "without OrgnlUETR, the message must name the payer's agent as the \
                    directory has it: in InstdAgt, Assgne or OrgnlTxRef/DbtrAgt";
                return Err(Problem::invalid("invalid_id", message));
            }
        };
        Ok(payers.into_iter().map(|payer| name.id(payer)).collect())
    }

    async fn try_candidate(&self, claim: &Claim<'_>, id: TransferId) -> Result<Matched, Failure> {
        let found = self.candidate(claim, id).await?;
        claim.check_banks(&found)?;
        // Under a name that the gateway does not know, only the `MsgId` shows that the payment is meant.
        if claim.original.kinds.iter().any(|(kind, _)| *kind == Kind::Unknown)
            && claim.purpose != Purpose::RecallAnswer
            && !claim.has_message_id_of(&found)
        {
            let why =
                "OrgnlMsgNmId is neither pacs.008 nor MT103, and OrgnlMsgId is not the payment's";
            return Err(found.refusal(wrong_original(why)));
        }
        let [payer, _] = found.parties;
        if let Name::TxId(_) = claim.original.name {
            self.check_labels(claim, &found)?;
            return Ok(found);
        }
        if let Some((payer, tx_id)) = payer.zip(claim.original.transaction.as_ref())
            && found.labels.transaction.as_ref() != Some(tx_id)
            && ids::payment_id(payer, tx_id) != id
            && self.look_up(ids::payment_id(payer, tx_id)).await?.is_some()
        {
            return Err(
                found.refusal(ambiguous("OrgnlUETR names one payment, and OrgnlTxId another"))
            );
        }
        if (claim.purpose, claim.kind) == (Purpose::Question, Kind::Payment)
            && payer != Some(claim.sender)
        {
            self.rule_out_onward_payment(claim, &found).await?;
        }
        Ok(found)
    }

    async fn candidate(&self, claim: &Claim<'_>, id: TransferId) -> Result<Matched, Failure> {
        let (hold, reference, history) = match self.recent.get(&id) {
            Some(recent) => (recent.hold, recent.reference, None),
            None => {
                let history = self.require(id).await?;
                (history.terms.payment.first_leg(), history.terms.payment.reference, Some(history))
            }
        };
        let parties = [self.owner(hold.debit).await?, self.owner(hold.credit).await?];
        let message = self.summary(id, hold.debit, reference, claim.lane()).await;
        let labels = match &message {
            Fetched::Found(Ok(summary)) => summary.labels.clone(),
            _ => {
                let Original { name, end_to_end, transaction, .. } = claim.original;
                Labels {
                    end_to_end: end_to_end.clone().filter(|it| ids::has_end_to_end(&reference, it)),
                    transaction: transaction.clone().filter(|_| matches!(name, Name::TxId(_))),
                    ..Labels::default()
                }
            }
        };
        Ok(Matched { hold, parties, message, labels, kind: claim.kind, reference, history })
    }

    /// The ledger still knows this member's own account after its row has left the directory.
    async fn owner(&self, account: AccountId) -> Result<Option<MemberId>, Failure> {
        match self.directory.owner(account) {
            None if self.owns(account).await? => Ok(Some(self.member)),
            listed => Ok(listed),
        }
    }

    /// Compares the labels beside a `TxId`.
    fn check_labels(&self, claim: &Claim, found: &Matched) -> Result<(), Problem> {
        claim.compare_labels(found)?;
        let money = claim.original.money.as_ref().filter(|_| claim.kind != Kind::Return);
        if money.is_some_and(|it| self.currency.amount(it) != Ok(found.hold.amount))
            && !claim.has_message_id_of(found)
        {
            return Err(differs("amount"));
        }
        // A status is still given while the relays are away, if the hold confirms the `EndToEndId`.
        let is_confirmed = claim.purpose == Purpose::Question
            && given(&found.labels.end_to_end).is_some()
            && found.parties[0] == Some(claim.sender);
        match &found.message {
            Fetched::Unknown(why) if claim.has_hop_labels() && !is_confirmed => Err(why.clone()),
            _ => Ok(()),
        }
    }

    /// A payee that passes a payment on keeps its UETR, as an intermediary must. The ledger refuses that
    /// second payment, and the bank then asks about it. It must not be told that the first has settled.
    async fn rule_out_onward_payment(
        &self,
        claim: &Claim<'_>,
        found: &Matched,
    ) -> Result<(), Problem> {
        let [payer, _] = found.parties;
        let names_payer = payer.is_some() && claim.hop.contains(&payer);
        let has_message_id = claim.has_message_id_of(found);
        if names_payer && has_message_id {
            return Ok(());
        }
        let key = ids::key_of_onward(found.hold.id);
        let fetched = self.relays.fetch((self.member, &key), claim.lane(), |_| true).await;
        let onward = fetched.known()?.map(|bytes| Message::read(&bytes).map(|it| it.content));
        let is_ruled_out = match onward {
            // The second payment may not have arrived yet, so the labels must be the first one's.
            None => {
                let is_checked = found.summary().is_some() || !claim.has_hop_labels();
                names_payer || is_checked && claim.compare_labels(found).is_ok()
            }
            Some(Ok(Content::Payment(onward))) => {
                let its_payee = self.directory.party(&onward.payee).ok().flatten();
                names_payer && its_payee.map(|it| it.member) != payer
                    || has_message_id && onward.labels.message_id() != found.labels.message_id()
            }
            Some(_) => false,
        };
        if is_ruled_out {
            return Ok(());
        }
        Err(wrong_original(
            "this UETR belongs to a payment to you, so a pacs.008 of yours with it can never settle. \
             To ask about the payment to you, give its OrgnlMsgId, and its payer as InstdAgt",
        ))
    }
}

impl Matched {
    /// A refusal that the stored message could lift is not final while that is out of reach.
    fn refusal(&self, problem: Problem) -> Failure {
        if let Fetched::Unknown(why) = &self.message { why.clone() } else { problem }.into()
    }

    fn summary(&self) -> Option<&Summary> {
        if let Fetched::Found(Ok(summary)) = &self.message { Some(summary) } else { None }
    }
}

impl Original {
    /// A question may be about a return, and the answer to a recall may name that recall.
    fn kind(&self, purpose: Purpose) -> Result<Kind, Problem> {
        let mut known = self.kinds.iter().filter(|(kind, _)| *kind != Kind::Unknown);
        let kind = known.clone().next().map_or(Kind::Payment, |(kind, _)| *kind);
        let is_allowed = matches!(
            (purpose, kind),
            (_, Kind::Payment)
                | (Purpose::Question, Kind::Return)
                | (Purpose::RecallAnswer, Kind::Recall)
        );
        match known.find(|(named, _)| !is_allowed || *named != kind) {
            Some((_, text)) => Err(wrong_original(format!(
                "OrgnlMsgNmId is {}, so this message is not about a pacs.008",
                quote(text)
            ))),
            None => Ok(kind),
        }
    }
}

impl Claim<'_> {
    /// Only a verdict races with its hold's expiry.
    fn lane(&self) -> Lane {
        if self.purpose == Purpose::Verdict { Lane::Payments } else { Lane::Background }
    }

    /// An agent that the directory lacks, such as the clearing house itself, says nothing.
    fn check_banks(&self, found: &Matched) -> Result<(), Problem> {
        let parties @ [payer, payee] = found.parties;
        let may_send = match self.purpose {
            Purpose::Question => true,
            Purpose::Recall => payer == Some(self.sender),
            _ => payee == Some(self.sender),
        };
        if !may_send {
            let message =
                "only the payer may recall a payment, and only the payee may answer or return";
            return Err(Problem::new(Class::Forbidden, "forbidden", message));
        }
        let is_stranger = |named: &Option<MemberId>| named.is_some() && !parties.contains(named);
        if !parties.contains(&None) && self.hop.iter().any(is_stranger) {
            return Err(differs("payer or payee"));
        }
        // A message comes from its sender, unless it repeats the payment's own agents.
        if self.hop[0].is_some_and(|from| from != self.sender && Some(from) == payee) {
            return Err(differs("direction"));
        }
        let is_payer_certain = matches!(self.original.name, Name::Uetr(_))
            || payer == Some(self.sender)
            || self.hop.contains(&payer);
        for (place, field) in ["DbtrAgt", "CdtrAgt"].into_iter().enumerate() {
            let named = self.ends[place];
            let fits = match (found.summary(), &found.message) {
                _ if named.is_none() || named == parties[place] => true,
                (Some(summary), _) => named == summary.ends[place],
                _ if is_payer_certain && named != parties[1 - place] => true,
                (_, Fetched::Unknown(why)) => return Err(why.clone()),
                _ => false,
            };
            if !fits {
                return Err(differs(field));
            }
        }
        Ok(())
    }

    fn compare_labels(&self, found: &Matched) -> Result<(), Problem> {
        let (said, stored) = (self.original, &found.labels);
        let end_to_end = given(&said.end_to_end);
        if end_to_end.is_some_and(|it| !ids::has_end_to_end(&found.reference, it)) {
            return Err(differs("EndToEndId"));
        }
        let [message_id, instruction] = self.hop_labels();
        for (field, said, stored) in [
            ("MsgId", message_id, stored.message_id()),
            ("InstrId", instruction, stored.instruction.as_deref()),
            ("TxId", given(&said.transaction), stored.transaction.as_deref()),
        ] {
            if said.zip(stored).is_some_and(|(said, stored)| said != stored) {
                return Err(differs(field));
            }
        }
        Ok(())
    }

    /// The payment's `MsgId` and `InstrId`, which only its stored message can confirm.
    fn hop_labels(&self) -> [Option<&str>; 2] {
        let labels = [&self.original.message_id, &self.original.instruction];
        labels.map(|label| given(label).filter(|_| self.kind == Kind::Payment))
    }

    fn has_hop_labels(&self) -> bool {
        self.hop_labels() != [None; 2]
    }

    fn has_message_id_of(&self, found: &Matched) -> bool {
        self.hop_labels()[0].is_some_and(|said| found.labels.message_id() == Some(said))
    }
}

/// Gives `None` if the message matches no payment, and an error if the ledger or the relays gave no answer.
pub fn unless_refused(result: Result<Matched, Failure>) -> Result<Option<Matched>, Failure> {
    let is_final = |class| matches!(class, Class::Invalid | Class::Forbidden | Class::NotFound);
    match result {
        Err(Failure::Refused(problem)) if is_final(problem.class) => Ok(None),
        other => other.map(Some),
    }
}

pub fn given(label: &Option<String>) -> Option<&str> {
    label.as_deref().filter(|text| !PLACEHOLDERS.contains(text))
}

pub fn wrong_original(message: impl Into<String>) -> Problem {
    Problem::invalid("wrong_original", message)
}

fn differs(what: &str) -> Problem {
    wrong_original(format!(
        "the payment with this ID has another {what}. It may have settled, so ask about it with only \
         its ID before you pay again"
    ))
}

fn ambiguous(why: &str) -> Problem {
    wrong_original(format!(
        "{why}; name one payment by its own IDs, and the other bank as InstdAgt"
    ))
}

pub fn unknown_payment() -> Problem {
    let message = "you have no such payment so far, but one that is under way may still settle. Name a \
        payment by OrgnlUETR if it had a UETR, and otherwise by OrgnlTxId and the payer's agent";
    Problem { message: message.into(), ..Problem::unknown_transfer() }
}
