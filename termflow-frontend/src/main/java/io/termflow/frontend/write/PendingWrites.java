package io.termflow.frontend.write;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.statement.RequestDigest;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.StepReport;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WriteDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The writes of a transaction to one table, which commit as one mutation. */
public final class PendingWrites {
  /** What a savepoint restores. */
  public record Position(
      int statementCount, long rowCount, long byteCount, long digest, long typeValue) {}

  private record DryRun(KeySteps.Selection selection, List<List<Value>> returned) {}

  public static final Position START = new Position(0, 0, 0, 0, 0);

  /** A dry run can repeat all earlier steps, so this allows 1,000 statements that each need one. */
  private static final int MAX_DRY_RUN_STEP_COUNT = 500_500;

  private static final long MAX_STEP_BYTES = 16 << 20;

  /** How much larger expressions are in memory than encoded. */
  private static final int STEP_MEMORY_FACTOR = 8;

  private static final int INSERT_STEP_BYTES = 96;

  /** The log client sends the expressions of consecutive equal upserts once. */
  private static final int REPEATED_UPSERT_BYTES = 8;

  private final Services services;
  private final TableResolver tables;
  private final WriteFences fences;
  private final Cancellation cancellation;
  private final MemoryPool.Reservation memory;
  private final RowBuffer rows = new RowBuffer();
  private final DeferredOutcomes outcomes = new DeferredOutcomes(this);
  private Relation.@Nullable Table table;
  private String boundName = "";
  private long boundRenameCount;
  private @Nullable WriteId writeId;

  /** Null in a block, and without {@link #writeId}. */
  private @Nullable WriteIdScope scope;

  /** The digest of {@link #scope} after each statement, if the table has a primary key. */
  private final List<Long> scopeDigests = new ArrayList<>();

  /** One for each statement; null unless the table has a primary key. */
  private @Nullable KeySteps steps;

  /** An implicit transaction records the outcome of every statement with its write id. */
  private boolean isImplicit;

  /** Whether a result or another change depends on these writes, so they must be no repeat. */
  private boolean isExclusive;

  private boolean isTableCreatedBySession;

  /** The {@link RequestDigest} of all statements of a block. */
  private long digest;

  private long typeValue;

  /** The digest to store, if it covers more than the statements of a block on this table. */
  private @Nullable WriteDigest commitDigest;

  private int statementCount;
  private int committedCount;
  private long byteCount;
  private long stepBytes;
  private long dryRunStepCount;

  public PendingWrites(
      Services services,
      TableResolver tables,
      WriteFences fences,
      MemoryPool.Reservation memory,
      Cancellation cancellation,
      boolean isImplicit) {
    this.tables = tables;
    this.fences = fences;
    this.cancellation = cancellation;
    this.services = services;
    this.memory = memory;
    this.isImplicit = isImplicit;
  }

  public Relation.@Nullable Table getTable() {
    return table;
  }

  public @Nullable WriteId getWriteId() {
    return writeId;
  }

  public @Nullable WriteIdScope getScope() {
    return scope;
  }

  /** Returns the id to commit with, which identifies the statements so far. */
  public @Nullable WriteId getWriteIdWithDigest() {
    WriteId id = findStoredId();
    return id == null
        ? null
        : id.withDigest(commitDigest != null ? commitDigest : getBlockDigest(0));
  }

  private @Nullable WriteId findStoredId() {
    return scope == null
        ? writeId
        : scope.getNextId(tables.getStoredTable(requireNonNull(table)).id());
  }

  /** {@code otherDigest} covers the block's other statements, or is 0. */
  public WriteDigest getBlockDigest(long otherDigest) {
    long value = otherDigest == 0 ? digest : RequestDigest.combineValues(digest, otherDigest);
    // A block stores its outcomes in another layout, so it never repeats several implicit
    // statements.
    return WriteDigest.fromStatement(statementCount == 1 ? value : ~value)
        .withContext(typeValue, 0);
  }

  /** Follows the addition of each statement, if the transaction has a write id. */
  public void recordRequest(WriteRequest request, boolean isCreatedBySession) {
    isTableCreatedBySession = isCreatedBySession;
    digest =
        statementCount == 1
            ? request.value()
            : RequestDigest.combineValues(digest, request.value());
    typeValue += request.typeValue();
    if (scope != null) {
      scope.addStatement(request);
      if (steps != null) {
        scopeDigests.add(scope.getDigest());
      }
    }
  }

