package meridian.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import meridian.v1.Wire;

/**
 * Keeps a stream to one node open, and detects when the node stops responding.
 *
 * <p>A node that is paused or cut off does not close its connections, so silence is the only sign
 * of the failure. A node that is merely slow still answers pings, and is not treated as down.
 * Attempts that wait on a silent node are told to try another, but they stay registered here, so
 * that a late reply is still used if the node was alive after all.
 *
 * <p>Everything in this class runs on the router's thread.
 */
final class Link {
  interface Dial {
    ManagedChannel open(String address) throws IOException;
  }

  /**
   * All attempts of a call share its {@code answer}, and the first final reply wins. The call may
   * be sent only to {@code ledger}.
   */
  record Attempt(
      Wire.Call call,
      Ledger ledger,
      CompletableFuture<Wire.Reply> answer,
      CompletableFuture<RetryCause> cause) {}

  /**
   * Silence is measured in ticks instead of elapsed time, so that a pause of this process is not
   * mistaken for a failure of the node.
   */
  static final long TICK_MILLIS = 25;

  private static final int PING_TICKS = 2;
  private static final int SILENT_TICKS = 5;
  private static final int DISCONNECT_TICKS = 200;
  private static final long RECONNECT_MILLIS = 200;

  /**
   * A link that runs confirms more often than this that its node is down. One that has not was not
   * running, and knows nothing of the node.
   */
  private static final long CONFIRMED_WITHIN_MILLIS = 450;

  static final int BATCH_MAX = 1_000;
  private static final int UNANSWERED_MAX = 16_384;

  /** A full message of calls with cursors of this length is within a node's limit of 512 KiB. */
  private static final int SHORT_CURSOR_LEN_MAX = 300;

