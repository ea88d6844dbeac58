package meridian.client;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * The members' positions at one instant.
 *
 * @param positions the positions by member number; a member sees only its own, and has none if it
 *     had no account
 */
public record Cutoff(long number, Instant askedAt, Map<Integer, Position> positions) {
  /**
   * {@code balance} is {@code openingBalance} plus the member's postings up to the cut-off. {@code
   * previousBalance} is its balance in the cut-off before, or zero if it had no position there.
   */
  public record Position(
      BigInteger balance,
      BigInteger openingBalance,
      BigInteger previousBalance,
      Optional<Totals> totals) {}

  /**
   * What a member has paid and received since the cut-off before. Each leg counts by itself.
   *
   * @param issued its fundings less its withdrawals, which are in none of the earlier fields
   * @param isPartial the period began before the ledger had payments, and that part is not counted
   */
  public record Totals(
      BigInteger net,
      BigInteger debits,
      BigInteger credits,
      long debitCount,
      long creditCount,
      BigInteger issued,
      BigInteger held,
      boolean isPartial) {}
}