  /** Precedes the commit of a block that creates tables. */
  public void setCommitDigest(WriteDigest blockDigest) {
    commitDigest = blockDigest;
  }

  /** Precedes the commit outside a block; see {@link WriteDigest#create}. */
  public void setProgress(long definitionDigest, boolean isFinal) {
    if (scope != null) {
      commitDigest = scope.createDigest(definitionDigest, isFinal);
    }
  }

  public int getStatementCount() {
    return statementCount;
  }

  public void convertToBlock() {
    isImplicit = false;
  }

  /** Makes the commit fail with a write conflict if a concurrent attempt has stored the writes. */
  public void markExclusive() {
    isExclusive = true;
  }

  public void beginInScope(Relation.Table target, WriteIdScope statementScope) {
    if (table == null) {
      scope = statementScope;
    }
    beginStatement(target, statementScope.getId());
  }

  /** Starts a write statement. The first one's id covers the transaction. */
  public void beginStatement(Relation.Table target, @Nullable WriteId statementWriteId) {
    if (table == null) {
      table = target;
      boundName = tables.getCommittedName(target);
      boundRenameCount = target.renameCount();
      writeId = statementWriteId;
      steps = target.primaryKey().isEmpty() ? null : new KeySteps(target, rows, memory);
    }
    updateDefinition(target);
  }

  /** Follows a published change of the transaction itself, which can have renamed the table. */
  public void followRename(String oldName) {
    if (oldName.equals(boundName)) {
      bindName(tables.getCommittedName(requireNonNull(table)));
    }
  }

  /** Follows the publication of the transaction's definitions, which {@code catalog} contains. */
  public void followPublication(CatalogVersion catalog) {
    bindName(requireNonNull(table).name());
    updateDefinition(catalog);
  }

  private void bindName(String name) {
    boundRenameCount += name.equals(boundName) ? 0 : 1;
    boundName = name;
  }

  /** The statements are invalid after a rename or a fence that they have not seen. */
  private Relation.Table applyRenameCount(Relation.Table stored) {
    return stored.withSchema(
        stored.name(), stored.columns(), fences.getWriteCount(stored.id(), boundRenameCount));
  }

  /**
   * Continues with a newer definition of the table. Columns keep their positions and types, so the
   * earlier statements count as preceding the schema change.
   */
  public void updateDefinition(Relation.Table definition) {
    if (definition.columns().size() > requireNonNull(table).columns().size()) {
      rows.addMissingColumns(definition.listMissingValues());
    }
    table = definition;
  }

  public void updateDefinition(CatalogVersion catalog) {
    if (table != null && catalog.findRelation(table.id()) instanceof Relation.Table current) {
      updateDefinition(current);
    }
  }

  /**
   * Adds a statement without RETURNING, or a plain insert. Returns the supplier of its row count
   * and error, or null if it affects all of {@code input} and has no error before the commit.
   *
   * @param isInputConstant whether a repeat of the statement has the same number of input rows
   */
  public @Nullable LongSupplier addStatement(
      Mutation withoutRows, List<Batch> input, boolean isInputConstant) {
    ConflictAction conflict = withoutRows instanceof InsertRows insert ? insert.onConflict() : null;
    boolean isPlainInsert = withoutRows instanceof InsertRows && conflict == null;
    boolean affectsAllRows =
        isPlainInsert
            || (conflict != null && conflict.filter() == null && !conflict.newValues().isEmpty());
    long inputRowCount = addStep(withoutRows, input, affectsAllRows);
    boolean isCheckedLocally =
        steps != null && steps.hasOnlyPlainInserts() && !tables.isStored(requireNonNull(table));
    if (isCheckedLocally) {
      requireNonNull(steps).checkKeysAreNew(statementCount - 1);
    }
    // An unconditional upsert affects each of its rows, so a block's batch of them needs no dry
    // run.
    boolean needsDryRun =
        steps != null && !isCheckedLocally && (isImplicit || isPlainInsert || !affectsAllRows);
    boolean isCountConstant = affectsAllRows && isInputConstant;
    boolean isRecorded = writeId != null && (isImplicit || !isCountConstant);
    return needsDryRun || isRecorded
        ? outcomes.addStatement(
            statementCount - 1,
            affectsAllRows ? inputRowCount : DeferredOutcomes.UNKNOWN_COUNT,
            isCountConstant,
            needsDryRun,
            isRecorded)
        : null;
  }

