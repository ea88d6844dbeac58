package meridian.client;

/**
 * A read has failed. A transfer never throws this: whatever becomes of it is an {@link Outcome}.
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
