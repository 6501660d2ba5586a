package io.termflow.formats;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.type.TypeKind;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the members of a topic's rows, in the formats whose rows list every field of their
 * source: Avro and Debezium. A column would otherwise become NULL without an error when the source
 * renames its field, or when the table adds it after the source has filled it.
 */
public final class MemberHistory {
  private static final int MAX_MEMBER_COUNT = 4096;
  private static final int MAX_NAME_LENGTH = 256;
  private static final String DEFAULT_CAUSE =
      "the source has added it with a default, which changes rows without an event; drop the column";

  /** In place of a column, for a member that has only been null. */
  private static final int NO_VALUE = Integer.MAX_VALUE;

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
   * What a position stores. All but {@code appearances} is about the members of Debezium's rows.
   *
   * @param filledColumns for each member, the column that its first value filled: -1 for none, or
   *     {@link #NO_VALUE}
   * @param retiredMembers those that the latest row with a new member lacks
   * @param defaultMembers those that have a value also in the source's rows from before their
   *     addition
   * @param families for each member whose schema was known, the {@link TypeFamily} of its first
   *     type
   */
  public record Snapshot(
      List<Appearance> appearances,
      Map<String, Integer> filledColumns,
      List<String> retiredMembers,
      List<String> defaultMembers,
      Map<String, TypeFamily> families,
      @Added @Since(value = 2, isOptional = true) FieldHistory.@Nullable Snapshot fields) {
    public static final Snapshot EMPTY =
        new Snapshot(List.of(), Map.of(), List.of(), List.of(), Map.of(), null);
  }

  private final Relation.Table table;
  private final boolean allowsMissingValues;
  private final Map<String, String> fieldAliases;
  private final Map<String, Integer> columnsByName = new HashMap<>();

  /** Caches {@link #findColumn}, which is slow for a member without a column. */
  private final Map<String, Integer> columnsByMember = new HashMap<>();

  private final Set<Appearance> appearances = new LinkedHashSet<>();
  private final Map<String, BitSet> seenColumns = new HashMap<>();
  private final Map<String, Integer> filledColumns = new TreeMap<>();
  private final Set<String> defaultMembers = new TreeSet<>();
  private final Map<String, TypeFamily> families = new TreeMap<>();
  private final FieldHistory fields;
  private Set<String> retiredMembers = Set.of();

  /** The latest schema of a row that has passed {@link #recordTypes}. */
  private @Nullable JsonNode checkedSchema;

  /** By member, the defaults of the nullable columns in {@link #checkedSchema}. */
  private final Map<String, JsonNode> nullableDefaults = new HashMap<>();

  private Set<String> avroDefaultMembers = Set.of();
  private JsonNode avroSchema = MissingNode.getInstance();

  /** Records the new members of the latest row. They do not count if the table stops there. */
  private @Nullable Runnable pendingUpdate;

  private @Nullable Snapshot snapshot = Snapshot.EMPTY;

  public MemberHistory(Relation.Table table) {
    this.table = table;
    fieldAliases = table.kafka() == null ? Map.of() : table.kafka().parseFieldAliases();
    allowsMissingValues =
        table.kafka() != null && table.kafka().isEnabled(KafkaSource.ALLOW_MISSING_VALUES);
    fields = new FieldHistory(table, allowsMissingValues);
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
    int column = JsonRecordSplitter.findColumn(columnsByName, resolveAlias(member));
    if (columnsByMember.size() < MAX_MEMBER_COUNT && member.length() <= MAX_NAME_LENGTH) {
      columnsByMember.put(member, column);
    }
    return column;
  }

  /**
   * Returns the column that the setting field_aliases assigns to {@code member}, or else {@code
   * member}.
   */
  public String resolveAlias(String member) {
    return fieldAliases.getOrDefault(member, member);
  }

  /**
   * Precedes Debezium rows in Avro.
   *
   * @param schema that of the row, in the format of Kafka Connect's JSON converter
   * @param membersWithDefault those that have a default, or cannot be null
   */
  public void setAvroSchema(JsonNode schema, Set<String> membersWithDefault) {
    avroSchema = schema;
    avroDefaultMembers = membersWithDefault;
  }

  public FieldHistory getFields() {
    return fields;
  }

  public Snapshot getSnapshot() {
    if (snapshot == null || !Objects.equals(snapshot.fields(), fields.getSnapshot())) {
      snapshot =
          new Snapshot(
              List.copyOf(appearances),
              new LinkedHashMap<>(filledColumns),
              retiredMembers.stream().sorted().toList(),
              List.copyOf(defaultMembers),
              new LinkedHashMap<>(families),
              fields.getSnapshot());
    }
    return snapshot;
  }

  public void addSnapshot(Snapshot stored) {
    stored.appearances().forEach(this::addAppearance);
    defaultMembers.addAll(stored.defaultMembers());
    stored.families().forEach(families::putIfAbsent);
    if (stored.fields() != null) {
      fields.addSnapshot(stored.fields());
    }
    if (stored.filledColumns().size() > filledColumns.size()) {
      retiredMembers = Set.copyOf(stored.retiredMembers());
    }
    // The lower column is the earlier one.
    stored
        .filledColumns()
        .forEach((member, column) -> filledColumns.merge(member, column, Math::min));
    snapshot = null;
  }

  /** Returns whether it has seen a Debezium row. */
  public boolean hasMembers() {
    return !filledColumns.isEmpty();
  }

  /** Follows a sample of the rows. The others can have had values where the sample has NULL. */
  public void assumeValues() {
    filledColumns.replaceAll((member, column) -> column == NO_VALUE ? findColumn(member) : column);
    snapshot = null;
  }

  /**
   * Returns why a column is NULL in all Debezium rows of the topic, or null. A column from ADD
   * COLUMN is exempt, because it must precede the source's, unless Debezium never sends its type.
   */
  public @Nullable String findAbsentColumn() {
    if (allowsMissingValues || !hasMembers()) {
      return null;
    }
    BitSet seen = seenColumns.getOrDefault("", new BitSet());
    for (int position : table.listVisiblePositions()) {
      Relation.ColumnDefinition column = table.columns().get(position);
      boolean isIntervalArray =
          column.type().kind().isArray()
              && column.type().getElementType().kind() == TypeKind.INTERVAL;
      if ((column.missingValue() == null || isIntervalArray) && !seen.get(position)) {
        return "no event has a field for column \""
            + column.name()
            + "\", which is misspelled, generated, or excluded by the connector for its name or type; drop the column, or set allow_missing_values = true to accept NULL";
      }
    }
    return null;
  }

  /**
   * Fails if a column's {@code member} has had a type of another family. The source has then
   * converted its values, or dropped and added it, and neither has an event. This is all that a
   * position of feature version 1 can check.
   */
  private void recordFamily(String member, TypeFamily family) {
    int column = findColumn(member);
    if (column < 0 || families.size() >= MAX_MEMBER_COUNT) {
      return;
    }
    TypeFamily first = families.putIfAbsent(member, family);
    if (first == null) {
      snapshot = null;
    } else if (!allowsMissingValues
        && !fields.hasType(column)
        && !first.canBecome(family, table.columns().get(column).type())) {
      throw RowSplitter.createFormatError(
          "the source has changed the type of column \""
              + table.columns().get(column).name()
              + "\", or has dropped and added it, which changes rows without an event; set allow_missing_values = true and take a new snapshot");
    }
  }

  /** Returns why a column of the table lacks values that stored rows had in the topic, or null. */
  public @Nullable String findUnfilledColumn() {
    for (Map.Entry<String, Integer> filled : filledColumns.entrySet()) {
      int column = findColumn(filled.getKey());
      if (column >= 0
          && column != filled.getValue()
          && filled.getValue() != NO_VALUE
          && !allowsMissingValues) {
        return "column \""
            + table.columns().get(column).name()
            + "\" would be NULL in rows for which the source had a value before the table had that column; create the table again, which reads the topic again, or set allow_missing_values = true";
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
                    + "\", which an earlier schema had, so the source has renamed or dropped it; name its new field with field_aliases = 'COLUMN = FIELD', drop the column, or set allow_missing_values = true to make it NULL");
          }
        }
      }
    }
    List<Integer> added = columns.stream().filter(column -> !seen.get(column)).boxed().toList();
    if (!added.isEmpty()) {
      addAppearance(new Appearance(recordName, added, version));
    }
  }

  private void recordTypes(JsonNode schema, JsonNode event) {
    checkedSchema = null;
    nullableDefaults.clear();
    for (JsonNode field : schema.path("fields")) {
      String member = field.path("field").asText();
      int column = findColumn(member);
      if (column < 0) {
        continue;
      }
      recordFamily(
          member, TypeFamily.fromSchema(field.path("type").asText(), field.path("name").asText()));
      fields.recordType(
          column, FieldType.fromSchema(field), DebeziumPositions.parsePosition(event));
      if (field.hasNonNull("default")
          && field.path("optional").asBoolean()
          && !table.columns().get(column).isNotNull()) {
        nullableDefaults.put(member, field.path("default"));
      }
    }
    checkedSchema = schema;
  }

  /**
   * {@code event} has a new row. {@code schema} is that of the row, and is missing unless the
   * record is JSON with its schema.
   */
  void recordDebeziumRow(JsonNode event, JsonNode schema) {
    JsonNode row = event.path("after");
    JsonNode source = event.path("source");
    pendingUpdate = null;
    JsonNode typeSchema = schema.isMissingNode() ? avroSchema : schema;
    if (!typeSchema.equals(checkedSchema)) {
      recordTypes(typeSchema, event);
    }
    List<Integer> defaultedColumns = new ArrayList<>();
    nullableDefaults.forEach(
        (member, value) -> {
          if (value.equals(row.path(member))) {
            defaultedColumns.add(findColumn(member));
          }
        });
    fields.checkDefaults(defaultedColumns, source);
    BitSet columns = new BitSet();
    Map<String, Integer> newColumns = new HashMap<>();
    for (Map.Entry<String, JsonNode> member : row.properties()) {
      int column = findColumn(member.getKey());
      if (column >= 0) {
        columns.set(column);
        if (typeSchema.isMissingNode()) {
          fields.recordValue(column, member.getValue());
        }
      }
      Integer filled = filledColumns.get(member.getKey());
      boolean isNull = member.getValue().isNull();
      if (filled == null || (filled == NO_VALUE && !isNull)) {
        newColumns.put(member.getKey(), isNull ? NO_VALUE : column);
      }
    }
    if (!newColumns.isEmpty()) {
      addMembers(row, schema, columns, newColumns);
    }
    // The lock of ALTER TABLE separates the log positions of its table's earlier and later changes.
    var version = new SchemaVersion(source.path("lsn").asLong(-1), source.path("ts_ms").asLong());
    recordColumns("", columns, version);
    if (!columns.equals(seenColumns.get(""))) {
      // Another partition can deliver the rows from before a member's addition later.
      for (String member : defaultMembers) {
        checkColumn(member, columns, DEFAULT_CAUSE);
      }
    }
  }

  /** Fails if the row changes the members in a way that gives values to rows without an event. */
  private void addMembers(
      JsonNode row, JsonNode schema, BitSet columns, Map<String, Integer> newColumns) {
    List<String> added =
        newColumns.keySet().stream()
            .filter(member -> !filledColumns.containsKey(member))
            .sorted()
            .toList();
    if (filledColumns.size() + added.size() > MAX_MEMBER_COUNT
        || added.stream().anyMatch(member -> member.length() > MAX_NAME_LENGTH)) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the topic's rows have more than "
              + MAX_MEMBER_COUNT
              + " different members, or one with a name of more than "
              + MAX_NAME_LENGTH
              + " characters");
    }
    Set<String> absent =
        filledColumns.keySet().stream()
            .filter(member -> !row.has(member))
            .collect(Collectors.toSet());
    List<String> removed =
        added.isEmpty()
            ? List.of()
            : absent.stream()
                .filter(
                    member ->
                        !retiredMembers.contains(member)
                            && !Objects.equals(filledColumns.get(member), NO_VALUE))
                .sorted()
                .toList();
    List<String> withDefault = added.stream().filter(member -> hasDefault(member, schema)).toList();
    String renameCause =
        "the source has replaced the fields "
            + removed
            + " by "
            + added
            + ", which can be a rename; assign both fields to the column with field_aliases = 'COLUMN = FIELD'";
    removed.forEach(member -> checkColumn(member, columns, renameCause));
    for (String member :
        filledColumns.isEmpty() ? List.<String>of() : removed.isEmpty() ? withDefault : added) {
      checkColumn(
          member,
          seenColumns.getOrDefault("", new BitSet()),
          removed.isEmpty() ? DEFAULT_CAUSE : renameCause);
      // A later ADD COLUMN would lack the values of the earlier rows too.
      newColumns.put(member, findColumn(member));
    }
    pendingUpdate =
        () -> {
          filledColumns.putAll(newColumns);
          defaultMembers.addAll(withDefault);
          retiredMembers = added.isEmpty() ? retiredMembers : absent;
          snapshot = null;
        };
  }

  private boolean hasDefault(String member, JsonNode schema) {
    for (JsonNode field : schema.path("fields")) {
      if (field.path("field").asText().equals(member)) {
        return field.hasNonNull("default") || !field.path("optional").asBoolean(true);
      }
    }
    return avroDefaultMembers.contains(member);
  }

  /** Fails if {@code member} fills a column that rows with {@code columns} lack. */
  private void checkColumn(String member, BitSet columns, String cause) {
    int column = findColumn(member);
    if (column >= 0 && !columns.get(column) && !allowsMissingValues) {
      throw RowSplitter.createFormatError(
          "column \""
              + table.columns().get(column).name()
              + "\" would be NULL in rows that can have a value in the source, because "
              + cause
              + ", or set allow_missing_values = true and take a new snapshot");
    }
  }

  /** Follows the decoding of a valid row. */
  void acceptRow() {
    if (pendingUpdate != null) {
      pendingUpdate.run();
      pendingUpdate = null;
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