  /**
   * Adds an UPDATE, DELETE or upsert, and returns {@code columns} of its rows. The commit requires
   * the same values.
   */
  public ReturnedRows addReturningStatement(
      Mutation withoutRows, List<Batch> input, List<Integer> columns) {

    checkOutcomes();
    Position start = getPosition();
    long inputRowCount = addStep(new ReturnRows(withoutRows, columns, null), input, false);
    ReturnedRows returned;
    try {
      returned =
          new ReturnedRows(
              executeDryRun(statementCount - 1, statementCount, StepReport.NONE, true).returned());
    } catch (TermflowException failure) {
      if (!(failure instanceof TransactionLimitException) && !exceedsLogMemory(failure)) {
        throw failure;
      }
      restorePosition(start);
      throw new TransactionLimitException(failure);
    }
    MutationStep request =
        new MutationStep(
            new ReturnRows(withoutRows, columns, returned.computeDigest()),
            inputRowCount,
            returned.rows().size());
    requireNonNull(steps).setStep(statementCount - 1, new WriteStep(request, start.rowCount()));
    return returned;
  }

  /** Throws the error of the first statement that fails. */
  public void checkOutcomes() {
    outcomes.checkOutcomes();
  }

  /**
   * Determines the outcomes. Throws only if that exceeds a limit, or the write id cannot be looked
   * up.
   */
  public void resolveOutcomes() {
    outcomes.resolveOutcomes();
  }

  /** Throws the error that a commit would report now, without determining any outcome. */
  public void checkCommit() {
    WriteCommitter.checkName(
        services.catalogCache().getCached(), applyRenameCount(requireNonNull(table)), boundName);
    checkRenamedTables();
    if (steps != null) {
      try {
        executeDryRun(0, statementCount, StepReport.NONE, false);
      } catch (TermflowException failure) {
        if (!exceedsLogMemory(failure) && findOriginal() == null) {
          throw failure;
        }
      }
    }
  }

