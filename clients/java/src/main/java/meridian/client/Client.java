package meridian.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.Message;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import meridian.client.MeridianException.LedgerChanged;
import meridian.v1.Wire;
import meridian.v1.Wire.Reply.KindCase;

/**
 * A member bank's client, which retries calls and fails over between nodes and sites.
 *
 * <p>One client is enough for a whole program. It is thread-safe, and any number of calls may be in
 * flight at once. A read that fails does so with a {@link MeridianException}.
 */
public final class Client implements AutoCloseable {
  private static final int WINDOW = 256;

  /** A larger message would end the stream. gRPC's default is 4 MiB. */
  private static final int REPLIES_BYTES_MAX = 64 << 20;

  /**
   * No cursor is longer. One that exceeded a node's limit on messages would break the stream of
   * every attempt.
   */
  private static final int CURSOR_LEN_MAX = 10_000;

  private static final String IN_DOUBT =
      "this attempt was refused with %s, but an earlier one has no answer, and can still take"
          + " effect; keep the ID, also if you correct the request";

  private static final String HELD_BACK =
      "it is held back, because an earlier transfer of its ordered batch has an unknown outcome";

  private static final String PAUSED =
      "%s: after a loss, it waits until blocks are confirmed; send the same request again later";

  private static final Wire.Reply BATCH_STOPPED =
      Wire.Reply.newBuilder()
          .setForbidden(
              Wire.Problem.newBuilder()
                  .setReason("batch_stopped")
                  .setMessage(
                      "this transfer was not started, because an earlier one in its ordered batch"
                          + " was refused for a cause that can pass, such as a debit account that"
                          + " is not open; see to that one, and send the batch again with the"
                          + " same IDs"))
          .build();

  /** Completes the callers' futures, so that a slow callback cannot block the connections. */
  private static final Executor CALLBACKS = Executors.newWorkStealingPool();

  private final Router router;
  private final Duration timeout;

  /** If not null, calls fail once this ledger is replaced, even if the new one is accepted. */
  private final Ledger pinnedTo;

  Client(Router router, Duration timeout) {
    this(router, timeout, null);
  }

  private Client(Router router, Duration timeout, Ledger pinnedTo) {
    this.router = router;
    this.pinnedTo = pinnedTo;
    this.timeout = Objects.requireNonNull(timeout, "timeout");
  }

  /**
   * Creates a client, which connects to every node at its first call. Each call keeps retrying for
   * ten seconds.
   *
   * @param home the {@code host:port} of each node in the preferred site
   * @param other the {@code host:port} of each node in the other site
   * @param ledger the ledger ID that you stored. Only with it can the client tell you of a recovery
   *     that lost payments while your program was down
   * @throws IOException if the credentials cannot be read
   */
  public static Client create(
      List<String> home, List<String> other, Credentials credentials, UUID ledger)
      throws IOException {
    Objects.requireNonNull(ledger, "pass the stored ledger ID, or use Client.firstContact");
    return open(home, other, credentials, ledger);
  }

  /**
   * Creates a client for a program that has never reached the ledger. It accepts the first ledger
   * that a node reports. Store the result of {@link #learnLedger} before you pay, and use {@link
   * #create} from then on.
   */
  public static Client firstContact(List<String> home, List<String> other, Credentials credentials)
      throws IOException {
    return open(home, other, credentials, null);
  }

  private static Client open(
      List<String> home, List<String> other, Credentials credentials, UUID ledger)
      throws IOException {
    if (home.isEmpty()) {
      throw new IllegalArgumentException("home needs at least one host:port");
    }
    credentials.load();
    Link.Dial dial = address -> openChannel(address, credentials.load());
    return new Client(new Router(List.of(home, other), dial, ledger), Duration.ofSeconds(10));
  }

  static ManagedChannel openChannel(String address, ChannelCredentials credentials) {
    return Grpc.newChannelBuilder(address, credentials)
        // The default tries a name's addresses in turn, and never gets past one that is silent.
        .defaultLoadBalancingPolicy("round_robin")
        .maxInboundMessageSize(REPLIES_BYTES_MAX)
        .build();
  }

  /** Returns a client that shares these connections, but has a different timeout for each call. */
  public Client withTimeout(Duration timeout) {
    return new Client(router, timeout);
  }

