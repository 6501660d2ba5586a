package io.termflow.testkit.format;

import io.termflow.connector.kafka.PartitionPosition;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.frontend.backup.BackupRecord;
import io.termflow.frontend.changelog.ChangeFrame;
import io.termflow.frontend.changelog.RecorderPosition;
import io.termflow.log.merge.StateEntry;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.MembershipMessage;
import io.termflow.protocol.model.ClusterVersion;
import java.util.Map;

/** The types that are written to a disk with RecordCodec, by permanent names. */
final class StoredRoots {
  private StoredRoots() {}

  static StoredSchema describeSchema() throws ClassNotFoundException {
    return StoredSchema.describeTypes(listRoots());
  }

  static Map<String, Class<?>> listRoots() throws ClassNotFoundException {
    return Map.ofEntries(
        Map.entry("backup-record", BackupRecord.class),
        Map.entry("change-frame", ChangeFrame.class),
        Map.entry("change-position", RecorderPosition.class),
        Map.entry("cluster-identity", ClusterVersion.class),
        Map.entry("coordinator-change", Change.class),
        Map.entry("coordinator-position", MembershipMessage.CoordinatorPosition.class),
        Map.entry("coordinator-snapshot", Class.forName(ClusterState.class.getName() + "$Image")),
        Map.entry("kafka-position", PartitionPosition.class),
        Map.entry("log-entry", LogCommand.LogEntry.class),
        Map.entry("log-merge-state", StateEntry.class),
        Map.entry("log-position", MembershipMessage.SavedLogPosition.class),
        Map.entry("log-rows", LogMessage.EncodedRows.class),
        Map.entry("log-snapshot", Class.forName(LogState.class.getName() + "$LogSnapshot")),
        Map.entry(
            "postgres-slot-position",
            Class.forName("io.termflow.connector.postgres.source.SlotPosition")),
        Map.entry(
            "postgres-table-position",
            Class.forName("io.termflow.connector.postgres.source.TablePosition")),
        Map.entry(
            "source-position",
            Class.forName("io.termflow.connector.source.ReplicaWriter$FencedPosition")),
        Map.entry(
            "raft-replication", Class.forName("io.termflow.consensus.ReplicationStore$State")));
  }
}
