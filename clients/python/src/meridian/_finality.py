"""Says which replies are final. `proto/finality.txt` has the same rule, and a test compares the two."""

from enum import Enum, auto

from meridian.v1 import ledger_pb2 as wire


class Finality(Enum):
    """What a reply says of the request's other attempts, earlier or later."""

    STORED = auto()  # The ID, or the step, has its outcome for good.
    NEVER_VALID = auto()  # No attempt with this content can have an effect.
    MAY_CHANGE = auto()  # The cause of this refusal can pass, and another attempt would then take effect.
    NOT_TAKEN = auto()  # The node does nothing more with this attempt.
    IN_DOUBT = auto()  # This attempt itself may still take effect.


STORED_KINDS = {"settled", "declined", "held", "voided", "expired", "conflict", "own_changed"}
REFUSAL_KINDS = {"forbidden", "invalid", "own_refused", "unknown_account"}
NEVER_VALID_REASONS = {
    *("forbidden", "not_held", "exceeds_hold", "exceeds_original", "too_many_returns"),
    *("bad_reference", "bad_code", "bad_legs", "bad_time"),
    *("invalid_id", "invalid_account", "invalid_amount", "same_account"),
    *("account_taken", "account_closed"),
}
PAUSES = {wire.Retry.REASON_DEBIT_PAUSED: "debit_paused", wire.Retry.REASON_CREDIT_PAUSED: "credit_paused"}
NOT_TAKEN_REASONS = set(wire.Retry.Reason.values()) - {
    *PAUSES,
    wire.Retry.REASON_UNSPECIFIED,
    wire.Retry.REASON_OUTCOME_UNKNOWN,
}


def finality(reply: wire.Reply) -> Finality:
    """Takes the reply to one transfer, step or own change. What this version does not know is not final."""
    kind = reply.WhichOneof("kind")
    if kind in STORED_KINDS:
        return Finality.STORED
    if kind in REFUSAL_KINDS:
        return Finality.NEVER_VALID if reason_of(reply) in NEVER_VALID_REASONS else Finality.MAY_CHANGE
    return Finality.NOT_TAKEN if reply.retry.reason in NOT_TAKEN_REASONS else Finality.IN_DOUBT


def is_paused(reply: wire.Reply) -> bool:
    """A pause lasts until people have acted, so retrying would only hold up the caller's other payments."""
    return reply.retry.reason in PAUSES


def must_retry(reply: wire.Reply) -> bool:
    return reply.HasField("retry") and not is_paused(reply)


def reason_of(refusal: wire.Reply) -> str:
    problem: wire.Problem = getattr(refusal, refusal.WhichOneof("kind") or "invalid")
    return problem.reason
