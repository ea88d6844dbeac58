import java.io.*;
import java.net.URI;
import java.net.http.*;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.*;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import javax.net.ssl.*;

/** Arguments: the CA, a PKCS 12 file, the version, the URL, the body's file and the manner. See ordinary.py. */
public class Ordinary {
  public static void main(String[] args) throws Exception {
    char[] password = "lab".toCharArray();
    var store = KeyStore.getInstance(new File(args[1]), password);
    store.setCertificateEntry("ca", CertificateFactory.getInstance("X.509").generateCertificate(new FileInputStream(args[0])));
    var keys = KeyManagerFactory.getInstance("PKIX");
    var roots = TrustManagerFactory.getInstance("PKIX");
    keys.init(store, password);
    roots.init(store);
    var tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), roots.getTrustManagers(), null);
    byte[] body = Files.readAllBytes(Path.of(args[4]));
    var request = HttpRequest.newBuilder(URI.create(args[3])).timeout(Duration.ofSeconds(8)).expectContinue(args[5].equals("expect"))
        .POST(args[5].equals("chunks") ? BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)) : BodyPublishers.ofByteArray(body));
    var client = HttpClient.newBuilder().sslContext(tls).version(HttpClient.Version.valueOf(args[2])).build();
    System.out.println(client.send(request.build(), HttpResponse.BodyHandlers.ofString()).body());
  }
}