  /**
   * Returns the ID of the ledger in use, once one is known. Store it, and pass it to {@code create}
   * after a restart.
   */
  public Optional<UUID> ledger() {
    return router.ledger().id();
  }

  /** Returns the ID of the ledger in use. If none is known, this blocks while it asks a node. */
  public UUID learnLedger() {
    if (ledger().isEmpty()) {
      await(call(Wire.Call.newBuilder().setStatus(Wire.StatusQuery.getDefaultInstance())));
    }
    return ledger().orElseThrow();
  }

  /**
   * Accepts the new ledger that a {@link LedgerChanged} reported, so that later calls are sent to
   * it. An older ID is ignored. Calls, feeds and batches of transfers that began earlier still
   * fail.
   *
   * <p>After a loss, repeat your lost blocks next, and then call {@link #confirmBlocks}. Your
   * payments are paused until you have.
   */
  public void acceptLedger(UUID id) {
    router.acceptLedger(Objects.requireNonNull(id, "id"));
  }

  /**
   * Says that you have repeated your lost blocks in {@code ledger}. It is safe to repeat. It fails
   * with {@link LedgerChanged} in any later ledger, which may have lost them again.
   */
  public CompletableFuture<Void> confirmBlocks(int member, UUID ledger) {
    var call =
        Wire.Call.newBuilder().setConfirmBlocks(Wire.BlockConfirmation.newBuilder().setMember(member));
    return inLedger(ledger, pinned -> pinned.read(call, KindCase.OWN_CHANGED)).thenRun(() -> {});
  }

  /**
   * Submits a transfer, and retries it under the same ID until it has a final answer or the timeout
   * passes. Cancelling the future does not cancel the transfer. The future fails only with {@link
   * LedgerChanged}.
   */
  public CompletableFuture<Outcome> transfer(Transfer transfer) {
    return pay(Payment.of(transfer)).thenApply(Outcome.class::cast);
  }

  /** Pays or holds, and retries as {@link #transfer} does. */
  public CompletableFuture<PaymentOutcome> pay(Payment payment) {
    return send(Codec.alone(Codec.encode(payment)));
  }

  /** As the payee, settles a hold. It ends whether it is settled, declined or has expired. */
  public CompletableFuture<PaymentOutcome> post(UUID id) {
    return send(Wire.Call.newBuilder().setPost(Wire.Post.newBuilder().setId(Codec.encode(id))));
  }

  /** As the payee, settles a part of a hold, and releases the rest. */
  public CompletableFuture<PaymentOutcome> post(UUID id, long amount) {
    var post = Wire.Post.newBuilder().setId(Codec.encode(id)).setAmount(amount);
    return send(Wire.Call.newBuilder().setPost(post));
  }

  /** As the payee, releases a hold. The code says why, in four letters or digits, or is empty. */
  public CompletableFuture<PaymentOutcome> voidHold(UUID id, String code) {
    var step = Wire.Void.newBuilder().setId(Codec.encode(id)).setCode(checked(code));
    return send(Wire.Call.newBuilder().setVoidHold(step));
  }

  /** As the payee, sends all or a part of a settled transfer back. Store {@code returnId} first. */
  public CompletableFuture<PaymentOutcome> returnTransfer(
      UUID id, UUID returnId, long amount, String code) {
    var step = Wire.Return.newBuilder().setId(Codec.encode(id)).setReturnId(Codec.encode(returnId));
    return send(
        Wire.Call.newBuilder().setReturnTransfer(step.setAmount(amount).setCode(checked(code))));
  }

  /**
   * Submits a batch of any length, 1,000 transfers at a time, and blocks until it can return their
   * outcomes in order. The timeout runs from the last time that any of them got a final answer.
   * Send those whose outcome is {@link Outcome.Unknown} again, in the same order. This throws only
   * {@link LedgerChanged}.
   *
   * @param ordered if true, the transfers take effect as if they had been sent one after another,
   *     even across retries, and the batch stops at an unknown outcome or at a refusal whose
   *     cause can pass, such as a debit account that is not open; otherwise they are independent
   */
  public List<Outcome> transferBatch(List<Transfer> transfers, boolean ordered) {
    var outcomes = payBatch(transfers.stream().map(Payment::of).toList(), ordered);
    return outcomes.stream().map(Outcome.class::cast).toList();
  }

