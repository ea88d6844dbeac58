package meridian.client;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import meridian.v1.LedgerGrpc;
import meridian.v1.Wire;

/**
 * Replies to each call with what its script returns. Null is no reply, and an exception breaks the
 * stream.
 */
final class ScriptedNode extends LedgerGrpc.LedgerImplBase {
  static final Wire.Reply SETTLED =
      Wire.Reply.newBuilder().setSettled(Wire.Settled.getDefaultInstance()).build();

  final List<Wire.Call> calls = new CopyOnWriteArrayList<>();
  volatile Function<Wire.Call, Wire.Reply> script = call -> SETTLED;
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

  @Override
  public StreamObserver<Wire.Calls> exchange(StreamObserver<Wire.Replies> replies) {
    streams++;
    return new StreamObserver<>() {
      @Override
      public void onNext(Wire.Calls batch) {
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
      replies.onNext(answer.build());
    }
  }
}
