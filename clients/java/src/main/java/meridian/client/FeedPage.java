package meridian.client;

import java.util.List;

/**
 * A step along a member's feed.
 *
 * @param next the cursor; store it in the same transaction as what you make of the postings
 * @param completeThrough you now have every posting of this cut-off, and of those before it
 */
public record FeedPage(List<Posting> postings, String next, long completeThrough) {}
