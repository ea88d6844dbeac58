package meridian.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import meridian.client.MeridianException.NoAnswer;
import meridian.v1.Wire;
import meridian.v1.Wire.Call.KindCase;

/**
 * Retries a call until it has a final reply, and chooses the node for each attempt.
 *
 * <p>Every call is idempotent, so choosing the wrong node can only cost time. A node that fails a
 * call is avoided for a short while, not permanently, so the client returns to its preferred site
 * once that site recovers.
 *
 * <p>The exception is an obsolete site, which goes on answering after a recovery has replaced its
 * ledger. Only the other nodes can reveal that, so calls also probe every node, including those
 * that they do not need. A payment also waits to hear from one node of the other site, unless they
 * are all down.
 *
 * <p>One thread owns the routes and their links, so they need no locks. That thread never runs a
 * caller's code.
 */
final class Router {
  /** How long to wait for a node that answers pings but not the call, as when its disk hangs. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration AVOID_FOR = Duration.ofSeconds(1);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  /** How long calls wait for a node that does not answer a probe. */
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(125);

  /**
   * After a wait in vain, payments do not wait for this long. That is enough for the links to find
   * which nodes are down.
   */
  private static final Duration WAIT_PAUSE = Duration.ofMillis(250);

  /** The first probe must also connect. */
  private static final Duration FIRST_PROBE_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration BACK_OFF_FIRST = Duration.ofMillis(2);
  private static final Duration BACK_OFF_MAX = Duration.ofMillis(100);

  /**
   * On a slow line, pings queue behind a bulky call, and its node seems silent. Copies would fill
   * the line, so the first waits twice as long as such a call takes, and the later ones ever
   * longer. So that an outage does not pass for a slow line, the shorter of the last two calls
   * counts, and those two must not have overlapped.
   */
  private static final Duration SECOND_COPY_GAP = Duration.ofSeconds(1);

  private static final int BULKY_TRANSFERS_MIN = 100;

  private static final Set<KindCase> PAGES =
      Set.of(
          KindCase.FEED, KindCase.STATEMENT, KindCase.ACCOUNTS, KindCase.DECLINES, KindCase.CUTOFFS);

  private static final Set<KindCase> PAYING_CALLS =
      Set.of(
          KindCase.TRANSFER,
          KindCase.BATCH,
          KindCase.PAYMENT,
          KindCase.PAYMENT_BATCH,
          KindCase.POST,
          KindCase.VOID_HOLD,
          KindCase.RETURN_TRANSFER);

  private final ScheduledThreadPoolExecutor loop =
      new ScheduledThreadPoolExecutor(1, Router::daemon, new ThreadPoolExecutor.DiscardPolicy());
  private final List<Route> routes = new ArrayList<>();
  private final Set<PendingCall> pendingCalls = ConcurrentHashMap.newKeySet();
  private volatile Ledger ledger;
  private boolean closed;
  private long probedAt;

  /** How long a bulky call takes. */
  private long bulkyCallNanos;

  private long lastBulkyCallNanos;
  private long lastBulkyCallEndedAt = System.nanoTime();

  /** Calls wait until this is complete. It is null before the first call. */
  private CompletableFuture<Void> hold;

  /** Payments also wait until this is complete. */
  private CompletableFuture<Void> paymentHold = CompletableFuture.completedFuture(null);

  private long noPaymentHoldUntil = System.nanoTime();
  private final Duration probeTimeout;

  Router(List<List<String>> sites, Link.Dial dial, UUID storedLedger) {
    this(sites, dial, storedLedger, PROBE_TIMEOUT);
  }

  Router(List<List<String>> sites, Link.Dial dial, UUID storedLedger, Duration probeTimeout) {
    this.probeTimeout = probeTimeout;
    ledger = new Ledger(storedLedger);
    for (int site = 0; site < sites.size(); site++) {
      // Shuffle the nodes within each site, so that clients spread over them.
      var addresses = new ArrayList<>(sites.get(site));
      Collections.shuffle(addresses);
      for (String address : addresses) {
        routes.add(new Route(new Link(address, dial, this::ledger, loop), site));
      }
    }
    loop.setRemoveOnCancelPolicy(true);
    Runnable tick = () -> routes.forEach(route -> route.link.tick());
    loop.scheduleWithFixedDelay(tick, Link.TICK_MILLIS, Link.TICK_MILLIS, MILLISECONDS);
  }

  Ledger ledger() {
    return ledger;
  }

  synchronized void acceptLedger(UUID id) {
    ledger = ledger.successor(id);
  }

