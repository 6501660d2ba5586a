package io.termflow.formats;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourcePosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Remembers what a Debezium topic has shown about the source of each column, and refuses an event
 * that reveals values which the table does not have.
 */
public final class FieldHistory {
  /** The earliest types of a column are forgotten beyond this number. */
  private static final int MAX_TYPE_COUNT = 32;

  /** The first event, at {@code position}, for which {@code column} had {@code type}. */
  public record TypeChange(int column, FieldType type, SourcePosition position) {}

  /**
   * What a position stores.
   *
   * @param containerColumns those that had an array or an object in an event without a schema
   * @param defaultedColumns those that had their default in a snapshot, which can stand for NULL
   */
  public record Snapshot(
      List<TypeChange> types, List<Integer> containerColumns, List<Integer> defaultedColumns) {}

  private final Relation.Table table;
  private final boolean allowsMissingValues;
  private final Map<Integer, Set<TypeChange>> typesByColumn = new TreeMap<>();
  private final Set<Integer> containerColumns = new TreeSet<>();
  private final Set<Integer> defaultedColumns = new TreeSet<>();

  /** Null after a change. */
  private @Nullable Snapshot snapshot;

  FieldHistory(Relation.Table table, boolean allowsMissingValues) {
    this.table = table;
    this.allowsMissingValues = allowsMissingValues;
  }

  /** Returns the same object until the history changes, or null while it is empty. */
  @Nullable Snapshot getSnapshot() {
    if (snapshot == null
        && !(typesByColumn.isEmpty() && containerColumns.isEmpty() && defaultedColumns.isEmpty())) {
      snapshot =
          new Snapshot(
              typesByColumn.values().stream().flatMap(Set::stream).toList(),
              List.copyOf(containerColumns),
              List.copyOf(defaultedColumns));
    }
    return snapshot;
  }

  void addSnapshot(Snapshot stored) {
    stored.types().forEach(this::addType);
    containerColumns.addAll(stored.containerColumns());
    defaultedColumns.addAll(stored.defaultedColumns());
    snapshot = null;
  }

  boolean hasType(int column) {
    return typesByColumn.containsKey(column);
  }

  /** Returns the columns in which NULL can stand for a large value that an event omits. */
  public List<Integer> listNullOmittedColumns() {
    return table.listVisiblePositions().stream()
        .filter(
            column ->
                typesByColumn.get(column) instanceof Set<TypeChange> types
                    ? findLatest(types).type().canBeOmittedAsNull()
                    : containerColumns.contains(column)
                        || table.columns().get(column).type().kind().isArray())
        .toList();
  }

  /**
   * Fails unless the change between {@code type} and the column's other types keeps its values.
   * Partitions deliver the events of different types in any order, so the positions decide.
   */
  void recordType(int column, FieldType type, SourcePosition position) {
    List<TypeChange> earlier = new ArrayList<>();
    List<TypeChange> later = new ArrayList<>();
    for (TypeChange change : typesByColumn.getOrDefault(column, Set.of())) {

      int byOffset =
          change.position().log() == position.log()
              ? Long.compare(position.offset(), change.position().offset())
              : 0;
      int byTime =
          position.timeMicros() == 0 || change.position().timeMicros() == 0
              ? 0
              : Long.compare(position.timeMicros(), change.position().timeMicros());
      // A failover can restart the offsets. The emissions then decide, or both orders are checked.
      if (byOffset == -byTime
          && byOffset != 0
          && position.emissionNanos() != 0
          && change.position().emissionNanos() != 0) {
        byOffset = Long.compare(position.emissionNanos(), change.position().emissionNanos());
        byTime = byOffset;
      }
      if (byOffset < 0 || byTime < 0) {
        later.add(change);
      }
      if (byOffset > 0 || byTime > 0 || (byOffset == 0 && byTime == 0)) {
        earlier.add(change);
      }
    }
    TypeChange previous = earlier.isEmpty() ? null : findLatest(earlier);
    TypeChange next = later.stream().min(createOrder()).orElse(null);
    if ((previous != null ? previous : next) instanceof TypeChange current
        && current.type().equals(type)) {
      return;
    }
    if (previous != null) {
      checkChange(column, previous.type(), type);
    }
    if (next != null && !next.type().equals(type)) {
      checkChange(column, type, next.type());
    }
    addType(new TypeChange(column, type, position));
  }

  /** Follows each value of an event without a schema. */
  void recordValue(int column, JsonNode value) {
    if (value.isContainerNode() && !value.has("scale") && containerColumns.add(column)) {
      snapshot = null;
    }
  }

  /**
   * Fails if the converter has sent a column's default in place of NULL, as far as that can be. The
   * member "snapshot" of a change is NULL and has the default "false", so it shows the converter's
   * setting. That of a snapshot's row does not, and the next change decides.
   *
   * @param columns those that are nullable and have their default in the event
   */
  void checkDefaults(List<Integer> columns, JsonNode source) {
    JsonNode snapshotFlag = source.path("snapshot");
    if (snapshotFlag.isNull() || allowsMissingValues) {
      if (!defaultedColumns.isEmpty()) {
        defaultedColumns.clear();
        snapshot = null;
      }
    } else if (!snapshotFlag.asText().equals("false")) {
      if (snapshotFlag.isTextual() && defaultedColumns.addAll(columns)) {
        snapshot = null;
      }
    } else {
      for (int column : table.listVisiblePositions()) {
        if (columns.contains(column) || defaultedColumns.contains(column)) {
          throw RowSplitter.createFormatError(
              "column \""
                  + table.columns().get(column).name()
                  + "\" has had its default, which the converter also sends in place of NULL; set value.converter.replace.null.with.default=false in the connector, set allow_missing_values = true and take a new snapshot");
        }
      }
    }
  }

  private void checkChange(int column, FieldType type, FieldType next) {
    Relation.ColumnDefinition definition = table.columns().get(column);
    if (!allowsMissingValues && !type.keepsValues(next, definition.type())) {
      throw RowSplitter.createFormatError(
          "the source has changed the type of column \""
              + definition.name()
              + "\" from "
              + type.describeType()
              + " to "
              + next.describeType()
              + ", or has dropped and added it, which changes rows without an event; set allow_missing_values = true and take a new snapshot");
    }
  }

  private void addType(TypeChange change) {
    Set<TypeChange> types =
        typesByColumn.computeIfAbsent(change.column(), _ -> new LinkedHashSet<>());
    types.add(change);
    if (types.size() > MAX_TYPE_COUNT) {
      types.remove(types.stream().min(createOrder()).orElseThrow());
    }
    snapshot = null;
  }

  /** Of equal positions, it returns the one that was added last. */
  private static TypeChange findLatest(Collection<TypeChange> changes) {
    return changes.stream().sorted(createOrder()).toList().getLast();
  }

  private static Comparator<TypeChange> createOrder() {
    return Comparator.<TypeChange>comparingLong(change -> change.position().timeMicros())
        .thenComparingLong(change -> change.position().offset());
  }
}
