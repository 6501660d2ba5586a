package io.termflow.formats;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the members of a topic's rows, in the formats whose rows list every field of their
 * source: Avro and Debezium. A column would otherwise become NULL without an error when the source
 * renames its field, or when the table adds it after the source has filled it.
 */
public final class MemberHistory {
  private static final int MAX_MEMBER_COUNT = 4096;
  private static final int MAX_NAME_LENGTH = 256;

  /**
   * Orders the rows of different schemas.
   *
   * @param sequence a schema id or a position in the source's log, or -1
   * @param timeMillis of the schema's registration or the row's commit, or 0
   */
  public record SchemaVersion(long sequence, long timeMillis) {
    /** Without an order, the row that is read later counts as the later one. */
    boolean follows(SchemaVersion other) {
      return sequence >= 0 && other.sequence >= 0
          ? sequence >= other.sequence
          : timeMillis > other.timeMillis || timeMillis == 0;
    }
  }

  /** The {@code columns} that rows of the type {@code recordName} first had at {@code version}. */
  public record Appearance(String recordName, List<Integer> columns, SchemaVersion version) {}

  /**
   * What a position stores.
   *
   * @param filledColumns for each member of a Debezium row that had a value, the column that its
   *     first value filled, or -1
   */
  public record Snapshot(List<Appearance> appearances, Map<String, Integer> filledColumns) {
    public static final Snapshot EMPTY = new Snapshot(List.of(), Map.of());
  }

  private final Relation.Table table;
  private final boolean allowsMissingValues;
  private final Map<String, Integer> columnsByName = new HashMap<>();

  /** Caches {@link #findColumn}, which is slow for a member without a column. */
  private final Map<String, Integer> columnsByMember = new HashMap<>();

  private final Set<Appearance> appearances = new LinkedHashSet<>();
  private final Map<String, BitSet> seenColumns = new HashMap<>();
  private final Map<String, Integer> filledColumns = new TreeMap<>();

  /**
   * The new {@link #filledColumns} of the latest row. They do not count if the table stops there.
   */
  private final Map<String, Integer> pendingColumns = new HashMap<>();

  private @Nullable Snapshot snapshot = Snapshot.EMPTY;

  public MemberHistory(Relation.Table table) {
    this.table = table;
    allowsMissingValues =
        table.kafka() != null && table.kafka().isEnabled(KafkaSource.ALLOW_MISSING_VALUES);
    table
        .listVisiblePositions()
        .forEach(column -> columnsByName.put(table.columns().get(column).name(), column));
  }

  /** Returns the column that {@code member} fills, or -1. */
  public int findColumn(String member) {
    Integer cached = columnsByMember.get(member);
    if (cached != null) {
      return cached;
    }
    int column = JsonRecordSplitter.findColumn(columnsByName, member);
    if (columnsByMember.size() < MAX_MEMBER_COUNT && member.length() <= MAX_NAME_LENGTH) {
      columnsByMember.put(member, column);
    }
    return column;
  }

  public Snapshot getSnapshot() {
    if (snapshot == null) {
      snapshot = new Snapshot(List.copyOf(appearances), new LinkedHashMap<>(filledColumns));
    }
    return snapshot;
  }

  public void addSnapshot(Snapshot stored) {
    stored.appearances().forEach(this::addAppearance);
    // The lower column is the earlier one.
    stored
        .filledColumns()
        .forEach((member, column) -> filledColumns.merge(member, column, Math::min));
    snapshot = null;
  }

  /** Returns why a column of the table lacks values that stored rows had in the topic, or null. */
  public @Nullable String findUnfilledColumn() {
    for (Map.Entry<String, Integer> filled : filledColumns.entrySet()) {
      int column = findColumn(filled.getKey());
      if (column >= 0 && column != filled.getValue() && !allowsMissingValues) {
        return "column \""
            + table.columns().get(column).name()
            + "\" would be NULL in rows for which the topic had a value before the table had that column; create the table again, which reads the topic again, or set allow_missing_values = true";
      }
    }
    return null;
  }

  /** Fails if a row with the members of {@code columns} lacks one that an earlier schema had. */
  public void recordColumns(String recordName, BitSet columns, SchemaVersion version) {
    BitSet seen = seenColumns.getOrDefault(recordName, new BitSet());
    if (seen.equals(columns)) {
      return;
    }
    for (Appearance appearance : appearances) {
      if (!allowsMissingValues
          && appearance.recordName().equals(recordName)
          && version.follows(appearance.version())) {
        for (int column : appearance.columns()) {
          if (!columns.get(column) && seen.get(column)) {
            throw RowSplitter.createFormatError(
                "the record has no field for column \""
                    + table.columns().get(column).name()
                    + "\", which an earlier schema had, so the source has renamed or dropped it; drop the column, or set allow_missing_values = true to make it NULL");
          }
        }
      }
    }
    List<Integer> added = columns.stream().filter(column -> !seen.get(column)).boxed().toList();
    if (!added.isEmpty()) {
      addAppearance(new Appearance(recordName, added, version));
    }
  }

  /** {@code row} and {@code source} are the members "after" and "source" of an event. */
  void recordDebeziumRow(JsonNode row, JsonNode source) {
    BitSet columns = new BitSet();
    pendingColumns.clear();
    for (Map.Entry<String, JsonNode> member : row.properties()) {
      int column = findColumn(member.getKey());
      if (column >= 0) {
        columns.set(column);
      }
      if (!member.getValue().isNull() && !filledColumns.containsKey(member.getKey())) {
        if (filledColumns.size() + pendingColumns.size() >= MAX_MEMBER_COUNT
            || member.getKey().length() > MAX_NAME_LENGTH) {
          throw new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the topic's rows have more than "
                  + MAX_MEMBER_COUNT
                  + " different members, or one with a name of more than "
                  + MAX_NAME_LENGTH
                  + " characters");
        }
        pendingColumns.put(member.getKey(), column);
      }
    }
    // The lock of ALTER TABLE separates the log positions of its table's earlier and later changes.
    recordColumns(
        "",
        columns,
        new SchemaVersion(source.path("lsn").asLong(-1), source.path("ts_ms").asLong()));
  }

  /** Follows the decoding of a valid row. */
  void acceptRow() {
    if (!pendingColumns.isEmpty()) {
      filledColumns.putAll(pendingColumns);
      pendingColumns.clear();
      snapshot = null;
    }
  }

  private void addAppearance(Appearance appearance) {
    appearances.add(appearance);
    BitSet seen = seenColumns.computeIfAbsent(appearance.recordName(), _ -> new BitSet());
    appearance.columns().stream()
        .filter(
            column -> column < table.columns().size() && !table.columns().get(column).isDropped())
        .forEach(seen::set);
    snapshot = null;
  }
}
