package io.termflow.transport;

import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;

final class HandshakeFailureTest {
  @Test
  void onlyRefusedCertificatesAreReportedAsCredentialErrors() {
    Map.of(
            new SSLException("(certificate_unknown) Received fatal alert: certificate_unknown"),
                "same --credentials",
            new SSLException("PKIX path building failed", new CertificateException()),
                "same --credentials",
            new SSLException("PKIX path validation failed", new CertificateExpiredException()),
                "clocks",
            new SSLException("Received fatal alert: certificate_expired"), "clocks",
            new SSLException("Unsupported or unrecognized SSL message"), "does not use TLS",
            new SSLException("not an SSL/TLS record"), "does not use TLS",
            new SSLException("Empty client certificate chain"), "not a Termflow node")
        .forEach(
            (failure, expected) ->
                assertTrue(NodeTls.findCause(failure).contains(expected), failure::toString));
    for (String message :
        List.of(
            "Remote host terminated the handshake",
            "handshake timed out after 10000ms",
            "Connection reset")) {
      assertNull(NodeTls.findCause(new SSLException(message)), message);
    }
  }
}
