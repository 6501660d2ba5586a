package io.termflow.log.merge;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.log.merge.MergeState.Address;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Keys;
import io.termflow.log.merge.StateEntry.Marker;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.log.merge.StateEntry.Untracked;
import io.termflow.log.merge.StateEntry.Versions;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourcePosition;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The source's rows, by the table's key and by their record key. Several can share a key of the
 * table, within a source transaction or while a partition lags. The table has the last complete
 * one, and the state has the others.
 */
final class VersionStore {
  private static final int MAX_SHOWN_LENGTH = 100;

  /** The text of the variable-length values that Debezium sends for an unknown NOT NULL column. */
  private static final Pattern ZERO_TEXT = Pattern.compile("[-0.: ]*|\\\\x");

  private final Relation.Table table;
  private final SortedRows rows;
  private final MergeState state;
  private Untracked untracked;

  /** An event reads and changes its key several times, so the latest key's rows are buffered. */
  private List<Value> bufferedKey = List.of();

  private List<RowVersion> bufferedVersions = List.of();
  private boolean isBufferChanged;
  private @Nullable Address latestShape;

  VersionStore(Relation.Table table, SortedRows rows, MergeState state, MergeContext context) {
    this.table = table;
    this.rows = rows;
    this.state = state;
    Untracked stored = state.findEntry(Kind.UNTRACKED.createAddress(), Untracked.class);
    untracked = stored != null ? stored : new Untracked(rows.getRowCount(), computeBound(context));
    if (stored == null) {
      state.putEntry(Kind.UNTRACKED.createAddress(), Untracked.class, untracked);
    }
  }

  /** Without a position, it is only known that the rows were read before now. */
  private static SourcePosition computeBound(MergeContext context) {
    long nowMicros = context.nowMillis() * 1000;
    return Objects.requireNonNullElse(
        context.untrackedBound(),
        new SourcePosition(SourcePosition.Log.NONE, 0, 0, 0, nowMicros, nowMicros * 1000, 0, 0));
  }

  /** A stored row keeps its value in a dropped column, where an event has NULL. */
  IntStream streamVisibleColumns(List<Value> values) {
    return IntStream.range(0, values.size())
        .filter(column -> !table.columns().get(column).isDropped());
  }

  boolean areEqualRows(List<Value> stored, List<Value> other) {
    return stored.size() == other.size()
        && streamVisibleColumns(stored)
            .allMatch(column -> stored.get(column).equals(other.get(column)));
  }

  Untracked getUntracked() {
    return untracked;
  }

  static boolean isOtherKey(byte @Nullable [] recordKey) {
    return recordKey != null && recordKey.length > 0;
  }

  static List<Value> getValues(RowVersion version) {
    return requireNonNull(version.values());
  }

  static long countBytes(RowVersion version) {
    return getValues(version).stream()
        .mapToLong(value -> value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0)
        .sum();
  }

  List<Value> extractKey(List<Value> values) {
    List<Value> key = new ArrayList<>(table.primaryKey().size());
    table.primaryKey().forEach(column -> key.add(values.get(column)));
    return key;
  }

