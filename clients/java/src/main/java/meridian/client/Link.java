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
import meridian.v1.LedgerGrpc;
import meridian.v1.Wire;

/**
 * Keeps a stream to one node open, and notices when the node goes quiet.
 *
 * <p>A paused or cut-off node breaks no connection, so silence is the only sign. A slow node still
 * answers pings, and is left to finish. Attempts on a silent node are told to try elsewhere, but
 * stay registered: if the alarm was false, the late reply counts.
 *
 * <p>Everything here runs on the router's one thread.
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
      CompletableFuture<Setback> setback) {}

  /** Silence is counted in ticks, so that a stall of our own is not blamed on the node. */
  static final long TICK_MILLIS = 25;

  private static final int PING_TICKS = 3;
  private static final int SILENT_TICKS = 9;
  private static final int HANG_UP_TICKS = 200;
  private static final long RECONNECT_MILLIS = 200;
  private static final int BATCH_MAX = 1_000;
  private static final int UNANSWERED_MAX = 16_384;

  final String address;
  private final Dial dial;
  private final Supplier<Ledger> currentLedger;
  private final ScheduledExecutorService loop;
  private final Map<Long, Attempt> unanswered = new HashMap<>();
  private final Map<Long, Attempt> unsent = new LinkedHashMap<>();
  private long lastTag;
  private int quietTicks;
  private boolean down;
  private Stream stream;
  private Setback broken;

  Link(String address, Dial dial, Supplier<Ledger> currentLedger, ScheduledExecutorService loop) {
    this.address = address;
    this.dial = dial;
    this.currentLedger = currentLedger;
    this.loop = loop;
  }

  /** True from a break or a silence until the node is heard again. */
  boolean isDown() {
    return down;
  }

  void send(Attempt attempt) {
    if (stream == null && broken == null) {
      connect();
    }
    if (stream != null && stream.ledger != attempt.ledger()) {
      reconnect(Setback.of("the ledger has changed"));
    }
    if (broken != null || unanswered.size() >= UNANSWERED_MAX) {
      attempt
          .setback()
          .complete(broken != null ? broken : Setback.of("too many calls are waiting for it"));
      return;
    }
    long tag = ++lastTag;
    if (unsent.isEmpty()) {
      loop.execute(this::write);
    }
    unanswered.put(tag, attempt);
    unsent.put(tag, attempt);
    attempt.answer().whenComplete((reply, error) -> forget(tag));
  }

  void tick() {
    quietTicks = stream != null && (down || !unanswered.isEmpty()) ? quietTicks + 1 : 0;
    if (quietTicks == PING_TICKS) {
      stream.calls.sendMessage(Wire.Calls.getDefaultInstance());
    } else if (quietTicks == HANG_UP_TICKS) {
      reconnect(Setback.SILENCE);
    } else if (quietTicks > 0 && quietTicks % SILENT_TICKS == 0) {
      giveUp(Setback.SILENCE);
    }
  }

  void hangUp(Setback why) {
    if (stream != null) {
      stream.channel.shutdownNow();
    }
    stream = null;
    broken = why;
    giveUp(why);
    unanswered.clear();
    unsent.clear();
  }

  private void forget(long tag) {
    unanswered.remove(tag);
    unsent.remove(tag);
  }

  /** Each stream has a channel of its own, which has no memory of failures. */
  private void connect() {
    broken = null;
    quietTicks = 0;
    try {
      stream = new Stream(dial.open(address), currentLedger.get());
      stream.start();
    } catch (IOException | RuntimeException error) {
      reconnect(Setback.of(error));
    }
  }

  private void reconnect(Setback why) {
    hangUp(why);
    loop.schedule(this::connect, RECONNECT_MILLIS, MILLISECONDS);
  }

  /** Sends whatever is due, and never lingers for more. */
  private void write() {
    while (!unsent.isEmpty() && stream.isAdmitted && stream.calls.isReady()) {
      var batch = Wire.Calls.newBuilder();
      var due = unsent.entrySet().iterator();
      while (due.hasNext() && batch.getCallsCount() < BATCH_MAX) {
        var entry = due.next();
        batch.addCalls(entry.getValue().call().toBuilder().setTag(entry.getKey()));
        due.remove();
      }
      stream.calls.sendMessage(batch.build());
    }
  }

  private void hear(Wire.Replies batch) {
    down = false;
    quietTicks = 0;
    for (Wire.Reply reply : batch.getRepliesList()) {
      Attempt attempt = unanswered.remove(reply.getTag());
      if (attempt != null && reply.hasRetry()) {
        attempt.setback().complete(Setback.of(reply.getRetry()));
      } else if (attempt != null) {
        attempt.answer().complete(reply);
      }
    }
  }

  private void giveUp(Setback why) {
    down = true;
    List.copyOf(unanswered.values()).forEach(attempt -> attempt.setback().complete(why));
  }

  /** One stream's events. Once it has been replaced, they are ignored. */
  private final class Stream extends ClientCall.Listener<Wire.Replies> {
    final ManagedChannel channel;
    final Ledger ledger;
    final ClientCall<Wire.Calls, Wire.Replies> calls;

    /**
     * No call is sent until the node has named the right ledger. A client that knows no ID yet
     * could otherwise have its first calls carried out by two different ledgers.
     */
    boolean isAdmitted;

    Stream(ManagedChannel channel, Ledger ledger) {
      this.channel = channel;
      this.ledger = ledger;
      calls =
          channel.newCall(LedgerGrpc.getExchangeMethod(), CallOptions.DEFAULT.withExecutor(loop));
    }

    void start() {
      var headers = new Metadata();
      ledger.id().ifPresent(id -> headers.put(Ledger.HEADER, id.toString()));
      calls.start(this, headers);
      calls.request(1);
    }

    @Override
    public void onHeaders(Metadata headers) {
      if (stream == this) {
        ledger.judge(headers).ifPresentOrElse(Link.this::reconnect, () -> isAdmitted = true);
        write();
      }
    }

    @Override
    public void onReady() {
      write();
    }

    @Override
    public void onMessage(Wire.Replies batch) {
      if (stream == this) {
        calls.request(1);
        ledger.change().map(Setback::of).ifPresentOrElse(Link.this::reconnect, () -> hear(batch));
      }
    }

    /** A node that refuses the stream names its ledger in the trailers. */
    @Override
    public void onClose(Status status, Metadata trailers) {
      if (stream == this) {
        var ended =
            status.isOk() ? Setback.of("the stream has ended") : Setback.of(status.asException());
        reconnect(
            trailers.containsKey(Ledger.HEADER) ? ledger.judge(trailers).orElse(ended) : ended);
      }
    }
  }
}
