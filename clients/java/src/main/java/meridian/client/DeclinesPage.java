package meridian.client;

import java.time.Instant;
import java.util.List;

/**
 * One page of a member's declined debits, oldest first.
 *
 * @param listedAfter the ledger lists no decline up to this time
 * @param isFinal whether the end of the period has passed
 */
public record DeclinesPage(List<Decline> declines, Instant listedAfter, boolean isFinal) {
  /** {@code transfer} is the step's first leg. For a return, it debits the original's payee. */
  public record Decline(
      Transfer transfer,
      int step,
      long total,
      String reference,
      Outcome.DeclineReason reason,
      Instant time) {}
}