  /** Compares as SQL does, so that 1.5 equals 1.50. No value may be NULL. */
  boolean areEqualKeys(List<Value> first, List<Value> second) {
    for (int index = 0; index < first.size(); index++) {
      ValueOrder order = ValueOrder.of(table.columns().get(table.primaryKey().get(index)).type());
      if (order.compareValues(first.get(index), second.get(index)) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns a new list of the rows with {@code key}, oldest first, and each with its values. */
  List<RowVersion> listVersions(List<Value> key) {
    if (!key.equals(bufferedKey)) {
      flushChanges();
      bufferedVersions = readVersions(key);
      bufferedKey = key;
    }
    return new ArrayList<>(bufferedVersions);
  }

  /** Must follow the last change of a statement. */
  void flushChanges() {
    if (isBufferChanged) {
      isBufferChanged = false;
      writeVersions(bufferedKey, new ArrayList<>(bufferedVersions));
    }
  }

  private List<RowVersion> readVersions(List<Value> key) {
    Value[] row = rows.findRow(createProbe(key));
    Versions stored = state.findEntry(Kind.VERSIONS.createAddress(key), Versions.class);
    List<RowVersion> versions = new ArrayList<>(2);
    if (stored != null) {
      for (RowVersion version : stored.versions()) {
        List<Value> values = version.values();
        versions.add(
            version.withValues(
                values == null ? Arrays.asList(requireNonNull(row)) : extendValues(values)));
      }
    } else if (row != null) {
      versions.add(new RowVersion(null, null, Arrays.asList(row), List.of(), 0, 0, false));
    }
    return versions;
  }

  /** Returns a new list of the rows of {@code recordKey}, which is not the table's key. */
  List<RowVersion> listVersions(byte[] recordKey) {
    List<RowVersion> versions = new ArrayList<>(2);
    for (List<Value> key : listKeys(Kind.RECORD_KEY.createAddress().appendName(recordKey))) {
      versions.addAll(listVersions(key));
    }
    versions.removeIf(version -> !Arrays.equals(version.recordKey(), recordKey));
    return versions;
  }

  /** Returns whether other rows have the key of {@code version}. */
  boolean addVersion(RowVersion version) {
    List<Value> key = extractKey(getValues(version));
    List<RowVersion> versions = listVersions(key);
    versions.add(version);
    storeVersions(key, versions);
    Address shape = createShapeAddress(version.recordKey());
    if (!shape.equals(latestShape)) {
      latestShape = shape;
      state.putEntry(shape, Marker.class, new Marker());
    }
    if (isOtherKey(version.recordKey())) {
      updateIndex(requireNonNull(version.recordKey()), key, true);
    }
    return versions.size() > 1;
  }

  /** Replaces the row that has the origin of {@code version}, and keeps its order with others. */
  void replaceVersion(RowVersion version) {
    List<Value> key = extractKey(getValues(version));
    List<RowVersion> versions = listVersions(key);
    versions.replaceAll(
        other -> Objects.equals(other.origin(), version.origin()) ? version : other);
    storeVersions(key, versions);
  }

  void removeVersion(RowVersion version) {
    List<Value> key = extractKey(getValues(version));
    List<RowVersion> versions = listVersions(key);
    versions.removeIf(other -> Objects.equals(other.origin(), version.origin()));
    storeVersions(key, versions);
    byte[] recordKey = version.recordKey();
    if (isOtherKey(recordKey)
        && versions.stream().noneMatch(other -> Arrays.equals(other.recordKey(), recordKey))) {
      updateIndex(requireNonNull(recordKey), key, false);
    }
    if (version.origin() == null) {
      untracked = new Untracked(untracked.rowCount() - 1, untracked.bound());
      state.putEntry(Kind.UNTRACKED.createAddress(), Untracked.class, untracked);
    }
  }

  /**
   * Returns the lowest key above {@code cursor} that has a row, or null. An empty one is lowest.
   */
  @Nullable List<Value> findNextKey(List<Value> cursor, boolean isUntracked) {
    flushChanges();
    if (!isUntracked) {
      Address next =
          state.findNextAddress(Kind.VERSIONS.createAddress(), Kind.VERSIONS.createAddress(cursor));
      return next == null ? null : next.key();
    }
    Value[] row = rows.findRowAfter(cursor.isEmpty() ? null : createProbe(cursor));
    return row == null ? null : extractKey(Arrays.asList(row));
  }

  /** Adds the columns that the table has gained since {@code values} were stored. */
  List<Value> extendValues(List<Value> values) {
    if (values.size() == table.columns().size()) {
      return values;
    }
    List<Value> extended = new ArrayList<>(values);
    table.listMissingValues().stream()
        .skip(values.size())
        .map(Expression.Literal::value)
        .forEach(extended::add);
    return extended;
  }

  /** Returns whether a row can be stored without a record key of the same columns. */
  boolean canHaveOtherKeyShape(byte[] recordKey) {
    Address prefix = Kind.KEY_SHAPE.createAddress();
    Address first = state.findNextAddress(prefix, prefix);
    return untracked.rowCount() > 0
        || (first != null
            && (!first.equals(createShapeAddress(recordKey))
                || state.findNextAddress(prefix, first) != null));
  }

  private static Address createShapeAddress(byte @Nullable [] recordKey) {
    return Kind.KEY_SHAPE
        .createAddress()
        .appendName(
            isOtherKey(recordKey)
                ? Arrays.copyOf(requireNonNull(recordKey), SourceChange.KEY_SHAPE_BYTES)
                : new byte[1]);
  }

  boolean hasZeroInKey(List<Value> row) {
    return table.primaryKey().stream().anyMatch(column -> isZero(row, column));
  }

  boolean hasNonZeroValue(List<Value> row) {
    return IntStream.range(0, row.size())
        .anyMatch(column -> !row.get(column).isNull() && !isZero(row, column));
  }

  private boolean isZero(List<Value> row, int column) {
    return switch (row.get(column)) {
      case Value.NullValue _ -> false;
      case Value.LongValue(long number) ->
          number == 0 || formatValue(row, column).startsWith("1970-01-01");
      case Value.BytesValue _ -> ZERO_TEXT.matcher(formatValue(row, column)).matches();
    };
  }

  private String formatValue(List<Value> row, int column) {
    return ValueFormat.create(table.columns().get(column).type(), ZoneOffset.UTC)
        .formatValue(row.get(column));
  }

  String formatKey(List<Value> key) {
    StringJoiner names = new StringJoiner(", ", "(", ")");
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int index = 0; index < key.size(); index++) {
      Relation.ColumnDefinition column = table.columns().get(table.primaryKey().get(index));
      String text = ValueFormat.create(column.type(), ZoneOffset.UTC).formatValue(key.get(index));
      names.add(column.name());
      values.add(
          text.length() <= MAX_SHOWN_LENGTH ? text : text.substring(0, MAX_SHOWN_LENGTH) + "...");
    }
    return names + "=" + values;
  }

  /** Returns a new list of the {@link Keys} at {@code address}. */
  List<List<Value>> listKeys(Address address) {
    Keys stored = state.findEntry(address, Keys.class);
    return stored == null ? new ArrayList<>() : new ArrayList<>(stored.keys());
  }

  /** Adds {@code key} to the {@link Keys} at {@code address}, or removes it. */
  void updateKeys(Address address, List<Value> key, boolean isMember) {
    List<List<Value>> keys = listKeys(address);
    keys.removeIf(other -> areEqualKeys(key, other));
    if (isMember) {
      keys.add(key);
    }
    if (keys.isEmpty()) {
      state.removeEntry(address);
    } else {
      state.putEntry(address, Keys.class, new Keys(keys));
    }
  }

  private void updateIndex(byte[] recordKey, List<Value> key, boolean hasRow) {
    updateKeys(Kind.RECORD_KEY.createAddress().appendName(recordKey), key, hasRow);
  }

  /** Follows {@link #listVersions} for {@code key}. */
  private void storeVersions(List<Value> key, List<RowVersion> versions) {
    Checks.checkState(key.equals(bufferedKey), "the rows of another key were read last");
    bufferedVersions = versions;
    isBufferChanged = true;
  }

  /** Changes {@code versions}. */
  private void writeVersions(List<Value> key, List<RowVersion> versions) {
    int visibleIndex = versions.size() - 1;
    while (visibleIndex >= 0 && !versions.get(visibleIndex).isComplete()) {
      visibleIndex--;
    }
    if (visibleIndex < 0) {
      rows.removeRow(createProbe(key));
    } else {
      RowVersion visible = versions.get(visibleIndex);
      rows.putRow(getValues(visible).toArray(Value[]::new));
      versions.set(visibleIndex, visible.withValues(null));
    }
    if (versions.isEmpty()) {
      state.removeEntry(Kind.VERSIONS.createAddress(key));
    } else {
      state.putEntry(Kind.VERSIONS.createAddress(key), Versions.class, new Versions(versions));
    }
  }

  private Value[] createProbe(List<Value> key) {
    Value[] probe = new Value[table.columns().size()];
    Arrays.fill(probe, Value.NULL);
    for (int index = 0; index < key.size(); index++) {
      probe[table.primaryKey().get(index)] = key.get(index);
    }
    return probe;
  }
}