  /** Like {@link #transferBatch}, for payments. */
  public List<PaymentOutcome> payBatch(List<Payment> payments, boolean ordered) {
    List<Wire.Payment> all = payments.stream().map(Codec::encode).toList();
    var outcomes = new PaymentOutcome[all.size()];
    Client pinned = pinned();
    try {
      for (int first = 0; first < outcomes.length; first++) {
        while (outcomes[first] == null) {
          var unanswered = IntStream.range(first, all.size()).filter(at -> outcomes[at] == null);
          int[] places = unanswered.limit(Link.BATCH_MAX).toArray();
          var replies = pinned.sendPart(all, places, ordered, outcomes);
          boolean hasRest = Arrays.asList(outcomes).lastIndexOf(null) >= 0;
          if (ordered && hasRest && pinned.stopsAfter(all, places, replies, outcomes)) {
            pinned.stopRest(all, outcomes);
          }
        }
      }
    } catch (MeridianException.NoAnswer error) {
      var unknown = new Outcome.Unknown(error.getMessage());
      Arrays.setAll(outcomes, at -> Objects.requireNonNullElse(outcomes[at], unknown));
    }
    return ordered ? fitToResend(List.of(outcomes)) : List.of(outcomes);
  }

  /**
   * An unknown payment behind a refusal would be sent again alone, and overtake the refused one. So
   * the refused and the stopped payments of an ordered batch then count as unknown too.
   */
  private static List<PaymentOutcome> fitToResend(List<PaymentOutcome> outcomes) {
    var behind = outcomes.stream().dropWhile(it -> !Finality.mayChange(it));
    var unknown = behind.filter(it -> it instanceof Outcome.Unknown).findFirst();
    return outcomes.stream().map(it -> Finality.mayChange(it) ? unknown.orElse(it) : it).toList();
  }

  /**
   * Submits many transfers, keeping up to 256 in flight. They may take effect in any order, but
   * {@code report} is called in the order of {@code transfers}, on this thread. If your code
   * throws, or this method throws {@link LedgerChanged}, the outcome is unknown for every transfer
   * that has been read from {@code transfers} but not yet reported.
   */
  public void transferAll(Iterable<Transfer> transfers, BiConsumer<Transfer, Outcome> report) {
    var inFlight = new ArrayDeque<Runnable>();
    Client pinned = pinned();
    for (Transfer transfer : transfers) {
      var outcome = pinned.transfer(transfer);
      inFlight.add(() -> report.accept(transfer, pinned.unlessReplaced(await(outcome))));
      if (inFlight.size() == WINDOW) {
        inFlight.remove().run();
      }
    }
    inFlight.forEach(Runnable::run);
  }

  /** The ledger may have been replaced while this outcome waited for the caller. */
  private Outcome unlessReplaced(Outcome outcome) {
    var change = pinnedTo.change();
    if (change.isPresent()) {
      throw change.get();
    }
    return outcome;
  }

  /**
   * Reads an account. The balance includes every transfer that was acknowledged before this call.
   */
  public CompletableFuture<Account> account(long number) {
    var call = Wire.Call.newBuilder().setAccount(Wire.AccountQuery.newBuilder().setAccount(number));
    return read(call, KindCase.ACCOUNT).thenApply(reply -> Codec.account(reply.getAccount()));
  }

  /**
   * Looks up a transfer's outcome, without executing the transfer. An empty result is not final,
   * because a transfer that is still in flight may yet use the ID. After a conflict, it means that a
   * funding has the ID, which no transfer can then use.
   */
  public CompletableFuture<Optional<Decision>> lookUp(UUID id) {
    var call =
        Wire.Call.newBuilder().setLookup(Wire.TransferQuery.newBuilder().setId(Codec.encode(id)));
    return read(call, KindCase.DECISION, KindCase.OPEN_HOLD, KindCase.UNKNOWN_TRANSFER)
        .thenApply(
            reply ->
                switch (reply.getKindCase()) {
                  case DECISION -> Optional.of(Codec.decision(reply.getDecision()));
                  case OPEN_HOLD -> Optional.of(Codec.decision(reply.getOpenHold()));
                  default -> Optional.empty();
                });
  }

