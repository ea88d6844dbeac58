package meridian.client;

/**
 * An account and its balance. The account number is unsigned, and amounts are in minor units.
 *
 * @param held the sum of its open holds, which is still part of the balance
 * @param available the balance and the overdraft limit, less what is held; it is unsigned
 * @param blockRevision odd while its member blocks it
 */
public record Account(
    long number,
    int member,
    long balance,
    long overdraftLimit,
    Status status,
    long held,
    long available,
    int blockRevision) {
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
