package meridian.client;

import java.time.Instant;

/** The outcome of a payment's step: any {@link Outcome}, or one that only a hold can have. */
public sealed interface PaymentOutcome
    permits Outcome, PaymentOutcome.Held, PaymentOutcome.Voided, PaymentOutcome.Expired {
  /** The funds are held until the payee posts or voids them, or until they expire. */
  record Held(boolean replayed, Instant time, Instant expires) implements PaymentOutcome {}

  /** The payee has ended the hold, and its funds are released. */
  record Voided(boolean replayed, Instant time) implements PaymentOutcome {}

  /** The hold ran out before it was posted, and its funds are released. */
  record Expired(Instant time) implements PaymentOutcome {}
}
