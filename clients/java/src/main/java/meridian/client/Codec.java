package meridian.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Collectors;
import meridian.v1.Wire;

/** Converts between the generated protobuf messages and the library's own types. */
final class Codec {
  private Codec() {}

  static ByteString encode(UUID id) {
    var bytes = ByteBuffer.allocate(16);
    bytes.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
    return ByteString.copyFrom(bytes.array());
  }

  static Wire.Payment encode(Payment payment) {
    Transfer first = payment.transfer();
    var it = Wire.Payment.newBuilder().setId(encode(first.id())).setReference(payment.reference());
    it.setDebit(first.debit()).setCredit(first.credit()).setAmount(first.amount());
    payment.deadline().ifPresent(deadline -> it.setDeadlineUnixMs(encode(deadline)));
    payment.hold().ifPresent(hold -> it.setHoldSeconds((int) hold.getSeconds()));
    for (Payment.Leg leg : payment.linked()) {
      it.addLinkedBuilder().setDebit(first.debit()).setCredit(leg.credit()).setAmount(leg.amount());
    }
    return it.build();
  }

  /** Rounds up, so that a bound divides the ledger's whole milliseconds where the time does. */
  static long encode(Instant time) {
    return Math.max(0, time.plusNanos(999_999).toEpochMilli());
  }

  /** A payment without terms is a plain transfer, which any ledger takes. */
  static boolean isPlain(Wire.Payment payment) {
    return payment.getReference().isEmpty()
        && !payment.hasDeadlineUnixMs()
        && !payment.hasHoldSeconds()
        && payment.getLinkedCount() == 0;
  }

  static Wire.Call.Builder alone(Wire.Payment payment) {
    var call = Wire.Call.newBuilder();
    return isPlain(payment) ? call.setTransfer(firstLeg(payment)) : call.setPayment(payment);
  }

  static Wire.Call.Builder together(List<Wire.Payment> payments, boolean ordered) {
    var call = Wire.Call.newBuilder();
    if (payments.stream().allMatch(Codec::isPlain)) {
      var transfers = payments.stream().map(Codec::firstLeg).toList();
      return call.setBatch(Wire.Batch.newBuilder().setOrdered(ordered).addAllTransfers(transfers));
    }
    return call.setPaymentBatch(
        Wire.PaymentBatch.newBuilder().setOrdered(ordered).addAllPayments(payments));
  }

  /** The steps that a call takes. A plain transfer counts as a payment. */
  static List<? extends Message> steps(Wire.Call call) {
    return switch (call.getKindCase()) {
      case OWN_CHANGE -> List.of(call.getOwnChange());
      case POST -> List.of(call.getPost());
      case VOID_HOLD -> List.of(call.getVoidHold());
      case RETURN_TRANSFER -> List.of(call.getReturnTransfer());
      case TRANSFER -> List.of(plain(call.getTransfer()));
      case BATCH -> call.getBatch().getTransfersList().stream().map(Codec::plain).toList();
      case PAYMENT -> List.of(call.getPayment());
      default -> call.getPaymentBatch().getPaymentsList();
    };
  }

  private static Wire.Payment plain(Wire.Transfer it) {
    var payment = Wire.Payment.newBuilder().setId(it.getId()).setAmount(it.getAmount());
    return payment.setDebit(it.getDebit()).setCredit(it.getCredit()).build();
  }

  private static Wire.Transfer firstLeg(Wire.Payment it) {
    var transfer = Wire.Transfer.newBuilder().setId(it.getId()).setAmount(it.getAmount());
    return transfer.setDebit(it.getDebit()).setCredit(it.getCredit()).build();
  }

  static PaymentOutcome paymentOutcome(Wire.Reply reply) {
    Wire.Held held = reply.getHeld();
    Wire.Released voided = reply.getVoided();
    return switch (reply.getKindCase()) {
      case HELD ->
          new PaymentOutcome.Held(
              held.getReplayed(), time(held.getTimeUnixMs()), time(held.getExpiresUnixMs()));
      case VOIDED -> new PaymentOutcome.Voided(voided.getReplayed(), time(voided.getTimeUnixMs()));
      case EXPIRED -> new PaymentOutcome.Expired(time(reply.getExpired().getTimeUnixMs()));
      default -> outcome(reply);
    };
  }

  private static Outcome outcome(Wire.Reply reply) {
    return switch (reply.getKindCase()) {
      case SETTLED -> settled(reply.getSettled());
      case DECLINED -> declined(reply.getDeclined());
      case CONFLICT -> new Outcome.Conflict();
      case INVALID -> rejected(reply.getInvalid());
      case FORBIDDEN -> rejected(reply.getForbidden());
      default -> new Outcome.Unknown(failure(reply).getMessage());
    };
  }

