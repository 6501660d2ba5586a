package io.termflow.log.state;

import io.termflow.core.codec.DiskFormat;
import io.termflow.core.schema.Added;
import io.termflow.log.state.LogCommand.CommitStatement;
import io.termflow.log.state.LogCommand.DiscardPieces;
import io.termflow.log.state.LogCommand.DropTable;
import io.termflow.log.state.LogCommand.NoOperation;
import io.termflow.log.state.LogCommand.StorePiece;
import io.termflow.log.state.LogCommand.TrimPartition;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.PartitionFloor;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state that the entries produce, equal on all replicas. A snapshot holds only offsets and
 * producers; the rows are in each server's segments, which are synced before the snapshot is taken.
 */
public final class LogState {
  /** Several partitions are restored at once, so that transfers overlap with writes and syncs. */
  private static final int CONCURRENT_RECOVERY_COUNT = 4;

  private static final int MAX_DROPPED_TABLE_COUNT = 4096;

  /** Ensures that a partition's store reaches {@code bounds.endOffset()}. */
  public interface StoreRecovery {
    CompletableFuture<?> recoverStore(PartitionBounds bounds);
  }

  private record LogSnapshot(
      long entryCount,
      List<PartitionBounds> partitions,
      List<ProducerTable.LastWrite> writes,
      Map<Long, List<byte[]>> pieces,
      List<Long> droppedTableIds,
      @Added List<RowFileTable.RowFile> rowFiles,
      @Added List<LogCommand.SealGeneration> seals,
      @Added Map<Long, Long> writeFences,
      @Added List<LogCommand.RecordClockLag> clockLags,
      @Added List<IndexMarks.MarkedTable> markedTables) {}

  private final SegmentStores stores;
  private final BlockCache cache;
  private final RowFileTable rowFiles = new RowFileTable();
  private final Map<Long, List<byte[]>> pieces = new TreeMap<>();
  private final LinkedHashSet<Long> droppedTableIds = new LinkedHashSet<>();
  private final Map<Long, Long> writeFences = new TreeMap<>();
  private volatile NavigableMap<PartitionId, Partition> partitions = new ConcurrentSkipListMap<>();
  private volatile PartitionSeals seals = new PartitionSeals(List.of());
  private final ClockLags clockLags = new ClockLags();
  private final IndexMarks indexMarks = new IndexMarks();
  private final LongSupplier monotonicClock;
  private ProducerTable producers;
  private long entryCount;
  private CompletableFuture<?> lastRemoval = CompletableFuture.completedFuture(Message.DONE);

  public LogState(SegmentStores stores, long cacheBytes, LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
    producers = new ProducerTable(monotonicClock);
    this.stores = stores;
    cache = new BlockCache(stores, cacheBytes);
  }

  public long getEntryCount() {
    return entryCount;
  }

  public RowFileTable getRowFiles() {
    return rowFiles;
  }

  /** Returns the size of a row file on this server, which blocks. */
  public long getRowFileBytes(long fileId) {
    return stores.getRowFiles().getFileBytes(fileId);
  }

  /** May be called from any thread. */
  public PartitionSeals getSeals() {
    return seals;
  }

  public ClockLags getClockLags() {
    return clockLags;
  }

  /** May be called from any thread. */
  public IndexMarks getIndexMarks() {
    return indexMarks;
  }

  public ProducerTable getProducers() {
    return producers;
  }

  /** Returns the lowest rename count that a new statement on the table can have. */
  public long getWriteFence(long tableId) {
    return writeFences.getOrDefault(tableId, 0L);
  }

  /** Returns the tables that have a write fence and are not dropped. */
  public List<Long> listFencedTableIds() {
    return writeFences.keySet().stream().filter(tableId -> !isDropped(tableId)).toList();
  }

  public long getUnwrittenBytes() {
    return cache.getUnwrittenBytes();
  }

  /** Returns the partitions that have been written, in order. */
  public Collection<Partition> getPartitions() {
    return partitions.values();
  }

  /** Returns the floors of the partitions that have been written. */
  public List<PartitionFloor> listFloors() {
    List<PartitionFloor> floors = new ArrayList<>();
    for (Partition partition : partitions.values()) {
      PartitionBounds bounds = partition.getBounds();
      floors.add(
          new PartitionFloor(
              bounds.id().tableId(),
              bounds.id().partition(),
              bounds.generation(),
              bounds.floorOffset()));
    }
    return floors;
  }

