package meridian.client;

import java.math.BigInteger;
import java.time.Instant;

/** The sums over a member's accounts at one instant. */
public record LivePosition(
    BigInteger balance,
    BigInteger openingBalance,
    BigInteger held,
    BigInteger overdraftLimit,
    BigInteger available,
    Instant time) {}
