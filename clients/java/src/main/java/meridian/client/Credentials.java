package meridian.client;

import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;

/**
 * The paths of three PEM files: the cluster's CA certificate, and the member's certificate and
 * private key. They are read again for each new connection, so a certificate can be rotated without
 * restarting the program.
 */
public record Credentials(Path ca, Path cert, Path key) {
  ChannelCredentials load() throws IOException {
    try {
      return TlsChannelCredentials.newBuilder()
          .trustManager(stream(ca))
          .keyManager(keyManagers())
          .build();
    } catch (GeneralSecurityException | IllegalArgumentException error) {
      String rule = "%s and %s must be a certificate and its key, as PEM without a passphrase: %s";
      throw new IOException(rule.formatted(cert, key, error.getMessage()), error);
    }
  }

  private KeyManager[] keyManagers() throws GeneralSecurityException, IOException {
    var certificates = CertificateFactory.getInstance("X.509").generateCertificates(stream(cert));
    Certificate[] chain = certificates.toArray(Certificate[]::new);
    if (chain.length == 0) {
      throw new CertificateException("there is no certificate");
    }
    var store = KeyStore.getInstance("JKS"); // PKCS12 would spend time on encrypting the key.
    store.load(null, null);
    var password = new char[0];
    store.setKeyEntry("own", PemKey.parse(text(key), chain[0].getPublicKey()), password, chain);
    var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    factory.init(store, password);
    return factory.getKeyManagers();
  }

  private static ByteArrayInputStream stream(Path file) throws IOException {
    return new ByteArrayInputStream(text(file).getBytes(StandardCharsets.UTF_8));
  }

  /** Leaves out the byte-order mark that some editors add. */
  private static String text(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
  }
}
