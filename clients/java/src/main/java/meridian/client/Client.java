package meridian.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import java.io.IOException;
import java.time.Duration;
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

  private static final Outcome IN_DOUBT =
      new Outcome.Unknown(
          "the transfer was forbidden, but an earlier attempt has no answer, and can settle if the"
              + " debit account is opened; if the account is wrong, correct it and keep the ID");

  private static final Outcome MALFORMED_IN_DOUBT =
      new Outcome.Unknown(
          "the transfer is malformed, but an earlier attempt with its ID has no answer, and can"
              + " settle; correct it and keep the ID");

  private static final String HELD_BACK =
      "it is held back, because an earlier transfer of its ordered batch has an unknown outcome";

  private static final Wire.Reply BATCH_STOPPED =
      Wire.Reply.newBuilder()
          .setForbidden(
              Wire.Problem.newBuilder()
                  .setReason("batch_stopped")
                  .setMessage(
                      "this transfer was not started, because an earlier one in its ordered batch"
                          + " debits an account that is not open; correct that one, and send the"
                          + " batch again with the same IDs"))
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
   */
  public void acceptLedger(UUID id) {
    router.acceptLedger(Objects.requireNonNull(id, "id"));
  }

  /**
   * Submits a transfer, and retries it under the same ID until it has a final answer or the timeout
   * passes. Cancelling the future does not cancel the transfer. The future fails only with {@link
   * LedgerChanged}.
   */
  public CompletableFuture<Outcome> transfer(Transfer transfer) {
    Client pinned = pinnedTo == null ? pinned() : this;
    Wire.Transfer sent = Codec.encode(transfer).build();
    return pinned
        .call(Wire.Call.newBuilder().setTransfer(sent))
        .thenCompose(reply -> pinned.outcome(sent, reply))
        .handleAsync((outcome, error) -> error == null ? outcome : unknown(error), CALLBACKS);
  }

  /**
   * Submits a batch of any length, 1,000 transfers at a time, and blocks until it can return their
   * outcomes in order. The timeout runs from the last time that any of them got a final answer.
   * Send those whose outcome is {@link Outcome.Unknown} again, in the same order. This throws only
   * {@link LedgerChanged}.
   *
   * @param ordered if true, the transfers take effect as if they had been sent one after another,
   *     even across retries, and the batch stops at an unknown outcome or at a debit account that
   *     is not open; otherwise they are independent
   */
  public List<Outcome> transferBatch(List<Transfer> transfers, boolean ordered) {
    List<Transfer> all = List.copyOf(transfers);
    var outcomes = new Outcome[all.size()];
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
    return List.of(outcomes);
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
   * because a transfer that is still in flight may yet use the ID.
   */
  public CompletableFuture<Optional<Decision>> lookUp(UUID id) {
    var call =
        Wire.Call.newBuilder().setLookup(Wire.TransferQuery.newBuilder().setId(Codec.encode(id)));
    return read(call, KindCase.DECISION, KindCase.UNKNOWN_TRANSFER)
        .thenApply(
            reply ->
                reply.hasDecision()
                    ? Optional.of(Codec.decision(reply.getDecision()))
                    : Optional.empty());
  }

  /**
   * Reads a member's feed from the cursor {@code after} up to the present. Pass an empty cursor to
   * start from the beginning. Each posting appears exactly once. The stream blocks while it fetches
   * a page. A page without postings is returned only if it completes another cut-off.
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
    query.setAfterCutoff(afterCutoff).setThroughCutoff(throughCutoff);
    Client pinned = pinned();
    Function<String, Wire.StatementPage> fetch =
        cursor -> {
          var call = Wire.Call.newBuilder().setStatement(query.setCursor(cursor));
          return await(pinned.read(call, KindCase.STATEMENT)).getStatement();
        };
    return Stream.iterate(
            fetch.apply(""),
            Objects::nonNull,
            page -> page.getNext().isEmpty() ? null : fetch.apply(page.getNext()))
        .map(Codec::statementPage);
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

  /** Sends the transfers at these places as one batch, and stores the outcomes that are final. */
  private List<Wire.Reply> sendPart(
      List<Transfer> all, int[] places, boolean ordered, Outcome[] outcomes) {
    var batch = Wire.Batch.newBuilder().setOrdered(ordered);
    Arrays.stream(places).forEach(at -> batch.addTransfers(Codec.encode(all.get(at))));
    var replies = Codec.batch(await(call(Wire.Call.newBuilder().setBatch(batch))), places.length);
    long pauseMillis = 0;
    var finals = new HashMap<Integer, CompletableFuture<Outcome>>();
    for (int i = 0; i < places.length; i++) {
      Wire.Reply reply = replies.get(i);
      if (reply.hasRetry()) {
        pauseMillis = Math.max(pauseMillis, reply.getRetry().getRetryAfterMs());
      } else {
        finals.put(places[i], outcome(batch.getTransfers(i), reply).exceptionally(Client::unknown));
      }
    }
    finals.forEach((at, outcome) -> outcomes[at] = await(outcome));
    await(new CompletableFuture<>().completeOnTimeout(null, pauseMillis, MILLISECONDS));
    return replies;
  }

  /**
   * Whether this part of an ordered batch debits an account that is not open. The node has seen
   * only the part, so the client must hold back the rest.
   *
   * @throws MeridianException.NoAnswer if that, or an outcome in the part, is unknown
   */
  private boolean stopsAfter(
      List<Transfer> all, int[] places, List<Wire.Reply> replies, Outcome[] outcomes) {
    if (Arrays.stream(places).anyMatch(at -> outcomes[at] instanceof Outcome.Unknown)) {
      throw new MeridianException.NoAnswer(HELD_BACK);
    }
    String stopped = BATCH_STOPPED.getForbidden().getReason();
    return replies.stream().anyMatch(reply -> reply.getForbidden().getReason().equals(stopped))
        || IntStream.range(0, places.length)
            .filter(i -> replies.get(i).hasForbidden())
            .mapToLong(i -> all.get(places[i]).debit())
            .distinct()
            .anyMatch(debit -> !await(isForeign(debit)));
  }

  /** Answers the rest of a stopped batch. One whose ID is used gets the outcome that is stored. */
  private void stopRest(List<Transfer> all, Outcome[] outcomes) {
    var inFlight = new ArrayDeque<Runnable>();
    for (int at : IntStream.range(0, all.size()).filter(it -> outcomes[it] == null).toArray()) {
      Wire.Transfer sent = Codec.encode(all.get(at)).build();
      var outcome =
          call(Wire.Call.newBuilder().setLookup(Wire.TransferQuery.newBuilder().setId(sent.getId())))
              .thenCompose(
                  found ->
                      found.hasUnknownTransfer()
                          ? outcome(sent, BATCH_STOPPED)
                          : transfer(all.get(at)));
      inFlight.add(() -> outcomes[at] = await(outcome));
      if (inFlight.size() == WINDOW) {
        inFlight.remove().run();
      }
    }
    inFlight.forEach(Runnable::run);
  }

  private CompletableFuture<Boolean> isForeign(long account) {
    var query = Wire.AccountQuery.newBuilder().setAccount(account);
    return call(Wire.Call.newBuilder().setAccount(query)).thenApply(Wire.Reply::hasForbidden);
  }

  /**
   * Returns the outcome that a node's final reply proves. This client must be pinned.
   *
   * <p>{@code forbidden} also means that the debit account does not exist <em>yet</em>. An earlier
   * attempt that waits in a frozen node would settle once it does. Only another member's account is
   * forbidden for good. {@code invalid} says nothing of an earlier attempt with another content.
   */
  private CompletableFuture<Outcome> outcome(Wire.Transfer sent, Wire.Reply reply) {
    var outcome = CompletableFuture.completedFuture(Codec.outcome(reply));
    if (reply.hasForbidden() || reply.hasInvalid()) {
      Outcome inDoubt = reply.hasForbidden() ? IN_DOUBT : MALFORMED_IN_DOUBT;
      for (long debit : pinnedTo.doubts.debits(sent.getId())) {
        outcome = outcome.thenCombine(isForeign(debit), (soFar, yes) -> yes ? soFar : inDoubt);
      }
    }
    return outcome;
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
    return call(call)
        .handleAsync(
            (reply, error) -> {
              if (error == null && List.of(kinds).contains(reply.getKindCase())) {
                return reply;
              }
              throw new CompletionException(error == null ? Codec.failure(reply) : error);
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
