package io.termflow.connector.source;

import io.termflow.connector.ConnectorContext;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.SourceMessage.SourceReport;
import io.termflow.protocol.message.SourceMessage.SourceUpdate;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceTask;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One term of a source's task. Any thread may call its methods. */
public final class SourceContext {
  private record Failure(String cause, boolean isOfSnapshot) {}

  private final ConnectorContext cluster;
  private final SourceTask task;
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();
  private final WriteLimit writeLimit = new WriteLimit();
  private volatile List<Relation.Table> tables;
  private volatile boolean isConnected;
  private volatile @Nullable Failure failure;
  private volatile long freshMicros;
  private volatile long lagBytes;
  private long sequence;

  public SourceContext(ConnectorContext cluster, SourceTask task, List<Relation.Table> tables) {
    this.cluster = cluster;
    this.task = task;
    this.tables = tables;
    sequence = task.progress().sequence();
  }

  public ConnectorContext getCluster() {
    return cluster;
  }

  /** Returns the state at the start of the term. */
  public SourceTask getTask() {
    return task;
  }

  /** Returns the source's tables, which change during a term. */
  public List<Relation.Table> getTables() {
    return tables;
  }

  public void setTables(List<Relation.Table> current) {
    tables = current;
  }

  public WriteLimit getWriteLimit() {
    return writeLimit;
  }

  public boolean hasEnded() {
    return end.isDone();
  }

  /** {@code handler} must not block. */
  public void runAtEnd(Runnable handler) {
    var _ = end.thenRun(handler);
  }

  public void endTerm() {
    end.complete(true);
  }

  public void reportProgress(long currentLagBytes) {
    lagBytes = currentLagBytes;
    isConnected = true;
  }

  /** The latest stored commit has every transaction up to the wall time {@code micros}. */
  public void reportFreshness(long micros) {
    freshMicros = Math.max(freshMicros, micros);
  }

  public void reportFailure(String cause) {
    failure = new Failure(cause, /* isOfSnapshot= */ false);
  }

  /**
   * Reports that the task works, except for the snapshots if {@code snapshotFailure} is not null.
   */
  public void reportSuccess(@Nullable String snapshotFailure) {
    failure =
        snapshotFailure == null ? null : new Failure(snapshotFailure, /* isOfSnapshot= */ true);
  }

  public SourceReport createReport() {
    Failure current = failure;
    return new SourceReport(
        task.source().id(),
        task.term(),
        isConnected,
        current == null ? null : current.cause(),
        lagBytes,
        freshMicros == 0 ? -1 : Math.max(0, cluster.getWallMicros() - freshMicros) / 1000,
        current != null && current.isOfSnapshot());
  }

  /** Returns once the {@link SourceUpdate} is durable. Fails if the term has ended. */
  public void storeProgress(
      @Nullable ConnectorPosition position,
      @Nullable List<PartitionRange> ranges,
      Map<Long, String> tableStops) {
    storeUpdate(position, ranges, tableStops, null);
  }

  public void stopSource(String cause) {
    storeUpdate(null, null, Map.of(), cause);
  }

  private synchronized void storeUpdate(
      @Nullable ConnectorPosition position,
      @Nullable List<PartitionRange> ranges,
      Map<Long, String> tableStops,
      @Nullable String stopCause) {
    cluster.callCoordinator(
        new SourceMessage.UpdateSource(
            new SourceUpdate(
                task.source().id(),
                task.term(),
                ++sequence,
                position,
                ranges,
                tableStops,
                stopCause,
                freshMicros)));
  }
}
