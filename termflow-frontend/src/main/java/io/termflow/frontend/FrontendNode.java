package io.termflow.frontend;

import io.termflow.client.node.NodeSession;
import io.termflow.connector.kafka.KafkaService;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.GatewayContext;
import io.termflow.frontend.metrics.KafkaMetrics;
import io.termflow.frontend.monitoring.MonitoringServer;
import io.termflow.frontend.replacement.ViewRepair;
import io.termflow.frontend.replacement.ViewTimeRepair;
import io.termflow.frontend.security.ClientSecurity;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.sink.ChangeTaskService;
import io.termflow.frontend.source.SourceTaskService;
import io.termflow.frontend.wire.SqlServer;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SessionMessage;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.transport.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The frontend role: serves SQL clients over the PostgreSQL wire protocol. */
public final class FrontendNode {
  private static final Logger LOGGER = LoggerFactory.getLogger(FrontendNode.class);

  private final Services services;
  private @Nullable NodeSession session;

  // Guarded by this.
  private @Nullable SqlServer sqlServer;
  private boolean isDraining;

  private FrontendNode(Services services) {
    this.services = services;
  }

  /** Returns at once. The SQL port opens when the node has registered with the coordinator. */
  public static FrontendNode start(NodeEnvironment environment) {
    Address sqlAddress = environment.getConfig().sqlAddress();
    if (sqlAddress == null) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "frontend " + environment.getConfig().nodeId() + " has no SQL address");
    }
    Credentials.checkListenAddress(environment.getConfig(), sqlAddress);
    InetSocketAddress socketAddress = SqlServer.resolveAddress(sqlAddress);
    Services services =
        Services.create(
            new ClusterGateway(environment, RemoteLogClient::new),
            environment.getMemoryBudget(),
            ClientSecurity.load(environment.getConfig()));
    KafkaService kafka = new KafkaService(new GatewayContext(services.cluster()));
    FrontendNode node = new FrontendNode(services);
    Address httpAddress = environment.getConfig().httpAddress();
    if (httpAddress != null) {
      Credentials.checkListenAddress(environment.getConfig(), httpAddress);
      MonitoringServer.start(
          httpAddress,
          Objects.requireNonNull(environment.getConfig().sqlAddress()),
          services,
          node::isServing,
          metrics -> {
            KafkaMetrics.collectMetrics(kafka.listStatuses(), metrics);
            services.resultCache().collectMetrics(metrics);
            services.sessions().collectMetrics(metrics);
            services.epochCache().collectMetrics(metrics);
          });
    }
    EventLoop loop = environment.createEventLoop("session");
    Connection.Handler handler =
        new Connection.Handler() {
          @Override
          public CompletableFuture<? extends Message> handleRequest(
              Connection connection, Request<?> request) {
            return request instanceof SessionMessage sessionRequest
                ? CompletableFuture.completedFuture(
                    services.sessions().handleRequest(sessionRequest))
                : kafka.handleRequest(connection, request);
          }
        };
    Address address = environment.listen(List.of(new NodeEnvironment.Acceptor(loop, handler)));
    node.session =
        NodeSession.start(
            environment,
            loop,
            address,
            new NodeSession.Listener() {

              @Override
              public void handleRegistered(NodeSession session) {
                if (node.tryStartSqlServer(socketAddress)) {
                  kafka.start();
                  ChangeTaskService.startThread(services);
                  SourceTaskService.startThread(new GatewayContext(services.cluster()));
                  ViewRepair.startThread(services);
                  ViewTimeRepair.startThread(services);
                  LOGGER.info("accepting SQL clients on {}", sqlAddress);
                }
              }
            });
    return node;
  }

  public NodeSession getSession() {
    return Objects.requireNonNull(session);
  }

  /**
   * Refuses new clients, and ends each session once it has no open transaction. Returns the number
   * of clients that remain; call it again until that is 0.
   */
  public synchronized int drainClients() throws IOException {
    isDraining = true;
    if (sqlServer == null) {
      return 0;
    }
    sqlServer.stopAccepting();
    return Math.max(services.sessions().drainSessions(), sqlServer.getConnectionCount());
  }

  private synchronized boolean isServing() {
    return sqlServer != null && !isDraining;
  }

  /** Returns false if the server was started before, or if the node is draining. */
  private synchronized boolean tryStartSqlServer(InetSocketAddress address) {
    if (sqlServer != null || isDraining) {
      return false;
    }
    sqlServer = SqlServer.start(address, services);
    return true;
  }
}
