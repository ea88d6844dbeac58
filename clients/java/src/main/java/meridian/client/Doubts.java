package meridian.client;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.v1.Wire;

/**
 * Remembers the attempts at undecided transfers that may still be waiting in a node.
 *
 * <p>An attempt counts from when it is sent, because another call with the same ID may be answered
 * meanwhile.
 */
final class Doubts {
  /** For each ID, how many attempts have each content. */
  private final Map<ByteString, Map<Wire.Payment, Long>> attempts = new HashMap<>();

  synchronized void open(Wire.Call call) {
    for (Wire.Payment transfer : Codec.payments(call)) {
      var counts = attempts.computeIfAbsent(transfer.getId(), id -> new HashMap<>(2));
      counts.merge(transfer, 1L, Long::sum);
    }
  }

  /** Takes a node's reply to one attempt. */
  synchronized void close(Wire.Call call, Wire.Reply reply) {
    List<Wire.Payment> transfers = Codec.payments(call);
    List<Wire.Reply> replies =
        reply.hasBatch()
            ? reply.getBatch().getRepliesList()
            : Collections.nCopies(transfers.size(), reply);
    for (int i = 0; i < Math.min(transfers.size(), replies.size()); i++) {
      close(transfers.get(i), replies.get(i));
    }
  }

  /** Returns the accounts that an unanswered attempt with this ID could still debit. */
  synchronized List<Long> debits(ByteString id) {
    return attempts.getOrDefault(id, Map.of()).keySet().stream()
        .map(Wire.Payment::getDebit)
        .distinct()
        .toList();
  }

  private void close(Wire.Payment transfer, Wire.Reply reply) {
    Map<Wire.Payment, Long> counts = attempts.get(transfer.getId());
    if (counts == null || reply.getRetry().getReason() == Wire.Retry.Reason.REASON_OUTCOME_UNKNOWN) {
      return;
    }
    // If one attempt is malformed, so is every other with the same content.
    boolean isMalformed = reply.hasInvalid() && !reply.getInvalid().getReason().equals("not_enabled");
    counts.computeIfPresent(transfer, (same, count) -> count > 1 && !isMalformed ? count - 1 : null);
    boolean isDecided = reply.hasSettled() || reply.hasDeclined() || reply.hasHeld();
    if (counts.isEmpty() || isDecided || reply.hasConflict()) {
      attempts.remove(transfer.getId());
    }
  }
}
