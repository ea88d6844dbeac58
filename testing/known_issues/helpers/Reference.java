import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.client.*;

/** DIR ADDRESS ID TEXT_IS_CUT: pays with a customer's text, cut to the 35 characters that a reference may have. */
public class Reference {
  public static void main(String[] words) throws Exception {
    Path dir = Path.of(words[0]);
    var credentials = new Credentials(dir.resolve("ca.pem"), dir.resolve("members/7.pem"), dir.resolve("members/7.key"));
    String text = "Happy birthday Anna, from all of us!".substring(0, words[3].equals("true") ? 34 : 33) + "\uD83C\uDF82";
    try (var client = Client.firstContact(List.of(words[1]), List.of(), credentials)) {
      var payment = Payment.of(new Transfer(UUID.fromString(words[2]), 12, 34, 5)).withReference(text.substring(0, 35));
      System.out.println(client.withTimeout(java.time.Duration.ofMinutes(1)).pay(payment).join());
    }
  }
}
