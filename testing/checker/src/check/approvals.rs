//! Judges the answer `approval_required`. Only an operator's grave act may get it, and only while the
//! two-person rule can have been on.
//!
//! Such an attempt has done nothing, so the other checks never see it. If it had an effect all the same,
//! they find nothing that explains it.

use service::{Call, Caller};

use super::settings::{AccountSettings, Span};
use crate::event::name;
use crate::{AdminAnswer, Answer, Event, Promise, Verdict};

#[derive(Debug)]
pub(super) struct Unapproved {
    caller: Caller,
    call: Call,
    span: Span,
}

impl Unapproved {
    pub fn of(event: &Event) -> Option<Self> {
        let (caller, call, from, to) = match event {
            Event::Attempt(it) if let Some((at, Answer::NeedsApproval)) = it.answer => {
                (it.caller, it.request.into(), it.sent, at)
            }
            Event::Admin(it) if let Some((at, AdminAnswer::NeedsApproval)) = it.answer => {
                (it.caller, it.request.into(), it.sent, at)
            }
            _ => return None,
        };
        Some(Self { caller, call, span: Span { from, to } })
    }

    pub fn judge(&self, settings: &AccountSettings, verdict: &mut Verdict) {
        let &Self { caller, ref call, span } = self;
        verdict.checked.attempts += 1;
        let flaw = if caller != Caller::Operator || !call.is_grave() {
            "that is not an operator's grave act"
        } else if !settings.may_need_two_persons(span) {
            "the two-person rule was off"
        } else {
            return;
        };
        let who = name(caller);
        verdict.report(
            Promise::Answers,
            format_args!("{who} was told {span} that {call:?} needs an approval, but {flaw}"),
        );
    }
}
