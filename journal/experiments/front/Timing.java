import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import meridian.client.*;

/** Arguments: the home site's addresses, the other's, and the three files of member 1. */
public class Timing {
  static void report(String name, int count, int rounds, Consumer<List<Transfer>> send) {
    long[] walls = new long[rounds];
    for (int round = 0; round < rounds; round++) {
      var rows = IntStream.range(0, count)
          .mapToObj(it -> new Transfer(Transfer.newId(), 1 + 8 * (it % 20_000), 2 + 8 * (it % 19_999), 5))
          .toList();
      long began = System.nanoTime();
      send.accept(rows);
      walls[round] = System.nanoTime() - began;
    }
    Arrays.sort(walls);
    System.out.printf("%s %.1f ms; ", name, walls[rounds / 2] / 1e6);
  }

  public static void main(String[] args) throws Exception {
    var files = new Credentials(Path.of(args[2]), Path.of(args[3]), Path.of(args[4]));
    Consumer<Outcome> check = Outcome.Settled.class::cast;
    try (var client = Client.firstContact(List.of(args[0].split(",")), List.of(args[1].split(",")), files)) {
      report("java: single", 1, 200, rows -> check.accept(client.transfer(rows.get(0)).join()));
      report("balance", 1, 100, rows -> client.account(1).join());
      for (int[] it : new int[][] {{10, 50}, {1_000, 50}, {100_000, 1}}) {
        report("batch" + it[0], it[0], it[1], rows -> client.transferBatch(rows, false).forEach(check));
      }
      report("singles20000", 20_000, 1, rows -> client.transferAll(rows, (row, it) -> check.accept(it)));
      System.out.println();
    }
  }
}
