package io.termflow.log;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.leader.DiskSpace;
import io.termflow.log.state.LogState;
import io.termflow.log.state.Partition;
import io.termflow.log.state.RowFileTable;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.protocol.message.CatalogMessage.GetRetention;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.message.LogMessage.GetRemovedRows;
import io.termflow.protocol.message.LogMessage.PartitionFloor;
import io.termflow.protocol.message.LogMessage.RemovedRows;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Deletes removed rows ahead of the entries that say so, while the disk is nearly full. A server
 * that has no space to apply or receive entries would otherwise never reach them. The coordinator
 * knows the dropped tables, also if the group has no leader, and the leader knows the rest.
 */
final class SpaceReclaimer {
  private static final long CALL_TIMEOUT_MILLIS = 5_000;

  private final EventLoop loop;
  private final SegmentStores stores;
  private final LogState state;
  private final CoordinatorClient coordinator;
  private final DiskSpace diskSpace;
  private final Address ownAddress;
  private final Supplier<List<Address>> peers;
  private final ConnectionPool connections;

  SpaceReclaimer(
      EventLoop loop,
      SegmentStores stores,
      LogState state,
      CoordinatorClient coordinator,
      DiskSpace diskSpace,
      Address ownAddress,
      Supplier<List<Address>> peers) {
    this.loop = loop;
    this.stores = stores;
    this.state = state;
    this.coordinator = coordinator;
    this.diskSpace = diskSpace;
    this.ownAddress = ownAddress;
    this.peers = peers;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
  }

  /** A request that fails is repeated by the next call. */
  void reclaimSpace() {
    if (diskSpace.hasSpace(DiskSpace.Use.COMPACTION, 0)) {
      return;
    }
    var _ =
        coordinator
            .call(new GetRetention(), CALL_TIMEOUT_MILLIS)
            .thenAccept(
                retention -> {
                  deleteTables(retention);
                  prepareRetention(retention);
                });
    for (Address peer : peers.get()) {
      var _ =
          connections
              .getConnection(peer)
              .call(new GetRemovedRows(ownAddress), CALL_TIMEOUT_MILLIS)
              .thenAccept(this::deleteRows);
    }
  }

  private void deleteTables(Retention retention) {
    Set<Long> tableIds =
        retention.tables().stream().map(table -> table.table().id()).collect(Collectors.toSet());
    LongPredicate isDropped = id -> id <= retention.lastRelationId() && !tableIds.contains(id);
    Set<Long> fileIds =
        state.getRowFiles().getFiles().stream()
            .filter(file -> isDropped.test(file.tableId()))
            .map(RowFileTable.RowFile::fileId)
            .collect(Collectors.toSet());
    stores.submitDeletion(
        () -> {
          stores.listStores(isDropped).forEach(store -> raiseFloor(store, SegmentStore.DROPPED));
          stores.getRowFiles().deleteFiles(fileIds::contains);
        });
  }

  /**
   * Expired rows are deleted only after a commit, which needs space. That space is released only if
   * there are such rows, because the program that has filled the disk could take it.
   */
  private void prepareRetention(Retention retention) {
    if (diskSpace.hasSpace(DiskSpace.Use.REPLICATION, 0)) {
      return;
    }
    Map<Long, TableRetention> tables =
        retention.tables().stream()
            .collect(Collectors.toMap(table -> table.table().id(), table -> table));
    List<Partition> partitions = List.copyOf(state.getPartitions());
    var _ =
        loop.runBlocking(
            () -> {
              for (Partition partition : partitions) {
                TableRetention table = tables.get(partition.getBounds().id().tableId());
                if (table != null && hasExpiredRows(partition, table, retention.timeMicros())) {
                  diskSpace.releaseReserveFile();
                  break;
                }
              }
              return Message.DONE;
            });
  }

  private static boolean hasExpiredRows(Partition partition, TableRetention table, long nowMicros) {
    long retentionMillis = table.table().retentionMillis();
    if (retentionMillis < 0 || retentionMillis >= nowMicros / 1000) {
      return false;
    }
    int index = partition.getBounds().id().partition();
    long[] activeOffsets = table.activeOffsets();
    SegmentStore store = partition.getStore();
    long floorOffset = store.getFloorOffset();
    return store.findExpiredOffset(
            floorOffset,
            index < activeOffsets.length ? activeOffsets[index] : Long.MAX_VALUE,
            nowMicros - retentionMillis * 1000)
        > floorOffset;
  }

  private void deleteRows(RemovedRows removed) {
    Set<Long> usedIds = Set.copyOf(removed.usedFileIds());
    stores.submitDeletion(
        () -> {
          for (PartitionFloor floor : removed.floors()) {
            var id = new PartitionId(floor.tableId(), floor.partition());
            raiseFloor(stores.getStore(id, floor.generation()), floor.floorOffset());
          }
          stores
              .getRowFiles()
              .deleteFiles(id -> id < removed.firstOpenFileId() && !usedIds.contains(id));
        });
  }

  /** If not even the floor's file fits, the deletions make room for the next call. */
  private static void raiseFloor(SegmentStore store, long floorOffset) {
    try {
      store.raiseFloor(floorOffset);
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.DISK_FULL) {
        throw failure;
      }
      store.deleteClosedSegments(floorOffset);
    }
  }
}
