package io.termflow.protocol.message;

import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.ViewSnapshot;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Requests of a backup or a restore to the coordinator leader. */
public sealed interface BackupMessage extends Message {
  /** How long the leader keeps a {@link BackupLease} after its last renewal. */
  long LEASE_MILLIS = 15_000;

  /** Reads the snapshots of all views, and starts a lease on all of their epochs. */
  record BeginBackup(long backupId) implements BackupMessage, Request<ViewSnapshots> {}

  record ViewSnapshots(long catalogVersion, List<ViewSnapshot> views) implements BackupMessage {}

  /**
   * Keeps the chunks of {@code epochs}, and the rows from the end of each of {@code offsets},
   * unless a log disk is short. It replaces the earlier lease of {@code backupId}.
   */
  record BackupLease(
      long backupId, List<ViewSnapshot.EpochOfView> epochs, List<PartitionRange> offsets)
      implements BackupMessage, Request<Done> {
    /** {@code readerOffsets} also has the partitions that were added after a view's epoch. */
    public static BackupLease fromViews(
        long backupId,
        List<ViewSnapshot> views,
        Function<ViewSnapshot, List<PartitionRange>> readerOffsets) {
      List<ViewSnapshot.EpochOfView> epochs =
          views.stream().flatMap(view -> view.listEpochs().stream()).distinct().toList();
      return new BackupLease(
          backupId,
          epochs,
          Stream.concat(
                  epochs.stream().map(epoch -> epoch.epoch().offsets()),
                  views.stream().map(readerOffsets))
              .flatMap(List::stream)
              .distinct()
              .toList());
    }
  }

  /** Chooses the workers that store the restored chunks of one task. */
  record SelectHolders(long viewId, int taskIndex)
      implements BackupMessage, Request<ChangeMessage.Holders> {}
}
