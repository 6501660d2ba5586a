package io.termflow.coordinator;

import io.termflow.coordinator.membership.ActiveClock;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.protocol.message.BackupMessage;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.ViewSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The chunks and rows that running backups have yet to read. They are not replicated: a backup
 * renews its lease sooner than a new leader can release either.
 */
final class BackupLeases {
  private record Entry(BackupMessage.BackupLease lease, long expiryMillis) {}

  private final ClusterState state;
  private final ActiveClock clock;
  private final Map<Long, Entry> entries = new HashMap<>();

  BackupLeases(ClusterState state, ActiveClock clock) {
    this.state = state;
    this.clock = clock;
  }

  BackupMessage.ViewSnapshots beginBackup(long backupId) {
    List<ViewSnapshot> views = state.getViews().stream().map(state::createViewSnapshot).toList();
    renewLease(
        BackupMessage.BackupLease.fromViews(
            backupId,
            views,
            view ->
                PartitionRange.listReaderOffsets(
                    state.getCatalog().listInputTables(view.viewId()), view.committed())));
    return new BackupMessage.ViewSnapshots(state.getCatalog().getVersion(), views);
  }

  Message renewLease(BackupMessage.BackupLease lease) {
    entries.put(lease.backupId(), new Entry(lease, clock.getMillis() + BackupMessage.LEASE_MILLIS));
    return Message.DONE;
  }

  List<CommittedEpoch> listEpochs(long viewId) {
    return streamLeases()
        .flatMap(lease -> lease.epochs().stream())
        .filter(epoch -> epoch.viewId() == viewId)
        .map(ViewSnapshot.EpochOfView::epoch)
        .toList();
  }

  /** The rows from the end of each range are needed. */
  List<PartitionRange> listOffsets() {
    return streamLeases().flatMap(lease -> lease.offsets().stream()).toList();
  }

  private Stream<BackupMessage.BackupLease> streamLeases() {
    entries.values().removeIf(entry -> entry.expiryMillis() < clock.getMillis());
    return entries.values().stream().map(Entry::lease);
  }
}
