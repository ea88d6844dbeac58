package meridian.client;

import java.util.Objects;
import java.util.UUID;

/**
 * A request to move money. It takes effect at most once, however often it is sent, because its ID
 * is an idempotency key. Store the ID before you send the transfer.
 *
 * <p>Account numbers are unsigned (see {@link Long#parseUnsignedLong}). The amount is in minor
 * units.
 */
public record Transfer(UUID id, long debit, long credit, long amount) {
  public Transfer {
    Objects.requireNonNull(id, "id");
  }

  /**
   * Makes a time-ordered ID (UUIDv7), which costs a node the same however long the ledger's history
   * is.
   */
  public static UUID newId() {
    UUID random = UUID.randomUUID();
    long high = System.currentTimeMillis() << 16 | 0x7000 | random.getMostSignificantBits() & 0xfff;
    return new UUID(high, random.getLeastSignificantBits());
  }
}
