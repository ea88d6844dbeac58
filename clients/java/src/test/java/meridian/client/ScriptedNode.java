package meridian.client;

import com.google.protobuf.UnknownFieldSet;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.zip.CRC32;
import meridian.v1.LedgerGrpc;
import meridian.v1.Wire;

/**
 * Replies to each call with what its script returns. Null is no reply, and an exception breaks the
 * stream.
 */
final class ScriptedNode extends LedgerGrpc.LedgerImplBase implements ServerInterceptor {
  static final UUID OLD = UUID.fromString("10000000-0000-7000-8000-000000000000");

  /** It is negative as a signed number, and must still count as newer. */
  static final UUID NEW = UUID.fromString("90000000-0000-7000-8000-000000000000");

  static final Wire.Reply SETTLED =
      Wire.Reply.newBuilder().setSettled(Wire.Settled.getDefaultInstance()).build();

  final List<Wire.Call> calls = new CopyOnWriteArrayList<>();
  volatile Function<Wire.Call, Wire.Reply> script = call -> SETTLED;
  volatile UUID ledger = OLD;
  volatile String loss = "unknown";

  /** A stream gets no headers until this is complete. */
  volatile CompletableFuture<Void> greeting = CompletableFuture.completedFuture(null);

  /** A node of an earlier release has none. */
  volatile boolean hasChecksums;

  /** Changes a message after its checksum has been made. */
  volatile Function<Wire.Replies, Wire.Replies> spoil = replies -> replies;

  volatile int streams;
  volatile int batchMax;
  private final Queue<Runnable> backlog = new ArrayDeque<>();
  private boolean paused;

  void says(Wire.Reply... replies) {
    var rest = List.of(replies).iterator();
    script = call -> rest.next();
  }

  synchronized void setPaused(boolean paused) {
    this.paused = paused;
    work();
  }

  /** How many messages it has left unanswered because it is paused. */
  synchronized int backlog() {
    return backlog.size();
  }

  /** Names its ledger, and refuses a stream that names another, as a real node does. */
  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata request, ServerCallHandler<Q, A> next) {
    String named = request.get(Ledger.HEADER);
    var own = new Metadata();
    own.put(Ledger.HEADER, ledger.toString());
    if (named != null && !named.equals(ledger.toString())) {
      if (named.compareTo(ledger.toString()) < 0) {
        own.put(Ledger.LOSS_HEADER, loss);
      }
      call.close(Status.FAILED_PRECONDITION, own);
      return new ServerCall.Listener<>() {};
    }
    if (hasChecksums) {
      own.put(Checksum.HEADER, request.get(Checksum.HEADER));
    }
    var greeted = greeting.thenRun(() -> call.sendHeaders(own));
    var withoutMoreHeaders =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendHeaders(Metadata headers) {}

          @Override
          public void sendMessage(A message) {
            if (greeted.isDone()) {
              super.sendMessage(message);
            }
          }
        };
    return next.startCall(withoutMoreHeaders, request);
  }

  @Override
  public StreamObserver<Wire.Calls> exchange(StreamObserver<Wire.Replies> replies) {
    streams++;
    UUID served = ledger;
    return new StreamObserver<>() {
      @Override
      public void onNext(Wire.Calls batch) {
        if (!served.equals(ledger)) { // A node changes its ledger only by restarting.
          replies.onError(Status.UNAVAILABLE.asException());
          return;
        }
        synchronized (ScriptedNode.this) {
          calls.addAll(batch.getCallsList());
          batchMax = Math.max(batchMax, batch.getCallsCount());
          backlog.add(() -> answer(batch, replies));
          work();
        }
      }

      @Override
      public void onError(Throwable error) {}

      @Override
      public void onCompleted() {}
    };
  }

  private void work() {
    while (!paused && !backlog.isEmpty()) {
      backlog.remove().run();
    }
  }

  private void answer(Wire.Calls batch, StreamObserver<Wire.Replies> replies) {
    var unchecked = batch.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance());
    if (!batch.getUnknownFields().equals(trailer(unchecked.build().toByteArray()))) {
      replies.onError(Status.DATA_LOSS.asException());
      return;
    }
    var answer = Wire.Replies.newBuilder();
    try {
      for (Wire.Call call : batch.getCallsList()) {
        Wire.Reply reply = script.apply(call);
        if (reply != null) {
          answer.addReplies(0, reply.toBuilder().setTag(call.getTag()));
        }
      }
    } catch (RuntimeException error) {
      replies.onError(Status.UNAVAILABLE.asException());
      return;
    }
    if (answer.getRepliesCount() > 0 || batch.getCallsCount() == 0) {
      if (hasChecksums) {
        answer.setUnknownFields(trailer(answer.build().toByteArray()));
      }
      replies.onNext(spoil.apply(answer.build()));
    }
  }

  private static UnknownFieldSet trailer(byte[] message) {
    var crc = new CRC32();
    crc.update(message);
    var field = UnknownFieldSet.Field.newBuilder().addFixed32((int) crc.getValue()).build();
    return UnknownFieldSet.newBuilder().addField(2047, field).build();
  }
}
