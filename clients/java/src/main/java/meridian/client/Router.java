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

/**
 * Sends a call until it has a final reply, and chooses the node for each attempt.
 *
 * <p>Every call is safe to repeat, so a wrong guess about a node can cost time and nothing else. A
 * node that fails a call is shunned for a while and not for good, which is how a client finds its
 * way home.
 *
 * <p>One thread owns the routes and their links, so they need no locks. It never runs a caller's
 * code.
 */
final class Router {
  /** For a node that answers pings and not the call, as when its disk hangs. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration SHUNNING = Duration.ofSeconds(1);
  private static final Duration BACK_OFF_FIRST = Duration.ofMillis(2);
  private static final Duration BACK_OFF_MAX = Duration.ofMillis(100);

  private final ScheduledThreadPoolExecutor loop =
      new ScheduledThreadPoolExecutor(1, Router::daemon, new ThreadPoolExecutor.DiscardPolicy());
  private final List<Route> routes = new ArrayList<>();
  private final Set<Errand> errands = ConcurrentHashMap.newKeySet();
  private volatile Ledger ledger;
  private boolean closed;

  Router(List<List<String>> sites, Link.Dial dial, UUID storedLedger) {
    ledger = new Ledger(storedLedger);
    for (int site = 0; site < sites.size(); site++) {
      // Shuffled within each site, so that clients spread over its nodes.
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

  /** It fails with {@code LedgerChanged} if {@code ledger} is replaced before it has a reply. */
  synchronized CompletableFuture<Wire.Reply> call(Wire.Call call, Duration timeout, Ledger ledger) {
    if (closed) {
      return CompletableFuture.failedFuture(new NoAnswer(Setback.CLOSED.why()));
    }
    var errand = new Errand(call, timeout, ledger);
    errands.add(errand);
    loop.execute(errand::start);
    return errand.answer;
  }

  synchronized void close() {
    closed = true;
    loop.execute(
        () -> {
          errands.forEach(errand -> errand.abandon(Setback.CLOSED.why()));
          routes.forEach(route -> route.link.hangUp(Setback.CLOSED));
          loop.shutdownNow();
        });
  }

  /** After a failure the other site comes first, since the trouble may be a whole site's. */
  private Route choose(Route failed) {
    long now = System.nanoTime();
    return Collections.min(
        routes,
        Comparator.comparing((Route route) -> route.link.isDown())
            .thenComparingLong(route -> Math.max(route.shunnedUntil - now, 0))
            .thenComparing(route -> failed != null && route.site == failed.site));
  }

  private void shun(Route failed, Setback setback) {
    long until = System.nanoTime() + SHUNNING.toNanos();
    for (Route route : routes) {
      if (route == failed || (setback.wholeSite() && route.site == failed.site)) {
        route.shunnedUntil = until;
      }
    }
  }

  /** Random, so that clients which failed together do not return together. */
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
    long shunnedUntil = System.nanoTime();

    Route(Link link, int site) {
      this.link = link;
      this.site = site;
    }
  }

  /** One call, from its first attempt to its answer or its deadline. */
  private final class Errand {
    final CompletableFuture<Wire.Reply> answer = new CompletableFuture<>();
    private final Wire.Call call;
    private final Duration timeout;
    private final Ledger ledger;
    private int attempts;
    private Route failed;
    private String lastTrouble = "no node has replied";
    private Future<?> nextStep;

    Errand(Wire.Call call, Duration timeout, Ledger ledger) {
      this.call = call;
      this.timeout = timeout;
      this.ledger = ledger;
    }

    void start() {
      Runnable expire =
          () -> abandon("no answer in %d ms (%s)".formatted(timeout.toMillis(), lastTrouble));
      Future<?> deadline = loop.schedule(expire, NANOSECONDS.convert(timeout), NANOSECONDS);
      attempt();
      answer.whenComplete(
          (reply, error) -> {
            deadline.cancel(false);
            if (nextStep != null) {
              nextStep.cancel(false);
            }
            errands.remove(this);
          });
    }

    void abandon(String why) {
      ledger.change().ifPresent(answer::completeExceptionally);
      answer.completeExceptionally(new NoAnswer(why));
    }

    private void attempt() {
      ledger.change().ifPresent(answer::completeExceptionally);
      if (answer.isDone()) {
        return;
      }
      Route route = choose(failed);
      var setback = new CompletableFuture<Setback>();
      attempts++;
      nextStep =
          loop.schedule(() -> setback.complete(Setback.SILENCE), PATIENCE.toNanos(), NANOSECONDS);
      setback.thenAccept(why -> retry(route, why));
      route.link.send(new Link.Attempt(call, ledger, answer, setback));
    }

    private void retry(Route route, Setback setback) {
      lastTrouble = route.link.address + ": " + setback.why();
      long pause = setback.retryAfter().toNanos();
      if (pause > 0) {
        // The node is well, and the limit is ours: another node is no cure.
        pause += ThreadLocalRandom.current().nextLong(pause / 2);
      } else {
        failed = route;
        shun(route, setback);
        pause = backOffNanos(attempts);
      }
      nextStep.cancel(false);
      nextStep = loop.schedule(this::attempt, pause, NANOSECONDS);
    }
  }
}
