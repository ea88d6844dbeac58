package meridian.client;

import java.util.Objects;
import java.util.UUID;

/**
 * Takes effect at most once, however often it is sent. Store the ID before you send it.
 *
 * <p>Account numbers are unsigned (see {@link Long#parseUnsignedLong}). The amount is in minor
 * units.
 */
public record Transfer(UUID id, long debit, long credit, long amount) {
  public Transfer {
    Objects.requireNonNull(id, "id");
  }
}
