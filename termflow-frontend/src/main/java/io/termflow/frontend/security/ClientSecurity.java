package io.termflow.frontend.security;

import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.Credentials;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The part of a frontend's credentials that clients use.
 *
 * @param initialVerifier of the administrator password that came with the credentials
 */
public record ClientSecurity(
    SSLContext tlsContext, boolean isTlsRequired, ScramVerifier initialVerifier) {
  /** Returns null if the node has no credentials. */
  public static @Nullable ClientSecurity load(NodeConfig config) {
    NodeConfig.Security security = config.security();
    if (security == null) {
      return null;
    }
    Credentials credentials = new Credentials(security.credentialsDirectory());
    ScramVerifier verifier =
        ScramVerifier.parseText(credentials.readSecret(Credentials.ADMINISTRATOR_VERIFIER));
    if (verifier == null) {
      throw credentials.createFailure(
          Credentials.ADMINISTRATOR_VERIFIER, "is not a SCRAM-SHA-256 verifier");
    }
    return new ClientSecurity(
        credentials.createSqlContext(), security.isSqlTlsRequired(), verifier);
  }
}
