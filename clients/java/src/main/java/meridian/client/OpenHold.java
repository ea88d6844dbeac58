package meridian.client;

import java.util.UUID;

/**
 * A hold that has not ended.
 *
 * @param account the member's own
 * @param amount the sum of the legs that would debit or credit that account
 */
public record OpenHold(UUID transfer, long account, long amount) {
  /** Which of a member's holds are listed: those on its funds, or those that would credit it. */
  public enum Side {
    PAYER,
    PAYEE
  }
}
