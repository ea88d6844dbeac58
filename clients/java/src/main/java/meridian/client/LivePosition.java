package meridian.client;

import java.math.BigInteger;
import java.time.Instant;

/** A member's status and the sums over its accounts, at one instant. */
public record LivePosition(
    BigInteger balance,
    BigInteger openingBalance,
    BigInteger held,
    BigInteger overdraftLimit,
    BigInteger available,
    Instant time,
    Status status) {
  /** What it has paid out or held, less what it has received or been funded with. */
  public BigInteger netDebit() {
    return openingBalance.add(held).subtract(balance);
  }

  /** Whether a member can pay and receive. */
  public enum Status {
    ACTIVE,
    /** Its new payments, holds and returns are declined. It can still receive. */
    DEBITS_STOPPED,
    SUSPENDED,
    /** A status that was added after this version of the library. */
    OTHER
  }
}
