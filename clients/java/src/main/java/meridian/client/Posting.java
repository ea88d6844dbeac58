package meridian.client;

import java.util.OptionalLong;
import java.util.UUID;

/**
 * One leg of a settled transfer.
 *
 * @param counterparty the other account; empty for an operator's funding, which no lookup knows
 * @param amount negative for a debit
 * @param balance the account's running balance, with this posting
 * @param cutoff the first cut-off that holds it, which may not have been taken yet
 */
public record Posting(
    UUID transfer,
    long account,
    OptionalLong counterparty,
    long amount,
    long balance,
    long cutoff) {}
