package meridian.client;

import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import meridian.v1.Wire;

/**
 * Iterates over a feed from a cursor. It fetches a page only after the previous one has been
 * consumed.
 */
final class Feed extends Spliterators.AbstractSpliterator<FeedPage> {
  private static final long FOLLOW_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Function<String, Wire.FeedPage> fetch;
  private final boolean follow;
  private Wire.FeedPage last;
  private long completeThrough;

  Feed(Function<String, Wire.FeedPage> fetch, String after, boolean follow) {
    super(Long.MAX_VALUE, Spliterator.ORDERED);
    this.fetch = fetch;
    this.follow = follow;
    last = Wire.FeedPage.newBuilder().setNext(after).setMore(true).build();
  }

  @Override
  public boolean tryAdvance(Consumer<? super FeedPage> consumer) {
    while (last.getMore() || follow) {
      if (!last.getMore()) {
        LockSupport.parkNanos(FOLLOW_PAUSE_NANOS);
      }
      last = fetch.apply(last.getNext());
      if (last.getPostingsCount() + last.getNoticesCount() > 0
          || last.getCompleteThrough() > completeThrough) {
        // Another node may briefly report a lower value.
        completeThrough = Math.max(completeThrough, last.getCompleteThrough());
        consumer.accept(Codec.feedPage(last, completeThrough));
        return true;
      }
    }
    return false;
  }
}
