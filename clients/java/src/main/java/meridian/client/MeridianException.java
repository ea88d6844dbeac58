package meridian.client;

import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/**
 * A call has failed. A transfer fails only with {@link LedgerChanged}: all else is an {@link
 * Outcome}.
 */
public abstract sealed class MeridianException extends RuntimeException {
  private MeridianException(String message) {
    super(message);
  }

  /** The deadline has passed, or the client was closed. It is safe to ask again. */
  public static final class NoAnswer extends MeridianException {
    NoAnswer(String message) {
      super(message);
    }
  }

  /** Which of the transfers that the old ledger acknowledged may be missing from the new one. */
  public enum Loss {
    NOTHING,
    /** Those acknowledged at or after {@link LedgerChanged#resendSince}. */
    SINCE,
    UNKNOWN
  }

  /**
   * The ledger has been recovered or restored. Every call fails so until {@link
   * Client#acceptLedger}. A transfer that fails so has no outcome yet: an earlier attempt may have
   * settled, and have been kept.
   */
  public static final class LedgerChanged extends MeridianException {
    private final UUID oldLedger;
    private final UUID newLedger;
    private final Loss loss;
    private final Instant resendSince;

    LedgerChanged(UUID oldLedger, UUID newLedger, Loss loss, Instant resendSince) {
      super(
          "ledger %s has been recovered or restored as ledger %s, and %s"
              .formatted(oldLedger, newLedger, describe(loss, resendSince)));
      this.oldLedger = oldLedger;
      this.newLedger = newLedger;
      this.loss = loss;
      this.resendSince = resendSince;
    }

    public UUID oldLedger() {
      return oldLedger;
    }

    public UUID newLedger() {
      return newLedger;
    }

    public Loss loss() {
      return loss;
    }

    /** Present for {@link Loss#SINCE}. */
    public Optional<Instant> resendSince() {
      return Optional.ofNullable(resendSince);
    }

    private static String describe(Loss loss, Instant since) {
      return switch (loss) {
        case NOTHING -> "no acknowledged transfer was lost";
        case SINCE -> "transfers acknowledged since " + since + " may be missing";
        case UNKNOWN -> "it is not known which acknowledged transfers are missing";
      };
    }
  }

  /** The ledger's final answer. */
  public static final class Refused extends MeridianException {
    private final String reason;

    Refused(String reason, String message) {
      super(reason + ": " + message);
      this.reason = reason;
    }

    /** Stable, as in {@code forbidden} or {@code unknown_account}. */
    public String reason() {
      return reason;
    }
  }
}
