package meridian.client;

import java.time.Instant;
import java.util.Optional;

/**
 * Tells the payer and the payee that a hold has opened, or has ended without a posting.
 *
 * @param transfer the hold's first leg
 * @param account your own side of that leg
 * @param total the sum of all the legs
 * @param byOperator whether an operator took the step in a member's name
 */
public record Notice(
    Event event,
    Transfer transfer,
    long account,
    long total,
    String reference,
    Instant time,
    long cutoff,
    Optional<Instant> expires,
    String code,
    Optional<Outcome.DeclineReason> reason,
    boolean byOperator) {
  /** What has happened to the hold. */
  public enum Event {
    HELD,
    VOIDED,
    EXPIRED,
    /** The post was declined, which has released the funds. */
    DECLINED,
    /** An event that was added after this version of the library. */
    OTHER
  }
}
