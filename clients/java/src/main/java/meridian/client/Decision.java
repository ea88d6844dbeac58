package meridian.client;

import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A transfer with its final outcome, which is {@link Outcome.Settled} or {@link Outcome.Declined}.
 * A hold has the outcome and the amount of its post. Without one it is {@link Outcome.Unknown}, and
 * {@code steps} says whether it has ended.
 *
 * @param payment its terms; like {@code steps}, it is empty for a plain transfer with no return
 * @param returned the sum of the settled returns
 */
public record Decision(
    Transfer transfer, Outcome outcome, Optional<Payment> payment, List<Step> steps, long returned) {
  /** One step of a payment. {@code amount} is that of its first leg. */
  public record Step(
      Kind kind, PaymentOutcome outcome, long amount, Optional<UUID> returnId, String code) {}

  /** What a step does. */
  public enum Kind {
    PAY,
    HOLD,
    POST,
    VOID,
    EXPIRE,
    RETURN,
    /** A kind that was added after this version of the library. */
    OTHER
  }
}
