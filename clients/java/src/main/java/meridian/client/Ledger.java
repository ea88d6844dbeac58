package meridian.client;

import io.grpc.Metadata;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.UUID;
import meridian.client.MeridianException.LedgerChanged;
import meridian.client.MeridianException.Loss;

/**
 * Tracks which ledger the caller is using, and whether a node has reported a newer one.
 *
 * <p>Each call, feed and stream keeps the {@code Ledger} that was current when it began. Accepting
 * a new ledger creates a new object, and leaves the old one marked as replaced. A call that began
 * in one ledger is therefore never retried in another, and no reply is accepted from a machine of
 * the old ledger, even on a stream that was already open.
 */
final class Ledger {
  static final Metadata.Key<String> HEADER =
      Metadata.Key.of("meridian-ledger", Metadata.ASCII_STRING_MARSHALLER);
  static final Metadata.Key<String> LOSS_HEADER =
      Metadata.Key.of("meridian-loss", Metadata.ASCII_STRING_MARSHALLER);

  final Doubts doubts = new Doubts();

  /** Null until the first node has answered. */
  private UUID id;

  /** The newest ledger's ID, once this ledger is known to have been replaced. Otherwise null. */
  private UUID newest;

  /** The {@code meridian-loss} header that a node of the newest ledger sent, or null. */
  private String loss;

  Ledger(UUID id) {
    this.id = id;
  }

  synchronized Optional<UUID> id() {
    return Optional.ofNullable(id);
  }

  /** Returns the change, if this ledger has been replaced. */
  synchronized Optional<LedgerChanged> change() {
    if (newest == null) {
      return Optional.empty();
    }
    Instant since = readTime(loss);
    Loss kind = "nothing".equals(loss) ? Loss.NOTHING : since != null ? Loss.SINCE : Loss.UNKNOWN;
    return Optional.of(new LedgerChanged(id, newest, kind, since));
  }

  /** Returns the change, if an act was decided on in an earlier ledger than this one. */
  synchronized Optional<LedgerChanged> changeSince(UUID decidedIn) {
    id = id == null ? decidedIn : id;
    if (isNewer(decidedIn, id)) {
      throw new IllegalArgumentException("ledger %s has not been accepted".formatted(decidedIn));
    }
    return decidedIn.equals(id)
        ? Optional.empty()
        : Optional.of(new LedgerChanged(decidedIn, newest == null ? id : newest, Loss.UNKNOWN, null));
  }

  /** Checks a stream's headers or trailers. Returns a reason if the stream must not be used. */
  synchronized Optional<RetryCause> checkHeaders(Metadata metadata) {
    UUID served;
    try {
      served = UUID.fromString(String.valueOf(metadata.get(HEADER)));
    } catch (IllegalArgumentException error) {
      return Optional.of(RetryCause.of("it does not say which ledger it serves"));
    }
    learn(served, metadata.get(LOSS_HEADER));
    if (isNewer(id, served)) {
      return Optional.of(
          RetryCause.of("it serves ledger %s, which is older than %s".formatted(served, id)));
    }
    return change().map(RetryCause::of);
  }

  /**
   * Returns the ledger to use after {@code accepted} is accepted, which is this one unless {@code
   * accepted} is newer.
   */
  synchronized Ledger successor(UUID accepted) {
    learn(accepted, null);
    if (!isNewer(accepted, id)) {
      return this;
    }
    var successor = new Ledger(accepted);
    successor.learn(newest, null);
    return successor;
  }

  private void learn(UUID served, String servedLoss) {
    if (id == null) {
      id = served;
    } else if (isNewer(served, newest == null ? id : newest)) {
      newest = served;
      loss = servedLoss;
    } else if (served.equals(newest) && servedLoss != null) {
      loss = servedLoss;
    }
  }

  /**
   * Compares the IDs as text, because {@link UUID#compareTo} is signed and would put some newer IDs
   * before older ones.
   */
  private static boolean isNewer(UUID one, UUID other) {
    return one.toString().compareTo(other.toString()) > 0;
  }

  private static Instant readTime(String text) {
    try {
      return text == null ? null : Instant.parse(text);
    } catch (DateTimeParseException error) {
      return null;
    }
  }
}
