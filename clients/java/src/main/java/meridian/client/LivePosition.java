package meridian.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Optional;

/** A member's status and the sums over its accounts, at one instant. */
public record LivePosition(
    BigInteger balance,
    BigInteger openingBalance,
    BigInteger held,
    BigInteger overdraftLimit,
    BigInteger available,
    Instant time,
    Status status,
    Optional<Cap> cap) {
  /**
   * A member's net debit cap, and what is left of it.
   *
   * @param headroom a lower cap or a withdrawal can make it negative
   * @param low whether the headroom is less than {@code warnBelow}
   */
  public record Cap(long limit, BigInteger headroom, long warnBelow, boolean low) {}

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