  /**
   * Starts a call. It fails with {@code LedgerChanged} if {@code ledger} is replaced before the
   * reply arrives.
   */
  synchronized CompletableFuture<Wire.Reply> call(Wire.Call call, Duration timeout, Ledger ledger) {
    if (closed) {
      return CompletableFuture.failedFuture(new NoAnswer(RetryCause.CLOSED.why()));
    }
    var pending = new PendingCall(call, timeout, ledger);
    // A thread that waits for a future helps to run its callbacks, and those of `answer` change the
    // links. So the caller gets another future. It is no `copy`, which would wrap the exception.
    var result = new CompletableFuture<Wire.Reply>();
    pending.answer.whenComplete(
        (reply, error) -> {
          if (error == null) {
            result.complete(reply);
          } else {
            result.completeExceptionally(error);
          }
        });
    pendingCalls.add(pending);
    loop.execute(pending::start);
    return result;
  }

  synchronized void close() {
    closed = true;
    loop.execute(
        () -> {
          pendingCalls.forEach(pending -> pending.abandon(RetryCause.CLOSED.why()));
          routes.forEach(route -> route.link.disconnect(RetryCause.CLOSED));
          loop.shutdownNow();
        });
  }

  /**
   * Probes the nodes if that is due. Only a client that is new or has been idle waits for them all,
   * because it knows nothing recent.
   */
  private void probe() {
    long sinceLast = System.nanoTime() - probedAt;
    if (hold != null && sinceLast < PROBE_INTERVAL.toNanos()) {
      return;
    }
    var probes = routes.stream().map(route -> route.link.probe()).toArray(CompletableFuture[]::new);
    probedAt = System.nanoTime();
    if (hold == null || sinceLast >= 2 * PROBE_INTERVAL.toNanos()) {
      Duration timeout = hold == null ? FIRST_PROBE_TIMEOUT : probeTimeout;
      var answered = hold = CompletableFuture.allOf(probes);
      loop.schedule(() -> answered.complete(null), timeout.toNanos(), NANOSECONDS);
    }
  }

  /**
   * Probes one node of the site that the next call will not go to. A dead site is not waited for,
   * and one that goes silent only once.
   */
  private CompletableFuture<Void> probeOtherSite() {
    // Payments share a probe that is under way. Its link counts as down if it has had to reconnect.
    if (paymentHold.isDone() && System.nanoTime() - noPaymentHoldUntil >= 0) {
      int site = choose(null).site;
      for (Route route : routes) {
        if (route.site != site && !route.link.isConfirmedDown()) {
          var answered = paymentHold = route.link.probe().copy();
          Runnable giveUp =
              () -> {
                noPaymentHoldUntil = System.nanoTime() + WAIT_PAUSE.toNanos();
                routes.stream().filter(it -> it.site != site).forEach(it -> it.link.probe());
                answered.complete(null);
              };
          Future<?> timer = loop.schedule(giveUp, probeTimeout.toNanos(), NANOSECONDS);
          answered.thenRun(() -> timer.cancel(false));
          break;
        }
      }
    }
    return paymentHold;
  }

  /**
   * Chooses the node for the next attempt. After a failure it prefers the other site, since the
   * whole site may have failed.
   */
  private Route choose(Route failed) {
    long now = System.nanoTime();
    return Collections.min(
        routes,
        Comparator.comparing((Route route) -> route.link.isDown())
            .thenComparingLong(route -> Math.max(route.avoidUntil - now, 0))
            .thenComparing(route -> failed != null && route.site == failed.site));
  }

  private void avoid(Route failed, RetryCause cause) {
    long now = System.nanoTime();
    for (Route route : routes) {
      // A node that is already being avoided does not have its time extended by another node's
      // answer. Otherwise, with the other site down, a node that is cut off and wrongly says that
      // its site does not serve would be the only one asked, indefinitely.
      boolean isAvoided = route.avoidUntil - now > 0;
      if (route == failed || (cause.wholeSite() && route.site == failed.site && !isAvoided)) {
        route.avoidUntil = now + AVOID_FOR.toNanos();
      }
    }
  }

  /**
   * Returns an exponential backoff with jitter, so that clients that failed together do not retry
   * together.
   */
  private static long backOffNanos(int attempts) {
    long most =
        Math.min(BACK_OFF_FIRST.toNanos() << Math.min(attempts - 1, 16), BACK_OFF_MAX.toNanos());
    return ThreadLocalRandom.current().nextLong(most);
  }

  private static Thread daemon(Runnable work) {
    var thread = new Thread(work, "meridian-client");
    thread.setDaemon(true);
    return thread;
  }