  /**
   * Reads a member's feed from the cursor {@code after} up to the present. Pass an empty cursor to
   * start from the beginning. Each posting appears exactly once. The stream blocks while it fetches
   * a page. An empty page is returned only if it completes another cut-off.
   */
  public Stream<FeedPage> feed(int member, String after) {
    return feed(member, after, false);
  }

  /**
   * Reads a member's feed as {@link #feed} does, but then keeps waiting for new postings until the
   * thread is interrupted.
   */
  public Stream<FeedPage> follow(int member, String after) {
    return feed(member, after, true);
  }

  /**
   * Reads one account's postings between two cut-offs, newest first. A cut-off of 0 leaves that end
   * of the range open. This blocks while it fetches a page.
   */
  public Stream<StatementPage> statement(long account, long afterCutoff, long throughCutoff) {
    var query = Wire.StatementQuery.newBuilder().setAccount(account);
    return statement(query.setAfterCutoff(afterCutoff).setThroughCutoff(throughCutoff));
  }

  /** Reads one account's postings from {@code start} on and before {@code end}, newest first. */
  public Stream<StatementPage> statement(long account, Instant start, Instant end) {
    var query = Wire.StatementQuery.newBuilder().setAccount(account);
    return statement(query.setFromUnixMs(Codec.encode(start)).setToUnixMs(Codec.encode(end)));
  }

  /** Reads the sums over a member's accounts, with every step that was acknowledged before. */
  public CompletableFuture<LivePosition> position(int member) {
    var call = Wire.Call.newBuilder().setPosition(Wire.PositionQuery.newBuilder().setMember(member));
    return read(call, KindCase.POSITION).thenApply(it -> Codec.livePosition(it.getPosition()));
  }

  /** Reads a member's accounts, in no useful order. This blocks while it fetches a page. */
  public Stream<AccountsPage> accounts(int member) {
    var query = Wire.AccountsQuery.newBuilder().setMember(member);
    return pages(
            after -> Wire.Call.newBuilder().setAccounts(query.setAfter(after)),
            KindCase.ACCOUNTS,
            reply -> reply.getAccounts().getNext())
        .map(reply -> Codec.accountsPage(reply.getAccounts()));
  }

  /**
   * Reads a member's open holds, in no useful order. One that is open throughout comes once. This
   * blocks while it fetches a page.
   */
  public Stream<OpenHold> holds(int member, OpenHold.Side side) {
    var query = Wire.HoldsQuery.newBuilder().setMember(member);
    query.setSide(Wire.HoldsQuery.Side.valueOf("SIDE_" + side));
    return pages(
            after -> Wire.Call.newBuilder().setHolds(query.setAfter(after)),
            KindCase.HOLDS,
            reply -> reply.getHolds().getNext())
        .flatMap(reply -> reply.getHolds().getHoldsList().stream().map(Codec::openHold));
  }

  /** Reads a member's declined debits from {@code start} on and before {@code end}. */
  public Stream<DeclinesPage> declines(int member, Instant start, Instant end) {
    var query = Wire.DeclinesQuery.newBuilder().setMember(member);
    query.setFromUnixMs(Codec.encode(start)).setToUnixMs(Codec.encode(end));
    return pages(
            after -> Wire.Call.newBuilder().setDeclines(query.setAfter(after)),
            KindCase.DECLINES,
            reply -> reply.getDeclines().getNext())
        .map(reply -> Codec.declinesPage(reply.getDeclines()));
  }

  /** Reads the cut-offs after this one, oldest first. This blocks while it fetches a page. */
  public Stream<Cutoff> cutoffs(long after) {
    Client pinned = pinned();
    Function<Long, List<Wire.Cutoff>> fetch =
        seen -> {
          var call = Wire.Call.newBuilder().setCutoffs(Wire.CutoffsQuery.newBuilder().setAfter(seen));
          return await(pinned.read(call, KindCase.CUTOFFS)).getCutoffs().getCutoffsList();
        };
    return Stream.iterate(
            fetch.apply(after),
            page -> !page.isEmpty(),
            page -> fetch.apply(page.get(page.size() - 1).getCutoff()))
        .flatMap(List::stream)
        .map(Codec::cutoff);
  }

  /** Opens an account with no money and no overdraft, within the member's quota. */
  public CompletableFuture<Void> openAccount(int member, long number) {
    return change(Wire.OwnChange.newBuilder().setMember(member).setOpen(number)).thenRun(() -> {});
  }

