package io.termflow.frontend.write;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.statement.RequestDigest;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WriteDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a query or pipeline under one write id. Each commit to a table stores a record: the
 * id, and the digest of all writes so far, up to which the table's statements are applied. A retry
 * reads a table's records, and skips its statements until it has reached their digests, so it need
 * not commit at the same statements as its original.
 */
public final class WriteIdScope {
  /** A statement that an earlier attempt has applied. */
  public record Repeat(long rowCount, WriteResult position) {}

  private static final class TableState {
    final Relation.Table table;

    /** The stored records whose digests the batch has not reached, in order. */
    final List<ProducerPosition> records = new ArrayList<>();

    int nextPart;
    boolean isLoaded;

    /** Whether the records cover only this table's statements, and no more can follow. */
    boolean isLegacy;

    /** The number, digest and position of the statements that repeat the first record so far. */
    int statementCount;

    long legacyDigest;
    @Nullable WriteResult position;

    TableState(Relation.Table table) {
      this.table = table;
    }

    TableState copyState() {
      var copy = new TableState(table);
      copy.records.addAll(records);
      copy.nextPart = nextPart;
      copy.isLegacy = isLegacy;
      copy.statementCount = statementCount;
      copy.legacyDigest = legacyDigest;
      copy.position = position;
      return copy;
    }
  }

  /** A legacy record of any commit but a batch's first has this after the client's producer. */
  private static final String LEGACY_SUFFIX = " (after ";

  private static final Pattern LEGACY_TABLE_ID =
      Pattern.compile("(?<= \\(after table )\\d{1,18}(?=, part \\d+\\)$)");

  private static final int MAX_STORED_PRODUCER_LENGTH = 256;

  private final ClusterGateway cluster;
  private final WriteId id;

  /** By the cluster's id of the table. */
  private final Map<Long, TableState> states = new LinkedHashMap<>();

  /** The provisional ids of the written tables that the batch creates. */
  private final Set<Long> stagedTableIds = new HashSet<>();

  /** Those of the records that the batch has reached or stored. */
  private final Set<WriteDigest> reachedDigests = new HashSet<>();

  private long digest;
  private long typeValue;
  private long inputValue;
  private boolean isEmpty = true;
  private boolean hasOtherInput;
  private boolean hasOriginal;

  /** Names a table whose record ends the original. */
  private @Nullable String finalTableName;

  public WriteIdScope(ClusterGateway cluster, WriteId id) {
    this.cluster = cluster;
    this.id = id;
  }

  /** The copy reads the records again, because a concurrent attempt can have added some. */
  public WriteIdScope copyScope() {
    var copy = new WriteIdScope(cluster, id);
    states.forEach((tableId, state) -> copy.states.put(tableId, state.copyState()));
    copy.stagedTableIds.addAll(stagedTableIds);
    copy.reachedDigests.addAll(reachedDigests);
    copy.digest = digest;
    copy.typeValue = typeValue;
    copy.inputValue = inputValue;
    copy.hasOtherInput = hasOtherInput;
    copy.isEmpty = isEmpty;
    copy.hasOriginal = hasOriginal;
    copy.finalTableName = finalTableName;
    return copy;
  }

  public WriteId getId() {
    return id;
  }

  long getDigest() {
    return digest;
  }

  /** Returns the digest of the statements so far; see {@link WriteDigest#create}. */
  WriteDigest createDigest(long definitionDigest, boolean isFinal) {
    return WriteDigest.create(digest, definitionDigest, isFinal).withContext(typeValue, inputValue);
  }

