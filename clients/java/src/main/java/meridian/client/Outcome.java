package meridian.client;

import java.time.Instant;

/** The outcome of a transfer. Every outcome except {@link Unknown} is final. */
public sealed interface Outcome extends PaymentOutcome {
  /**
   * The money has moved. {@code replayed} is true if the ID had already been decided and this is
   * the stored outcome, which can also happen when the client retries after a lost reply.
   * {@code time} is the settlement time. A replay, a lookup and both postings show the same one.
   */
  record Settled(boolean replayed, Instant time) implements Outcome {}

  /** The money has not moved, and never will under this ID. It was declined at {@code time}. */
  record Declined(DeclineReason reason, boolean replayed, Instant time) implements Outcome {}

  /** The ID has already been used for a different transfer. This call moved no money. */
  record Conflict() implements Outcome {}

  /**
   * The transfer is malformed, or the debit account does not belong to the caller. This call did
   * not use up the ID. If an earlier attempt by this client could still settle, the outcome is
   * {@link Unknown} instead. Keep the ID when you correct the transfer.
   *
   * <p>The cause can pass if the reason is {@code debit_not_open}, {@code batch_stopped}, {@code
   * unknown_transfer} or {@code not_settled}. An attempt from before a restart
   * would then take effect, so keep the ID, or the return's ID.
   */
  record Rejected(String reason, String message) implements Outcome {}

  /**
   * There is no final answer yet: the money may have moved, or may still move. Send the same
   * transfer again.
   */
  record Unknown(String message) implements Outcome {}

  /** The reason why a transfer was declined. */
  enum DeclineReason {
    INSUFFICIENT_FUNDS,
    UNKNOWN_ACCOUNT,
    ACCOUNT_BLOCKED,
    ACCOUNT_CLOSED,
    OVERFLOW,
    DEADLINE_PASSED,
    TOO_MANY_HOLDS,
    DEBITS_STOPPED,
    CAP_EXCEEDED,
    /** A reason that was added after this version of the library. */
    OTHER
  }
}
