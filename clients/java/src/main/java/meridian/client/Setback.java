package meridian.client;

import java.time.Duration;
import java.util.Locale;
import meridian.v1.Wire;

/**
 * Why an attempt has no final reply yet. {@code retryAfter} is zero unless the node asked for a
 * pause.
 */
record Setback(String why, boolean wholeSite, Duration retryAfter) {
  static final Setback SILENCE = of("it does not answer");
  static final Setback CLOSED = of("the client is closed");

  static Setback of(String why) {
    return new Setback(why, false, Duration.ZERO);
  }

  static Setback of(Wire.Retry retry) {
    return new Setback(
        retry.getReason().name().replace("REASON_", "").toLowerCase(Locale.ROOT),
        retry.getReason() == Wire.Retry.Reason.REASON_OTHER_SITE_SERVES,
        Duration.ofMillis(Integer.toUnsignedLong(retry.getRetryAfterMs())));
  }

  /** The innermost cause is the one that tells people something. */
  static Setback of(Throwable error) {
    return error.getCause() == null ? of(error.toString()) : of(error.getCause());
  }
}
