package io.termflow.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.NodeConfig;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS 1.3 between nodes. A certificate proves membership of the cluster, not a host name, so
 * nodes can change their addresses.
 */
public final class NodeTls {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeTls.class);
  private static final String PROTOCOL = "TLSv1.3";
  private static final String CIPHER_SUITE = "TLS_AES_128_GCM_SHA256";
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final SSLContext context;
  private final SslContext clientContext;
  private final SslContext serverContext;
  private final AtomicLong nextWarningNanos = new AtomicLong(System.nanoTime());

  private NodeTls(Credentials.TlsKeys keys) {
    context = keys.context();
    clientContext =
        buildContext(
            SslContextBuilder.forClient()
                .keyManager(keys.keyManagers())
                .endpointIdentificationAlgorithm(null),
            keys);
    serverContext =
        buildContext(
            SslContextBuilder.forServer(keys.keyManagers()).clientAuth(ClientAuth.REQUIRE), keys);
  }

  /**
   * Prefers BoringSSL. The JDK uses the processor's AES instructions only in code of its optimizing
   * compiler, which dense workers lack, and otherwise decrypts about 20 MB/s.
   */
  private static SslContext buildContext(SslContextBuilder builder, Credentials.TlsKeys keys) {
    boolean isNative = OpenSsl.isAvailable() && Set.of("EC", "RSA").contains(keys.keyAlgorithm());
    try {
      return builder
          .sslProvider(isNative ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK)
          .trustManager(keys.trustManagers())
          .protocols(PROTOCOL)
          // BoringSSL has a fixed list, which starts with the same suite.
          .ciphers(isNative ? null : List.of(CIPHER_SUITE))
          .build();
    } catch (SSLException failure) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "the node's credentials cannot be used for TLS: " + failure,
          failure);
    }
  }

  /** Returns null if the node has no credentials. */
  public static @Nullable NodeTls load(NodeConfig config) {
    Credentials credentials = Credentials.findForNode(config);
    return credentials == null ? null : new NodeTls(credentials.loadNodeKeys());
  }

  /** Runs the handshake on a connected socket, within the socket's read timeout. */
  public Socket secureSocket(Socket socket, boolean isClient) throws IOException {
    SSLSocket secured =
        (SSLSocket) context.getSocketFactory().createSocket(socket, null, socket.getPort(), true);
    secured.setUseClientMode(isClient);
    secured.setSSLParameters(createParameters());
    try {
      secured.startHandshake();
    } catch (SSLException failure) {
      logFailure(socket.getRemoteSocketAddress(), failure);
      throw failure;
    }
    return secured;
  }

  /** Adds TLS to a channel that is not active yet. Writes wait for the handshake. */
  void secureChannel(Channel channel, boolean isClient) {
    SslHandler handler =
        (isClient ? clientContext : serverContext).newHandler(NettyEventLoop.ALLOCATOR);
    handler
        .handshakeFuture()
        .addListener(
            result -> {
              if (result.cause() instanceof SSLException failure) {
                logFailure(channel.remoteAddress(), failure);
              }
            });
    channel.pipeline().addFirst(handler);
  }

  private static SSLParameters createParameters() {
    SSLParameters parameters =
        new SSLParameters(new String[] {CIPHER_SUITE}, new String[] {PROTOCOL});
    parameters.setNeedClientAuth(true);
    return parameters;
  }

  /** Returns null for a closed connection or a timeout, which the callers report. */
  static @Nullable String findCause(SSLException failure) {
    StringBuilder text = new StringBuilder();
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      text.append(cause).append('\n');
    }
    if (containsMatch(text, "certificate_expired|CertificateExpired|CertificateNotYetValid")) {
      return "a certificate is outside its validity period; check node.crt and both clocks";
    } else if (containsMatch(text, "not an SSL|SSL message")) {
      return "the peer does not use TLS; it is a node without --credentials, or another program";
    } else if (containsMatch(
        text,
        "Empty client certificate chain|certificate_required|protocol_version|no cipher suites|peer_did_not_return_a_certificate|unsupported_protocol|no_shared_cipher")) {
      return "the peer is not a Termflow node";
    } else if (containsMatch(
        text,
        "certificate_verify_failed|certificate_unknown|bad_certificate|unknown_ca|decrypt_error|CertificateException|ValidatorException|CertPath")) {
      return "a certificate is not trusted; check that both nodes use the same --credentials";
    }
    return null;
  }

  private static boolean containsMatch(CharSequence text, String regex) {
    return Pattern.compile(regex, Pattern.CASE_INSENSITIVE).matcher(text).find();
  }

  private void logFailure(@Nullable SocketAddress peer, SSLException failure) {
    String cause = findCause(failure);
    if (cause == null) {
      return;
    }
    long now = System.nanoTime();
    long next = nextWarningNanos.get();
    if (now - next >= 0 && nextWarningNanos.compareAndSet(next, now + WARNING_INTERVAL_NANOS)) {
      LOGGER.warn(
          "TLS handshake with {} failed: {} ({})",
          peer,
          cause,
          // Netty appends the received bytes, which could be a misdirected client's password.
          String.valueOf(failure.getMessage()).replaceFirst(": \\p{XDigit}+$", ""));
    }
  }
}
