package meridian.client;

import java.time.Instant;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * One leg of a settled transfer.
 *
 * @param counterparty the other account; empty for a funding, whose ID cannot be looked up
 * @param amount the change to the balance, which is negative for a debit
 * @param balance the account's balance after this posting
 * @param cutoff the first cut-off that includes this posting, which may not have been taken yet
 * @param time the settlement time, which is never before that of the account's previous posting
 */
public record Posting(
    UUID transfer,
    long account,
    OptionalLong counterparty,
    long amount,
    long balance,
    long cutoff,
    Instant time) {}