  /** May be called from any thread. */
  public boolean isDropped(long tableId) {
    synchronized (droppedTableIds) {
      return droppedTableIds.contains(tableId);
    }
  }

  /** May be called from any thread. */
  public PartitionBounds getBounds(PartitionId id) {
    Partition partition = partitions.get(id);
    return partition == null ? PartitionBounds.createEmpty(id) : partition.getBounds();
  }

  /** May be called from any thread. Offsets are those of a {@link PartitionRead}. */
  public ReadPlan planRead(PartitionId id, long fromOffset, long toOffset) {
    // The first check excludes a concurrent adoption, and the second a concurrent release.
    seals.checkNotSealed(id);
    Partition partition = partitions.get(id);
    if (partition != null) {
      return partition.planRead(fromOffset, toOffset);
    }
    seals.checkNotSealed(id);
    if (isDropped(id.tableId())) {
      throw SegmentStore.createRemovedError(id, fromOffset, SegmentStore.DROPPED);
    }
    Partition.checkRange(id, fromOffset, toOffset, 0);
    return new ReadPlan(0, 0, 0, 0, List.of(), null);
  }

  /** A statement with blocks needs {@link #commitStatement} instead. */
  public void applyCommand(LogCommand command, long timeMicros) {
    switch (command) {
      case StorePiece piece ->
          pieces.computeIfAbsent(piece.statementId(), _ -> new ArrayList<>()).add(piece.bytes());
      case DiscardPieces _ -> pieces.clear();
      case CommitStatement commit ->
          commitStatement(
              commit,
              EncodedBatches.decodePayload(
                  joinPieces(pieces.remove(commit.statementId()), commit.lastPiece())),
              timeMicros);
      case LogCommand.ReleaseRowFiles release -> releaseRowFiles(release);
      case LogCommand.RefuseWrite refuse -> producers.recordWrite(refuse.refusal());
      case LogCommand.MergeProducer(PartitionId partition, ProducerTable.LastWrite write) -> {
        if (!isDropped(partition.tableId()) && !seals.isSealed(partition)) {
          producers.mergeWrite(write);
        }
      }
      case TrimPartition trim -> trimPartition(trim);
      case LogCommand.SetFirstOffset start -> setFirstOffset(start);
      case DropTable drop -> dropTable(drop.tableId());
      case LogCommand.FenceTable fence ->
          writeFences.merge(fence.tableId(), fence.renameCount(), Math::max);
      case LogCommand.SealGeneration seal -> sealGeneration(seal);
      case LogCommand.MergeWrites merge -> merge.writes().forEach(producers::mergeWrite);
      case LogCommand.AdoptGeneration adoption -> adoptGeneration(adoption.bounds());
      case LogCommand.ReleaseGeneration release -> releaseGeneration(release);
      case LogCommand.RecordClockLag lag -> clockLags.addLag(lag);
      case LogCommand.MarkIndex mark -> addMark(mark);
      case NoOperation _ -> {}
    }
  }

  /** Completes when the partition's store has the row at {@code offset}, if that is applied. */
  public CompletableFuture<?> storeRows(PartitionId id, long offset) {
    Partition partition = partitions.get(id);
    if (partition == null || offset < partition.getStore().getKnownEndOffset()) {
      return CompletableFuture.completedFuture(Message.DONE);
    }
    partition.sealTail();
    return stores.submitChange(() -> {});
  }

  public void finishEntry() {
    entryCount++;
  }

  public CompletableFuture<byte[]> takeSnapshot() {
    List<Partition> current = List.copyOf(partitions.values());
    current.forEach(Partition::sealTail);
    byte[] snapshot =
        DiskFormat.LOG.encodeRecord(
            LogSnapshot.class,
            new LogSnapshot(
                entryCount,
                current.stream().map(Partition::getBounds).toList(),
                producers.listWrites(),
                pieces,
                List.copyOf(droppedTableIds),
                List.copyOf(rowFiles.getFiles()),
                seals.listSeals(),
                writeFences,
                clockLags.listLags(),
                List.copyOf(indexMarks.getTables())),
            1 << 12);
    return stores
        .submitChange(() -> current.forEach(partition -> partition.getStore().syncFiles()))
        .thenApply(_ -> snapshot);
  }