  private static final class Route {
    final Link link;
    final int site;
    long avoidUntil = System.nanoTime();

    Route(Link link, int site) {
      this.link = link;
      this.site = site;
    }
  }

  private record Sent(Link link, long tag) {}

  /** One call, from its first attempt to its answer or its deadline. */
  private final class PendingCall {
    final CompletableFuture<Wire.Reply> answer = new CompletableFuture<>();
    private final Wire.Call call;
    private final Duration timeout;
    private final Ledger ledger;
    private final List<Sent> unanswered = new ArrayList<>();
    private int attempts;
    private long firstSentAt;
    private long sentAt;
    private long copyGapNanos;
    private Route failed;
    private String lastError = "no node has replied";
    private Future<?> nextStep;

    PendingCall(Wire.Call call, Duration timeout, Ledger ledger) {
      this.call = call;
      this.timeout = timeout;
      this.ledger = ledger;
    }

    void start() {
      Runnable expire =
          () -> abandon("no answer in %d ms (%s)".formatted(timeout.toMillis(), lastError));
      Future<?> deadline = loop.schedule(expire, NANOSECONDS.convert(timeout), NANOSECONDS);
      probe();
      boolean pays = PAYING_CALLS.contains(call.getKindCase());
      var awaited = pays && hold.isDone() ? probeOtherSite() : hold;
      if (awaited.isDone()) {
        attempt();
      } else {
        // Half of the timeout is left for the call itself, however short the timeout is.
        var released = awaited.copy();
        nextStep =
            loop.schedule(
                () -> released.complete(null), NANOSECONDS.convert(timeout) / 2, NANOSECONDS);
        released.thenRunAsync(this::endHold, loop);
      }
      answer.whenComplete(
          (reply, error) -> {
            deadline.cancel(false);
            unanswered.forEach(it -> it.link().forget(it.tag()));
            if (error == null && isBulky() && firstSentAt - lastBulkyCallEndedAt >= 0) {
              lastBulkyCallEndedAt = System.nanoTime();
              long took = lastBulkyCallEndedAt - firstSentAt;
              bulkyCallNanos = Math.min(lastBulkyCallNanos, took);
              lastBulkyCallNanos = took;
            }
            if (nextStep != null) {
              nextStep.cancel(false);
            }
            pendingCalls.remove(this);
          });
    }

    void abandon(String why) {
      ledger.change().ifPresent(answer::completeExceptionally);
      answer.completeExceptionally(new NoAnswer(why));
    }

    private boolean isBulky() {
      return call.getBatch().getTransfersCount() >= BULKY_TRANSFERS_MIN
          || call.getPaymentBatch().getPaymentsCount() >= BULKY_TRANSFERS_MIN
          || PAGES.contains(call.getKindCase());
    }

    private void endHold() {
      nextStep.cancel(false);
      attempt();
    }

    private void attempt() {
      ledger.change().ifPresent(answer::completeExceptionally);
      if (answer.isDone()) {
        return;
      }
      Route route = choose(failed);
      var cause = new CompletableFuture<RetryCause>();
      sentAt = System.nanoTime();
      if (attempts++ == 0) {
        firstSentAt = sentAt;
        copyGapNanos = 2 * bulkyCallNanos;
      }
      nextStep =
          loop.schedule(() -> cause.complete(RetryCause.SILENCE), ATTEMPT_TIMEOUT.toNanos(), NANOSECONDS);
      cause.thenAccept(why -> retry(route, why));
      unanswered.removeIf(it -> !it.link().awaits(it.tag()));
      var attempt = new Link.Attempt(call, ledger, answer, cause);
      unanswered.add(new Sent(route.link, route.link.send(attempt)));
    }

    private void retry(Route route, RetryCause cause) {
      lastError = route.link.address + ": " + cause.why();
      long pause = cause.retryAfter().toNanos();
      if (pause > 0) {
        // The caller is rate limited. The node is healthy, so do not switch to another.
        pause += ThreadLocalRandom.current().nextLong(pause / 2);
      } else {
        failed = route;
        avoid(route, cause);
        pause = backOffNanos(attempts);
        if (isBulky() && cause == RetryCause.SILENCE) {
          long gap = Math.min(copyGapNanos, NANOSECONDS.convert(timeout) / 4);
          pause = Math.max(pause, sentAt + gap - System.nanoTime());
          copyGapNanos = Math.max(2 * gap, SECOND_COPY_GAP.toNanos());
        }
      }
      nextStep.cancel(false);
      nextStep = loop.schedule(this::attempt, pause, NANOSECONDS);
    }
  }
}
