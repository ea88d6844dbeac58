package meridian.client;

import java.util.List;
import java.util.OptionalLong;

/**
 * Part of one account's statement.
 *
 * @param postings newest first
 * @param openingBalance on the last page: the balance before the statement's oldest posting
 */
public record StatementPage(List<Posting> postings, OptionalLong openingBalance) {}