  /** Returns whether a table can have changed since a repeated statement's original has read it. */
  public boolean hasOtherInput() {
    return hasOtherInput;
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  /** Returns whether another attempt has stored a record with this id. */
  public boolean hasOriginal() {
    return hasOriginal;
  }

  /** Returns the mutable set {@link #stagedTableIds}. */
  public Set<Long> getStagedTableIds() {
    return stagedTableIds;
  }

  /** Returns the cluster's ids of the tables that have a record. */
  public List<Long> listRecordedTableIds() {
    return states.values().stream()
        .filter(state -> state.nextPart > 0)
        .map(state -> state.table.id())
        .toList();
  }

  /** Returns the names by which the batch has written the tables that have a record. */
  public List<String> listRecordedTableNames() {
    return states.values().stream()
        .filter(state -> state.nextPart > 0)
        .map(state -> state.table.name())
        .toList();
  }

  public boolean hasPublished(long definitionDigest) {
    return reachedDigests.stream().anyMatch(reached -> reached.hasPublished(definitionDigest));
  }

  /** Reads the records of a table of the cluster. Throws if it has a later sequence. */
  public void loadRecords(Relation.Table table) {
    TableState state = states.computeIfAbsent(table.id(), _ -> new TableState(table));
    if (state.isLoaded || !state.records.isEmpty()) {
      return;
    }
    Map<String, ProducerPosition> positions = new LinkedHashMap<>();
    for (ProducerPosition position :
        cluster.getPositions(List.of(table), new Cancellation()).producers()) {
      if (position.producer().equals(id.producer()) && position.sequence() > id.sequence()) {
        throw id.createOlderError(position.sequence(), table.name());
      }
      if (position.sequence() == id.sequence()) {
        positions.put(position.producer(), position);
      }
    }
    boolean isFirstLoad = state.nextPart == 0 && !state.isLegacy;
    while (positions.get(id.getPart(state.nextPart).producer()) instanceof ProducerPosition part) {
      state.records.add(part);
      state.nextPart++;
    }
    if (isFirstLoad && state.records.stream().limit(1).allMatch(WriteIdScope::isLegacy)) {
      state.records.addAll(
          state.records.isEmpty() ? 0 : 1,
          positions.values().stream()
              .filter(position -> position.producer().startsWith(id.producer() + LEGACY_SUFFIX))
              .filter(WriteIdScope::isLegacy)
              .sorted(
                  Comparator.comparing((ProducerPosition position) -> position.producer().length())
                      .thenComparing(ProducerPosition::producer))
              .toList());
      state.isLegacy = !state.records.isEmpty();
    }
    state.isLoaded = true;
    hasOriginal |= !state.records.isEmpty();
    matchRecords(state);
  }

  private static boolean isLegacy(ProducerPosition record) {
    return !(record.digest() instanceof WriteDigest stored) || stored.isLegacy();
  }

  /**
   * Precedes {@link #addStatement}. Returns null unless the records of {@code table}, which is one
   * of the cluster, cover the statement.
   */
  public @Nullable Repeat tryRepeatStatement(Relation.Table table, long requestDigest) {
    loadRecords(table);
    TableState state = requireNonNull(states.get(table.id()));
    if (state.records.isEmpty()) {
      if (state.isLegacy) {
        throw createMismatchError(state);
      }
      return null;
    }
    ProducerPosition record = state.records.getFirst();
    if (state.position == null) {
      // A repeat changes nothing, and reports the original's position.
      state.position =
          cluster.write(
              table,
              new RecordWriteId(0, List.of()),
              new WriteId(record.producer(), record.sequence()));
    }
    state.legacyDigest =
        state.statementCount == 0
            ? requestDigest
            : RequestDigest.combineValues(state.legacyDigest, requestDigest);
    return new Repeat(record.getOutcome(state.statementCount++).rowCount(), state.position);
  }

  /** Follows each write statement, also a repeated one. */
  public void addStatement(WriteRequest request) {
    if (finalTableName != null) {
      throw id.createReuseError(finalTableName);
    }
    digest = isEmpty ? request.value() : RequestDigest.combineValues(digest, request.value());
    typeValue += request.typeValue();
    inputValue += request.inputValue();
    isEmpty = false;
    if (hasOriginal) {
      states.values().forEach(this::matchRecords);
    }
  }

  private void matchRecords(TableState state) {
    int reachedCount = 0;
    for (int index = 0; index < state.records.size() && !isEmpty; index++) {
      ProducerPosition record = state.records.get(index);
      WriteDigest stored = record.digest();
      if (isLegacy(record)) {
        if (index == 0
            && state.statementCount > 0
            && (stored == null || stored.value() == state.legacyDigest)) {
          reachedCount = 1;
          hasOtherInput = true;
        }
      } else if (createDigest(0, false).isRepeatOf(requireNonNull(stored))) {
        hasOtherInput |= stored.inputValue() == 0 || stored.inputValue() != inputValue;
        reachedCount = index + 1;
        reachedDigests.add(stored);
        finalTableName = stored.isFinal() ? state.table.name() : finalTableName;
      }
    }
    if (reachedCount > 0) {
      state.records.subList(0, reachedCount).clear();
      state.statementCount = 0;
      state.position = null;
    }
  }

  /** Throws unless the statements so far are those that every loaded record covers. */
  public void checkRecordsAreReached() {
    for (TableState state : states.values()) {
      if (!state.records.isEmpty()) {
        throw createMismatchError(state);
      }
    }
  }

  /** Like {@link #checkRecordsAreReached}, but allows records that cover only later statements. */
  public void checkNoRecordIsDivided() {
    for (TableState state : states.values()) {
      if (state.statementCount > 0) {
        throw createMismatchError(state);
      }
    }
  }

  /** A legacy record can differ from an identical retry, which must not get a new sequence. */
  private TermflowException createMismatchError(TableState state) {
    return state.isLegacy
        ? new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "an earlier release stored write_id \""
                + id.formatValue()
                + "\" in table \""
                + state.table.name()
                + "\" with a digest that this query or pipeline does not match; if this is a retry, check which of its statements took effect, and send only the others with a higher sequence")
        : id.createReuseError(state.table.name());
  }