  /**
   * Blocks one of the member's accounts. The result is the new {@link Account#blockRevision}. It
   * fails with {@link MeridianException.NotAtStandby} if the ledger has a standby, and that lacks
   * the block after two seconds.
   *
   * @param revision the one that you last saw, so that a late copy cannot undo a newer unblock
   */
  public CompletableFuture<Integer> blockAccount(int member, long number, int revision) {
    return change(
        Wire.OwnChange.newBuilder().setMember(member).setBlock(number).setBlockRevision(revision));
  }

  /**
   * Lifts the member's own block that has this revision. The result is the new one.
   *
   * @param ledger the one in which you read the revision. Store the two together: after a loss, the
   *     same revision can name a newer block, so this fails with {@link LedgerChanged} in any later
   *     ledger
   */
  public CompletableFuture<Integer> unblockAccount(
      int member, long number, int revision, UUID ledger) {
    var change = Wire.OwnChange.newBuilder().setMember(member).setUnblock(number);
    return inLedger(ledger, pinned -> pinned.change(change.setBlockRevision(revision)));
  }

  /**
   * Fetches a cut-off by its number, or the latest if the number is 0. The result is empty if that
   * cut-off has not been taken yet.
   */
  public CompletableFuture<Optional<Cutoff>> cutoff(long number) {
    var call = Wire.Call.newBuilder().setCutoff(Wire.CutoffQuery.newBuilder().setCutoff(number));
    return read(call, KindCase.CUTOFF, KindCase.UNKNOWN_CUTOFF)
        .thenApply(
            reply ->
                reply.hasCutoff()
                    ? Optional.of(Codec.cutoff(reply.getCutoff()))
                    : Optional.empty());
  }

  /** Closes the connections. Calls that are still in flight end without an answer. */
  @Override
  public void close() {
    router.close();
  }

  /** Makes a call only in the ledger in which it was decided on. */
  private <T> CompletableFuture<T> inLedger(UUID id, Function<Client, CompletableFuture<T>> call) {
    Client pinned = pinned();
    var change = pinned.pinnedTo.changeSince(Objects.requireNonNull(id, "ledger"));
    return change.isPresent() ? CompletableFuture.failedFuture(change.get()) : call.apply(pinned);
  }

  private CompletableFuture<Integer> change(Wire.OwnChange.Builder change) {
    Client pinned = pinnedTo == null ? pinned() : this;
    Wire.OwnChange sent = change.build();
    var answer =
        pinned
            .call(Wire.Call.newBuilder().setOwnChange(sent))
            .thenCompose(reply -> pinned.confirm(sent, reply));
    return expect(answer, KindCase.OWN_CHANGED)
        .thenApply(reply -> revisionOf(reply.getOwnChanged()));
  }

  private static int revisionOf(Wire.OwnChanged changed) {
    if (changed.hasSavedAtStandby() && !changed.getSavedAtStandby()) {
      throw new MeridianException.NotAtStandby(changed.getBlockRevision());
    }
    return changed.getBlockRevision();
  }

  private Stream<StatementPage> statement(Wire.StatementQuery.Builder query) {
    Function<Wire.Reply, StatementPage> decode =
        reply -> Codec.statementPage(reply.getStatement());
    return pages(
            cursor -> Wire.Call.newBuilder().setStatement(query.setCursor(cursor)),
            KindCase.STATEMENT,
            reply -> reply.getStatement().getNext())
        .map(decode);
  }

  /** Follows the cursors from the first page to the one whose {@code next} is empty. */
  private Stream<Wire.Reply> pages(
      Function<String, Wire.Call.Builder> call, KindCase kind, Function<Wire.Reply, String> next) {
    Client pinned = pinned();
    Function<String, Wire.Reply> fetch = cursor -> await(pinned.read(call.apply(cursor), kind));
    return Stream.iterate(
        fetch.apply(""),
        Objects::nonNull,
        page -> next.apply(page).isEmpty() ? null : fetch.apply(next.apply(page)));
  }

  /** A code that exceeded a node's limit on messages would break the stream of every attempt. */
  private static String checked(String code) {
    if (code.length() > 4) {
      throw new IllegalArgumentException("a code has four letters or digits");
    }
    return code;
  }

