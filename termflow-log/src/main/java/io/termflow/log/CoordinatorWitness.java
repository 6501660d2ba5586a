package io.termflow.log;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.MembershipMessage.AdmitLogServer;
import io.termflow.protocol.message.MembershipMessage.RecordLogPosition;
import io.termflow.protocol.message.MembershipMessage.SaveLogPosition;
import io.termflow.protocol.message.MembershipMessage.SavedLogPosition;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.CoordinatorList;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps the coordinator informed of this server's entries, so that an older copy is detected. */
final class CoordinatorWitness implements LogReplica.Witness {
  private static final long ADMISSION_TIMEOUT_MILLIS = 10_000;

  private static final long SAVE_TIMEOUT_MILLIS = 2000;
  private static final long SAVE_RETRY_MILLIS = 200;

  private final String nodeId;
  private final EventLoop loop;
  private final CoordinatorList coordinators;
  private final ConnectionPool connections;
  private final long admissionId;
  private final CoordinatorClient coordinator;
  private final CompletableFuture<Done> registration = new CompletableFuture<>();
  private boolean isSaving;
  private long nextSaveMillis = Long.MIN_VALUE;

  CoordinatorWitness(NodeEnvironment environment, EventLoop loop, CoordinatorClient coordinator) {
    nodeId = environment.getConfig().nodeId();
    coordinators = environment.getCoordinators();
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
    admissionId = environment.getSeedSource().nextLong() | 1;
    this.loop = loop;
    this.coordinator = coordinator;
  }

  void handleRegistered() {
    registration.complete(Message.DONE);
  }

  @Override
  public CompletableFuture<Done> requestAdmission(long entryCount) {
    return registration
        .thenCompose(
            _ ->
                coordinator.call(
                    new AdmitLogServer(nodeId, entryCount, admissionId), ADMISSION_TIMEOUT_MILLIS))
        .exceptionallyCompose(
            failure ->
                TermflowException.from(failure).getSqlState().isRetryable()
                    ? requestAdmission(entryCount)
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<?> savePosition(EntryPosition position) {
    if (isSaving || loop.getMonotonicMillis() < nextSaveMillis) {
      return CompletableFuture.failedFuture(
          new TermflowException(
              SqlState.CANNOT_CONNECT_NOW, "a coordinator has not saved an earlier log position"));
    }
    isSaving = true;
    List<Address> addresses = coordinators.getAddresses();
    var request =
        new SaveLogPosition(new SavedLogPosition(admissionId, position.index()), addresses);
    return CompletableFuture.allOf(
            addresses.stream()
                .map(address -> callCoordinator(connections.getConnection(address), request))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (_, failure) -> {
              isSaving = false;
              if (failure != null) {
                nextSaveMillis = loop.getMonotonicMillis() + SAVE_RETRY_MILLIS;
              }
            });
  }

  private static CompletableFuture<Done> callCoordinator(
      Connection connection, SaveLogPosition request) {
    return connection
        .call(request, SAVE_TIMEOUT_MILLIS)
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && TermflowException.from(failure).getSqlState() == SqlState.CONNECTION_FAILURE) {
                connection.close();
              }
            });
  }

  /** The entry is applied, so a failure must not tell the client that its write was not. */
  @Override
  public CompletableFuture<Done> recordPosition(EntryPosition position, long historyId) {
    return coordinator
        .call(new RecordLogPosition(nodeId, position, historyId), ADMISSION_TIMEOUT_MILLIS)
        .exceptionally(
            failure -> {
              throw new TermflowException(
                  SqlState.STATEMENT_COMPLETION_UNKNOWN,
                  "the coordinator has not confirmed log entry " + position.index(),
                  failure);
            });
  }
}
