package io.termflow.log.index;

import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogCommand.KeyColumn;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.protocol.runtime.Disk;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The indexes of one log server, and their files. */
public final class TableIndexes {
  /** The name of the pages in the memory budget. */
  public static final String MEMORY_CONSUMER = "keyed_tables";

  private static final Logger LOGGER = LoggerFactory.getLogger(TableIndexes.class);
  private static final String PAGE_DIRECTORY = "pages";
  private static final String CHECKPOINT_DIRECTORY = "indexes";

  final LogState state;
  final LogLimits limits;
  final PageCache cache;
  private final Disk disk;
  private final RandomGenerator random;
  private final ObjLongConsumer<String> diskReservation;
  private final Map<Long, TableIndex> indexes = new ConcurrentSkipListMap<>();

  /**
   * Deletes the files that belong to no checkpoint, which blocks. {@code diskReservation} receives
   * a description of a file and its growth, and can refuse it.
   */
  public TableIndexes(
      Disk disk,
      Budget budget,
      LogLimits limits,
      LogState state,
      RandomGenerator random,
      ObjLongConsumer<String> diskReservation) {
    this.disk = disk;
    this.limits = limits;
    this.state = state;
    this.random = random;
    this.diskReservation = diskReservation;
    cache = new PageCache(budget, limits);
    for (String name : disk.listFiles(CHECKPOINT_DIRECTORY)) {
      if (name.matches("[1-9]\\d{0,17}")) {
        obtainIndex(Long.parseLong(name));
      } else {
        disk.deleteFile(CHECKPOINT_DIRECTORY + "/" + name);
      }
    }
    disk.listFiles(PAGE_DIRECTORY).stream()
        .filter(name -> !disk.exists(CHECKPOINT_DIRECTORY + "/" + name))
        .forEach(name -> disk.deleteFile(PAGE_DIRECTORY + "/" + name));
  }

  /** For the main loop. */
  public TableIndex obtainIndex(long tableId) {
    return indexes.computeIfAbsent(tableId, _ -> new TableIndex(this, tableId, random.nextLong()));
  }

  /** May be called from any thread. */
  public @Nullable TableIndex findIndex(long tableId) {
    return indexes.get(tableId);
  }

  public Collection<TableIndex> getIndexes() {
    return indexes.values();
  }

  /** Forgets a discarded index. For the main loop. */
  public void removeIndex(TableIndex index) {
    indexes.remove(index.getTableId(), index);
  }

  PageFile openPageFile(long tableId, BitSet usedBlocks, long firstWriteId) {
    return new PageFile(
        disk,
        PAGE_DIRECTORY + "/" + tableId,
        usedBlocks,
        firstWriteId,
        byteCount -> diskReservation.accept("the index of table " + tableId, byteCount));
  }

  /** Returns the table's checkpoint, if the log has its history and the rows that follow it. */
  @Nullable IndexCheckpoint findCheckpoint(List<KeyColumn> key, PartitionBounds bounds) {
    String path = CHECKPOINT_DIRECTORY + "/" + bounds.id().tableId();
    if (!disk.exists(path)) {
      return null;
    }
    String problem = "is damaged, or has another format";
    try {
      if (IndexCheckpoint.decodeCheckpoint(disk.readFile(path))
          instanceof IndexCheckpoint checkpoint) {
        if (checkpoint.offset() < bounds.floorOffset()) {
          problem = "precedes the table's rows";
        } else if (state
            .getIndexMarks()
            .isInHistory(bounds, key, checkpoint.markId(), checkpoint.offset())) {
          return checkpoint;
        } else {
          problem = "is not part of the log's history";
        }
      }
    } catch (TermflowException failure) {
      problem = "cannot be read: " + failure.getMessage();
    }
    LOGGER.warn("The index of {} is built from the log, because {} {}", bounds.id(), path, problem);
    return null;
  }

  void storeCheckpoint(long tableId, IndexCheckpoint checkpoint) {
    disk.syncDirectory(PAGE_DIRECTORY);
    disk.replaceFile(CHECKPOINT_DIRECTORY + "/" + tableId, checkpoint.encodeCheckpoint());
  }

  void deleteFiles(long tableId) {
    for (String directory : List.of(CHECKPOINT_DIRECTORY, PAGE_DIRECTORY)) {
      if (disk.exists(directory + "/" + tableId)) {
        disk.deleteFile(directory + "/" + tableId);
      }
    }
  }
}