  /** Sends a call that takes one step. */
  private CompletableFuture<PaymentOutcome> send(Wire.Call.Builder call) {
    Client pinned = pinnedTo == null ? pinned() : this;
    Message step = Codec.steps(call.build()).get(0);
    return finish(pinned.call(call).thenCompose(reply -> pinned.outcome(step, reply)));
  }

  private static CompletableFuture<PaymentOutcome> finish(CompletableFuture<PaymentOutcome> step) {
    return step.handleAsync((outcome, error) -> error == null ? outcome : unknown(error), CALLBACKS);
  }

  /** Sends the transfers at these places as one batch, and stores the outcomes that are final. */
  private List<Wire.Reply> sendPart(
      List<Wire.Payment> all, int[] places, boolean ordered, PaymentOutcome[] outcomes) {
    var part = Arrays.stream(places).mapToObj(all::get).toList();
    var replies = Codec.batch(await(call(Codec.together(part, ordered))), places.length);
    long pauseMillis = 0;
    var finals = new HashMap<Integer, CompletableFuture<PaymentOutcome>>();
    for (int i = 0; i < places.length; i++) {
      Wire.Reply reply = replies.get(i);
      if (Finality.mustRetry(reply)) {
        pauseMillis = Math.max(pauseMillis, reply.getRetry().getRetryAfterMs());
      } else {
        finals.put(places[i], outcome(part.get(i), reply).exceptionally(Client::unknown));
      }
    }
    finals.forEach((at, outcome) -> outcomes[at] = await(outcome));
    await(new CompletableFuture<>().completeOnTimeout(null, pauseMillis, MILLISECONDS));
    return replies;
  }

  /**
   * Whether this part of an ordered batch has a refusal that may change. The node has seen
   * only the part, so the client must hold back the rest.
   *
   * @throws MeridianException.NoAnswer if that, or an outcome in the part, is unknown
   */
  private boolean stopsAfter(
      List<Wire.Payment> all, int[] places, List<Wire.Reply> replies, PaymentOutcome[] outcomes) {
    if (Arrays.stream(places).anyMatch(at -> outcomes[at] instanceof Outcome.Unknown)) {
      throw new MeridianException.NoAnswer(HELD_BACK);
    }
    // A node of an earlier release also says `forbidden` of a debit account that is not open.
    return replies.stream().anyMatch(reply -> Finality.of(reply) == Finality.MAY_CHANGE)
        || IntStream.range(0, places.length)
            .filter(i -> replies.get(i).hasForbidden())
            .mapToLong(i -> all.get(places[i]).getDebit())
            .distinct()
            .anyMatch(debit -> !await(isForeign(debit)));
  }

  /** Answers the rest of a stopped batch. One whose ID is used gets the outcome that is stored. */
  private void stopRest(List<Wire.Payment> all, PaymentOutcome[] outcomes) {
    var open = new ArrayDeque<Integer>();
    IntStream.range(0, all.size()).filter(at -> outcomes[at] == null).forEach(open::add);
    while (!open.isEmpty()) {
      var part = new HashMap<Integer, CompletableFuture<PaymentOutcome>>();
      while (part.size() < WINDOW && !open.isEmpty()) {
        part.computeIfAbsent(open.remove(), at -> stopped(all.get(at)));
      }
      MeridianException.NoAnswer failure = null;
      for (int at : part.keySet()) {
        try {
          outcomes[at] = await(part.get(at));
        } catch (MeridianException.NoAnswer error) {
          // Under a rate limit, some time out only because the others were answered.
          failure = error;
          open.add(at);
        }
      }
      if (part.keySet().stream().allMatch(at -> outcomes[at] == null)) {
        throw failure;
      }
    }
  }

  private CompletableFuture<PaymentOutcome> stopped(Wire.Payment sent) {
    return call(Wire.Call.newBuilder().setLookup(Wire.TransferQuery.newBuilder().setId(sent.getId())))
        .thenCompose(found -> isUnused(found) ? outcome(sent, BATCH_STOPPED) : send(Codec.alone(sent)));
  }

  private static boolean isUnused(Wire.Reply found) {
    return found.hasUnknownTransfer() && !found.getUnknownTransfer().getReason().equals("funding_id");
  }

  private CompletableFuture<Boolean> isForeign(long account) {
    var query = Wire.AccountQuery.newBuilder().setAccount(account);
    return call(Wire.Call.newBuilder().setAccount(query)).thenApply(Wire.Reply::hasForbidden);
  }

