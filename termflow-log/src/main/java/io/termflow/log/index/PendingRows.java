package io.termflow.log.index;

import io.termflow.core.batch.Value;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.merge.SortedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of a tree as a statement has changed them so far, without changing the tree. */
public final class PendingRows implements SortedRows {
  /** Both lists are in key order. */
  public record NetChanges(List<byte[]> removed, List<byte[]> added) {}

  private static final int CHANGE_BYTES = 96;
  private static final long SCAN_STEP_BYTES = 256 << 10;

  /** Memory is reserved in steps of this size, because each takes the budget's lock. */
  private static final long RESERVATION_STEP_BYTES = 4 << 10;

  private final RowTree tree;
  private final RowCodec codec;
  private final StatementMemory memory;
  private final NavigableMap<RowChange, RowChange> changes;
  private long addedCount;
  private long usedBytes;
  private long reservedBytes;

  public PendingRows(RowTree tree, RowCodec codec, StatementMemory memory) {
    this.tree = tree;
    this.codec = codec;
    this.memory = memory;
    changes = new TreeMap<>(tree.getOrder()::compareChanges);
  }

  public RowTree getTree() {
    return tree;
  }

  public RowCodec getCodec() {
    return codec;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the change of the key of {@code change}, a new probe that it can keep. */
  public RowChange obtainChange(RowChange change) {
    RowChange existing = changes.putIfAbsent(change, change);
    if (existing != null) {
      return existing;
    }
    byte[] stored = tree.findRow(change);
    change.oldRow = stored == null ? null : codec.extendRow(stored);
    change.newRow = change.oldRow;
    change.key = change.oldRow != null ? change.oldRow : change.key;
    addUsedBytes(estimateBytes(change));
    return change;
  }

  public RowChange obtainChange(byte[] row) {
    return obtainChange(createProbe(row));
  }

  /** A null {@code row} deletes the key. */
  public void setRow(RowChange change, byte @Nullable [] row) {
    long previousBytes = estimateBytes(change);
    addedCount += Boolean.compare(row != null, change.newRow != null);
    change.newRow = row;
    change.key = row != null ? row : change.key;
    addUsedBytes(estimateBytes(change) - previousBytes);
  }

  /** Releases the memory of {@code change} if it was never set. It must not be used afterwards. */
  public void releaseIfUnchanged(RowChange change) {
    if (change.newRow == change.oldRow) {
      changes.remove(change);
      addUsedBytes(-estimateBytes(change));
    }
  }

  public byte @Nullable [] findPackedRow(byte[] key) {
    var probe = createProbe(key);
    RowChange change = changes.get(probe);
    return change != null ? change.newRow : tree.findRow(probe);
  }

  /** Passes all rows in key order to {@code consumer}, in parts. It must not change them. */
  public void scanRows(Consumer<List<byte[]>> consumer) {
    for (byte[] cursor = null; ; ) {
      List<byte[]> stored = tree.listRowsAfter(cursor, SCAN_STEP_BYTES);
      NavigableMap<RowChange, RowChange> range =
          cursor == null ? changes : changes.tailMap(createProbe(cursor), false);
      if (stored.isEmpty()) {
        consumer.accept(mergeRows(stored, range.values()));
        return;
      }
      cursor = stored.getLast();
      consumer.accept(mergeRows(stored, range.headMap(createProbe(cursor), true).values()));
    }
  }

  /** Ends the statement. */
  public NetChanges finishChanges() {
    changes.values().removeIf(change -> Arrays.equals(change.oldRow, change.newRow));
    List<byte[]> removed = new ArrayList<>();
    List<byte[]> added = new ArrayList<>(changes.size());
    for (RowChange change : changes.values()) {
      if (change.oldRow != null) {
        removed.add(change.oldRow);
      }
      if (change.newRow != null) {
        added.add(change.newRow);
      }
    }
    return new NetChanges(removed, added);
  }

  Collection<RowChange> getChanges() {
    return changes.values();
  }

  @Nullable RowChange findChange(RowChange probe) {
    return changes.get(probe);
  }

  @Override
  public long getRowCount() {
    return tree.getRowCount() + addedCount;
  }

  @Override
  public Value @Nullable [] findRow(Value[] probe) {
    byte[] row = findPackedRow(codec.packKey(probe));
    return row == null ? null : codec.unpackRow(row);
  }

  @Override
  public Value @Nullable [] findRowAfter(Value @Nullable [] probe) {
    byte[] cursor = probe == null ? null : codec.packKey(probe);
    while (true) {
      List<byte[]> stored = tree.listRowsAfter(cursor, 1);
      var next = cursor == null ? changes.firstEntry() : changes.higherEntry(createProbe(cursor));
      if (next == null
          || (!stored.isEmpty()
              && tree.getOrder().compare(stored.getFirst(), next.getKey().key) < 0)) {
        return stored.isEmpty() ? null : codec.unpackRow(stored.getFirst());
      }
      RowChange change = next.getKey();
      if (change.newRow != null) {
        return codec.unpackRow(change.newRow);
      }
      cursor = change.key;
    }
  }

  @Override
  public void putRow(Value[] row) {
    byte[] packed = codec.packRow(row);
    RowChange change = obtainChange(packed);
    setRow(change, Arrays.equals(packed, change.oldRow) ? change.oldRow : packed);
    releaseIfUnchanged(change);
  }

  @Override
  public void removeRow(Value[] probe) {
    RowChange change = obtainChange(codec.packKey(probe));
    setRow(change, null);
    releaseIfUnchanged(change);
  }

  private List<byte[]> mergeRows(List<byte[]> stored, Collection<RowChange> range) {
    List<byte[]> rows = new ArrayList<>(stored.size());
    int index = 0;
    for (RowChange change : range) {
      while (index < stored.size() && tree.getOrder().compare(stored.get(index), change.key) < 0) {
        rows.add(stored.get(index++));
      }
      index += change.oldRow == null ? 0 : 1;
      if (change.newRow != null) {
        rows.add(change.newRow);
      }
    }
    rows.addAll(stored.subList(index, stored.size()));
    return rows;
  }

  private RowChange createProbe(byte[] key) {
    return tree.getOrder().createProbe(key);
  }

  /** Counts each distinct array once. */
  private static long estimateBytes(RowChange change) {
    byte[] oldRow = change.oldRow;
    byte[] newRow = change.newRow;
    return CHANGE_BYTES
        + RowCodec.estimateBytes(change.key)
        + (oldRow == null || oldRow == change.key ? 0 : RowCodec.estimateBytes(oldRow))
        + (newRow == null || newRow == change.key || newRow == oldRow
            ? 0
            : RowCodec.estimateBytes(newRow));
  }

  private void addUsedBytes(long byteCount) {
    usedBytes += byteCount;
    if (Math.abs(usedBytes - reservedBytes) >= RESERVATION_STEP_BYTES) {
      memory.reserveBytes(usedBytes - reservedBytes);
      reservedBytes = usedBytes;
    }
  }
}