  public WriteResult commitWrites(String timeZone) {
    boolean isVisible = !ProvisionalIds.isProvisional(requireNonNull(table));
    boolean hasNonce = scope != null && isVisible && isExclusive;
    boolean isSingle = isImplicit && statementCount == 1 && !hasNonce;
    checkRenamedTables();
    if (steps == null && !isSingle) {
      checkOutcomes();
    }
    boolean reportsCounts =
        steps != null
            && isImplicit
            && !isSingle
            && (writeId != null || outcomes.hasUnknownCounts());
    List<StatementOutcome> recorded =
        new ArrayList<>(isSingle || reportsCounts ? List.of() : outcomes.getRecorded());
    if (hasNonce) {
      recorded.add(
          new StatementOutcome(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE), null));
    }
    KeySteps.Selection selection =
        steps == null ? null : steps.selectAll(statementCount, scope == null);
    Mutation mutation;
    if (!reportsCounts && recorded.isEmpty() && !hasChangedRows()) {
      mutation = new InsertRows(rows.listAllRows(), null, timeZone);
    } else {
      mutation =
          new MutationSequence(
              rows.listAllRows(),
              selection != null
                  ? selection.requests()
                  : List.of(
                      new MutationStep(
                          new InsertRows(List.of(), null, timeZone),
                          rows.getRowCount(),
                          rows.getRowCount())),
              recorded,
              reportsCounts ? StepReport.ROW_COUNTS : StepReport.NONE);
    }
    WriteId id = getWriteIdWithDigest();
    WriteResult result;
    try {
      result = writeMutation(mutation, id);
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.INVALID_PARAMETER_VALUE) {
        checkNoConcurrentAttempt();
      }
      if (!exceedsLogMemory(failure)) {
        throw failure;
      }
      return commitInParts();
    }
    if (hasNonce) {
      checkIsNotRepeat(requireNonNull(id), recorded.getLast());
    }
    countCommit(id, result);
    outcomes.completeOutcomes(
        reportsCounts
            ? parseRowCounts(requireNonNull(selection), requireNonNull(result.returned()).rows())
            : isSingle ? Map.of(0, result.rowCount()) : Map.of());
    return result;
  }

  private WriteResult writeMutation(Mutation mutation, @Nullable WriteId id) {
    Relation.Table stored = tables.prepareWrite(requireNonNull(table));
    if (scope != null) {
      scope.blockLegacyRetry(applyRenameCount(stored));
    }
    return ProvisionalIds.isProvisional(table)
        ? services.cluster().write(stored, mutation, id)
        : WriteCommitter.commitWrite(
            services, applyRenameCount(stored), boundName, mutation, id, cancellation);
  }

  private void countCommit(@Nullable WriteId id, WriteResult result) {
    boolean isVisible = !ProvisionalIds.isProvisional(requireNonNull(table));
    if (scope != null) {
      scope.countRecord(
          tables.getStoredTable(table), requireNonNull(requireNonNull(id).digest()), isVisible);
    }
    if (isVisible && hasChangedRows()) {
      fences.recordMutation(table.id(), result.endOffset());
    }
  }

  private void checkRenamedTables() {
    WriteId id = getWriteIdWithDigest();
    if (id != null && !isTableCreatedBySession) {
      services
          .renamedTableWrites()
          .checkWrite(services.catalogCache().getCached(), requireNonNull(table), id);
    }
  }

  /** Follows an error that the rows or the record of a concurrent attempt can have caused. */
  void checkNoConcurrentAttempt() {
    if (scope != null && findOriginal() != null) {
      throw createConcurrentRepeatError();
    }
  }

  private TermflowException createConcurrentRepeatError() {
    return new TermflowException(
        SqlState.WRITE_CONFLICT,
        "a concurrent write to table \"" + boundName + "\" had the same termflow.write_id");
  }

  /**
   * Returns whether the statements of an implicit transaction may fit in the log leader's memory
   * one by one, but not together.
   */
  boolean exceedsLogMemory(TermflowException failure) {
    return isImplicit
        && steps != null
        && statementCount > 1
        && failure.getSqlState() == SqlState.OUT_OF_MEMORY;
  }

  /** Commits consecutive statements together, and halves their number until they fit. */
  private WriteResult commitInParts() {
    Map<Integer, Long> rowCounts = new HashMap<>();
    int partLength = statementCount / 2;
    while (true) {
      int end = Math.min(statementCount, committedCount + partLength);
      WriteId partId = getWriteIdWithDigest();
      if (partId != null && end < statementCount) {
        partId = partId.withDigest(WriteDigest.create(scopeDigests.get(end - 1), 0, false));
      }
      KeySteps.Selection part = requireNonNull(steps).selectRange(committedCount, end);
      try {
        WriteResult result =
            writeMutation(
                new MutationSequence(
                    part.rows(), part.requests(), List.of(), StepReport.ROW_COUNTS),
                partId);
        rowCounts.putAll(parseRowCounts(part, requireNonNull(result.returned()).rows()));
        countCommit(partId, result);
        committedCount = end;
        if (end == statementCount) {
          outcomes.completeOutcomes(rowCounts);
          return result;
        }
      } catch (TermflowException failure) {
        if (!exceedsLogMemory(failure) || end - committedCount == 1) {
          throw committedCount == 0
              ? failure
              : UnknownOutcomes.createError(
                  "the first "
                      + committedCount
                      + " statements on table \""
                      + boundName
                      + "\" were applied, and a later one failed",
                  failure);
        }
        partLength = (end - committedCount) / 2;
      }
    }
  }

  /**
   * If another write with the id has committed since it was looked up, the stored outcomes lack
   * {@code nonce}.
   */
  private void checkIsNotRepeat(WriteId id, StatementOutcome nonce) {
    ProducerPosition stored;
    try {
      stored = findRecord(tables.getStoredTable(requireNonNull(table)), id);
      if (stored == null) {
        throw new TermflowException(SqlState.WRITE_CONFLICT, "its producer has continued");
      }
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError(
          "the write to table \"" + boundName + "\" may have been discarded as a repeat", failure);
    }
    if (!stored.outcomes().contains(nonce)) {
      throw createConcurrentRepeatError();
    }
  }

  /** Returns whether it assigns both to a column that {@code catalog} stages, and to an old one. */
  public boolean movesValuesToNewColumn(CatalogVersion catalog) {
    long tableId = requireNonNull(table).id();
    if (!hasChangedRows()
        || !(catalog.findRelation(tableId) instanceof Relation.Table staged)
        || !(catalog.getCommitted().findRelation(tableId) instanceof Relation.Table committed)) {
      return false;
    }
    List<Integer> oldPositions = committed.listVisiblePositions();
    return staged.listVisiblePositions().stream()
            .filter(
                position ->
                    IntStream.range(0, statementCount)
                        .anyMatch(
                            index ->
                                requireNonNull(steps).getStep(index).canChangeColumn(position)))
            .map(oldPositions::contains)
            .distinct()
            .count()
        == 2;
  }

  /** Returns whether an UPDATE, DELETE or upsert is pending. */
  public boolean hasChangedRows() {
    return steps != null && !steps.hasOnlyPlainInserts();
  }

  /**
   * Returns the rows that a query on the table sees in addition to the stored ones, unless {@link
   * #hasChangedRows}.
   */
  public List<Batch> getAppendedRows() {
    return rows.listAllRows();
  }

  /**
   * Returns a function that removes the stored rows whose key, in {@code keyColumns}, is that of a
   * row appended so far. A cursor can call it after later statements, which it ignores.
   */
  public UnaryOperator<Batch> createAppendedKeyFilter(List<Integer> keyColumns) {
    KeySteps keySteps = steps;
    int stepCount = statementCount;
    if (keySteps == null) {
      return UnaryOperator.identity();
    }
    SortedKeys sortedKeys = new SortedKeys(requireNonNull(table), rows.listAllRows());
    return stored -> {
      Batch keys = stored.selectColumns(keyColumns);
      int[] indexed = keySteps.findOtherKeys(keys, stepCount);
      int[] kept = indexed != null ? indexed : sortedKeys.findOtherKeys(keys);
      return stored.gather(kept, kept.length);
    };
  }

  /**
   * Returns the rows of each of {@code scans} after the writes, from one dry run of a DELETE. From
   * now on, the commit requires that the statements which this read depends on write the same rows.
   */
  public Map<ScanSpec, List<Batch>> readRows(
      List<ScanSpec> scans, MemoryPool.Reservation statementMemory) {

    KeySteps keySteps = requireNonNull(steps);
    List<Expression> filters =
        scans.stream().map(ScanSpec::filter).filter(Objects::nonNull).toList();
    Mutation read =
        new ReturnRows(
            new DeleteRows(
                filters.size() < scans.size() ? null : Expressions.joinDisjuncts(filters),
                scans.getFirst().timeZone()),
            List.of(),
            null,
            List.of(),
            scans);
    keySteps.addStep(
        new WriteStep(new MutationStep(read, 0, CheckedMutation.DRY_RUN), rows.getRowCount()));
    try {
      DryRun dryRun = executeDryRun(statementCount, statementCount + 1, StepReport.DIGESTS, true);
      List<Integer> stepIndexes = dryRun.selection().stepIndexes();
      int rowCount = dryRun.returned().size() - stepIndexes.size();
      for (int index = 0; index < stepIndexes.size(); index++) {
        int stepIndex = stepIndexes.get(index);
        if (stepIndex != KeySteps.NO_STEP && !keySteps.getStep(stepIndex).isPlainInsert()) {
          keySteps.setStep(
              stepIndex,
              keySteps
                  .getStep(stepIndex)
                  .withDigest(dryRun.returned().get(rowCount + index).getFirst().getString()));
        }
      }
      Map<ScanSpec, List<Batch>> batchesByScan = new HashMap<>();
      int position = 0;
      for (int scanIndex = 0; scanIndex < scans.size(); scanIndex++) {
        List<List<Value>> scanRows = new ArrayList<>();
        while (position < rowCount
            && dryRun.returned().get(position).getFirst().getLong() == scanIndex) {
          List<Value> row = dryRun.returned().get(position++);
          scanRows.add(row.subList(1, row.size()));
        }
        ScanSpec scan = scans.get(scanIndex);
        List<Batch> batches =
            new ReturnedRows(scanRows)
                .toBatches(
                    scan.columns().stream()
                        .map(requireNonNull(table).getColumnTypes()::get)
                        .toList());
        batches.forEach(batch -> statementMemory.reserveBytes(batch.estimateBytes()));
        batchesByScan.put(scan, batches);
      }
      return batchesByScan;
    } catch (TermflowException failure) {
      throw failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
              || failure.getSqlState() == SqlState.OUT_OF_MEMORY
          ? new TransactionLimitException(failure)
          : failure;
    } finally {
      keySteps.truncateSteps(statementCount);
    }
  }

  public Position getPosition() {
    return new Position(statementCount, rows.getRowCount(), byteCount, digest, typeValue);
  }

  public void restorePosition(Position position) {
    outcomes.discardUnresolved();
    statementCount = position.statementCount();
    byteCount = position.byteCount();
    digest = position.digest();
    typeValue = position.typeValue();
    if (statementCount == 0) {
      if (steps != null) {
        steps.releaseIndex();
      }
      table = null;
      writeId = null;
      scope = null;
      steps = null;
    } else if (steps != null) {
      steps.truncateSteps(statementCount);
    }
    rows.truncateRows(position.rowCount());
  }

  /**
   * Returns whether a block repeats a write to a table without a primary key, whose rows {@code
   * ranges} already contain.
   */
  public boolean isOriginalWithin(List<PartitionRange> ranges) {
    Relation.Table target = requireNonNull(table);
    if (steps != null
        || scope != null
        || ProvisionalIds.isProvisional(target)
        || findOriginal() == null) {
      return false;
    }
    // A repeat changes nothing, and reports the original's position.
    WriteResult original =
        services
            .cluster()
            .write(tables.prepareWrite(target), new RecordWriteId(0, List.of()), writeId);
    PartitionRange range = PartitionRange.findRange(ranges, target.id(), original.partition());
    return range != null && range.endOffset() >= original.endOffset();
  }

  /** Returns the write that has the same write id, or null. */
  public @Nullable ProducerPosition findOriginal() {
    WriteId id = findStoredId();
    if (id == null) {
      return null;
    }
    // The original of a block that creates the table has created the one with that name.
    Relation stored =
        !ProvisionalIds.isProvisional(requireNonNull(table))
            ? tables.getStoredTable(table)
            : isImplicit ? null : services.catalogCache().getCached().findRelation(table.name());
    return stored instanceof Relation.Table storedTable ? findRecord(storedTable, id) : null;
  }

  private @Nullable ProducerPosition findRecord(Relation.Table stored, WriteId id) {
    return services.cluster().getPositions(List.of(stored), new Cancellation()).producers().stream()
        .filter(
            position ->
                position.producer().equals(id.producer()) && position.sequence() == id.sequence())
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns the row counts of the steps {@code [start, end)}, by step, except those of some plain
   * inserts.
   */
  Map<Integer, Long> predictRowCounts(int start, int end) {
    KeySteps keySteps = requireNonNull(steps);
    boolean hasChange =
        IntStream.range(start, end)
            .anyMatch(stepIndex -> !keySteps.getStep(stepIndex).isPlainInsert());
    DryRun dryRun = executeDryRun(start, end, StepReport.ROW_COUNTS, hasChange && !isImplicit);
    return parseRowCounts(dryRun.selection(), dryRun.returned());
  }

  /** Makes the commit require the row count that a statement has reported. */
  void expectRowCount(int stepIndex, long rowCount) {
    if (steps != null && steps.getStep(stepIndex).request().expectedRowCount() < 0) {
      steps.setStep(stepIndex, steps.getStep(stepIndex).withRowCount(rowCount));
    }
  }

  private static Map<Integer, Long> parseRowCounts(
      KeySteps.Selection selection, List<List<Value>> report) {
    Map<Integer, Long> rowCounts = new HashMap<>();
    for (int index = 0; index < selection.stepIndexes().size(); index++) {
      rowCounts.put(selection.stepIndexes().get(index), report.get(index).getFirst().getLong());
    }
    return rowCounts;
  }

  /**
   * Runs the steps {@code [start, end)} after the earlier ones. With {@code isLimited}, its size
   * counts against the transaction's limit.
   */
  private DryRun executeDryRun(int start, int end, StepReport report, boolean isLimited) {
    KeySteps keySteps = requireNonNull(steps);
    KeySteps.Selection byKey = keySteps.selectByKey(start, end);
    // A digest covers a whole step.
    if (byKey != null && !(report == StepReport.DIGESTS && byKey.hasPartialChange())) {
      try {
        return executeSelection(byKey, report, isLimited);
      } catch (TermflowException failure) {
        if (!byKey.hasRestrictedScan() || !failure.getSqlState().isDataError()) {
          throw failure;
        }
      }
    }
    return executeSelection(keySteps.selectAll(end, true), report, isLimited);
  }

  private DryRun executeSelection(
      KeySteps.Selection selection, StepReport report, boolean isLimited) {
    if (isLimited) {
      dryRunStepCount += selection.requests().size();
      checkLimit(
          dryRunStepCount,
          MAX_DRY_RUN_STEP_COUNT,
          "statements in dry runs, of which each UPDATE, DELETE or conditional upsert needs one with all earlier writes");
    }
    Mutation sequence =
        new MutationSequence(selection.rows(), selection.requests(), List.of(), report);
    CompletableFuture<WriteResult> request =
        services
            .cluster()
            .startWrite(
                tables.prepareWrite(requireNonNull(table)),
                new CheckedMutation(sequence, CheckedMutation.DRY_RUN),
                null);
    WriteResult result;
    try {
      result = cancellation.awaitDeferred(request);
    } catch (TermflowException failure) {
      // After a cancellation, the log client still holds the rows.
      memory.retainUntil(request);
      throw failure;
    }
    return new DryRun(selection, requireNonNull(result.returned()).rows());
  }

  private static void checkLimit(long count, long limit, String unit) {
    if (count > limit) {
      throw new TransactionLimitException(
          new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "transaction block exceeds the limit of "
                  + limit
                  + " "
                  + unit
                  + "; commit more often"));
    }
  }

  /** Returns the number of input rows. If it exceeds a limit, nothing is added. */
  private long addStep(Mutation withoutRows, List<Batch> input, boolean affectsAllRows) {
    boolean isPlainInsert = withoutRows instanceof InsertRows insert && insert.onConflict() == null;
    boolean repeatsUpsert =
        steps != null
            && statementCount > 0
            && withoutRows.isSameUpsert(steps.getStep(statementCount - 1).request().mutation());
    long encodedBytes =
        isPlainInsert
            ? 0
            : repeatsUpsert
                ? REPEATED_UPSERT_BYTES
                : RecordCodec.encode(Mutation.class, withoutRows).length;
    long inputBytes = input.stream().mapToLong(Batch::estimateBytes).sum();
    checkLimit(
        stepBytes + encodedBytes,
        MAX_STEP_BYTES,
        "bytes of UPDATE, DELETE and ON CONFLICT expressions");
    try {
      WriteCommitter.checkWriteSize(requireNonNull(table), byteCount + inputBytes);
      reserveBytes(
          MemoryPool.WRITTEN_ROW_COPY_COUNT * inputBytes
              + STEP_MEMORY_FACTOR * encodedBytes
              + (steps == null ? 0 : INSERT_STEP_BYTES));
    } catch (TermflowException excess) {
      throw new TransactionLimitException(excess);
    }
    stepBytes += encodedBytes;
    byteCount += inputBytes;
    statementCount++;
    long rowOffset = rows.getRowCount();
    input.forEach(rows::addBatch);
    long inputRowCount = rows.getRowCount() - rowOffset;
    if (steps != null) {
      // Equal upserts share one instance, because only that one is reserved.
      steps.addStep(
          new WriteStep(
              new MutationStep(
                  repeatsUpsert
                      ? steps.getStep(statementCount - 2).request().mutation()
                      : withoutRows,
                  inputRowCount,
                  affectsAllRows ? inputRowCount : CheckedMutation.DRY_RUN),
              rowOffset));
    }
    return inputRowCount;
  }

  private void reserveBytes(long addedBytes) {
    if (steps != null && memory.getReservedBytes() + addedBytes > memory.getLimitBytes()) {
      steps.releaseIndex();
    }
    memory.reserveBytes(addedBytes);
  }
}
