package io.termflow.log.merge;

import io.termflow.core.batch.Value;
import io.termflow.protocol.model.SourceChange.Operation;
import io.termflow.protocol.model.SourceChange.SnapshotPart;
import io.termflow.protocol.model.SourcePosition;
import io.termflow.protocol.model.SourcePosition.Log;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Random concurrent transactions on a source table, and the topic that a crashing connector fills.
 */
public final class SourceHistory {
  private static final int KEY_COUNT = 12;

  /** How the source table is defined, and which column is the key of the table that follows it. */
  public enum Schema {
    /** The default replica identity: no old rows, and omitted large values. */
    SAME_KEY(0),
    OTHER_KEY(1),
    /** The rest have whole old rows. The constraint on the table's key is deferred. */
    DEFERRED_SAME_KEY(0),
    DEFERRED_OTHER_KEY(1),
    NO_KEY(1),
    BINLOG(0);

    public final int keyColumn;

    Schema(int keyColumn) {
      this.keyColumn = keyColumn;
    }

    boolean hasOldRows() {
      return this != SAME_KEY && this != OTHER_KEY;
    }

    boolean isDeferred() {
      return hasOldRows() && this != BINLOG;
    }
  }

  /** The source's current rows. */
  public final List<List<Value>> rows = new ArrayList<>();

  private final Schema schema;
  private final Random random;
  private final List<SourceEvent> events = new ArrayList<>();
  private final Set<Long> usedOffsets = new HashSet<>();

  /** By id, the commit that released the row's lock. */
  private final Map<Value, Long> lockOffsets = new HashMap<>();

  private final List<Value> lockedIds = new ArrayList<>();
  private long truncateOffset;
  private boolean isTruncated;
  private long commitOffset = 10_000;
  private long changeOffset;
  private long transactionId;
  private long bodyCount;

  public SourceHistory(Schema schema, Random random, int transactionCount) {
    this.schema = schema;
    this.random = random;
    for (transactionId = 1; transactionId <= transactionCount; transactionId++) {
      // The transaction starts before the previous ones commit.
      changeOffset = commitOffset - random.nextInt(3000);
      for (int count = 1 + random.nextInt(5); count > 0; count--) {
        runStatement();
      }
      while (findDuplicate() instanceof List<Value> duplicate) {
        deleteRow(duplicate);
      }
      commitOffset += 1000;
      lockedIds.forEach(id -> lockOffsets.put(id, commitOffset));
      lockedIds.clear();
      isTruncated = false;
    }
  }

  /**
   * Returns the records of each partition. A crash loses an unacknowledged suffix of each, and the
   * connector restarts at or before the first lost event.
   */
  public List<List<SourceEvent>> emitEvents(int partitionCount, int crashCount) {
    List<List<SourceEvent>> partitions =
        IntStream.range(0, partitionCount)
            .<List<SourceEvent>>mapToObj(_ -> new ArrayList<>())
            .toList();
    long emissionNanos = 1_000_000_000_000L;
    int startIndex = 0;
    for (int run = 0; run <= crashCount; run++) {
      int endIndex = run == crashCount ? events.size() : random.nextInt(startIndex, events.size());
      int ackedIndex = run == crashCount ? endIndex : Math.max(startIndex, endIndex - 20);
      int[] lostIndexes = random.ints(partitionCount, ackedIndex, endIndex + 1).toArray();
      for (int index = startIndex; index < endIndex; index++) {
        SourceEvent event = events.get(index);
        int partition =
            event.id() == null
                ? random.nextInt(partitionCount)
                : (int) (event.id() % partitionCount);
        emissionNanos += 1000;
        if (index < lostIndexes[partition]) {
          partitions.get(partition).add(event.withEmission(emissionNanos));
        }
      }
      if (run == crashCount) {
        break;
      }
      // Only the time of a restart distinguishes a repeat from an identical row without a key.
      emissionNanos += schema == Schema.NO_KEY ? 1_000_000_000 : 0;
      startIndex = random.nextInt(Math.max(startIndex, ackedIndex - 150), ackedIndex + 1);
      // A deletion and its tombstone have one source offset.
      startIndex -= events.get(startIndex).operation() == Operation.TOMBSTONE ? 1 : 0;
    }
    return partitions;
  }

