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
  public record Position(int statementCount, long rowCount, long byteCount, long digest) {}

  private record DryRun(KeySteps.Selection selection, List<List<Value>> returned) {}

  public static final Position START = new Position(0, 0, 0, 0);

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
  private final Cancellation cancellation;
  private final MemoryPool.Reservation memory;
  private final RowBuffer rows = new RowBuffer();
  private final DeferredOutcomes outcomes = new DeferredOutcomes(this);
  private Relation.@Nullable Table table;
  private String boundName = "";
  private @Nullable WriteId writeId;

  /** One for each statement; null unless the table has a primary key. */
  private @Nullable KeySteps steps;

  /** An implicit transaction records the outcome of every statement with its write id. */
  private boolean isImplicit;

  /** Whether a query has read the writes. Its result is wrong if they turn out to be a repeat. */
  private boolean isRead;

  /** Whether {@link #writeId} comes from a {@link WriteIdScope}. */
  private boolean isIdDerived;

  private boolean isReadAsRepeat;
  private boolean isIncomplete;
  private boolean isTableCreatedBySession;

  /** The {@link RequestDigest} of all statements. */
  private long digest;

  private Position firstStatementEnd = START;
  private int statementCount;
  private int committedCount;
  private long byteCount;
  private long stepBytes;
  private long dryRunStepCount;

  public PendingWrites(
      Services services,
      TableResolver tables,
      MemoryPool.Reservation memory,
      Cancellation cancellation,
      boolean isImplicit) {
    this.tables = tables;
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

  public boolean hasClientWriteId() {
    return writeId != null && !isIdDerived;
  }

  /** Returns the id to commit with, which identifies the statements so far. */
  public @Nullable WriteId getWriteIdWithDigest() {
    return writeId == null ? null : writeId.withDigest(getDigest());
  }

  private WriteDigest getDigest() {
    // A block stores its outcomes in another layout, so it never repeats several implicit
    // statements.
    return new WriteDigest(
        isImplicit || statementCount == 1 ? digest : ~digest,
        firstStatementEnd.digest(),
        isImplicit && !isIncomplete);
  }

  /** Follows the addition of each statement, if the transaction has a write id. */
  public void recordRequest(long requestDigest, boolean isCreatedBySession) {
    isTableCreatedBySession = isCreatedBySession;
    digest =
        statementCount == 1 ? requestDigest : RequestDigest.combineValues(digest, requestDigest);
    if (statementCount == 1) {
      firstStatementEnd = getPosition();
    }
  }

  /** Precedes the commit of a block, whose other statements have {@code otherDigest}. */
  public void coverStatements(long otherDigest) {
    digest = RequestDigest.combineValues(digest, otherDigest);
  }

  /** Records that the batch has more writes to the table, which a limit separates from these. */
  public void markIncomplete() {
    isIncomplete = true;
  }

  public int getStatementCount() {
    return statementCount;
  }

  public void convertToBlock() {
    isImplicit = false;
  }

  public void markRead() {
    if (!isRead) {
      isReadAsRepeat = findOriginal() != null;
    }
    isRead = true;
  }

  /** The rows of a repeat are already stored, so a query must not add them to the table's. */
  public boolean isReadAsRepeat() {
    return isReadAsRepeat;
  }

  /** Precedes a statement with RETURNING, whose values a repeat would not store. */
  public void prepareReturning() {
    markRead();
    if (isReadAsRepeat) {
      throw TermflowException.createUnsupported(
          "RETURNING in the repeat of a query or pipeline with termflow.write_id");
    }
  }

  public void beginWithDerivedId(Relation.Table target, WriteId derivedId) {
    beginStatement(target, derivedId);
    isIdDerived = true;
  }

  /** Starts a write statement. The first one's id covers the transaction. */
  public void beginStatement(Relation.Table target, @Nullable WriteId statementWriteId) {
    if (table == null) {
      table = target;
      boundName = tables.getCommittedName(target);
      writeId = statementWriteId;
      steps = target.primaryKey().isEmpty() ? null : new KeySteps(target, rows, memory);
    }
    updateDefinition(target);
  }

  /** Follows a published change of the transaction itself, which can have renamed the table. */
  public void followRename(String oldName) {
    if (oldName.equals(boundName)) {
      boundName = tables.getCommittedName(requireNonNull(table));
    }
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
    WriteCommitter.checkName(services.catalogCache().getCached(), requireNonNull(table), boundName);
    long latestSequence =
        writeId == null
            ? -1
            : services
                .cluster()
                .getSequences(tables.getStoredTable(table))
                .getOrDefault(writeId.producer(), -1L);
    if (writeId != null && latestSequence > writeId.sequence()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "write_id \""
              + writeId.producer()
              + ":"
              + writeId.sequence()
              + "\" is older than the producer's latest sequence "
              + latestSequence
              + " for table \""
              + table.name()
              + "\"");
    }
    checkRenamedTables();
    if (findOriginal() instanceof ProducerPosition original) {
      var _ = countRepeatedStatements(original);
    }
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
    boolean isSingle = isImplicit && statementCount == 1 && !(isRead && writeId != null);
    checkRenamedTables();
    boolean comparesStatements = isImplicit && writeId != null && (!isSingle || isIdDerived);
    if (comparesStatements && findOriginal() instanceof ProducerPosition original) {
      return commitRepeat(original, timeZone);
    }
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
    boolean hasNonce = isImplicit && !isSingle && writeId != null;
    if (hasNonce) {
      recorded.add(
          new StatementOutcome(ThreadLocalRandom.current().nextLong(Long.MAX_VALUE), null));
    }
    KeySteps.Selection selection =
        steps == null ? null : steps.selectAll(statementCount, !hasNonce);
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
    WriteResult result;
    try {
      result = writeMutation(mutation, getWriteIdWithDigest());
    } catch (TermflowException failure) {
      if (comparesStatements
          && failure.getSqlState() == SqlState.INVALID_PARAMETER_VALUE
          && findOriginal() != null) {
        throw createConcurrentRepeatError();
      }
      if (!exceedsLogMemory(failure)) {
        throw failure;
      }
      return commitInParts(statementCount / 2, new HashMap<>());
    }
    if (hasNonce) {
      checkIsNotRepeat(recorded.getLast());
    }
    outcomes.completeOutcomes(
        reportsCounts
            ? parseRowCounts(requireNonNull(selection), requireNonNull(result.returned()).rows())
            : isSingle ? Map.of(0, result.rowCount()) : Map.of());
    return result;
  }

  private WriteResult writeMutation(Mutation mutation, @Nullable WriteId id) {
    Relation.Table stored = tables.prepareWrite(requireNonNull(table));
    return ProvisionalIds.isProvisional(table)
        ? services.cluster().write(stored, mutation, id)
        : WriteCommitter.commitWrite(services, stored, boundName, mutation, id);
  }

  private void checkRenamedTables() {
    WriteId id = getWriteIdWithDigest();
    if (id != null && !isTableCreatedBySession) {
      services
          .renamedTableWrites()
          .checkWrite(services.catalogCache().getCached(), requireNonNull(table), id);
    }
  }

  /**
   * Returns how many of the first statements {@code original} has applied: all, or only the one
   * that consumed the client's id. Throws if the others cannot be applied as a new write.
   */
  private int countRepeatedStatements(ProducerPosition original) {
    WriteDigest own = getDigest();
    WriteDigest stored = original.digest();
    if (stored == null
        ? !isImplicit || statementCount == 1
        : isIdDerived ? own.value() == stored.value() : own.isRepeatOf(stored)) {
      return statementCount;
    }
    int repeatedCount = isIdDerived ? 0 : 1;
    boolean isOriginalCompatible =
        stored != null
            && stored.isDivisible()
            && (isIdDerived || stored.firstValue() == own.firstValue());
    if (!isOriginalCompatible
        || !own.isDivisible()
        || isRead
        || outcomes.getLastRepeatedStep() >= repeatedCount) {
      throw requireNonNull(writeId).createReuseError(boundName);
    }
    return repeatedCount;
  }

  /** Commits the statements of an implicit transaction that {@code original} has not applied. */
  private WriteResult commitRepeat(ProducerPosition original, String timeZone) {
    if (isRead && !isReadAsRepeat) {
      throw createConcurrentRepeatError();
    }
    int repeatedCount = countRepeatedStatements(original);
    Map<Integer, Long> rowCounts = new HashMap<>();
    for (int index = 0; index < repeatedCount; index++) {
      rowCounts.put(index, original.getOutcome(index).rowCount());
    }
    Mutation mutation = new RecordWriteId(0, List.of());
    if (repeatedCount < statementCount) {
      writeId = null;
      if (steps != null) {
        committedCount = repeatedCount;
        return commitInParts(statementCount, rowCounts);
      }
      long startOffset = repeatedCount == 0 ? 0 : firstStatementEnd.rowCount();
      mutation = new InsertRows(rows.listRows(startOffset, rows.getRowCount()), null, timeZone);
    }
    WriteResult result = writeMutation(mutation, writeId);
    outcomes.completeOutcomes(rowCounts);
    return result;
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

  /**
   * Commits consecutive statements together, and halves their number until they fit. The write id
   * goes with the first statement, and a retry cannot know how many followed it. It is therefore
   * stored with a digest that no retry has.
   */
  private WriteResult commitInParts(int maxPartLength, Map<Integer, Long> rowCounts) {
    int partLength = maxPartLength;
    while (true) {
      WriteId partId =
          committedCount == 0 && writeId != null
              ? writeId.withDigest(new WriteDigest(digest + 1, 0, false))
              : null;
      int end = partId != null ? 1 : Math.min(statementCount, committedCount + partLength);
      KeySteps.Selection part = requireNonNull(steps).selectRange(committedCount, end);
      try {
        WriteResult result =
            writeMutation(
                new MutationSequence(
                    part.rows(), part.requests(), List.of(), StepReport.ROW_COUNTS),
                partId);
        rowCounts.putAll(parseRowCounts(part, requireNonNull(result.returned()).rows()));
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
   * A query of this transaction can have read the rows of a concurrent original, besides its own.
   * If another write with the id has committed since it was looked up, the stored outcomes lack
   * {@code nonce}.
   */
  private void checkIsNotRepeat(StatementOutcome nonce) {
    ProducerPosition stored;
    try {
      stored = findOriginal();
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
    return new Position(statementCount, rows.getRowCount(), byteCount, digest);
  }

  public void restorePosition(Position position) {
    outcomes.discardUnresolved();
    statementCount = position.statementCount();
    byteCount = position.byteCount();
    digest = position.digest();
    if (statementCount == 0) {
      if (steps != null) {
        steps.releaseIndex();
      }
      table = null;
      writeId = null;
      steps = null;
    } else if (steps != null) {
      steps.truncateSteps(statementCount);
    }
    rows.truncateRows(position.rowCount());
  }

  /**
   * Returns whether this repeats a write to a table without a primary key, whose rows {@code
   * ranges} already contain.
   */
  public boolean isOriginalWithin(List<PartitionRange> ranges) {
    Relation.Table target = requireNonNull(table);
    if (steps != null || ProvisionalIds.isProvisional(target) || findOriginal() == null) {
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
    WriteId id = writeId;
    if (id == null) {
      return null;
    }
    // The original of a block that creates the table has created the one with that name.
    Relation stored =
        ProvisionalIds.isProvisional(requireNonNull(table)) && !isImplicit
            ? services.catalogCache().getCached().findRelation(table.name())
            : tables.isStored(table) ? tables.getStoredTable(table) : null;
    return stored instanceof Relation.Table storedTable
        ? services
            .cluster()
            .getPositions(List.of(storedTable), new Cancellation())
            .producers()
            .stream()
            .filter(
                position ->
                    position.producer().equals(id.producer())
                        && position.sequence() == id.sequence())
            .findFirst()
            .orElse(null)
        : null;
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
