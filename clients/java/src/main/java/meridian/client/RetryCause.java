package meridian.client;

import java.time.Duration;
import java.util.Locale;
import meridian.v1.Wire;

/**
 * The reason why an attempt has no final reply yet. {@code retryAfter} is zero unless the node
 * asked the client to wait.
 */
record RetryCause(String why, boolean wholeSite, Duration retryAfter) {
  static final RetryCause SILENCE = of("it does not answer");
  static final RetryCause CLOSED = of("the client is closed");

  static RetryCause of(String why) {
    return new RetryCause(why, false, Duration.ZERO);
  }

  static RetryCause of(Wire.Retry retry) {
    return new RetryCause(
        retry.getReason().name().replace("REASON_", "").toLowerCase(Locale.ROOT),
        retry.getReason() == Wire.Retry.Reason.REASON_OTHER_SITE_SERVES,
        Duration.ofMillis(Integer.toUnsignedLong(retry.getRetryAfterMs())));
  }

  /** Keeps only the innermost cause, which is the most informative one. */
  static RetryCause of(Throwable error) {
    return error.getCause() == null ? of(error.toString()) : of(error.getCause());
  }
}
