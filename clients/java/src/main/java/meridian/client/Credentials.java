package meridian.client;

import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Three PEM files: the cluster's authority, and the member's certificate and key. They are read
 * again for each new connection, so a certificate can be replaced in place.
 */
public record Credentials(Path ca, Path cert, Path key) {
  ChannelCredentials load() throws IOException {
    return TlsChannelCredentials.newBuilder()
        .trustManager(ca.toFile())
        .keyManager(cert.toFile(), key.toFile())
        .build();
  }
}
