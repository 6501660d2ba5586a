package io.termflow.frontend.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.StringPreparation;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a server stores to check a password with SCRAM-SHA-256 (RFC 5802), in PostgreSQL's text
 * format.
 */
public final class ScramVerifier {
  private static final int ITERATION_COUNT = 4096;
  private static final int SALT_BYTES = 16;
  private static final int KEY_BYTES = 32;
  private static final String KEY_PATTERN = "([A-Za-z0-9+/]{43}=)";
  private static final Pattern FORMAT =
      Pattern.compile(
          "SCRAM-SHA-256\\$([1-9]\\d{0,5}):([A-Za-z0-9+/=]{4,128})\\$"
              + KEY_PATTERN
              + ":"
              + KEY_PATTERN);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final int iterationCount;
  private final byte[] salt;
  private final byte[] storedKey;
  private final byte[] serverKey;

  private ScramVerifier(int iterationCount, byte[] salt, byte[] storedKey, byte[] serverKey) {
    this.iterationCount = iterationCount;
    this.salt = salt;
    this.storedKey = storedKey;
    this.serverKey = serverKey;
  }

  /** Derives a verifier with a new salt. {@code password} must not be empty. */
  public static ScramVerifier fromPassword(String password) {
    return deriveVerifier(password, ScramFunctions.salt(SALT_BYTES, RANDOM), ITERATION_COUNT);
  }

  /** Returns null if {@code text} is not an encoded verifier. */
  public static @Nullable ScramVerifier parseText(String text) {
    Matcher matcher = FORMAT.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    Base64.Decoder decoder = Base64.getDecoder();
    try {
      return new ScramVerifier(
          Integer.parseInt(matcher.group(1)),
          decoder.decode(matcher.group(2)),
          decoder.decode(matcher.group(3)),
          decoder.decode(matcher.group(4)));
    } catch (IllegalArgumentException invalidSalt) {
      return null;
    }
  }

  public String encodeText() {
    return "SCRAM-SHA-256$"
        + iterationCount
        + ":"
        + encodeBase64(salt)
        + "$"
        + encodeBase64(storedKey)
        + ":"
        + encodeBase64(serverKey);
  }

  /**
   * Returns a verifier that matches no password. Its salt depends only on this verifier and on
   * {@code roleName}, so that an exchange does not reveal whether the role exists.
   */
  ScramVerifier deriveUnmatchable(String roleName) {
    byte[] digest =
        ScramFunctions.hmac(
            SCRAM_SHA_256, storedKey, ("salt of " + roleName).getBytes(StandardCharsets.UTF_8));
    return new ScramVerifier(
        ITERATION_COUNT,
        Arrays.copyOf(digest, SALT_BYTES),
        ScramFunctions.salt(KEY_BYTES, RANDOM),
        ScramFunctions.salt(KEY_BYTES, RANDOM));
  }

  boolean matchesPassword(String password) {
    return !password.isEmpty()
        && MessageDigest.isEqual(
            storedKey, deriveVerifier(password, salt, iterationCount).storedKey);
  }

  boolean matchesProof(byte[] clientProof, String authMessage) {
    return clientProof.length == KEY_BYTES
        && ScramFunctions.verifyClientProof(SCRAM_SHA_256, clientProof, storedKey, authMessage);
  }

  /** Returns the salt and iteration count as attributes of the server's first message. */
  String formatAttributes() {
    return "s=" + encodeBase64(salt) + ",i=" + iterationCount;
  }

  String signMessage(String authMessage) {
    return encodeBase64(ScramFunctions.serverSignature(SCRAM_SHA_256, serverKey, authMessage));
  }

  static String encodeBase64(byte[] bytes) {
    return Base64.getEncoder().encodeToString(bytes);
  }

  private static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
    byte[] salted =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            salt,
            iterationCount);
    return new ScramVerifier(
        iterationCount,
        salt,
        ScramFunctions.storedKey(SCRAM_SHA_256, ScramFunctions.clientKey(SCRAM_SHA_256, salted)),
        ScramFunctions.serverKey(SCRAM_SHA_256, salted));
  }
}