  /** Returns the replies to a batch of {@code count} transfers, of which at least one is final. */
  static List<Wire.Reply> batch(Wire.Reply reply, int count) {
    List<Wire.Reply> replies =
        Finality.isPaused(reply)
            ? Collections.nCopies(count, reply)
            : reply.getBatch().getRepliesList();
    if (replies.size() != count || replies.stream().allMatch(Finality::mustRetry)) {
      throw new MeridianException.NoAnswer(failure(reply).getMessage());
    }
    return replies;
  }

  /** Returns the exception for a reply that is not of the expected kind. */
  static MeridianException failure(Wire.Reply reply) {
    for (Object field : reply.getAllFields().values()) {
      if (field instanceof Wire.Problem problem) {
        return new MeridianException.Refused(problem.getReason(), problem.getMessage());
      }
    }
    return new MeridianException.NoAnswer("the node sent a reply that this version cannot read");
  }

  static Decision decision(Wire.Decision it) {
    Outcome outcome =
        switch (it.getOutcomeCase()) {
          case SETTLED -> settled(it.getSettled());
          case DECLINED -> declined(it.getDeclined());
          default -> new Outcome.Unknown("this is a hold: see its steps");
        };
    var payment = Optional.of(it.getPayment()).filter(any -> it.hasPayment()).map(Codec::payment);
    var steps = it.getStepsList().stream().map(Codec::step).toList();
    return new Decision(transfer(it.getTransfer()), outcome, payment, steps, it.getReturned());
  }

  static Account account(Wire.Account account) {
    return new Account(
        account.getAccount(),
        account.getMember(),
        account.getBalance(),
        account.getOverdraftLimit(),
        sameName(account.getStatus(), "STATUS_", Account.Status.OTHER),
        account.getHeld(),
        account.getAvailable(),
        account.getBlockRevision());
  }

  static AccountsPage accountsPage(Wire.AccountList page) {
    return new AccountsPage(
        page.getAccountsList().stream().map(Codec::account).toList(),
        Integer.toUnsignedLong(page.getQuota()),
        Integer.toUnsignedLong(page.getQuotaUsed()));
  }

  static FeedPage feedPage(Wire.FeedPage page, long completeThrough) {
    var notices = page.getNoticesList().stream().map(Codec::notice).toList();
    return new FeedPage(postings(page.getPostingsList()), page.getNext(), completeThrough, notices);
  }

  static StatementPage statementPage(Wire.StatementPage page) {
    var opening =
        page.hasOpeningBalance() ? OptionalLong.of(page.getOpeningBalance()) : OptionalLong.empty();
    return new StatementPage(postings(page.getPostingsList()), opening, page.getIsFinal());
  }

  static OpenHold openHold(Wire.OpenHold it) {
    return new OpenHold(id(it.getTransfer()), it.getAccount(), it.getAmount());
  }

  static DeclinesPage declinesPage(Wire.DeclineList page) {
    var declines = page.getDeclinesList().stream().map(Codec::decline).toList();
    return new DeclinesPage(declines, time(page.getListedAfterUnixMs()), page.getIsFinal());
  }

  static LivePosition livePosition(Wire.LivePosition it) {
    return new LivePosition(
        new BigInteger(it.getBalance()),
        new BigInteger(it.getOpeningBalance()),
        new BigInteger(it.getHeld()),
        new BigInteger(it.getOverdraftLimit()),
        new BigInteger(it.getAvailable()),
        time(it.getTimeUnixMs()),
        sameName(it.getStatus(), "STATUS_", LivePosition.Status.OTHER),
        it.hasCap() ? Optional.of(cap(it.getCap())) : Optional.empty());
  }

  private static LivePosition.Cap cap(Wire.CapUse it) {
    var headroom = new BigInteger(it.getHeadroom());
    return new LivePosition.Cap(it.getCap(), headroom, it.getWarnBelow(), it.getLow());
  }

  static Cutoff cutoff(Wire.Cutoff cutoff) {
    var byMember =
        Collectors.toUnmodifiableMap(
            Wire.Position::getMember, (Wire.Position it) -> position(it, cutoff.getTotalsPartial()));
    var positions = cutoff.getPositionsList().stream().collect(byMember);
    return new Cutoff(cutoff.getCutoff(), time(cutoff.getAskedAtUnixMs()), positions);
  }

  private static List<Posting> postings(List<Wire.Posting> postings) {
    return postings.stream().map(Codec::posting).toList();
  }

  private static Posting posting(Wire.Posting leg) {
    Wire.PostingDetail detail = leg.getDetail();
    return new Posting(
        id(leg.getTransfer()),
        leg.getAccount(),
        leg.getFunding() ? OptionalLong.empty() : OptionalLong.of(leg.getCounterparty()),
        leg.getAmount(),
        leg.getBalance(),
        leg.getCutoff(),
        time(leg.getTimeUnixMs()),
        detail.getStep(),
        detail.getLeg(),
        detail.getReference(),
        optionalId(detail.getReturnId()),
        detail.getCode(),
        leg.getByOperator());
  }

