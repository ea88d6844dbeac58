package meridian.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Map;

/**
 * The books at one instant.
 *
 * @param positions by member; a member is shown only its own, if it had an account
 */
public record Cutoff(long number, Instant askedAt, Map<Integer, Position> positions) {
  /** {@code balance} is {@code openingBalance} plus the member's postings up to the cut-off. */
  public record Position(BigInteger balance, BigInteger openingBalance) {}
}
