package io.termflow.log;

import io.termflow.core.TermflowException;
import io.termflow.protocol.client.CoordinatorClient;
import io.termflow.protocol.client.NodeSession;
import io.termflow.protocol.message.MembershipMessage.AdmitLogServer;
import io.termflow.protocol.message.MembershipMessage.LogEntrySynced;
import io.termflow.protocol.message.Message.Done;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the coordinator informed of a single server's entries, so that it can refuse an older copy.
 */
final class CoordinatorWitness implements LogReplica.Witness {
  private static final long ADMISSION_TIMEOUT_MILLIS = 10_000;

  private final String nodeId;
  private final CoordinatorClient coordinator;
  private final CompletableFuture<NodeSession> session = new CompletableFuture<>();

  CoordinatorWitness(String nodeId, CoordinatorClient coordinator) {
    this.nodeId = nodeId;
    this.coordinator = coordinator;
  }

  void handleRegistered(NodeSession registered) {
    session.complete(registered);
  }

  @Override
  public CompletableFuture<Done> requestAdmission(long entryCount) {
    return session
        .thenCompose(
            _ -> coordinator.call(new AdmitLogServer(nodeId, entryCount), ADMISSION_TIMEOUT_MILLIS))
        .exceptionallyCompose(
            failure ->
                TermflowException.from(failure).getSqlState().isRetryable()
                    ? requestAdmission(entryCount)
                    : CompletableFuture.failedFuture(failure));
  }

  /** The server has no entries to report before its admission, which follows the registration. */
  @Override
  public void reportEntry(long entryCount) {
    session.join().send(new LogEntrySynced(entryCount));
  }
}
