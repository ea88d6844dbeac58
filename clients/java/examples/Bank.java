import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.Client;
import meridian.client.Credentials;
import meridian.client.FeedPage;
import meridian.client.Outcome;
import meridian.client.Posting;
import meridian.client.Transfer;

public class Bank {
  static final String HEADER = "id,debit,credit,amount";
  static final String USAGE =
      """
      An example of a member bank's program, with five commands.

          join                  stores the ledger ID; run this once, before any other command
          pay FILE.csv          submits transfers (id,debit,credit,amount); safe to run again
          lookup ID             shows a transfer's outcome
          statement ACCOUNT     shows an account's balance and postings
          reconcile MEMBER N    follows the feed until cut-off N, and checks the position

      All read MERIDIAN_HOME and MERIDIAN_OTHER (each site's host:port, with commas between), and
      MERIDIAN_CA, MERIDIAN_CERT and MERIDIAN_KEY (PEM files). The ledger ID is kept in the file
      ledger-id, so they fail if the ledger has been recovered or restored since it was stored.\
      """;

  /** A real bank keeps the ID in the same database as its books. */
  static final Path LEDGER_FILE = Path.of("ledger-id");

  /** This fails if an ID is stored already. */
  static boolean join(Client client) throws IOException {
    String line = client.learnLedger() + "\n";
    Files.writeString(LEDGER_FILE, line, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
    return true;
  }

  static UUID storedLedger() throws IOException {
    return UUID.fromString(Files.readString(LEDGER_FILE).strip());
  }

  static boolean pay(Client client, Path file) throws IOException {
    var allFinal = new AtomicBoolean(true);
    client.transferAll(
        readTransfers(file),
        (transfer, outcome) -> {
          print(transfer.id(), describe(outcome));
          if (outcome instanceof Outcome.Unknown) {
            allFinal.set(false);
          }
        });
    return allFinal.get();
  }

  static boolean lookup(Client client, UUID id) {
    var found = client.lookUp(id).join();
    if (found.isPresent()) {
      Transfer sent = found.get().transfer();
      String outcome = describe(found.get().outcome());
      print(
          Long.toUnsignedString(sent.debit()),
          Long.toUnsignedString(sent.credit()),
          sent.amount(),
          outcome);
    }
    return found.isPresent();
  }

  static boolean statement(Client client, long account) {
    print("balance", client.account(account).join().balance());
    client
        .statement(account, 0, 0)
        .forEach(
            page -> {
              page.postings()
                  .forEach(
                      posting -> print(posting.transfer(), posting.amount(), posting.balance()));
              page.openingBalance().ifPresent(balance -> print("opening", balance));
            });
    return true;
  }

  static boolean reconcile(Client client, int member, long number) throws InterruptedException {
    BigInteger moved = BigInteger.ZERO;
    var pages = client.follow(member, "").iterator();
    FeedPage page;
    do {
      page = pages.next();
      for (Posting posting : page.postings()) {
        if (posting.cutoff() <= number) {
          print(
              posting.transfer(),
              Long.toUnsignedString(posting.account()),
              Long.toUnsignedString(posting.counterparty().orElse(0)),
              posting.amount());
          moved = moved.add(BigInteger.valueOf(posting.amount()));
        }
      }
    } while (page.completeThrough() < number);
    var cutoff = client.cutoff(number).join();
    while (cutoff.isEmpty()) {
      Thread.sleep(100);
      cutoff = client.cutoff(number).join();
    }
    var position = cutoff.get().positions().get(member);
    print("opening", position.openingBalance(), "moved", moved, "position", position.balance());
    return position.openingBalance().add(moved).equals(position.balance());
  }

  static void print(Object... words) {
    System.out.println(String.join(" ", Arrays.stream(words).map(Object::toString).toList()));
  }

  /** Reads the whole file first, so that a malformed one pays nothing. */
  static List<Transfer> readTransfers(Path file) throws IOException {
    String text = Files.readString(file);
    if (!text.endsWith("\n")) {
      throw new IllegalArgumentException(file + " has no last line end, so it may have been cut off");
    }
    var lines = text.lines().filter(line -> !line.isEmpty()).toList();
    if (lines.indexOf(HEADER) != 0) {
      throw new IllegalArgumentException(file + " must have the header " + HEADER);
    }
    return lines.stream().skip(1).map(Bank::parse).toList();
  }

  static Transfer parse(String line) {
    String[] row = line.split(",", -1);
    if (row.length != 4) {
      throw new IllegalArgumentException("a row must have the fields " + HEADER + ": " + line);
    }
    return new Transfer(
        id(row[0]),
        Long.parseUnsignedLong(row[1]),
        Long.parseUnsignedLong(row[2]),
        Long.parseLong(row[3]));
  }

  /** {@code UUID.fromString} pads an ID that has lost a digit. Correcting it would pay twice. */
  static UUID id(String text) {
    UUID id = UUID.fromString(text);
    if (!id.toString().equalsIgnoreCase(text)) {
      throw new IllegalArgumentException("this is not a UUID: " + text);
    }
    return id;
  }

  static String describe(Outcome outcome) {
    if (outcome instanceof Outcome.Settled) {
      return "settled";
    } else if (outcome instanceof Outcome.Declined declined) {
      return "declined " + declined.reason().name().toLowerCase(Locale.ROOT);
    } else if (outcome instanceof Outcome.Conflict) {
      return "conflict";
    } else if (outcome instanceof Outcome.Rejected rejected) {
      return "rejected " + rejected.reason();
    }
    return "unknown, so run this again: " + ((Outcome.Unknown) outcome).message();
  }

  static String setting(String name) {
    return Objects.requireNonNull(
        System.getenv("MERIDIAN_" + name), "MERIDIAN_" + name + " is not set");
  }

  static boolean run(Client client, String[] words) throws IOException, InterruptedException {
    return switch (words.length == 0 ? "" : words[0] + "/" + (words.length - 1)) {
      case "join/0" -> join(client);
      case "pay/1" -> pay(client, Path.of(words[1]));
      case "lookup/1" -> lookup(client, id(words[1]));
      case "statement/1" -> statement(client, Long.parseUnsignedLong(words[1]));
      case "reconcile/2" -> reconcile(client, Integer.parseInt(words[1]), Long.parseLong(words[2]));
      default -> {
        System.err.println(USAGE);
        yield false;
      }
    };
  }

  public static void main(String[] words) throws IOException, InterruptedException {
    var credentials =
        new Credentials(Path.of(setting("CA")), Path.of(setting("CERT")), Path.of(setting("KEY")));
    var home = List.of(setting("HOME").split(","));
    var other = List.of(setting("OTHER").split(","));
    try (var client =
        words.length == 0 || words[0].equals("join")
            ? Client.firstContact(home, other, credentials)
            : Client.create(home, other, credentials, storedLedger())) {
      System.exit(run(client.withTimeout(Duration.ofMinutes(1)), words) ? 0 : 1);
    }
  }
}
