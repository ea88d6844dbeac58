package meridian.client;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import meridian.v1.LedgerGrpc;
import meridian.v1.Wire;

/**
 * Ends each message of a stream with its CRC-32, so that a bit that flips in a node's buffers
 * changes nothing. TLS protects a message only on the wire. ledger.proto describes the format.
 */
final class Checksum {
  static final Metadata.Key<String> HEADER =
      Metadata.Key.of("meridian-checksum", Metadata.ASCII_STRING_MARSHALLER);
  static final String ALGORITHM = "crc32";

  /** The stream of calls, with its messages as bytes. */
  static final MethodDescriptor<byte[], byte[]> EXCHANGE =
      LedgerGrpc.getExchangeMethod().toBuilder(new Raw(), new Raw()).build();

  private static final byte[] FIELD_KEY = {(byte) 0xfd, 0x7f};
  private static final int TRAILER_LEN = 6;

  private Checksum() {}

  static byte[] withTrailer(byte[] message) {
    return ByteBuffer.allocate(message.length + TRAILER_LEN)
        .put(message)
        .put(trailer(message, message.length))
        .array();
  }

  /** A node of an earlier release promises no checksums, and its stream is not checked. */
  static Wire.Replies decode(byte[] message, boolean isChecked) throws IOException {
    int len = Math.max(message.length - (isChecked ? TRAILER_LEN : 0), 0);
    var stated = Arrays.copyOfRange(message, len, message.length);
    if (isChecked && !Arrays.equals(stated, trailer(message, len))) {
      throw new IOException("its reply does not fit its checksum");
    }
    return Wire.Replies.parser().parseFrom(message, 0, len);
  }

  private static byte[] trailer(byte[] message, int len) {
    var crc = new CRC32();
    crc.update(message, 0, len);
    var trailer = ByteBuffer.allocate(TRAILER_LEN).order(ByteOrder.LITTLE_ENDIAN);
    return trailer.put(FIELD_KEY).putInt((int) crc.getValue()).array();
  }

  private static final class Raw implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream message) {
      try {
        return message.readAllBytes();
      } catch (IOException error) {
        throw new UncheckedIOException(error);
      }
    }
  }
}