  private void runStatement() {
    int choice = random.nextInt(100);
    List<Value> old = rows.isEmpty() ? null : rows.get(random.nextInt(rows.size()));
    Value id = Value.of(random.nextInt(KEY_COUNT));
    Value code = Value.of(random.nextInt(KEY_COUNT));
    Value body = Value.of("body " + ++bodyCount);
    if (choice == 0) {
      changeOffset = Math.max(changeOffset, commitOffset);
      // In MySQL it is a transaction of its own.
      transactionId += schema == Schema.BINLOG ? 1 : 0;
      addEvent(Operation.TRUNCATE, createPosition(List.of()), null, null, null);
      transactionId += schema == Schema.BINLOG ? 1 : 0;
      truncateOffset = commitOffset + 1000;
      isTruncated = true;
      rows.clear();
    } else if (old == null || choice < 40) {
      writeRow(null, List.of(id, code, body));
    } else if (choice < 50) {
      deleteRow(old);
    } else if (choice < 70) {
      writeRow(old, List.of(id, old.get(1), old.get(2)));
    } else {
      writeRow(old, List.of(old.get(0), code, choice < 80 ? body : old.get(2)));
    }
  }

  private void writeRow(@Nullable List<Value> old, List<Value> row) {
    for (int column = 0; column < 2; column++) {
      int index = column;
      if (!(schema.isDeferred() && column == schema.keyColumn)
          && rows.stream()
              .anyMatch(other -> !other.equals(old) && other.get(index).equals(row.get(index)))) {
        return;
      }
    }
    rows.remove(old);
    rows.add(row);
    SourcePosition position = createPosition(old == null ? List.of(row) : List.of(old, row));
    List<Value> sent =
        old != null && !schema.hasOldRows() && old.get(2).equals(row.get(2))
            ? List.of(row.get(0), row.get(1), Value.of(SourceEvent.OMITTED))
            : row;
    if (old != null && (schema == Schema.NO_KEY || old.get(0).equals(row.get(0)))) {
      addEvent(Operation.UPDATE, position, row, schema.hasOldRows() ? old : null, sent);
      return;
    } else if (old != null) {
      addDeletion(old, position);
    }
    addEvent(Operation.CREATE, position, row, null, sent);
  }

  private void deleteRow(List<Value> old) {
    rows.remove(old);
    addDeletion(old, createPosition(List.of(old)));
  }

  private void addDeletion(List<Value> old, SourcePosition position) {
    List<Value> keyRow = schema.keyColumn == 0 ? List.of(old.get(0), Value.NULL, Value.NULL) : null;
    addEvent(Operation.DELETE, position, old, schema.hasOldRows() ? old : keyRow, null);
    if (schema != Schema.NO_KEY) {
      addEvent(Operation.TOMBSTONE, SourcePosition.UNKNOWN, old, keyRow, null);
    }
  }

  private void addEvent(
      Operation operation,
      SourcePosition position,
      @Nullable List<Value> keyRow,
      @Nullable List<Value> oldRow,
      @Nullable List<Value> newRow) {
    Long id = keyRow == null || schema == Schema.NO_KEY ? null : keyRow.getFirst().getLong();
    events.add(new SourceEvent(operation, position, id, oldRow, newRow, SnapshotPart.NONE));
  }

  private SourcePosition createPosition(List<List<Value>> lockedRows) {
    changeOffset =
        Math.max(
            changeOffset, schema == Schema.BINLOG || isTruncated ? commitOffset : truncateOffset);
    for (List<Value> row : lockedRows) {
      changeOffset = Math.max(changeOffset, lockOffsets.getOrDefault(row.getFirst(), 0L));
      lockedIds.add(row.getFirst());
    }
    do {
      changeOffset++;
    } while (!usedOffsets.add(changeOffset));
    if (schema == Schema.BINLOG) {
      // A statement has the second in which it started to wait for its locks.
      long seconds = 100 + transactionId / 20 - random.nextInt(2);
      return new SourcePosition(
          Log.BINLOG, changeOffset, 0, 0, seconds * 1_000_000, 0, 7, transactionId);
    }
    return new SourcePosition(
        Log.WAL, changeOffset, commitOffset, transactionId, commitOffset, 0, 0, 0);
  }

  private @Nullable List<Value> findDuplicate() {
    List<List<Value>> duplicates =
        rows.stream()
            .filter(
                row ->
                    rows.stream()
                            .filter(
                                other ->
                                    other.get(schema.keyColumn).equals(row.get(schema.keyColumn)))
                            .count()
                        > 1)
            .toList();
    return duplicates.isEmpty() ? null : duplicates.get(random.nextInt(duplicates.size()));
  }
}