  /** Returns the outcome that a node's final reply proves. This client must be pinned. */
  private CompletableFuture<PaymentOutcome> outcome(Message step, Wire.Reply reply) {
    if (Finality.isPaused(reply)) {
      String why = PAUSED.formatted(RetryCause.of(reply.getRetry()).why());
      return CompletableFuture.completedFuture(new Outcome.Unknown(why));
    }
    return isInDoubt(step, reply)
        .thenApply(yes -> yes ? new Outcome.Unknown(inDoubt(reply)) : Codec.paymentOutcome(reply));
  }

  /** Passes on a reply that holds for every attempt. This client must be pinned. */
  private CompletableFuture<Wire.Reply> confirm(Message step, Wire.Reply reply) {
    return isInDoubt(step, reply)
        .thenApply(
            yes -> {
              if (yes) {
                throw new MeridianException.NoAnswer(inDoubt(reply));
              }
              return reply;
            });
  }

  /**
   * A refusal says nothing of an earlier attempt that waits in a frozen node. That may have another
   * content, or take effect once the cause has passed, unless it debits another member's account.
   */
  private CompletableFuture<Boolean> isInDoubt(Message step, Wire.Reply reply) {
    var isInDoubt = CompletableFuture.completedFuture(false);
    Finality finality = Finality.of(reply);
    if (finality == Finality.NEVER_VALID || finality == Finality.MAY_CHANGE) {
      for (Message rival : pinnedTo.doubts.rivals(step)) {
        var isHopeless =
            rival instanceof Wire.Payment first
                ? isForeign(first.getDebit())
                : CompletableFuture.completedFuture(false);
        isInDoubt = isInDoubt.thenCombine(isHopeless, (soFar, yes) -> soFar || !yes);
      }
    }
    return isInDoubt;
  }

  private static String inDoubt(Wire.Reply refusal) {
    return IN_DOUBT.formatted(Finality.reasonOf(refusal));
  }

  /** Returns the outcome of a call that has failed, unless the ledger has changed. */
  private static Outcome unknown(Throwable error) {
    Throwable cause = error instanceof CompletionException ? error.getCause() : error;
    if (cause instanceof LedgerChanged) {
      throw new CompletionException(cause);
    }
    return new Outcome.Unknown(cause.getMessage());
  }

  private Stream<FeedPage> feed(int member, String after, boolean follow) {
    var query = Wire.FeedQuery.newBuilder().setMember(member);
    Client pinned = pinned();
    Function<String, Wire.FeedPage> fetch =
        cursor -> {
          if (cursor.length() > CURSOR_LEN_MAX) {
            throw new MeridianException.Refused("invalid_cursor", "this is too long to be a cursor");
          }
          var call = Wire.Call.newBuilder().setFeed(query.setAfter(cursor));
          return await(pinned.read(call, KindCase.FEED)).getFeed();
        };
    return StreamSupport.stream(new Feed(fetch, after, follow), false);
  }

  /**
   * Returns a client that is bound to the current ledger, for a series of calls that must not span
   * two ledgers.
   */
  private Client pinned() {
    return new Client(router, timeout, router.ledger());
  }

  private CompletableFuture<Wire.Reply> call(Wire.Call.Builder call) {
    return router.call(call.build(), timeout, pinnedTo == null ? router.ledger() : pinnedTo);
  }

  private CompletableFuture<Wire.Reply> read(Wire.Call.Builder call, KindCase... kinds) {
    return expect(call(call), kinds);
  }

  private static CompletableFuture<Wire.Reply> expect(
      CompletableFuture<Wire.Reply> answer, KindCase... kinds) {
    return answer.handleAsync(
        (reply, error) -> {
          if (error == null && List.of(kinds).contains(reply.getKindCase())) {
            return reply;
          }
          Throwable cause = error instanceof CompletionException ? error.getCause() : error;
          throw new CompletionException(cause == null ? Codec.failure(reply) : cause);
        },
        CALLBACKS);
  }

  private static <T> T await(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException error) {
      throw error.getCause() instanceof RuntimeException cause
          ? cause
          : new CompletionException(error);
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      throw new MeridianException.NoAnswer("the thread was interrupted");
    }
  }
}
