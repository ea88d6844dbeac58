package meridian.client;

import java.util.List;

/**
 * One page of a member's feed.
 *
 * @param next the cursor for the next page; store it in the same database transaction as the
 *     effects of these postings
 * @param completeThrough you now have every posting up to and including this cut-off
 * @param notices read these before the postings
 */
public record FeedPage(
    List<Posting> postings, String next, long completeThrough, List<Notice> notices) {}