  /** Readers see the previous state until every store has the snapshot's rows. */
  public CompletableFuture<?> restoreSnapshot(byte[] bytes, StoreRecovery recovery) {
    LogSnapshot snapshot =
        DiskFormat.LOG.decodeRecord(LogSnapshot.class, bytes, "the log's snapshot");
    CompletableFuture<?>[] sequences = new CompletableFuture<?>[CONCURRENT_RECOVERY_COUNT];
    Arrays.fill(sequences, stores.deleteTables(new HashSet<>(snapshot.droppedTableIds())));
    for (int index = 0; index < snapshot.partitions().size(); index++) {
      PartitionBounds bounds = snapshot.partitions().get(index);
      sequences[index % sequences.length] =
          sequences[index % sequences.length].thenCompose(_ -> recovery.recoverStore(bounds));
    }
    return CompletableFuture.allOf(sequences)
        .thenRun(
            () -> {
              entryCount = snapshot.entryCount();
              rowFiles.replaceFiles(snapshot.rowFiles());
              producers = new ProducerTable(monotonicClock);
              producers.restoreWrites(snapshot.writes());
              clockLags.replaceLags(snapshot.clockLags());
              indexMarks.replaceTables(snapshot.markedTables());
              writeFences.clear();
              writeFences.putAll(snapshot.writeFences());
              pieces.clear();
              snapshot
                  .pieces()
                  .forEach((statementId, parts) -> pieces.put(statementId, new ArrayList<>(parts)));
              synchronized (droppedTableIds) {
                droppedTableIds.clear();
                droppedTableIds.addAll(snapshot.droppedTableIds());
              }
              NavigableMap<PartitionId, Partition> restored = new ConcurrentSkipListMap<>();
              snapshot
                  .partitions()
                  .forEach(bounds -> restored.put(bounds.id(), createPartition(bounds)));
              snapshot.seals().forEach(seals::addSeal);
              partitions = restored;
              seals = new PartitionSeals(snapshot.seals());
              deleteReleasedStores();
            });
  }

  /** Returns {@code pieces}, if any, followed by {@code lastPiece}. */
  private static byte[] joinPieces(@Nullable List<byte[]> pieces, byte[] lastPiece) {
    if (pieces == null) {
      return lastPiece;
    }
    ByteBuffer joined =
        ByteBuffer.allocate(
            pieces.stream().mapToInt(piece -> piece.length).sum() + lastPiece.length);
    pieces.forEach(joined::put);
    return joined.put(lastPiece).array();
  }

  private Partition createPartition(PartitionBounds bounds) {
    return new Partition(bounds, stores.getStore(bounds.id(), bounds.generation()), cache);
  }

  private void releaseRowFiles(LogCommand.ReleaseRowFiles release) {
    Set<Long> usedIds = rowFiles.removeFiles(release.fileIds());
    Set<Long> releasedIds = Set.copyOf(release.fileIds());
    submitRemoval(
        () ->
            () ->
                stores
                    .getRowFiles()
                    .deleteFiles(
                        id ->
                            releasedIds.contains(id)
                                || (id < release.firstOpenFileId() && !usedIds.contains(id))));
  }

  /** {@code rows} are as for {@link Partition#appendStatement}. */
  public void commitStatement(CommitStatement commit, List<EncodedBatch> rows, long timeMicros) {
    if (seals.isSealed(commit.partition())) {
      // A row file without a recorded use would be deleted while the leader still appends to it.
      long endOffset = getBounds(commit.partition()).endOffset();
      commit
          .blocks()
          .forEach(block -> rowFiles.recordUse(block.fileId(), commit.partition(), endOffset));
    } else if (!isDropped(commit.partition().tableId())) {
      Partition partition =
          partitions.computeIfAbsent(
              commit.partition(), id -> createPartition(PartitionBounds.createEmpty(id)));
      long endOffset =
          partition.appendStatement(
              rows,
              commit.blocks(),
              commit.baseRowCount(),
              commit.times() == null ? null : commit.times().maxMicros(),
              timeMicros);
      commit
          .blocks()
          .forEach(block -> rowFiles.recordUse(block.fileId(), commit.partition(), endOffset));
      producers.recordWrite(
          new ProducerTable.LastWrite(
              commit.producer(),
              commit.sequence(),
              new WriteResult(commit.partition().partition(), endOffset, commit.tagRowCount()),
              null,
              commit.outcomes(),
              producers.getOwner(commit.producer()),
              commit.position(),
              commit.digest()));
    }
  }

  /**
   * Queues the changes of retention in order, but one at a time. Each takes syncs, and on a busy
   * disk those of all partitions together would delay the appends until writes are refused.
   */
  private void submitRemoval(Supplier<Runnable> changeFactory) {
    lastRemoval = lastRemoval.thenCompose(_ -> stores.submitChange(changeFactory.get()));
  }

