package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.activity.ClusterSessions;
import io.termflow.frontend.activity.SessionActivity;
import io.termflow.frontend.activity.SessionRegistry;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.executor.StatementDispatcher;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.security.AccessControl;
import io.termflow.frontend.security.AuditLog;
import io.termflow.frontend.security.ClientSecurity;
import io.termflow.frontend.security.ScramExchange;
import io.termflow.frontend.security.ScramVerifier;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.model.SqlRole;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.X509Certificate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's socket, from the startup handshake to its end. It runs on its own thread. */
final class ClientConnection implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientConnection.class);

  private static final int PROTOCOL_MAJOR_VERSION = 3;
  private static final int CANCEL_REQUEST = 80877102;
  private static final int TLS_REQUEST = 80877103;
  private static final int GSS_REQUEST = 80877104;

  private final SqlServer server;
  private final Socket socket;

  private MessageReader reader;
  private volatile MessageWriter writer;

  /** The certificate that the server presented; null without TLS. */
  private @Nullable X509Certificate certificate;

  /** Null during the startup, which has its own timeout. */
  private @Nullable DisconnectDetector disconnectDetector;

  private final Cancellation cancellation =
      new Cancellation(() -> disconnectDetector != null && disconnectDetector.isDisconnected());
  private final long startNanos = System.nanoTime();
  private volatile boolean isStarted;

  ClientConnection(SqlServer server, Socket socket) throws IOException {
    this.server = server;
    this.socket = socket;

    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    reader = new MessageReader(socket.getInputStream());
    writer = new MessageWriter(socket.getOutputStream());
  }

  @Override
  public void run() {
    try {
      Map<String, String> parameters = readStartup();
      if (parameters != null) {
        serveClient(parameters);
      }
    } catch (RuntimeException failure) {
      reportFatal(TermflowException.from(failure));
    } finally {
      server.removeConnection(this);
      close();
    }
  }

  /**
   * Wakes the connection's thread if it waits for the client, so that it notices its termination.
   */
  private void interruptSocket() {
    if (isStalled()) {
      close();
      return;
    }
    try {
      socket.shutdownInput();
    } catch (IOException failure) {
      LOGGER.debug("could not close the input of a client socket", failure);
    }
  }

  /** Returns whether the client is too slow to finish its startup or to accept more output. */
  boolean isStalled() {
    return writer.getBlockedMillis()
            > (cancellation.findTermination() == null
                ? Limits.SEND_TIMEOUT_MILLIS
                : Limits.TERMINATION_TIMEOUT_MILLIS)
        || (!isStarted
            && (System.nanoTime() - startNanos) / 1_000_000 > Limits.STARTUP_TIMEOUT_MILLIS);
  }

  void close() {
    cancellation.requestCancel();
    try {
      socket.close();
    } catch (IOException failure) {
      LOGGER.debug("could not close a client socket", failure);
    }
  }

  /** Returns the startup parameters, or null for a cancel request. */
  private @Nullable Map<String, String> readStartup() {
    MessageBody body = reader.readStartupMessage();
    int version = body.readInt();
    while (version == TLS_REQUEST || version == GSS_REQUEST) {
      ClientSecurity security = server.getServices().accessControl().getSecurity();
      if (version == TLS_REQUEST && security != null && certificate == null) {
        startTls(security);
      } else {
        writer.sendEncryptionAnswer(false);
      }
      body = reader.readStartupMessage();
      version = body.readInt();
    }
    if (version == CANCEL_REQUEST) {
      ClusterSessions.cancelStatement(
          server.getServices().cluster(),
          server.getServices().sessions(),
          body.readInt(),
          body.readInt());
      return null;
    }
    if (version >>> 16 != PROTOCOL_MAJOR_VERSION) {
      throw TermflowException.createUnsupported(
          "frontend protocol " + (version >>> 16) + "." + (version & 0xFFFF));
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String name = body.readString(); !name.isEmpty(); name = body.readString()) {
      parameters.put(name, body.readString());
    }
    List<String> extensions =
        parameters.keySet().stream().filter(name -> name.startsWith("_pq_.")).toList();
    if ((version & 0xFFFF) != 0 || !extensions.isEmpty()) {
      writer.beginMessage('v').writeInt(PROTOCOL_MAJOR_VERSION << 16).writeInt(extensions.size());
      extensions.forEach(writer::writeString);
      writer.finishMessage();
      extensions.forEach(parameters::remove);
    }
    return parameters;
  }

  /** Replaces the reader, which discards any plaintext that arrived after the TLS request. */
  private void startTls(ClientSecurity security) {
    writer.sendEncryptionAnswer(true);
    try {
      SSLSocket secured =
          (SSLSocket) security.tlsContext().getSocketFactory().createSocket(socket, null, true);
      reader = new MessageReader(secured.getInputStream());
      writer = new MessageWriter(secured.getOutputStream());
      secured.startHandshake();
      certificate = (X509Certificate) secured.getSession().getLocalCertificates()[0];
    } catch (IOException failure) {
      throw new FatalException(
          SqlState.CONNECTION_FAILURE, "TLS handshake failed: " + failure.getMessage());
    }
  }

  private void serveClient(Map<String, String> parameters) {
    AccessControl accessControl = server.getServices().accessControl();
    String roleName = parameters.getOrDefault("user", "");
    SqlRole role;
    try {
      role = authenticateClient(roleName);
      accessControl.openSession(role);
    } catch (TermflowException refusal) {
      accessControl.recordRefusal(socket.getInetAddress(), roleName, refusal.getSqlState());
      throw refusal;
    }
    try {
      AuditLog.recordLogin(roleName, socket.getInetAddress(), null);
      serveSession(role, parameters);
    } finally {
      accessControl.closeSession(role);
    }
  }

  private SqlRole authenticateClient(String roleName) {
    AccessControl accessControl = server.getServices().accessControl();
    ClientSecurity security = accessControl.getSecurity();
    if (security != null && security.isTlsRequired() && certificate == null) {
      throw new FatalException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "this frontend requires TLS; connect with sslmode=verify-full or sslmode=require");
    }
    AccessControl.Login login = accessControl.startLogin(roleName, cancellation);
    ScramVerifier verifier = login.verifier();
    if (verifier != null
        && !SaslAuthentication.runExchange(
            new ScramExchange(verifier, certificate),
            reader,
            writer,
            isMatch -> accessControl.recordAttempt(socket.getInetAddress(), roleName, isMatch))) {
      throw new FatalException(
          SqlState.INVALID_PASSWORD,
          "password authentication failed for user \"" + roleName + "\"");
    }
    return login.admitRole();
  }

  private void serveSession(SqlRole role, Map<String, String> parameters) {
    disconnectDetector = new DisconnectDetector(socket, reader, writer);
    SessionRegistry sessions = server.getServices().sessions();
    Settings settings = Settings.fromStartup(role, parameters);
    try (SessionActivity activity =
            sessions.openSession(
                role,
                new SessionActivity.Client(
                    new InetSocketAddress(socket.getInetAddress(), socket.getPort()),
                    "client backend",
                    cancellation,
                    this::interruptSocket));
        WithheldResponses responses =
            new WithheldResponses(
                reader, writer, server.getServices().memoryPool().createReservation());
        Session session =
            new Session(
                server.getServices(),
                new StatementDispatcher(),
                settings,
                new WireChannel(reader, writer),
                responses,
                cancellation,
                activity);
        QueryProtocol protocol = new QueryProtocol(reader, writer, session, responses)) {
      isStarted = true;
      server.finishStartup(this);
      settings.setSessionValues(activity.getPid(), sessions.getConnectionLimit());
      writer.beginMessage('R').writeInt(0).finishMessage();
      writer
          .beginMessage('K')
          .writeInt(activity.getPid())
          .writeInt(activity.getSecretKey())
          .finishMessage();
      protocol.serveMessages();
    }
  }

  private void reportFatal(TermflowException failure) {
    if (!isStarted && failure.getSqlState() != SqlState.CONNECTION_FAILURE) {
      server.getServices().sessions().getMetrics().recordRefusedConnection(failure.getSqlState());
    }
    if (failure.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("connection failed with an internal error", failure);
    }
    try {
      writer.sendError("FATAL", failure, null);
    } catch (FatalException disconnected) {
      LOGGER.debug("could not report a fatal error to the client", disconnected);
    }
  }
}
