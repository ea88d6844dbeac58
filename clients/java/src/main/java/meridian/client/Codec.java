package meridian.client;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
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

  static Wire.Transfer.Builder encode(Transfer transfer) {
    return Wire.Transfer.newBuilder()
        .setId(encode(transfer.id()))
        .setDebit(transfer.debit())
        .setCredit(transfer.credit())
        .setAmount(transfer.amount());
  }

  static Outcome outcome(Wire.Reply reply) {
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
    List<Wire.Reply> replies = reply.getBatch().getRepliesList();
    if (replies.size() != count || replies.stream().allMatch(Wire.Reply::hasRetry)) {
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

  static Decision decision(Wire.Decision decision) {
    Wire.Transfer sent = decision.getTransfer();
    return new Decision(
        new Transfer(id(sent.getId()), sent.getDebit(), sent.getCredit(), sent.getAmount()),
        decision.hasSettled() ? settled(decision.getSettled()) : declined(decision.getDeclined()));
  }

  static Account account(Wire.Account account) {
    var status = sameName(account.getStatus(), "STATUS_", Account.Status.OTHER);
    return new Account(
        account.getAccount(),
        account.getMember(),
        account.getBalance(),
        account.getOverdraftLimit(),
        status);
  }

  static StatementPage statementPage(Wire.StatementPage page) {
    var opening =
        page.hasOpeningBalance() ? OptionalLong.of(page.getOpeningBalance()) : OptionalLong.empty();
    return new StatementPage(postings(page.getPostingsList()), opening);
  }

  static Cutoff cutoff(Wire.Cutoff cutoff) {
    var byMember = Collectors.toUnmodifiableMap(Wire.Position::getMember, Codec::position);
    var askedAt = Instant.ofEpochMilli(cutoff.getAskedAtUnixMs());
    return new Cutoff(
        cutoff.getCutoff(), askedAt, cutoff.getPositionsList().stream().collect(byMember));
  }

  static List<Posting> postings(List<Wire.Posting> postings) {
    return postings.stream().map(Codec::posting).toList();
  }

  private static Posting posting(Wire.Posting leg) {
    var counterparty =
        leg.getFunding() ? OptionalLong.empty() : OptionalLong.of(leg.getCounterparty());
    return new Posting(
        id(leg.getTransfer()),
        leg.getAccount(),
        counterparty,
        leg.getAmount(),
        leg.getBalance(),
        leg.getCutoff(),
        Instant.ofEpochMilli(leg.getTimeUnixMs()));
  }

  private static Cutoff.Position position(Wire.Position position) {
    return new Cutoff.Position(
        new BigInteger(position.getBalance()),
        new BigInteger(position.getOpeningBalance()),
        new BigInteger(position.getPreviousBalance()));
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
    var reason = sameName(declined.getReason(), "REASON_", Outcome.DeclineReason.OTHER);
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
