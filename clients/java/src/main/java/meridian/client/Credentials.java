package meridian.client;

import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The paths of three PEM files: the cluster's CA certificate, and the member's certificate and
 * private key. They are read again for each new connection, so a certificate can be rotated without
 * restarting the program.
 */
public record Credentials(Path ca, Path cert, Path key) {
  ChannelCredentials load() throws IOException {
    return TlsChannelCredentials.newBuilder()
        .trustManager(ca.toFile())
        .keyManager(cert.toFile(), key.toFile())
        .build();
  }
}
