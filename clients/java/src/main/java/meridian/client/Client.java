package meridian.client;

import io.grpc.Grpc;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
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
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import meridian.client.MeridianException.LedgerChanged;
import meridian.v1.Wire;
import meridian.v1.Wire.Reply.KindCase;

/**
 * The calls that a member can make. One client serves a whole program: any thread may use it, and
 * any number of calls may be under way at once. A read fails with a {@link MeridianException}.
 */
public final class Client implements AutoCloseable {
  private static final int WINDOW = 256;

  /** Completes the callers' futures, so that a slow callback cannot hold up the connections. */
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
   * Connects to each node when it is first needed. Each call keeps trying for ten seconds.
   *
   * @param home the {@code host:port} of each node in the site to use whenever it serves
   * @param other those of the other site
   * @throws IOException if the credentials cannot be read
   */
  public static Client create(List<String> home, List<String> other, Credentials credentials)
      throws IOException {
    return create(home, other, credentials, null);
  }

  /**
   * As above, for a program that has stored its {@link #ledger}.
   *
   * @param ledger the stored ledger ID, or null to take the first that a node names
   */
  public static Client create(
      List<String> home, List<String> other, Credentials credentials, UUID ledger)
      throws IOException {
    if (home.isEmpty()) {
      throw new IllegalArgumentException("home needs at least one host:port");
    }
    credentials.load();
    Link.Dial dial = address -> Grpc.newChannelBuilder(address, credentials.load()).build();
    return new Client(new Router(List.of(home, other), dial, ledger), Duration.ofSeconds(10));
  }

  /** The same connections, with another deadline for each call. */
  public Client withTimeout(Duration timeout) {
    return new Client(router, timeout);
  }

  /** The ID of the ledger in use, once one is known. Store it, and pass it in after a restart. */
  public Optional<UUID> ledger() {
    return router.ledger().id();
  }

  /**
   * Sends later calls to the ledger that a {@link LedgerChanged} named. An older ID is ignored.
   * Calls, feeds and runs of transfers that were begun earlier still fail.
   */
  public void acceptLedger(UUID id) {
    router.acceptLedger(Objects.requireNonNull(id, "id"));
  }

  /**
   * Sends it until it has a final answer, or time is up. Cancelling does not call the money back.
   * The future fails only with {@link LedgerChanged}.
   */
  public CompletableFuture<Outcome> transfer(Transfer transfer) {
    return call(Wire.Call.newBuilder().setTransfer(Codec.encode(transfer)))
        .handleAsync(
            (reply, error) -> {
              if (error instanceof LedgerChanged) {
                throw new CompletionException(error);
              }
              return error == null ? Codec.outcome(reply) : new Outcome.Unknown(error.getMessage());
            },
            CALLBACKS);
  }

  /**
   * Keeps 256 transfers under way. They take effect in any order, and are reported in yours, on
   * this thread. If your code throws, or this throws {@link LedgerChanged}, those that were taken
   * and not yet reported have an unknown outcome.
   */
  public void transferAll(Iterable<Transfer> transfers, BiConsumer<Transfer, Outcome> report) {
    var underWay = new ArrayDeque<Runnable>();
    Client pinned = pinned();
    for (Transfer transfer : transfers) {
      var outcome = pinned.transfer(transfer);
      underWay.add(() -> report.accept(transfer, await(outcome)));
      if (underWay.size() == WINDOW) {
        underWay.remove().run();
      }
    }
    underWay.forEach(Runnable::run);
  }

  /** Reflects every transfer that was acknowledged before this was called. */
  public CompletableFuture<Account> account(long number) {
    var call = Wire.Call.newBuilder().setAccount(Wire.AccountQuery.newBuilder().setAccount(number));
    return read(call, KindCase.ACCOUNT).thenApply(reply -> Codec.account(reply.getAccount()));
  }

  /** Never executes anything. Empty is not final: a transfer on its way may yet take the ID. */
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
   * Each posting once, from the cursor {@code after} (empty for the beginning) to the present. The
   * stream blocks while it fetches. A page without postings is given only if it completes another
   * cut-off.
   */
  public Stream<FeedPage> feed(int member, String after) {
    return feed(member, after, false);
  }

  /**
   * As {@link #feed}, but it waits for new postings for ever, or until the thread is interrupted.
   */
  public Stream<FeedPage> follow(int member, String after) {
    return feed(member, after, true);
  }

  /**
   * One account's postings, newest first, between two cut-offs. 0 leaves that end open. It blocks.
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

  /** A cut-off by its number, or the latest for 0. Empty if it has not been taken yet. */
  public CompletableFuture<Optional<Cutoff>> cutoff(long number) {
    var call = Wire.Call.newBuilder().setCutoff(Wire.CutoffQuery.newBuilder().setCutoff(number));
    return read(call, KindCase.CUTOFF, KindCase.UNKNOWN_CUTOFF)
        .thenApply(
            reply ->
                reply.hasCutoff()
                    ? Optional.of(Codec.cutoff(reply.getCutoff()))
                    : Optional.empty());
  }

  /** Calls that are still under way end without an answer. */
  @Override
  public void close() {
    router.close();
  }

  private Stream<FeedPage> feed(int member, String after, boolean follow) {
    var query = Wire.FeedQuery.newBuilder().setMember(member);
    Client pinned = pinned();
    Function<String, Wire.FeedPage> fetch =
        cursor -> {
          var call = Wire.Call.newBuilder().setFeed(query.setAfter(cursor));
          return await(pinned.read(call, KindCase.FEED)).getFeed();
        };
    return StreamSupport.stream(new Feed(fetch, after, follow), false);
  }

  /** The same client, for work of many calls that must not be spread over two ledgers. */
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
