package meridian.client;

/** What became of a transfer. All but {@link Unknown} are final. */
public sealed interface Outcome {
  /**
   * Money moved. If {@code replayed}, an earlier attempt had brought it about, perhaps one of this
   * call.
   */
  record Settled(boolean replayed) implements Outcome {}

  /** Money did not move, and never will under this ID. */
  record Declined(DeclineReason reason, boolean replayed) implements Outcome {}

  /** The ID was used for another transfer. Nothing moved for this one. */
  record Conflict() implements Outcome {}

  /** Malformed, or not the caller's account. The ID is not used up. */
  record Rejected(String reason, String message) implements Outcome {}

  /**
   * Not final, and not a failure: the money may have moved, or may move yet. Send the same again.
   */
  record Unknown(String message) implements Outcome {}

  enum DeclineReason {
    INSUFFICIENT_FUNDS,
    UNKNOWN_ACCOUNT,
    ACCOUNT_BLOCKED,
    ACCOUNT_CLOSED,
    OVERFLOW,
    /** One that is newer than this library. */
    OTHER
  }
}