  private void setFirstOffset(LogCommand.SetFirstOffset start) {
    PartitionId id = start.partition();
    long offset = start.offset();
    if (!seals.isSealed(id) && !isDropped(id.tableId()) && getBounds(id).endOffset() == 0) {
      Partition partition =
          createPartition(
              new PartitionBounds(
                  id,
                  offset,
                  offset,
                  offset,
                  start.hasPrimaryKey()
                      ? List.of(new PartitionBounds.Base(offset, offset))
                      : List.of(),
                  getBounds(id).generation(),
                  start.rowTimes()));
      partitions.put(id, partition);
      var _ = stores.submitChange(() -> partition.getStore().raiseFloor(offset));
    }
  }

  private void trimPartition(TrimPartition trim) {
    Partition partition = partitions.get(trim.partition());
    if (partition != null && !seals.isSealed(trim.partition())) {
      partition.trimRows(trim.floorOffset(), trim.startOffset());
      // A removal that has waited uses the latest floor, and the later ones then do nothing.
      submitRemoval(
          () -> {
            long floorOffset = partition.getBounds().floorOffset();
            return () -> partition.getStore().raiseFloor(floorOffset);
          });
    }
  }

  private void addMark(LogCommand.MarkIndex mark) {
    var id = new PartitionId(mark.tableId(), 0);
    if (!isDropped(mark.tableId()) && !seals.isSealed(id)) {
      indexMarks.addMark(mark, getBounds(id));
    }
  }

  private void sealGeneration(LogCommand.SealGeneration seal) {
    if (!isDropped(seal.partition().tableId())
        && getBounds(seal.partition()).generation() <= seal.generation()) {
      seals.addSeal(seal);
    }
  }

  /** Returns whether the partition has left this group, which no longer needs its rows. */
  public boolean isReleased(PartitionId id) {
    return seals.isSealed(id) && !partitions.containsKey(id);
  }

  /** Returns false for a repeated or outdated adoption. */
  public boolean canAdopt(PartitionBounds bounds) {
    return seals.isSealed(bounds.id(), bounds.generation() - 1);
  }

  /** Returns whether this server may have to copy rows before it applies the adoption. */
  public boolean lacksAdoptedRows(PartitionBounds bounds) {
    return canAdopt(bounds)
        && stores.getStore(bounds.id(), bounds.generation()).getKnownEndOffset()
            < bounds.endOffset();
  }

  /** Plans a read of the rows that this server has copied for an adoption. */
  public ReadPlan planCopyRead(PartitionBounds copied, long fromOffset) {
    return createPartition(copied).planRead(fromOffset, -1);
  }

  private void adoptGeneration(PartitionBounds bounds) {
    if (canAdopt(bounds)) {
      partitions.put(bounds.id(), createPartition(bounds));
      seals.removeSeal(bounds.id());
    }
  }

  private void releaseGeneration(LogCommand.ReleaseGeneration release) {
    if (seals.isSealed(release.partition(), release.generation())) {
      partitions.remove(release.partition());
      deleteStore(release.partition(), release.generation());
    }
  }

  /** A replica that receives a snapshot skips the releases before it. */
  private void deleteReleasedStores() {
    seals.listSeals().stream()
        .filter(seal -> isReleased(seal.partition()))
        .forEach(seal -> deleteStore(seal.partition(), seal.generation()));
  }

  private void deleteStore(PartitionId id, int generation) {
    var _ =
        stores.submitChange(() -> stores.getStore(id, generation).raiseFloor(SegmentStore.DROPPED));
  }

  private void dropTable(long tableId) {
    synchronized (droppedTableIds) {
      droppedTableIds.add(tableId);
      if (droppedTableIds.size() > MAX_DROPPED_TABLE_COUNT) {
        writeFences.remove(droppedTableIds.removeFirst());
      }
    }
    producers.removeTable(tableId);
    indexMarks.removeTable(tableId);
    for (LogCommand.SealGeneration seal : seals.listSeals()) {
      if (seal.partition().tableId() == tableId) {
        seals.removeSeal(seal.partition());
        deleteStore(seal.partition(), seal.generation() + 1);
      }
    }
    Map<PartitionId, Partition> dropped =
        partitions.subMap(new PartitionId(tableId, 0), new PartitionId(tableId + 1, 0));
    for (Partition partition : dropped.values()) {
      var _ = stores.submitChange(() -> partition.getStore().raiseFloor(SegmentStore.DROPPED));
    }
    dropped.clear();
  }
}
