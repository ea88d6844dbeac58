import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.stream.*;
import meridian.client.*;

/** DIR ADDRESS SECONDS ID_PREFIX: sends an ordered batch, and then its unknown rows, as the Javadoc says. */
public class Ordered {
  public static void main(String[] words) throws Exception {
    Path dir = Path.of(words[0]);
    var credentials = new Credentials(dir.resolve("ca.pem"), dir.resolve("members/7.pem"), dir.resolve("members/7.key"));
    try (var client = Client.firstContact(List.of(words[1]), List.of(), credentials)) {
      client.withTimeout(Duration.ofMinutes(1)).learnLedger();
      var brief = client.withTimeout(Duration.ofSeconds(Long.parseLong(words[2])));
      long prefix = Long.parseLong(words[3]);
      List<Transfer> rows = IntStream.range(0, 1200).mapToObj(at -> new Transfer(new UUID(prefix, at), at == 0 ? 99 : 12, 34, 1)).toList();
      for (int round = 0; round < 10 && !rows.isEmpty(); round++) {
        var sent = rows;
        var outcomes = brief.transferBatch(sent, true);
        System.out.println(outcomes.stream().collect(Collectors.groupingBy(it -> it.getClass().getSimpleName(), Collectors.counting())));
        rows = IntStream.range(0, sent.size()).filter(at -> outcomes.get(at) instanceof Outcome.Unknown).mapToObj(sent::get).toList();
      }
    }
  }
}