  private static Notice notice(Wire.Notice it) {
    var event = sameName(it.getEvent(), "EVENT_", Notice.Event.OTHER);
    return new Notice(
        event,
        transfer(it.getTransfer()),
        it.getAccount(),
        it.getTotal(),
        it.getReference(),
        time(it.getTimeUnixMs()),
        it.getCutoff(),
        Optional.of(time(it.getExpiresUnixMs())).filter(any -> event == Notice.Event.HELD),
        it.getCode(),
        Optional.of(reason(it.getReason())).filter(any -> event == Notice.Event.DECLINED),
        it.getByOperator());
  }

  private static DeclinesPage.Decline decline(Wire.Decline it) {
    return new DeclinesPage.Decline(
        transfer(it.getTransfer()),
        it.getStep(),
        it.getTotal(),
        it.getReference(),
        reason(it.getReason()),
        time(it.getTimeUnixMs()));
  }

  private static Cutoff.Position position(Wire.Position position, boolean isPartial) {
    return new Cutoff.Position(
        new BigInteger(position.getBalance()),
        new BigInteger(position.getOpeningBalance()),
        new BigInteger(position.getPreviousBalance()),
        position.hasTotals() ? Optional.of(totals(position.getTotals(), isPartial)) : Optional.empty());
  }

  private static Cutoff.Totals totals(Wire.Totals it, boolean isPartial) {
    return new Cutoff.Totals(
        new BigInteger(it.getNet()),
        new BigInteger(it.getDebits()),
        new BigInteger(it.getCredits()),
        it.getDebitCount(),
        it.getCreditCount(),
        new BigInteger(it.getIssued()),
        new BigInteger(it.getHeld()),
        isPartial);
  }

  private static Transfer transfer(Wire.Transfer it) {
    return new Transfer(id(it.getId()), it.getDebit(), it.getCredit(), it.getAmount());
  }

  private static Payment payment(Wire.Payment it) {
    return new Payment(
        transfer(firstLeg(it)),
        it.getReference(),
        Optional.of(time(it.getDeadlineUnixMs())).filter(any -> it.hasDeadlineUnixMs()),
        Optional.of(Duration.ofSeconds(it.getHoldSeconds())).filter(any -> it.hasHoldSeconds()),
        it.getLinkedList().stream()
            .map(leg -> new Payment.Leg(leg.getCredit(), leg.getAmount()))
            .toList());
  }

  private static Decision.Step step(Wire.Step it) {
    Wire.Reply result = it.getResult();
    long amount =
        switch (result.getKindCase()) {
          case SETTLED -> result.getSettled().getAmount();
          case DECLINED -> result.getDeclined().getAmount();
          case HELD -> result.getHeld().getAmount();
          case VOIDED -> result.getVoided().getAmount();
          default -> result.getExpired().getAmount();
        };
    var kind = sameName(it.getKind(), "KIND_", Decision.Kind.OTHER);
    return new Decision.Step(
        kind, paymentOutcome(result), amount, optionalId(it.getReturnId()), it.getCode());
  }

  /** Another member may choose a deadline that needs all 64 bits. */
  private static Instant time(long unixMs) {
    return Instant.ofEpochMilli(unixMs < 0 ? Long.MAX_VALUE : unixMs);
  }

  private static Outcome.DeclineReason reason(Wire.Declined.Reason reason) {
    return sameName(reason, "REASON_", Outcome.DeclineReason.OTHER);
  }

  private static Optional<UUID> optionalId(ByteString id) {
    return id.isEmpty() ? Optional.empty() : Optional.of(id(id));
  }

  private static UUID id(ByteString id) {
    ByteBuffer bytes = id.asReadOnlyByteBuffer();
    return new UUID(bytes.getLong(), bytes.getLong());
  }

  private static Outcome settled(Wire.Settled settled) {
    var time = Instant.ofEpochMilli(settled.getTimeUnixMs());
    return new Outcome.Settled(settled.getReplayed(), time);
  }

  private static Outcome declined(Wire.Declined declined) {
    var reason = reason(declined.getReason());
    var time = Instant.ofEpochMilli(declined.getTimeUnixMs());
    return new Outcome.Declined(reason, declined.getReplayed(), time);
  }

  private static Outcome rejected(Wire.Problem problem) {
    return new Outcome.Rejected(problem.getReason(), problem.getMessage());
  }

  private static <E extends Enum<E>> E sameName(Enum<?> generated, String prefix, E other) {
    return Arrays.stream(other.getDeclaringClass().getEnumConstants())
        .filter(ours -> generated.name().equals(prefix + ours.name()))
        .findAny()
        .orElse(other);
  }
}
