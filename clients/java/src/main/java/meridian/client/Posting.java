package meridian.client;

import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * One side of a settled leg. Its key is its transfer, step, leg and account.
 *
 * @param counterparty the other account; empty for a funding, whose ID cannot be looked up
 * @param amount the change to the balance, which is negative for a debit
 * @param balance the account's balance after this posting
 * @param cutoff the first cut-off that includes this posting, which may not have been taken yet
 * @param time the settlement time, which is never before that of the account's previous posting
 * @param step 0 for a payment, 1 for a post, and from 2 for a return
 * @param leg from 1 for the linked legs
 * @param byOperator whether an operator made the payment in a member's name; only a feed says so
 */
public record Posting(
    UUID transfer,
    long account,
    OptionalLong counterparty,
    long amount,
    long balance,
    long cutoff,
    Instant time,
    int step,
    int leg,
    String reference,
    Optional<UUID> returnId,
    String code,
    boolean byOperator) {}
