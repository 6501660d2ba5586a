package io.termflow.frontend.backup;

import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.BackupMessage;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.ViewSnapshot;
import java.util.List;

/** Keeps the rows and chunks that a backup has yet to read, until it is closed. */
final class LeaseRenewer implements AutoCloseable {
  private static final long RENEWAL_INTERVAL_MILLIS = 500;

  private final ClusterGateway cluster;
  private final long backupId;
  private final List<ViewSnapshot.EpochOfView> epochs;
  private volatile List<PartitionRange> offsets;
  private final Thread thread;

  LeaseRenewer(ClusterGateway cluster, BackupMessage.BackupLease lease) {
    this.cluster = cluster;
    backupId = lease.backupId();
    epochs = lease.epochs();
    offsets = lease.offsets();
    thread = Thread.ofVirtual().name("backup-lease").start(this::renewUntilClosed);
  }

  void releaseRows(long tableId, int partition) {
    offsets =
        offsets.stream()
            .filter(range -> range.relationId() != tableId || range.partition() != partition)
            .toList();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void renewUntilClosed() {
    try {
      while (true) {
        cluster.notifyCoordinator(new BackupMessage.BackupLease(backupId, epochs, offsets));
        Thread.sleep(RENEWAL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException _) {
      cluster.notifyCoordinator(new BackupMessage.BackupLease(backupId, List.of(), List.of()));
    }
  }
}
