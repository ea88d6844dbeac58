package meridian.client;

/** An account and its balance. The account number is unsigned, and amounts are in minor units. */
public record Account(long number, int member, long balance, long overdraftLimit, Status status) {
  /** Whether money can move in and out of an account. */
  public enum Status {
    OPEN,
    BLOCKED,
    CLOSED,
    /** The account's member is suspended, so the account behaves as if it were blocked. */
    SUSPENDED,
    /** A status that was added after this version of the library. */
    OTHER
  }
}
