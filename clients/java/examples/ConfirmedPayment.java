import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.Client;
import meridian.client.Credentials;
import meridian.client.Notice;
import meridian.client.OpenHold;
import meridian.client.Payment;
import meridian.client.Transfer;

/**
 * A confirmed payment with a fee, a return, and both banks' day, on a lab.
 *
 * <p>The arguments are the lab's directory and its nodes' addresses. Member 7 has account 12 with
 * 1,000 and a quota, member 8 has account 34, and fees go to account 90.
 */
public final class ConfirmedPayment {
  public static void main(String[] args) throws IOException {
    try (Client payer = connect(args, 7);
        Client payee = connect(args, 8)) {
      run(payer, payee);
    }
  }

  static void run(Client payer, Client payee) {
    Instant start = Instant.now().minus(Duration.ofDays(1));
    Instant end = start.plus(Duration.ofDays(2));
    show(payer.pay(hold(100).withReference("INV 7").withLeg(90, 5).withDeadline(end)).join());
    System.out.println("available " + payer.account(12).join().available());

    Notice notice = payee.follow(8, "").flatMap(it -> it.notices().stream()).findFirst().orElseThrow();
    System.out.println(notice.event() + " " + notice.reference() + " " + notice.total());
    UUID id = notice.transfer().id();
    var listed = Stream.concat(payer.holds(7, OpenHold.Side.PAYER), payee.holds(8, OpenHold.Side.PAYEE));
    print(listed.filter(it -> it.transfer().equals(id)).map(it -> "open " + it.account() + " " + it.amount()));
    print(payer.lookUp(id).join().orElseThrow().steps().stream().map(it -> it.kind()));
    show(payee.post(id).join(), payee.voidHold(id, "").join());
    show(payee.returnTransfer(id, Transfer.newId(), 30, "AM09").join());
    var decision = payer.lookUp(id).join().orElseThrow();
    var steps = decision.steps().stream().map(it -> it.kind() + " " + it.amount());
    print(Stream.concat(steps, Stream.of(decision.returned())));

    var holds = List.of(hold(10), hold(20), hold(5000));
    show(payer.payBatch(holds, true).toArray());
    show(
        payee.voidHold(holds.get(0).transfer().id(), "AC04").join(),
        payee.post(holds.get(1).transfer().id(), 15).join());

    var postings = payee.statement(34, start, end).flatMap(page -> page.postings().stream());
    print(postings.map(it -> it.amount() + " " + it.step() + " " + it.reference() + it.code() + ";"));
    var declines = payer.declines(7, start, end).flatMap(page -> page.declines().stream());
    print(declines.map(it -> it.total() + " " + it.reason()));
    payer.openAccount(7, 13).join();
    var ledger = payer.learnLedger();
    int revision = payer.blockAccount(7, 13, 0).join();
    System.out.println("revision " + payer.unblockAccount(7, 13, revision, ledger).join());
    var accounts = payer.accounts(7).flatMap(page -> page.accounts().stream());
    print(Stream.concat(Stream.of("accounts"), accounts.map(it -> it.number()).sorted()));
    System.out.println("position " + payer.position(7).join().balance());
    for (var cutoff : payer.cutoffs(0).toList()) {
      var totals = cutoff.positions().get(7).totals().orElseThrow();
      System.out.println("cutoff " + cutoff.number() + " " + totals.issued());
    }
  }

  static Client connect(String[] args, int member) throws IOException {
    Path lab = Path.of(args[0]);
    var credentials =
        new Credentials(
            lab.resolve("ca.pem"),
            lab.resolve("members/" + member + ".pem"),
            lab.resolve("members/" + member + ".key"));
    return Client.firstContact(List.of(args).subList(1, args.length), List.of(), credentials)
        .withTimeout(Duration.ofMinutes(1));
  }

  static Payment hold(long amount) {
    return Payment.of(new Transfer(Transfer.newId(), 12, 34, amount)).withHold(Duration.ofMinutes(10));
  }

  static void show(Object... outcomes) {
    print(Stream.of(outcomes).map(it -> it.getClass().getSimpleName()));
  }

  static void print(Stream<?> words) {
    System.out.println(words.map(String::valueOf).collect(Collectors.joining(" ")));
  }
}
