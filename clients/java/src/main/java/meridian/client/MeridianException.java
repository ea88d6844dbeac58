package meridian.client;

import java.time.Instant;
import java.util.Optional;
import java.util.UUID;

/**
 * The reason why a call failed. A transfer fails only with {@link LedgerChanged}, and reports
 * everything else as an {@link Outcome}.
 */
public abstract sealed class MeridianException extends RuntimeException {
  private MeridianException(String message) {
    super(message);
  }

  /** The timeout passed, or the client was closed. It is safe to repeat the call. */
  public static final class NoAnswer extends MeridianException {
    NoAnswer(String message) {
      super(message);
    }
  }

  /** The block is in force, but a promotion of the standby could lose it. Repeat the call. */
  public static final class NotAtStandby extends MeridianException {
    private final int revision;

    NotAtStandby(int revision) {
      super("the block is in force, but not yet saved at the standby");
      this.revision = revision;
    }

    /** The revision that the block has made. */
    public int revision() {
      return revision;
    }
  }

  /** Which of the transfers that the old ledger acknowledged may be missing from the new one. */
  public enum Loss {
    /** No acknowledged transfer is missing. */
    NOTHING,
    /** Those whose settlement time is at or after {@link LedgerChanged#resendSince}. */
    SINCE,
    /** Any acknowledged transfer may be missing. */
    UNKNOWN
  }

  /**
   * The ledger has been recovered or restored. Every call fails with this exception until you call
   * {@link Client#acceptLedger}. A transfer that fails with it has no outcome yet: an earlier
   * attempt may have settled in the old ledger, and the new ledger may have kept it.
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

    /** Returns the ID of the ledger that the client was using. */
    public UUID oldLedger() {
      return oldLedger;
    }

    /** Returns the new ledger's ID, to pass to {@link Client#acceptLedger}. */
    public UUID newLedger() {
      return newLedger;
    }

    /** Returns which acknowledged transfers may be missing from the new ledger. */
    public Loss loss() {
      return loss;
    }

    /**
     * Returns the time from which to resend transfers. It is present only for {@link Loss#SINCE}.
     */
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

  /** The ledger refused the call. This answer is final. */
  public static final class Refused extends MeridianException {
    private final String reason;

    Refused(String reason, String message) {
      super(reason + ": " + message);
      this.reason = reason;
    }

    /** Returns a stable code, such as {@code forbidden} or {@code unknown_account}. */
    public String reason() {
      return reason;
    }
  }
}