  /** Returns the id of the next record of the table with the cluster's id {@code tableId}. */
  WriteId getNextId(long tableId) {
    TableState state = states.get(tableId);
    return id.getPart(state == null ? 0 : state.nextPart);
  }

  /**
   * Precedes a commit to {@code table}. A frontend of feature version 1 would skip the first commit
   * of a retry, and look up the later ones under derived producers. This makes it refuse them.
   */
  void blockLegacyRetry(Relation.Table table) {
    if (FeatureVersion.isActive(2) || listRecordedTableIds().isEmpty()) {
      return;
    }
    Relation.Table first = requireNonNull(states.get(listRecordedTableIds().getFirst())).table;
    for (String origin : List.of("table " + first.id() + ",", "new table " + first.name() + ";")) {
      String producer = id.producer() + LEGACY_SUFFIX + origin + " part 0)";
      if (producer.length() <= MAX_STORED_PRODUCER_LENGTH) {
        cluster.write(
            table,
            new RecordWriteId(0, List.of()),
            new WriteId(producer, id.sequence()).withDigest(WriteDigest.fromStatement(0)));
      }
    }
  }

  /** Follows the commit of a record. {@code isVisible} is false if its table can still vanish. */
  void countRecord(Relation.Table table, WriteDigest stored, boolean isVisible) {
    TableState state = states.computeIfAbsent(table.id(), _ -> new TableState(table));
    state.nextPart++;
    state.isLoaded = false;
    if (isVisible) {
      reachedDigests.add(stored);
    }
  }

  /** Stores a record without rows, which says that the definitions are published. */
  public void recordDefinitions(Relation.Table table, long definitionDigest, boolean isFinal) {
    WriteDigest stored = createDigest(definitionDigest, isFinal);
    cluster.write(table, new RecordWriteId(0, List.of()), getNextId(table.id()).withDigest(stored));
    countRecord(table, stored, /* isVisible= */ false);
  }

  /**
   * Returns the name that the {@code producer} of a legacy record has once a restore has given the
   * tables new ids, or null if it names a dropped table, whose new id is 0.
   */
  public static @Nullable String translateProducer(String producer, LongUnaryOperator newTableIds) {
    Matcher matcher = LEGACY_TABLE_ID.matcher(producer);
    if (!matcher.find()) {
      return producer;
    }
    long newId = newTableIds.applyAsLong(Long.parseLong(matcher.group()));
    return newId == 0 ? null : matcher.replaceFirst(String.valueOf(newId));
  }
}
