package meridian.client;

import java.util.Set;
import meridian.v1.Wire;

/**
 * What a reply says of the request's other attempts, earlier or later. {@code proto/finality.txt}
 * has the same rule, and a test compares the two.
 */
enum Finality {
  /** The ID, or the step, has its outcome for good. */
  STORED,
  /** No attempt with this content can have an effect. */
  NEVER_VALID,
  /** The cause of this refusal can pass, and another attempt would then take effect. */
  MAY_CHANGE,
  /** The node does nothing more with this attempt. */
  NOT_TAKEN,
  /** This attempt itself may still take effect. */
  IN_DOUBT;

  private static final Set<String> NEVER_VALID_REASONS =
      Set.of(
          "forbidden",
          "not_held",
          "exceeds_hold",
          "exceeds_original",
          "too_many_returns",
          "bad_reference",
          "bad_code",
          "bad_legs",
          "bad_time",
          "invalid_id",
          "invalid_account",
          "invalid_amount",
          "same_account",
          "account_taken",
          "account_closed");

  /** Takes the reply to one step or own change. What this version does not know is not final. */
  static Finality of(Wire.Reply reply) {
    return switch (reply.getKindCase()) {
      case SETTLED, DECLINED, HELD, VOIDED, EXPIRED, CONFLICT, OWN_CHANGED -> STORED;
      case FORBIDDEN, INVALID, OWN_REFUSED, UNKNOWN_ACCOUNT ->
          NEVER_VALID_REASONS.contains(reasonOf(reply)) ? NEVER_VALID : MAY_CHANGE;
      default ->
          switch (reply.getRetry().getReason()) {
            case REASON_UNSPECIFIED, REASON_OUTCOME_UNKNOWN, UNRECOGNIZED -> IN_DOUBT;
            default -> isPaused(reply) ? IN_DOUBT : NOT_TAKEN;
          };
    };
  }

  /**
   * A pause lasts until people have acted, so retrying would only hold up the caller's other
   * payments.
   */
  static boolean isPaused(Wire.Reply reply) {
    var reason = reply.getRetry().getReason();
    return reason == Wire.Retry.Reason.REASON_DEBIT_PAUSED
        || reason == Wire.Retry.Reason.REASON_CREDIT_PAUSED;
  }

  /** Whether this is a refusal whose cause can pass, at which an ordered batch stops. */
  static boolean mayChange(PaymentOutcome outcome) {
    return outcome instanceof Outcome.Rejected it && !NEVER_VALID_REASONS.contains(it.reason());
  }

  static boolean mustRetry(Wire.Reply reply) {
    return reply.hasRetry() && !isPaused(reply);
  }

  static String reasonOf(Wire.Reply refusal) {
    return switch (refusal.getKindCase()) {
      case FORBIDDEN -> refusal.getForbidden().getReason();
      case OWN_REFUSED -> refusal.getOwnRefused().getReason();
      case UNKNOWN_ACCOUNT -> refusal.getUnknownAccount().getReason();
      default -> refusal.getInvalid().getReason();
    };
  }
}
