package meridian.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.v1.Wire;

/**
 * Remembers the attempts at transfers, steps and own changes that may still be waiting in a node.
 *
 * <p>An attempt counts from when it is sent, because another call with the same ID may be answered
 * meanwhile.
 */
final class Doubts {
  /** A post and a void are rivals for one step. */
  private static final ByteString ENDING = ByteString.copyFromUtf8("ending");

  /**
   * What is decided once. {@code step} is empty for the first, and otherwise a return's ID. An own
   * change has no ID, and its step is the whole request.
   */
  private record Key(ByteString id, ByteString step) {
    static Key of(Message step) {
      if (step instanceof Wire.Payment first) {
        return new Key(first.getId(), ByteString.EMPTY);
      }
      if (step instanceof Wire.OwnChange it) {
        return new Key(ByteString.EMPTY, it.toByteString());
      }
      if (step instanceof Wire.Return it) {
        return new Key(it.getId(), it.getReturnId());
      }
      return new Key(step instanceof Wire.Post it ? it.getId() : ((Wire.Void) step).getId(), ENDING);
    }
  }

  /** For each key, how many attempts have each content. */
  private final Map<Key, Map<Message, Long>> attempts = new HashMap<>();

  synchronized void open(Wire.Call call) {
    for (Message step : Codec.steps(call)) {
      attempts.computeIfAbsent(Key.of(step), key -> new HashMap<>(2)).merge(step, 1L, Long::sum);
    }
  }

  /** Takes a node's reply to one attempt. */
  synchronized void close(Wire.Call call, Wire.Reply reply) {
    List<? extends Message> steps = Codec.steps(call);
    List<Wire.Reply> replies =
        reply.hasBatch()
            ? reply.getBatch().getRepliesList()
            : Collections.nCopies(steps.size(), reply);
    for (int i = 0; i < Math.min(steps.size(), replies.size()); i++) {
      closeStep(steps.get(i), replies.get(i));
    }
  }

  /** Returns what the unanswered attempts at this step ask for. */
  synchronized List<Message> rivals(Message step) {
    return List.copyOf(attempts.getOrDefault(Key.of(step), Map.of()).keySet());
  }

  private void closeStep(Message step, Wire.Reply reply) {
    Map<Message, Long> counts = attempts.get(Key.of(step));
    Finality finality = Finality.of(reply);
    if (counts == null || finality == Finality.IN_DOUBT) {
      return;
    }
    // A node of an earlier release also says `forbidden` of a debit account that is not open.
    boolean endsAll =
        finality == Finality.NEVER_VALID && (reply.hasInvalid() || !(step instanceof Wire.Payment));
    counts.computeIfPresent(step, (same, count) -> count > 1 && !endsAll ? count - 1 : null);
    if (counts.isEmpty() || finality == Finality.STORED) {
      attempts.remove(Key.of(step));
    }
  }
}
