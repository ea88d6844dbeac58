package meridian.client;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A transfer with more terms. The two share one space of IDs. Begin with {@link #of}.
 *
 * @param reference up to 35 printable ASCII characters, which both parties see for ever
 * @param deadline it is declined from this time on, and a hold expires no later
 * @param hold how long the funds are held for the payee to post or void, in whole seconds
 * @param linked up to three more legs; all the legs settle together, or none does
 */
public record Payment(
    Transfer transfer,
    String reference,
    Optional<Instant> deadline,
    Optional<Duration> hold,
    List<Leg> linked) {
  /** A further credit from the payment's debit account, such as a fee. */
  public record Leg(long credit, long amount) {}

  public Payment {
    Objects.requireNonNull(transfer, "transfer");
    Objects.requireNonNull(deadline, "deadline");
    linked = List.copyOf(linked);
    // A request that exceeded a node's limit on messages would break the stream of every attempt.
    if (reference.length() > 35 || linked.size() > 3) {
      throw new IllegalArgumentException("a payment has up to 35 characters and 3 linked legs");
    }
    // Half of a surrogate pair would be sent as a question mark, which the node would accept.
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(reference)) {
      throw new IllegalArgumentException("a reference has only printable ASCII characters");
    }
    if (hold.filter(it -> it.getNano() != 0 || it.getSeconds() >>> 31 != 0).isPresent()) {
      throw new IllegalArgumentException("a hold lasts 1 to 604,800 whole seconds");
    }
  }

  public static Payment of(Transfer transfer) {
    return new Payment(transfer, "", Optional.empty(), Optional.empty(), List.of());
  }

  public Payment withReference(String reference) {
    return new Payment(transfer, reference, deadline, hold, linked);
  }

  public Payment withDeadline(Instant deadline) {
    return new Payment(transfer, reference, Optional.of(deadline), hold, linked);
  }

  public Payment withHold(Duration hold) {
    return new Payment(transfer, reference, deadline, Optional.of(hold), linked);
  }

  public Payment withLeg(long credit, long amount) {
    var legs = new ArrayList<>(linked);
    legs.add(new Leg(credit, amount));
    return new Payment(transfer, reference, deadline, hold, legs);
  }
}