  final String address;
  private final Dial dial;
  private final Supplier<Ledger> currentLedger;
  private final ScheduledExecutorService loop;
  private final Map<Long, Attempt> unanswered = new HashMap<>();
  private final Map<Long, Attempt> unsent = new LinkedHashMap<>();
  private long lastTag;
  private int quietTicks;
  private boolean down;
  private long downAt;
  private Stream stream;
  private RetryCause broken;
  private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);

  Link(String address, Dial dial, Supplier<Ledger> currentLedger, ScheduledExecutorService loop) {
    this.address = address;
    this.dial = dial;
    this.currentLedger = currentLedger;
    this.loop = loop;
  }

  /** Returns true if the stream has broken or gone silent, and nothing has been received since. */
  boolean isDown() {
    return down;
  }

  boolean isConfirmedDown() {
    return down && System.nanoTime() - downAt < MILLISECONDS.toNanos(CONFIRMED_WITHIN_MILLIS);
  }

  /** Returns the tag with which to {@link #forget} the attempt. */
  long send(Attempt attempt) {
    long tag = ++lastTag;
    if (stream == null && broken == null) {
      connect();
    }
    if (stream != null && stream.ledger != attempt.ledger()) {
      reconnect(RetryCause.of("the ledger has changed"));
    }
    if (broken != null || unanswered.size() >= UNANSWERED_MAX) {
      attempt
          .cause()
          .complete(broken != null ? broken : RetryCause.of("too many calls are waiting for it"));
      return tag;
    }
    if (unsent.isEmpty()) {
      loop.execute(this::write);
    }
    attempt.ledger().doubts.open(attempt.call());
    unanswered.put(tag, attempt);
    unsent.put(tag, attempt);
    return tag;
  }

  /**
   * Connects or pings, to learn whether the node serves a newer ledger. The result is complete once
   * the node has answered or a new stream has failed. It is complete at once for a node that is
   * confirmed to be down, because the link keeps trying to reach that anyway.
   */
  CompletableFuture<Void> probe() {
    if (isConfirmedDown()) {
      return CompletableFuture.completedFuture(null);
    }
    if (probe.isDone()) {
      probe = new CompletableFuture<>();
    }
    // After a break, a new connection is already scheduled.
    if (stream == null && broken == null) {
      connect();
    } else if (stream != null && stream.isLedgerConfirmed) {
      stream.send(Wire.Calls.getDefaultInstance());
    }
    return probe;
  }

  void tick() {
    boolean isWaiting = down || !unanswered.isEmpty() || !probe.isDone();
    quietTicks = stream != null && isWaiting ? quietTicks + 1 : 0;
    if (quietTicks == PING_TICKS) {
      stream.send(Wire.Calls.getDefaultInstance());
    } else if (quietTicks == DISCONNECT_TICKS) {
      reconnect(RetryCause.SILENCE);
    } else if (quietTicks > 0 && quietTicks % SILENT_TICKS == 0) {
      markDown(RetryCause.SILENCE);
    }
  }

  void disconnect(RetryCause why) {
    endStream(why);
    probe.complete(null);
  }

  private void endStream(RetryCause why) {
    if (stream != null) {
      stream.channel.shutdownNow();
    }
    stream = null;
    broken = why;
    markDown(why);
    unanswered.clear();
    unsent.clear();
  }

  boolean awaits(long tag) {
    return unanswered.containsKey(tag);
  }

  void forget(long tag) {
    unanswered.remove(tag);
    unsent.remove(tag);
  }

  /** Opens a stream on a new gRPC channel, which has no backoff left over from earlier failures. */
  private void connect() {
    broken = null;
    quietTicks = 0;
    try {
      stream = new Stream(dial.open(address), currentLedger.get());
      stream.start();
    } catch (IOException | RuntimeException error) {
      reconnect(RetryCause.of(error));
    }
  }

  private void reconnect(RetryCause why) {
    // A recovery restarts the node, and the old stream may show that only when it is used. Only a
    // new stream can then answer the probe.
    if (!probe.isDone() && stream != null && stream.isLedgerConfirmed) {
      endStream(why);
      loop.execute(this::connect);
    } else {
      disconnect(why);
      loop.schedule(this::connect, RECONNECT_MILLIS, MILLISECONDS);
    }
  }

  /** Sends whatever is queued, and never waits to fill a batch. */
  private void write() {
    while (!unsent.isEmpty() && stream.isLedgerConfirmed && stream.calls.isReady()) {
      var batch = Wire.Calls.newBuilder();
      var due = unsent.entrySet().iterator();
      while (due.hasNext() && batch.getCallsCount() < BATCH_MAX) {
        var entry = due.next();
        batch.addCalls(entry.getValue().call().toBuilder().setTag(entry.getKey()));
        // A large call ends a message, so that the message stays within the size limit.
        Wire.Call call = entry.getValue().call();
        boolean isFull = call.hasBatch() || call.hasPaymentBatch();
        isFull |= call.getFeed().getAfter().length() > SHORT_CURSOR_LEN_MAX;
        due.remove();
        if (isFull) {
          break;
        }
      }
      stream.send(batch.build());
    }
  }

  private void receive(Wire.Replies batch) {
    down = false;
    quietTicks = 0;
    probe.complete(null);
    for (Wire.Reply reply : batch.getRepliesList()) {
      Attempt attempt = unanswered.remove(reply.getTag());
      if (attempt == null) {
        continue;
      }
      attempt.ledger().doubts.close(attempt.call(), reply);
      if (Finality.mustRetry(reply)) {
        attempt.cause().complete(RetryCause.of(reply.getRetry()));
      } else {
        attempt.answer().complete(reply);
      }
    }
  }

  private void markDown(RetryCause why) {
    down = true;
    downAt = System.nanoTime();
    List.copyOf(unanswered.values()).forEach(attempt -> attempt.cause().complete(why));
  }

  /** Handles one stream's events, and ignores them once the stream has been replaced. */
  private final class Stream extends ClientCall.Listener<byte[]> {
    final ManagedChannel channel;
    final Ledger ledger;
    final ClientCall<byte[], byte[]> calls;

    /**
     * Whether the node has reported the right ledger. No call is sent before then, because a client
     * that knows no ledger ID yet could have its first calls executed by two different ledgers.
     */
    boolean isLedgerConfirmed;

    /** Whether the node has promised a checksum for each message. */
    private boolean isChecked;

    /** Whether the stream's headers name the ledger. A node lifts a restriction only if they do. */
    private final boolean namesLedger;

    Stream(ManagedChannel channel, Ledger ledger) {
      this.channel = channel;
      this.ledger = ledger;
      namesLedger = ledger.id().isPresent();
      calls = channel.newCall(Checksum.EXCHANGE, CallOptions.DEFAULT.withExecutor(loop));
    }

    void start() {
      var headers = new Metadata();
      ledger.id().ifPresent(id -> headers.put(Ledger.HEADER, id.toString()));
      headers.put(Checksum.HEADER, Checksum.ALGORITHM);
      calls.start(this, headers);
      calls.request(1);
    }

    void send(Wire.Calls batch) {
      calls.sendMessage(Checksum.withTrailer(batch.toByteArray()));
    }

    @Override
    public void onHeaders(Metadata headers) {
      if (stream == this) {
        isChecked = headers.containsKey(Checksum.HEADER);
        ledger.checkHeaders(headers).ifPresentOrElse(Link.this::reconnect, this::confirmLedger);
        probe.complete(null);
        write();
      }
    }

    private void confirmLedger() {
      if (namesLedger) {
        isLedgerConfirmed = true;
      } else {
        stream = new Stream(channel, ledger);
        stream.start();
        calls.cancel("the ledger is now known", null);
      }
    }

    @Override
    public void onReady() {
      write();
    }

    @Override
    public void onMessage(byte[] message) {
      if (stream == this) {
        calls.request(1);
        try {
          var batch = Checksum.decode(message, isChecked);
          ledger.change().map(RetryCause::of).ifPresentOrElse(Link.this::reconnect, () -> receive(batch));
        } catch (IOException error) {
          reconnect(RetryCause.of(error));
        }
      }
    }

    /** A node that refuses the stream names its ledger in the trailers. */
    @Override
    public void onClose(Status status, Metadata trailers) {
      if (stream == this) {
        var ended =
            status.isOk() ? RetryCause.of("the stream has ended") : RetryCause.of(status.asException());
        reconnect(
            trailers.containsKey(Ledger.HEADER) ? ledger.checkHeaders(trailers).orElse(ended) : ended);
      }
    }
  }
}
