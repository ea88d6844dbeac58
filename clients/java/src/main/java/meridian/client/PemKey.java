package meridian.client;

import java.io.ByteArrayOutputStream;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Pattern;

/**
 * Parses a private key as OpenSSL and cfssl write it.
 *
 * <p>Java reads only PKCS #8. That is the traditional form of an EC or RSA key, preceded by the
 * identifier of its algorithm, which the certificate's public key has too.
 */
final class PemKey {
  /** The headers of an encrypted key do not match. */
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN (EC |RSA )?PRIVATE KEY-----([A-Za-z0-9+/=\\s]+)-----END");

  private static final int SEQUENCE = 0x30;
  private static final int OCTET_STRING = 0x04;
  private static final byte[] VERSION_0 = {0x02, 1, 0};

  private PemKey() {}

  /** Fails unless the text holds the private half of {@code publicKey}. */
  static PrivateKey parse(String text, PublicKey publicKey) throws GeneralSecurityException {
    var block = BLOCK.matcher(text);
    if (!block.find()) {
      throw new InvalidKeyException("there is no unencrypted PKCS #8, EC or RSA key");
    }
    byte[] der = Base64.getMimeDecoder().decode(block.group(2));
    if (block.group(1) != null) {
      der = encode(SEQUENCE, VERSION_0, algorithmIdentifier(publicKey), encode(OCTET_STRING, der));
    }
    var factory = KeyFactory.getInstance(publicKey.getAlgorithm());
    PrivateKey key = factory.generatePrivate(new PKCS8EncodedKeySpec(der));
    checkPair(key, publicKey);
    return key;
  }

  private static void checkPair(PrivateKey key, PublicKey publicKey)
      throws GeneralSecurityException {
    var signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> throw new InvalidKeyException("gRPC can use only an EC or RSA key");
            });
    signature.initSign(key);
    signature.update(publicKey.getEncoded());
    byte[] signed = signature.sign();
    signature.initVerify(publicKey);
    signature.update(publicKey.getEncoded());
    if (!signature.verify(signed)) {
      throw new InvalidKeyException("the key belongs to another certificate");
    }
  }

  /** Returns the first element of the public key's DER sequence. It is under 128 bytes long. */
  private static byte[] algorithmIdentifier(PublicKey key) {
    byte[] der = key.getEncoded();
    int start = 2 + (der[1] < 0 ? der[1] & 0x7f : 0);
    return Arrays.copyOfRange(der, start, start + 2 + der[start + 1]);
  }

  /** Encodes one DER value of under 64 KiB. */
  private static byte[] encode(int tag, byte[]... parts) {
    int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
    var der = new ByteArrayOutputStream();
    der.write(tag);
    if (length > 0xff) {
      der.write(0x82);
      der.write(length >> 8);
    } else if (length > 0x7f) {
      der.write(0x81);
    }
    der.write(length);
    Arrays.stream(parts).forEach(der::writeBytes);
    return der.toByteArray();
  }
}
