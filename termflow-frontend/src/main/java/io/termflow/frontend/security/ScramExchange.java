package io.termflow.frontend.security;

import static java.util.Objects.requireNonNull;

import com.ongres.scram.common.ScramFunctions;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's side of one SCRAM-SHA-256 exchange, with optional tls-server-end-point channel
 * binding.
 */
public final class ScramExchange {
  private static final String PLAIN_MECHANISM = "SCRAM-SHA-256";
  private static final String BINDING_MECHANISM = "SCRAM-SHA-256-PLUS";
  private static final Pattern CLIENT_FIRST =
      Pattern.compile("((?:n|y|p=tls-server-end-point),,)(n=[^,]*,r=([^,]+)(?:,.*)?)");
  private static final Pattern CLIENT_FINAL =
      Pattern.compile("(c=([^,]+),r=([^,]+)(?:,.*)?),p=([A-Za-z0-9+/]{43}=)");
  private static final Pattern SIGNATURE_ALGORITHM =
      Pattern.compile("SHA(224|256|384|512)with\\w+");
  private static final int NONCE_LENGTH = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ScramVerifier verifier;
  private final byte @Nullable [] certificateHash;
  private String expectedBinding = "";
  private String nonce = "";
  private String firstMessages = "";

  /** {@code certificate} is the server's on a TLS connection, and otherwise null. */
  public ScramExchange(ScramVerifier verifier, @Nullable X509Certificate certificate) {
    this.verifier = verifier;
    certificateHash = certificate == null ? null : hashCertificate(certificate);
  }

  public List<String> getMechanisms() {
    return certificateHash == null
        ? List.of(PLAIN_MECHANISM)
        : List.of(BINDING_MECHANISM, PLAIN_MECHANISM);
  }

  /** Returns the server's first message. */
  public String answerFirstMessage(String mechanism, String message) {
    Matcher matcher = CLIENT_FIRST.matcher(message);
    if (!getMechanisms().contains(mechanism) || !matcher.matches()) {
      throw createViolation("invalid mechanism or first message");
    }
    String header = matcher.group(1);
    boolean isBound = header.startsWith("p");
    // "y" states that the client saw no offer of channel binding.
    if (isBound != mechanism.equals(BINDING_MECHANISM)
        || (header.startsWith("y") && certificateHash != null)) {
      throw createViolation("channel binding flag does not match the offered mechanisms");
    }
    byte[] bindingData = isBound ? requireNonNull(certificateHash) : new byte[0];
    expectedBinding =
        ScramVerifier.encodeBase64(
            ByteBuffer.allocate(header.length() + bindingData.length)
                .put(header.getBytes(StandardCharsets.US_ASCII))
                .put(bindingData)
                .array());
    nonce = matcher.group(3) + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
    String answer = "r=" + nonce + "," + verifier.formatAttributes();
    firstMessages = matcher.group(2) + "," + answer;
    return answer;
  }

  /** Returns the server's final message, or null if the password is wrong. */
  public @Nullable String answerFinalMessage(String message) {
    Matcher matcher = CLIENT_FINAL.matcher(message);
    if (!matcher.matches()
        || !matcher.group(2).equals(expectedBinding)
        || !matcher.group(3).equals(nonce)) {
      throw createViolation("invalid final message, channel binding or nonce");
    }
    String authMessage = firstMessages + "," + matcher.group(1);
    return verifier.matchesProof(Base64.getDecoder().decode(matcher.group(4)), authMessage)
        ? "v=" + verifier.signMessage(authMessage)
        : null;
  }

  /** Returns null if the signature algorithm defines no hash for channel binding (RFC 5929). */
  private static byte @Nullable [] hashCertificate(X509Certificate certificate) {
    Matcher matcher = SIGNATURE_ALGORITHM.matcher(certificate.getSigAlgName());
    try {
      return matcher.matches()
          ? MessageDigest.getInstance("SHA-" + matcher.group(1)).digest(certificate.getEncoded())
          : null;
    } catch (GeneralSecurityException failure) {
      throw TermflowException.from(failure);
    }
  }

  private static TermflowException createViolation(String problem) {
    return new TermflowException(
        SqlState.PROTOCOL_VIOLATION, "malformed SCRAM exchange: " + problem);
  }
}
