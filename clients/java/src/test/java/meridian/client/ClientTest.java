package meridian.client;

import static meridian.client.ScriptedNode.NEW;
import static meridian.client.ScriptedNode.OLD;
import static meridian.client.ScriptedNode.SETTLED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.TextFormat;
import io.grpc.InsecureChannelCredentials;
import io.grpc.Server;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import meridian.client.MeridianException.LedgerChanged;
import meridian.client.MeridianException.Loss;
import meridian.client.Outcome.DeclineReason;
import meridian.v1.Wire;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * The client against scripted nodes, which run on its own thread and so are never late by chance.
 * The tests in testing/e2e run it against real ones.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClientTest {
  static final Transfer PAYMENT =
      new Transfer(UUID.fromString("975835de-1c97-46ce-8000-0a0000000001"), -1, 2, Long.MAX_VALUE);
  static final Outcome FRESHLY_SETTLED = new Outcome.Settled(false, Instant.EPOCH);

  final ScriptedNode home = new ScriptedNode();
  final ScriptedNode other = new ScriptedNode();
  final List<Server> servers = new ArrayList<>();
  Client client;

  @BeforeEach
  void start() throws IOException {
    serve("home", home);
    serve("other", other);
    connect(null);
  }

  void serve(String name, ScriptedNode node) throws IOException {
    var server = InProcessServerBuilder.forName(name).directExecutor();
    servers.add(server.addService(node).intercept(node).build().start());
  }

  void connect(UUID storedLedger) {
    connect(List.of(List.of("home"), List.of("other")), storedLedger);
  }

  void connect(List<List<String>> sites, UUID storedLedger) {
    Link.Dial dial = name -> InProcessChannelBuilder.forName(name).directExecutor().build();
    client = new Client(new Router(sites, dial, storedLedger), Duration.ofMinutes(1));
  }

  @AfterEach
  void stop() {
    client.close();
    servers.forEach(Server::shutdownNow);
  }

  static Wire.Reply reply(String text) {
    try {
      return TextFormat.parse(text, Wire.Reply.class);
    } catch (TextFormat.ParseException error) {
      throw new AssertionError(error);
    }
  }

  Outcome pay() {
    return client.transfer(PAYMENT).join();
  }

  Outcome outcomeOf(String reply) {
    home.says(reply(reply));
    return pay();
  }

  static Throwable failureOf(CompletableFuture<?> read) {
    return assertThrows(CompletionException.class, read::join).getCause();
  }

  @Test
  void aReplyInWhichABitHasFlippedIsNotBelieved() {
    home.hasChecksums = true;
    other.hasChecksums = true;
    home.spoil =
        replies -> {
          var spoiled = replies.toBuilder();
          spoiled.getRepliesBuilderList().forEach(reply -> reply.getSettledBuilder().setTimeUnixMs(1));
          return spoiled.build();
        };
    assertEquals(FRESHLY_SETTLED, pay());
    assertEquals(List.of(1, 1), List.of(home.calls.size(), other.calls.size()));
  }

  List<Integer> callCounts() {
    return List.of(home.calls.size(), other.calls.size());
  }

  /** Any thread that waits for a future, or runs one of its callbacks, may also run the others. */
  @Test
  void theFutureThatACallerGetsHasNoCallbackOfTheRoutersThread() {
    var arrived = new CompletableFuture<Void>();
    home.script =
        call -> {
          arrived.complete(null);
          return null;
        };
    Link.Dial dial = name -> InProcessChannelBuilder.forName(name).directExecutor().build();
    var router = new Router(List.of(List.of("home")), dial, null);
    try {
      var call = Codec.alone(Codec.encode(Payment.of(PAYMENT))).build();
      var reply = router.call(call, Duration.ofMinutes(1), router.ledger());
      arrived.join();
      assertEquals(0, reply.getNumberOfDependents());
    } finally {
      router.close();
    }
  }

  @Test
  void aCursorThatWouldBreakTheStreamIsRefusedWithoutBeingSent() {
    home.says(reply("feed {}"));
    var pages = client.feed(7, "x".repeat(600_000));
    assertThrows(MeridianException.Refused.class, pages::count);
    assertEquals(List.of(0, 0), callCounts());
  }

  /** With many partitions, the cursors of 140 members would exceed a node's limit on a message. */
  @Test
  void longCursorsDoNotShareAMessage() throws Exception {
    var loop = Executors.newSingleThreadScheduledExecutor();
    var ledger = new Ledger(OLD);
    Link.Dial dial = name -> InProcessChannelBuilder.forName(name).directExecutor().build();
    var link = new Link("home", dial, () -> ledger, loop);
    var query = Wire.FeedQuery.newBuilder().setAfter("x".repeat(5_000));
    var call = Wire.Call.newBuilder().setFeed(query).build();
    var attempts =
        Stream.generate(() -> new CompletableFuture<Wire.Reply>())
            .map(answer -> new Link.Attempt(call, ledger, answer, new CompletableFuture<>()))
            .limit(140)
            .toList();
    try {
      loop.submit(() -> attempts.forEach(link::send)).get();
      attempts.forEach(attempt -> attempt.answer().join());
      assertEquals(1, home.batchMax);
    } finally {
      loop.submit(() -> link.disconnect(RetryCause.CLOSED)).get();
      loop.shutdownNow();
    }
  }

  @Test
  void aWaitingCallKeepsNothingOfTheAttemptsThatWereRefused() throws Exception {
    var loop = Executors.newSingleThreadScheduledExecutor();
    var ledger = new Ledger(OLD);
    Link.Dial dial = name -> InProcessChannelBuilder.forName(name).directExecutor().build();
    var link = new Link("home", dial, () -> ledger, loop);
    var call = Codec.alone(Codec.encode(Payment.of(PAYMENT))).build();
    var answer = new CompletableFuture<Wire.Reply>();
    home.script = any -> reply("retry {reason: REASON_NO_QUORUM}");
    try {
      for (int number = 0; number < 10; number++) {
        var attempt = new Link.Attempt(call, ledger, answer, new CompletableFuture<>());
        loop.submit(() -> link.send(attempt)).get();
        attempt.cause().join();
      }
      assertEquals(0, answer.getNumberOfDependents());
    } finally {
      loop.submit(() -> link.disconnect(RetryCause.CLOSED)).get();
      loop.shutdownNow();
    }
  }

  /** It uses a socket, because a channel within the process has no limit. */
  @Test
  void aMessageOfRepliesMayExceedThe4MibThatGrpcAcceptsByDefault() throws IOException {
    var builder = NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0));
    Server server = builder.directExecutor().addService(home).intercept(home).build().start();
    servers.add(server);
    var page = Wire.FeedPage.newBuilder().setNext("x".repeat(5 << 20)).setCompleteThrough(1);
    home.script = call -> Wire.Reply.newBuilder().setFeed(page).build();
    Link.Dial dial = address -> Client.openChannel(address, InsecureChannelCredentials.create());
    var sites = List.of(List.of("127.0.0.1:" + server.getPort()));
    client.close();
    client = new Client(new Router(sites, dial, null), Duration.ofMinutes(1));
    assertEquals(5 << 20, client.feed(7, "").findFirst().orElseThrow().next().length());
  }

  @Test
  void anOrderedBatchIsResentInOrderWithoutWhatIsFinal() {
    var notStarted = reply("retry { reason: REASON_NOT_STARTED }");
    home.script =
        call -> {
          var replies = Wire.Replies.newBuilder();
          for (Wire.Transfer transfer : call.getBatch().getTransfersList()) {
            long amount = transfer.getAmount();
            boolean isHeldBack = home.calls.size() == 1 && (amount == 3 || amount == 999);
            var answer = amount == 999 ? reply("conflict {}") : SETTLED;
            replies.addReplies(isHeldBack ? notStarted : answer);
          }
          return Wire.Reply.newBuilder().setBatch(replies).build();
        };
    var transfers = LongStream.range(0, 1002).mapToObj(n -> new Transfer(new UUID(0, n), 1, 2, n));
    List<Outcome> outcomes = client.transferBatch(transfers.toList(), true);
    assertEquals(999, outcomes.indexOf(new Outcome.Conflict()));
    assertEquals(1001, outcomes.stream().filter(Outcome.Settled.class::isInstance).count());
    Wire.Batch second = home.calls.get(1).getBatch();
    assertTrue(second.getOrdered());
    assertEquals(
        List.of(3L, 999L, 1000L, 1001L),
        second.getTransfersList().stream().map(Wire.Transfer::getAmount).toList());
  }

  /** Answers as a node does if account 98 is another member's, and 99 is not open yet. */
  static Wire.Reply orderedNode(Wire.Call call) {
    var forbidden = reply("forbidden {reason: 'forbidden'}");
    if (call.hasAccount()) {
      long account = call.getAccount().getAccount();
      return account == 98 ? forbidden : reply(account == 99 ? "unknown_account {}" : "account {}");
    }
    if (call.hasLookup()) {
      return reply("unknown_transfer {}");
    }
    var replies = Wire.Replies.newBuilder();
    Wire.Reply forOthers = SETTLED;
    for (Wire.Transfer transfer : call.getBatch().getTransfersList()) {
      replies.addReplies(transfer.getDebit() >= 98 ? forbidden : forOthers);
      if (transfer.getDebit() == 99) {
        forOthers = reply("forbidden {reason: 'batch_stopped'}");
      }
    }
    return Wire.Reply.newBuilder().setBatch(replies).build();
  }

  static List<Transfer> debitsOf(LongStream accounts) {
    return accounts.mapToObj(debit -> new Transfer(UUID.randomUUID(), debit, 2, 1)).toList();
  }

  /** The first attempt has no answer. */
  @Test
  void anOrderedBatchStopsAtATransferThatCanStillSettle() {
    var unknown = reply("retry {reason: REASON_OUTCOME_UNKNOWN}");
    home.script = call -> home.calls.size() == 1 ? unknown : orderedNode(call);
    other.script = ClientTest::orderedNode;
    var transfers = debitsOf(LongStream.rangeClosed(0, 1000).map(n -> n == 0 ? 99 : 1));
    for (Outcome outcome : client.transferBatch(transfers, true)) {
      assertInstanceOf(Outcome.Unknown.class, outcome);
    }
    var calls = Stream.concat(home.calls.stream(), other.calls.stream());
    var sent = calls.flatMap(call -> call.getBatch().getTransfersList().stream());
    assertEquals(1000, sent.distinct().count());
  }

  @Test
  void anUnopenedDebitAccountStopsTheLaterPartsOfAnOrderedBatch() {
    home.script = other.script = ClientTest::orderedNode;
    for (long[] end : new long[][] {{99, 1, 1}, {1, 99, 1}, {1, 98, 1}}) {
      var debits = LongStream.concat(LongStream.generate(() -> 1).limit(998), LongStream.of(end));
      Outcome last = client.transferBatch(debitsOf(debits), true).get(1000);
      assertEquals(
          end[1] == 98 ? FRESHLY_SETTLED : "batch_stopped",
          last instanceof Outcome.Rejected rejected ? rejected.reason() : last);
    }
  }

  @Test
  void aHeldBackTransferWhoseIdIsUsedGetsItsStoredOutcome() {
    var used = reply("decision {}");
    home.script =
        other.script =
            call -> call.hasLookup() ? used : call.hasTransfer() ? SETTLED : orderedNode(call);
    var transfers = debitsOf(LongStream.rangeClosed(0, 1000).map(n -> n == 999 ? 99 : 1));
    assertEquals(FRESHLY_SETTLED, client.transferBatch(transfers, true).get(1000));
  }

  @Test
  void noTransferBehindARefusalIsLeftToBeResentWithoutIt() {
    var limited = reply("retry {reason: REASON_RATE_LIMITED retry_after_ms: 100}");
    home.script = other.script = call -> call.hasLookup() ? limited : orderedNode(call);
    var transfers = debitsOf(LongStream.rangeClosed(0, 1000).map(n -> n == 998 ? 99 : 1));
    var outcomes = client.withTimeout(Duration.ofSeconds(2)).transferBatch(transfers, true);
    outcomes.subList(999, 1001).forEach(it -> assertInstanceOf(Outcome.Unknown.class, it));
  }

  @Test
  void halfOfASurrogatePairIsNoReference() {
    var payment = Payment.of(new Transfer(UUID.randomUUID(), 1, 2, 1));
    assertThrows(IllegalArgumentException.class, () -> payment.withReference("rent \uD83D"));
  }

  @Test
  void aStoppedBatchsLookupIsRepeatedWhileOthersAreAnswered() {
    var transfers = debitsOf(LongStream.rangeClosed(0, 1001).map(n -> n == 999 ? 99 : 1));
    var timeout = Duration.ofSeconds(5);
    var limited = reply("retry {reason: REASON_RATE_LIMITED retry_after_ms: 100}");
    var unlucky = new CompletableFuture<Wire.TransferQuery>();
    var until = new CompletableFuture<Long>();
    home.script =
        other.script =
            call -> {
              if (!call.hasLookup()) {
                return orderedNode(call);
              }
              unlucky.complete(call.getLookup());
              until.complete(System.nanoTime() + timeout.toNanos());
              boolean waits = call.getLookup().equals(unlucky.join()) && System.nanoTime() < until.join();
              return waits ? limited : orderedNode(call);
            };
    var outcomes = client.withTimeout(timeout).transferBatch(transfers, true);
    outcomes.subList(1000, 1002).forEach(it -> assertInstanceOf(Outcome.Rejected.class, it));
  }

  record Row(Wire.Reply reply, Finality finality) {
    boolean answersOwnChange() {
      return reply.hasOwnChanged() || reply.hasOwnRefused() || reply.hasUnknownAccount();
    }

    boolean answersStep() {
      return !reply.hasRetry() && !answersOwnChange();
    }
  }

  static List<Row> finalityTable() throws IOException {
    var rows = new ArrayList<Row>();
    for (String line : Files.readAllLines(Path.of("../../proto/finality.txt"))) {
      String[] cells = line.split(" +");
      if (!line.startsWith("#")) {
        String reason =
            cells[0].equals("retry")
                ? "reason: REASON_" + cells[1].toUpperCase(Locale.ROOT)
                : cells[1].equals("-") ? "" : "reason: '" + cells[1] + "'";
        var finality = Finality.valueOf(cells[2].toUpperCase(Locale.ROOT));
        rows.add(new Row(reply(cells[0] + " {" + reason + "}"), finality));
      }
    }
    return rows;
  }

  @Test
  void thePublishedTableSaysWhichRepliesAreFinal() throws IOException {
    assertTrue(finalityTable().size() > 30);
    finalityTable().forEach(row -> assertEquals(row.finality(), Finality.of(row.reply()), "" + row));
    assertEquals(Finality.MAY_CHANGE, Finality.of(reply("invalid {reason: 'new'}")));
    assertEquals(Finality.IN_DOUBT, Finality.of(reply("")));
  }

  @Test
  void aRefusedStepIsUnknownIfTheRefusalMayChangeAndAnAttemptIsUnanswered() throws IOException {
    List<Function<UUID, CompletableFuture<PaymentOutcome>>> steps =
        List.of(
            client::post, id -> client.voidHold(id, ""), id -> client.returnTransfer(id, NEW, 30, ""));
    for (var step : steps) {
      for (Row row : finalityTable().stream().filter(Row::answersStep).toList()) {
        for (String first : List.of("NO_QUORUM", "OUTCOME_UNKNOWN")) {
          home.says(reply("retry {reason: REASON_" + first + "}"), row.reply());
          other.script = home.script;
          assertEquals(
              first.equals("OUTCOME_UNKNOWN") && row.finality() == Finality.MAY_CHANGE,
              step.apply(UUID.randomUUID()).join() instanceof Outcome.Unknown,
              first + ", and then " + row);
        }
      }
    }
  }

  @Test
  void aRefusedOwnChangeHasNoAnswerIfTheRefusalMayChangeAndAnAttemptIsUnanswered()
      throws IOException {
    List<Function<Long, CompletableFuture<?>>> changes =
        List.of(
            number -> client.openAccount(7, number),
            number -> client.blockAccount(7, number, 0),
            number -> client.unblockAccount(7, number, 1, OLD));
    long account = 0;
    for (var change : changes) {
      for (Row row : finalityTable().stream().filter(Row::answersOwnChange).toList()) {
        for (String first : List.of("NO_QUORUM", "OUTCOME_UNKNOWN")) {
          home.says(reply("retry {reason: REASON_" + first + "}"), row.reply());
          other.script = home.script;
          boolean isUnknown =
              first.equals("OUTCOME_UNKNOWN") && row.finality() == Finality.MAY_CHANGE;
          assertEquals(
              isUnknown ? "NoAnswer" : row.reply().hasOwnChanged() ? "done" : "Refused",
              change
                  .apply(++account)
                  .handle(
                      (it, error) ->
                          error == null ? "done" : error.getCause().getClass().getSimpleName())
                  .join(),
              first + ", and then " + row);
        }
      }
    }
  }

  @Test
  void anInvalidThatMayChangeStopsTheLaterPartsOfAnOrderedBatch() {
    var firstPart = reply("batch {" + "replies {settled {}} ".repeat(999) + "}").toBuilder();
    firstPart.getBatchBuilder().addReplies(reply("invalid {reason: 'not_settled'}"));
    home.says(
        firstPart.build(), reply("unknown_transfer {reason: 'funding_id'}"), reply("conflict {}"));
    other.script = home.script;
    var transfers = debitsOf(LongStream.generate(() -> 1).limit(1001));
    assertEquals(new Outcome.Conflict(), client.transferBatch(transfers, true).get(1000));
  }

  @Test
  void newIdsAreDistinctAndCarryTheTime() {
    long before = System.currentTimeMillis();
    UUID id = Transfer.newId();
    assertEquals(List.of(7, 2), List.of(id.version(), id.variant()));
    assertTrue(id.getMostSignificantBits() >>> 16 >= before && !id.equals(Transfer.newId()));
  }

  @Test
  void aProgramCannotForgetTheLedgerId() {
    var error =
        assertThrows(
            NullPointerException.class, () -> Client.create(List.of("home"), List.of(), null, null));
    assertTrue(error.getMessage().contains("firstContact"));
  }

  /** On a slow line every node seems silent. The timeout leaves room for five attempts. */
  @Test
  void aSlowLineIsNotFilledWithCopiesOfALargeBatch() {
    pay();
    home.setPaused(true);
    other.setPaused(true);
    var payroll = debitsOf(LongStream.generate(() -> 1).limit(1000));
    client.withTimeout(Duration.ofSeconds(4)).transferBatch(payroll, false);
    var calls = Stream.concat(home.calls.stream(), other.calls.stream());
    assertTrue(calls.filter(Wire.Call::hasBatch).count() <= 5);
  }

  @Test
  void anOutageDoesNotDelayTheNextLargeBatchsFailover() {
    pay();
    var toLose = new AtomicInteger(2); // Each attempt that is lost takes a second.
    home.script = other.script = call -> toLose.getAndDecrement() > 0 ? null : orderedNode(call);
    var payroll = debitsOf(LongStream.generate(() -> 1).limit(100));
    client.transferBatch(payroll, false);

    toLose.set(1);
    long began = System.nanoTime();
    client.withTimeout(Duration.ofSeconds(60)).transferBatch(payroll, false);
    assertTrue(Duration.ofNanos(System.nanoTime() - began).toMillis() < 3900);
  }

  @Test
  void eachOfManyCallsOnOneStreamGetsItsOwnAnswer() {
    client.close();
    connect(OLD); // A client that knows no ledger first opens a stream to learn it.
    var allSent = new CompletableFuture<Void>();
    home.script =
        call -> {
          allSent.join();
          var account = Wire.Account.newBuilder().setBalance(-call.getAccount().getAccount());
          return Wire.Reply.newBuilder().setAccount(account).build();
        };
    other.script = home.script;
    var accounts = LongStream.range(0, 5000).mapToObj(client::account).toList();
    allSent.complete(null);
    for (int number = 0; number < 5000; number++) {
      assertEquals(-number, accounts.get(number).join().balance());
    }
    assertEquals(1, home.streams);
    assertTrue(home.batchMax <= 1000);
  }

  @Test
  void aLongRunOfTransfersIsTakenAWindowAtATimeAndReportedInOrder() {
    var taken = new ArrayList<Transfer>();
    var reported = new ArrayList<Transfer>();
    var transfers =
        LongStream.range(0, 600).mapToObj(number -> new Transfer(new UUID(0, number), 1, 2, 5));
    client.transferAll(
        transfers.peek(taken::add)::iterator,
        (transfer, outcome) -> {
          assertEquals(Math.min(reported.size() + 256, 600), taken.size());
          reported.add(transfer);
        });
    assertEquals(taken, reported);
  }

  @Test
  void eachAnswerHasItsType() {
    var time = Instant.parse("2026-01-01T00:00:00.042Z");
    assertEquals(
        new Outcome.Settled(true, time),
        outcomeOf("settled {replayed: true time_unix_ms: 1767225600042}"));
    assertEquals(
        new Outcome.Declined(DeclineReason.ACCOUNT_BLOCKED, false, time),
        outcomeOf("declined {reason: 3 time_unix_ms: 1767225600042}"));
    assertEquals(
        new Outcome.Declined(DeclineReason.OTHER, false, Instant.EPOCH),
        outcomeOf("declined {reason: 99}"));
    assertEquals(new Outcome.Conflict(), outcomeOf("conflict {}"));
    assertEquals(
        new Outcome.Rejected("same_account", ""), outcomeOf("invalid {reason: 'same_account'}"));
    assertEquals(
        new Outcome.Rejected("forbidden", ""), outcomeOf("forbidden {reason: 'forbidden'}"));
    assertInstanceOf(Outcome.Unknown.class, outcomeOf(""));
  }

  @Test
  void aTransferWhoseReplyIsLostGoesToTheOtherSiteUnchanged() {
    home.says();
    assertEquals(FRESHLY_SETTLED, pay());
    Wire.Transfer sent = other.calls.get(0).getTransfer();
    assertEquals(home.calls.get(0).getTransfer(), sent);
    assertEquals(
        "975835de1c9746ce80000a0000000001", HexFormat.of().formatHex(sent.getId().toByteArray()));
  }

  /** Every later attempt is forbidden, and a read of the debit account gets {@code reading}. */
  void forbidAfter(Wire.Reply firstAttempt, String reading) {
    var forbidden = reply("forbidden {reason: 'forbidden'}");
    var batch = reply("batch {replies {forbidden {reason: 'forbidden'}}}");
    other.script = call -> call.hasAccount() ? reply(reading) : call.hasBatch() ? batch : forbidden;
    home.script = call -> home.calls.size() > 1 ? other.script.apply(call) : firstAttempt;
  }

  @Test
  void forbiddenIsNotFinalWhileAnEarlierAttemptCanSettle() {
    forbidAfter(null, "unknown_account {}");
    assertInstanceOf(Outcome.Unknown.class, pay());
    assertInstanceOf(Outcome.Unknown.class, pay(), "the first attempt is as unanswered as before");
    home.script = other.script = call -> SETTLED;
    assertEquals(FRESHLY_SETTLED, pay());
  }

  @Test
  void forbiddenIsNotFinalInABatchEither() {
    forbidAfter(reply("retry {reason: REASON_OUTCOME_UNKNOWN}"), "unknown_account {}");
    assertInstanceOf(Outcome.Unknown.class, client.transferBatch(List.of(PAYMENT), true).get(0));
  }

  @Test
  void forbiddenIsNotFinalWhileAnotherCallWithItsIdWaits() {
    forbidAfter(null, "unknown_account {}");
    client.transfer(PAYMENT);
    assertInstanceOf(Outcome.Unknown.class, pay());
  }

  @Test
  void forbiddenIsNotFinalWhileAnAttemptFromAnotherAccountCanSettle() {
    forbidAfter(reply("retry {reason: REASON_OUTCOME_UNKNOWN}"), "unknown_account {}");
    assertInstanceOf(Outcome.Unknown.class, pay());
    home.script =
        other.script =
            call ->
                call.getAccount().getAccount() == PAYMENT.debit()
                    ? reply("unknown_account {}")
                    : reply("forbidden {reason: 'forbidden'}");
    var foreign = new Transfer(PAYMENT.id(), 3, 2, 1);
    assertInstanceOf(Outcome.Unknown.class, client.transfer(foreign).join());
  }

  @Test
  void invalidIsNotFinalWhileAnAttemptWithAnotherContentCanSettle() {
    forbidAfter(reply("retry {reason: REASON_OUTCOME_UNKNOWN}"), "unknown_account {}");
    assertInstanceOf(Outcome.Unknown.class, pay());
    home.script = other.script = call -> reply(call.hasAccount() ? "account {}" : "invalid {}");
    var malformed = new Transfer(PAYMENT.id(), PAYMENT.debit(), PAYMENT.credit(), 0);
    assertInstanceOf(Outcome.Unknown.class, client.transfer(malformed).join());
  }

  @Test
  void invalidIsFinalAfterAnAttemptWithTheSameContent() {
    home.script = call -> reply("retry {reason: REASON_OUTCOME_UNKNOWN}");
    other.script =
        call -> reply(call.hasAccount() ? "account {}" : "invalid {reason: 'invalid_amount'}");
    assertInstanceOf(Outcome.Rejected.class, pay());
  }

  @Test
  void anotherMembersAccountIsForbiddenForGood() {
    forbidAfter(reply("retry {reason: REASON_OUTCOME_UNKNOWN}"), "forbidden {}");
    assertInstanceOf(Outcome.Rejected.class, pay());
  }

  @Test
  void aRefusedAttemptLeavesNoDoubt() {
    forbidAfter(reply("retry {reason: REASON_NO_QUORUM}"), "unknown_account {}");
    assertInstanceOf(Outcome.Rejected.class, pay());
  }

  @Test
  void itLeavesASiteThatRefusesAndComesBackLater() throws InterruptedException {
    home.says(reply("retry {reason: REASON_OTHER_SITE_SERVES}"), SETTLED);
    pay();
    assertEquals(List.of(1, 1), callCounts());
    Thread.sleep(1100);
    pay();
    assertEquals(List.of(2, 1), callCounts());
  }

  /** Both nodes are at home, and the other site is down. The node that is asked first is cut off. */
  @Test
  void aNodeThatWronglyPointsToTheOtherSiteDoesNotHideItsOwn() {
    client.close();
    connect(List.of(List.of("home", "other"), List.of("down")), null);
    var cutOff = new CompletableFuture<ScriptedNode>();
    var refusal = reply("retry {reason: REASON_OTHER_SITE_SERVES}");
    for (var node : List.of(home, other)) {
      node.script =
          call -> {
            cutOff.complete(node);
            return node == cutOff.join() ? refusal : SETTLED;
          };
    }
    assertEquals(FRESHLY_SETTLED, pay());
  }

  @Test
  void itLeavesAPausedNodeUntilThatWakes() throws InterruptedException {
    home.setPaused(true);
    assertEquals(FRESHLY_SETTLED, pay());
    Thread.sleep(1100);
    pay();
    assertEquals(List.of(1, 2), callCounts());
    home.setPaused(false);
    while (home.calls.size() == 1) {
      pay();
    }
  }

  @Test
  void afterAFalseAlarmTheLateReplyCounts() {
    home.setPaused(true);
    home.says(SETTLED);
    other.script =
        call -> {
          home.setPaused(false);
          return null;
        };
    assertEquals(FRESHLY_SETTLED, pay());
  }

  @Test
  void itLeavesANodeThatAnswersPingsAndNothingElse() {
    home.script = call -> null;
    long start = System.nanoTime();
    assertEquals(FRESHLY_SETTLED, pay());
    assertTrue(System.nanoTime() - start >= 1e9, "a node that answers pings is not silent");
  }

  @Test
  void overItsRateLimitItWaitsAsToldAndStays() {
    home.says(reply("retry {reason: REASON_RATE_LIMITED retry_after_ms: 800}"), SETTLED);
    long start = System.nanoTime();
    assertEquals(FRESHLY_SETTLED, pay());
    assertTrue(System.nanoTime() - start >= 800e6);
    assertEquals(List.of(2, 0), callCounts());
  }

  @Test
  void pastTheDeadlineTheOutcomeIsUnknown() {
    home.script = other.script = call -> reply("retry {reason: REASON_NO_QUORUM}");
    Client hasty = client.withTimeout(Duration.ofMillis(200));
    assertInstanceOf(Outcome.Unknown.class, hasty.transfer(PAYMENT).join());
    assertInstanceOf(MeridianException.NoAnswer.class, failureOf(hasty.account(1)));
  }

  @Test
  void closingLeavesNoCallWaiting() {
    home.script = other.script = call -> null;
    var outcome = client.transfer(PAYMENT);
    client.close();
    assertEquals(new Outcome.Unknown("the client is closed"), outcome.join());
    assertEquals(new Outcome.Unknown("the client is closed"), pay());
  }

  @Test
  void aCallbackMayWaitForAnotherCall() {
    home.setPaused(true);
    assertEquals(FRESHLY_SETTLED, client.transfer(PAYMENT).thenApply(first -> pay()).join());
  }

  @Test
  void aRefusedReadSaysWhyAndAnUnusedIdIsNoError() {
    home.says(reply("unknown_transfer {}"), reply("forbidden {reason: 'forbidden'}"));
    assertEquals(Optional.empty(), client.lookUp(PAYMENT.id()).join());
    assertEquals(
        "forbidden", ((MeridianException.Refused) failureOf(client.lookUp(PAYMENT.id()))).reason());
  }

  @Test
  void theFeedGoesOnFromItsCursorAtTheOtherSite() {
    String page = "feed {postings {transfer: '0123456789abcdef'} %s}";
    home.says(
        reply(page.formatted("next: 'b' more: true")),
        reply("feed {next: 'c' complete_through: 2}"),
        reply("feed {next: 'd'}"));
    other.says(reply(page.formatted("next: 'e' complete_through: 1")));
    var seen =
        client
            .follow(7, "a")
            .limit(3)
            .map(it -> it.postings().size() + it.next() + it.completeThrough());
    assertEquals(List.of("1b0", "0c2", "1e2"), seen.toList());
    var cursors =
        Stream.concat(home.calls.stream(), other.calls.stream())
            .map(call -> call.getFeed().getAfter());
    assertEquals(List.of("a", "b", "c", "d", "d"), cursors.toList());
  }

  @Test
  void aStatementGoesOnPastAnEmptyPage() {
    home.says(reply("statement {next: 'b'}"), reply("statement {opening_balance: 0}"));
    var openings = client.statement(1, 0, 3).map(StatementPage::openingBalance);
    assertEquals(List.of(OptionalLong.empty(), OptionalLong.of(0)), openings.toList());
    assertEquals("b", home.calls.get(1).getStatement().getCursor());
  }

  @Test
  void aFirstCallIsNotSentToAnObsoleteHomeSite() {
    other.ledger = NEW;
    client.close();
    connect(OLD);
    assertInstanceOf(LedgerChanged.class, failureOf(client.transfer(PAYMENT)));
    assertEquals(List.of(0, 0), callCounts());
  }

  /** The stream to the other site was open before the recovery, and looks healthy until it is used. */
  @Test
  void itFindsTheNewLedgerAlthoughItsObsoleteHomeSiteAnswers() {
    pay();
    other.ledger = NEW;
    var failure =
        assertThrows(
            CompletionException.class,
            () -> {
              for (int payment = 0; payment < 1000; payment++) {
                pay();
                Thread.sleep(20);
              }
            });
    assertInstanceOf(LedgerChanged.class, failure.getCause());
  }

  @Test
  void aBusyClientPaysNothingIntoAnObsoleteSiteBetweenTwoProbes() {
    client.close();
    Link.Dial dial = name -> InProcessChannelBuilder.forName(name).directExecutor().build();
    var sites = List.of(List.of("home"), List.of("other"));
    client = new Client(new Router(sites, dial, OLD, Duration.ofHours(1)), Duration.ofMinutes(1));
    pay();
    // The first call's wait may have ended early, but this one's ends only with an answer.
    pay();
    other.ledger = NEW;
    assertInstanceOf(LedgerChanged.class, failureOf(client.transfer(PAYMENT)));
    assertEquals(List.of(2, 0), callCounts());
  }

  @Test
  void afterAPauseAProbeWaitsForANodeThatWasDown() throws Exception {
    var loop = Executors.newSingleThreadScheduledExecutor();
    var ledger = new Ledger(OLD);
    var dials = new AtomicInteger();
    Link.Dial dial =
        name -> {
          if (dials.getAndIncrement() == 0) {
            throw new IOException("it is not running");
          }
          return InProcessChannelBuilder.forName(name).directExecutor().build();
        };
    var link = new Link("other", dial, () -> ledger, loop);
    other.ledger = NEW;
    Callable<CompletableFuture<Boolean>> probeAfterAPause =
        () -> {
          link.probe();
          Thread.sleep(500);
          return link.probe().thenApply(done -> ledger.change().isPresent());
        };
    try {
      assertTrue(loop.submit(probeAfterAPause).get().join());
    } finally {
      loop.submit(() -> link.disconnect(RetryCause.CLOSED)).get();
      loop.shutdownNow();
    }
  }

  /** Payments would otherwise wait for each of its nodes in turn. */
  @Test
  void oneWaitProbesEveryNodeOfASiteThatHasGoneSilent() throws IOException {
    var third = new ScriptedNode();
    serve("third", third);
    client.close();
    connect(List.of(List.of("home"), List.of("other", "third")), OLD);
    pay();
    other.setPaused(true);
    third.setPaused(true);
    pay();
    assertTrue(other.backlog() > 0 && third.backlog() > 0);
  }

  /** A call after a pause waits for this probe, and would otherwise go to an obsolete site. */
  @Test
  void aProbeThatBreaksAStreamEndsOnlyOnceANewStreamHasNamedTheLedger() throws Exception {
    var loop = Executors.newSingleThreadScheduledExecutor();
    var ledger = new Ledger(OLD);
    Link.Dial dial = name -> InProcessChannelBuilder.forName(name).directExecutor().build();
    var link = new Link("other", dial, () -> ledger, loop);
    Callable<CompletableFuture<Boolean>> probe =
        () -> link.probe().thenApply(ended -> ledger.change().isPresent());
    try {
      assertEquals(false, loop.submit(probe).get().get());
      other.ledger = NEW;
      assertEquals(true, loop.submit(probe).get().get());
    } finally {
      loop.submit(() -> link.disconnect(RetryCause.CLOSED)).get();
      loop.shutdownNow();
    }
  }

  /** Leaves a stream open to {@code home}, which serves the old ledger and is ready to go on. */
  LedgerChanged meetTheNewLedger() {
    assertEquals(FRESHLY_SETTLED, pay());
    other.ledger = NEW;
    assertEquals(Optional.of(OLD), client.ledger());
    home.script = call -> reply("retry { reason: REASON_NO_QUORUM }");
    var change = assertInstanceOf(LedgerChanged.class, failureOf(client.transfer(PAYMENT)));
    home.script = call -> SETTLED;
    return change;
  }

  @Test
  void aNewerLedgerFailsEveryCallUntilItIsAccepted() {
    other.loss = "2026-01-01T00:00:00Z";
    var change = meetTheNewLedger();
    assertEquals(
        List.of(OLD, NEW, Loss.SINCE, Optional.of(Instant.parse(other.loss))),
        List.of(change.oldLedger(), change.newLedger(), change.loss(), change.resendSince()));
    assertInstanceOf(LedgerChanged.class, failureOf(client.transfer(PAYMENT)));
    assertInstanceOf(LedgerChanged.class, failureOf(client.account(1)));
    assertThrows(LedgerChanged.class, () -> client.feed(7, "").toList());
    assertEquals(List.of(), other.calls);
    client.acceptLedger(NEW);
    assertEquals(FRESHLY_SETTLED, pay());
    assertEquals(List.of(Optional.of(NEW), 1), List.of(client.ledger(), other.calls.size()));
  }

  @Test
  void aPausedPaymentIsUnknownAtOnceAndHoldsUpNoOther() {
    var paused = reply("retry { reason: REASON_CREDIT_PAUSED }");
    home.script =
        other.script =
            call -> {
              var replies = Wire.Replies.newBuilder();
              for (Wire.Transfer row : call.getBatch().getTransfersList()) {
                replies.addReplies(row.getDebit() == 9 ? paused : SETTLED);
              }
              return call.hasBatch() ? Wire.Reply.newBuilder().setBatch(replies).build() : paused;
            };
    var transfers = debitsOf(LongStream.rangeClosed(0, 1002).map(n -> n == 1001 ? 1 : 9));
    assertInstanceOf(Outcome.Unknown.class, client.transfer(transfers.get(0)).join());
    List<Outcome> outcomes = client.transferBatch(transfers, false);
    assertEquals(1001, outcomes.indexOf(FRESHLY_SETTLED));
    assertEquals(1002, outcomes.stream().filter(Outcome.Unknown.class::isInstance).count());
    assertEquals(3, home.calls.size() + other.calls.size());
  }

  @Test
  void blocksAreConfirmedOnlyInTheLedgerInWhichTheyWereRepeated() {
    meetTheNewLedger();
    client.acceptLedger(NEW);
    other.script = call -> reply("own_changed {}");
    assertInstanceOf(LedgerChanged.class, failureOf(client.confirmBlocks(7, OLD)));
    client.confirmBlocks(7, NEW).join();
    assertEquals(1, other.calls.size());
    assertEquals(7, other.calls.get(0).getConfirmBlocks().getMember());
  }

  @Test
  void aPositionHasItsStatusAndItsCapIfThereIsOne() {
    var sums = "balance: '70' opening_balance: '100' held: '5' overdraft_limit: '0' available: '65'";
    var cap = "cap { cap: 30 headroom: '-5' warn_below: 10 low: true }";
    home.script = call -> reply("position { " + sums + " status: STATUS_DEBITS_STOPPED " + cap + " }");
    var capped = client.position(7).join();
    assertEquals(LivePosition.Status.DEBITS_STOPPED, capped.status());
    assertEquals(BigInteger.valueOf(35), capped.netDebit());
    assertEquals(Optional.of(new LivePosition.Cap(30, BigInteger.valueOf(-5), 10, true)), capped.cap());
    home.script = call -> reply("position { " + sums + " status: STATUS_ACTIVE }");
    assertEquals(Optional.empty(), client.position(7).join().cap());
  }

  @Test
  void aBlockThatTheStandbyLacksIsNotConfirmed() {
    home.script = call -> reply("own_changed { block_revision: 3 saved_at_standby: false }");
    var failure = failureOf(client.blockAccount(7, 12, 2));
    assertEquals(3, assertInstanceOf(MeridianException.NotAtStandby.class, failure).revision());
    home.script = call -> reply("own_changed { block_revision: 3 saved_at_standby: true }");
    assertEquals(3, client.blockAccount(7, 12, 2).join());
  }

  @Test
  void anUnblockThatWasDecidedOnInTheOldLedgerIsNotSentToTheNew() {
    meetTheNewLedger();
    client.acceptLedger(NEW);
    other.script = call -> reply("own_changed { block_revision: 2 }");
    assertInstanceOf(LedgerChanged.class, failureOf(client.unblockAccount(7, 12, 1, OLD)));
    assertEquals(List.of(), other.calls);
    assertEquals(2, client.unblockAccount(7, 12, 1, NEW).join());
  }

  @Test
  void itNeverGoesBackToAnOlderLedgerEvenOnAnOpenStream() {
    other.loss = "nothing";
    assertEquals(Loss.NOTHING, meetTheNewLedger().loss());
    client.acceptLedger(NEW);
    client.acceptLedger(OLD);
    home.calls.clear();
    other.script = call -> reply("retry { reason: REASON_NO_QUORUM }");
    var outcome = client.withTimeout(Duration.ofMillis(1500)).transfer(PAYMENT).join();
    assertInstanceOf(Outcome.Unknown.class, outcome);
    assertEquals(List.of(Optional.of(NEW), List.of()), List.of(client.ledger(), home.calls));
  }

  @Test
  void aStoredLedgerIdKeepsARestartedProgramFromOldMachines() {
    other.ledger = NEW;
    client.close();
    connect(NEW);
    assertEquals(FRESHLY_SETTLED, pay());
    assertEquals(List.of(0, 1), callCounts());
  }

  @Test
  void aLateReplyOfTheOldLedgerIsDroppedAndItsCallIsNotSentAgain() {
    home.script =
        call -> {
          other.ledger = NEW;
          client.acceptLedger(NEW);
          return SETTLED;
        };
    assertInstanceOf(LedgerChanged.class, failureOf(client.transfer(PAYMENT)));
    assertEquals(List.of(1, 0), callCounts());
  }

  @Test
  void aFeedAndARunOfTransfersEndWithTheLedgerInWhichTheyBegan() {
    var page = reply("feed { complete_through: 1 more: true }");
    home.script = other.script = call -> call.hasFeed() ? page : SETTLED;
    var pages = client.follow(7, "").iterator();
    pages.next();
    other.ledger = NEW;
    var acceptedMidway = Stream.of(PAYMENT).peek(transfer -> client.acceptLedger(NEW));
    assertThrows(
        LedgerChanged.class, () -> client.transferAll(acceptedMidway::iterator, (it, end) -> {}));
    assertThrows(LedgerChanged.class, pages::next);
    assertEquals(List.of(), other.calls);
  }

  @Test
  void aRunOfTransfersReportsNoOutcomeThatWasWaitingWhenTheLedgerChanged() {
    var reported = new ArrayList<Outcome>();
    BiConsumer<Transfer, Outcome> report =
        (transfer, outcome) -> {
          reported.add(outcome);
          client.transfer(PAYMENT).join(); // Its answer comes after those of the run.
          other.ledger = NEW;
          client.acceptLedger(NEW);
        };
    var run = List.of(PAYMENT, PAYMENT, PAYMENT);
    assertThrows(LedgerChanged.class, () -> client.transferAll(run, report));
    assertEquals(1, reported.size());
  }

  /** Both streams are opened before either node has named its ledger, so neither names one. */
  CompletableFuture<Outcome> raceToTwoLedgers(UUID first, UUID second, Duration timeout)
      throws InterruptedException {
    home.ledger = first;
    other.ledger = second;
    home.greeting = new CompletableFuture<>();
    other.greeting = new CompletableFuture<>();
    home.script = call -> null;
    var payment = client.withTimeout(timeout).transfer(PAYMENT);
    while (home.streams == 0 || other.streams == 0) {
      Thread.sleep(10);
    }
    home.greeting.complete(null);
    while (client.ledger().isEmpty()) {
      Thread.sleep(10);
    }
    other.greeting.complete(null);
    return payment;
  }

  @Test
  void aFirstConnectionThatReachesANewerLedgerIsReportedAndGetsNoCall() throws Exception {
    var payment = raceToTwoLedgers(OLD, NEW, Duration.ofMinutes(1));
    assertInstanceOf(LedgerChanged.class, failureOf(payment));
    assertEquals(List.of(), other.calls);
  }

  @Test
  void aFirstConnectionThatReachesAnOlderLedgerGetsNoCall() throws Exception {
    var payment = raceToTwoLedgers(NEW, OLD, Duration.ofSeconds(3));
    assertInstanceOf(Outcome.Unknown.class, payment.join());
    assertEquals(List.of(), other.calls);
  }
}
