package meridian.client;

import java.util.List;
import java.util.OptionalLong;

/**
 * One page of an account's statement.
 *
 * @param postings the postings, newest first
 * @param openingBalance the balance before the statement's oldest posting, on the last page only
 * @param isFinal whether the statement's end has passed, so that it will never have more postings
 */
public record StatementPage(List<Posting> postings, OptionalLong openingBalance, boolean isFinal) {}
