package io.termflow.frontend.query;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.SlicedProjection;
import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.sql.planner.QueryPlan;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the rows of one-off queries on the calling thread. */
public final class QueryRunner {
  private static final TaskProgram.ExchangeOutput NO_EXCHANGES =
      new TaskProgram.ExchangeOutput() {
        @Override
        public boolean hasCapacity(int exchangeIndex) {
          return true;
        }

        @Override
        public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
          sendBarrier(exchangeIndex);
        }

        @Override
        public void sendBarrier(int exchangeIndex) {
          throw new IllegalStateException("a program with one task used exchange " + exchangeIndex);
        }
      };

  /** The share of a statement's memory from which retracted rows are freed. */
  private static final int RETRACTED_MEMORY_DIVISOR = 16;

  /** The work arrays of a join or an aggregation grow with its input, up to about this size. */
  private static final long MAX_WORK_ARRAY_BYTES = 1536 << 10;

  private final TaskProgram.Factory programs;
  private final MemoryPool.Reservation memory;
  private final Cancellation cancellation;
  private final long nowMicros;

  public QueryRunner(
      TaskProgram.Factory programs,
      MemoryPool.Reservation memory,
      Cancellation cancellation,
      long nowMicros) {
    this.programs = programs;
    this.memory = memory;
    this.cancellation = cancellation;
    this.nowMicros = nowMicros;
  }

  MemoryPool.Reservation getMemory() {
    return memory;
  }

  /** Returns the result in its final order, in batches without weights. */
  public BatchSource runQuery(QueryPlan query, List<BatchSource> sources) {
    List<QueryPlan> parts = UnionParts.splitQuery(query);
    if (!parts.isEmpty()) {
      return new ResultCollector(
          new QueryPlan(
              query.plan(), List.of(), query.offset(), query.limit(), query.visibleColumnCount()),
          runParts(parts, sources),
          memory,
          cancellation);
    }
    List<Expression> projection = query.getScanProjection();
    BatchSource rows;
    if (query.isScanOnly()) {
      rows = sources.getFirst();
    } else if (projection != null) {
      rows = projectRows(sources.getFirst(), projection, ZoneId.of(query.plan().timeZone()));
    } else {
      rows = runProgram(query.plan(), sources);
    }
    return new ResultCollector(
        query, () -> memory.<@Nullable Batch>runStep(rows::readBatch), memory, cancellation);
  }

  /**
   * Like {@link #runQuery} with all rows of all sources, but returns null unless the query is a
   * join of few rows.
   */
  public @Nullable BatchSource tryRunSmallJoin(
      QueryPlan query, Map<Integer, List<Batch>> rowsBySourceIndex) {
    ZoneId zone = ZoneId.of(query.plan().timeZone());
    PlanNode root = query.plan().root();
    PlanNode limited = root instanceof PlanNode.Project project ? project.input() : root;
    PlanNode.TopN topN = query.findFinalTopN();
    PlanNode joined = topN == null ? limited : topN.input();
    Batch batch = new SmallJoins(rowsBySourceIndex, zone, nowMicros).evaluateNode(joined);
    if (batch == null) {
      return null;
    }
    BatchSource rows = BatchSource.fromBatches(batch.rowCount() == 0 ? List.of() : List.of(batch));
    if (topN != null) {
      rows = selectFirstRows(rows, joined.getOutputTypes(), topN.order(), topN.limit());
    }
    BatchSource projected =
        root instanceof PlanNode.Project project
            ? projectRows(rows, project.expressions(), zone)
            : rows;
    return new ResultCollector(
        query, () -> memory.<@Nullable Batch>runStep(projected::readBatch), memory, cancellation);
  }

  /** Returns the first {@code limit} of {@code rows}, which have {@code types}, without weights. */
  BatchSource selectFirstRows(
      BatchSource rows, List<DataType> types, List<SortKey> order, long limit) {
    DataflowPlan plan = new DataflowPlan(List.of(), new PlanNode.Scan(0, types), null, null, "UTC");
    return new ResultCollector(
        new QueryPlan(plan, order, 0, limit, types.size()), rows, memory, cancellation);
  }

  /** Hides the sources of the other parts from {@code part}. */
  private static List<BatchSource> selectSources(QueryPlan part, List<BatchSource> sources) {
    boolean needsProgram = !part.isScanOnly() && part.getScanProjection() == null;
    List<BatchSource> selected =
        new ArrayList<>(Collections.nCopies(sources.size(), BatchSource.fromBatches(List.of())));
    for (PlanNode node : FailureSites.listNodes(part.plan().root())) {
      if (node instanceof PlanNode.Scan scan) {
        selected.set(needsProgram ? scan.sourceIndex() : 0, sources.get(scan.sourceIndex()));
      }
    }
    return selected;
  }

  /** Starts each part when the rows of the previous one have been read. */
  private BatchSource runParts(List<QueryPlan> parts, List<BatchSource> sources) {
    Iterator<QueryPlan> remaining = parts.iterator();
    return new BatchSource() {
      private BatchSource current = BatchSource.fromBatches(List.of());

      @Override
      public @Nullable Batch readBatch() {
        Batch batch = current.readBatch();
        while (batch == null && remaining.hasNext()) {
          QueryPlan part = remaining.next();
          current = cancellation.runComputation(() -> runQuery(part, selectSources(part, sources)));
          batch = current.readBatch();
        }
        return batch;
      }
    };
  }

  /**
   * Returns the sum of {@code changes}, whose weights can be negative, but not in the sum of any
   * prefix. A program frees retracted rows only at the end of an epoch, so there can be several.
   */
  public BatchSource consolidateChanges(BatchSource changes, List<DataType> types, ScanSpec scan) {
    DataflowPlan plan =
        new DataflowPlan(
            List.of(new DataflowPlan.Source(0, scan)),
            new PlanNode.Scan(0, types),
            null,
            null,
            scan.timeZone());
    TaskProgram program = startProgram(plan);
    var input = new EpochSplitter(changes, memory.getLimitBytes() / RETRACTED_MEMORY_DIVISOR);
    long stateBytes = 0;
    for (long epoch = 1; ; epoch++) {
      stateBytes = runEpoch(program, epoch, List.of(input), stateBytes);
      if (input.isExhausted) {
        return program.getResult().openWholeCursor(epoch)::readBatch;
      }
      program.takeDelta();
      program.getResult().releaseEpochsBefore(epoch);
    }
  }

  /** Reports an end each time {@code maxRetractedBytes} have been retracted. */
  private static final class EpochSplitter implements BatchSource {
    private final BatchSource changes;
    private final long maxRetractedBytes;
    private long retractedBytes;
    private boolean isExhausted;

    EpochSplitter(BatchSource changes, long maxRetractedBytes) {
      this.changes = changes;
      this.maxRetractedBytes = maxRetractedBytes;
    }

    @Override
    public @Nullable Batch readBatch() {
      if (retractedBytes > maxRetractedBytes) {
        retractedBytes = 0;
        return null;
      }
      Batch batch = changes.readBatch();
      isExhausted = batch == null;
      if (batch != null && batch.weights() != null && batch.rowCount() > 0) {
        long retractedCount =
            IntStream.range(0, batch.rowCount()).filter(row -> batch.getWeight(row) < 0).count();
        // The batch stores a value once, also if it has both its insertion and its retraction.
        retractedBytes +=
            batch.estimateBytes()
                * Math.min(2 * retractedCount, batch.rowCount())
                / batch.rowCount();
      }
      return batch;
    }
  }

  private BatchSource projectRows(BatchSource input, List<Expression> projection, ZoneId zone) {
    List<CompiledExpression> expressions =
        projection.stream()
            .map(expression -> ExpressionCompiler.compile(expression, zone))
            .toList();
    return new BatchSource() {
      private @Nullable SlicedProjection slices;

      @Override
      public @Nullable Batch readBatch() {
        if (slices == null || !slices.hasRows()) {
          Batch batch = input.readBatch();
          if (batch == null) {
            return null;
          }
          slices = new SlicedProjection(expressions, batch, nowMicros);
        }
        return slices.computeSlice();
      }
    };
  }

  private BatchSource runProgram(DataflowPlan plan, List<BatchSource> sources) {
    TaskProgram program = startProgram(plan);
    runEpoch(program, 1, sources, 0);
    return program.getResult().openWholeCursor(1)::readBatch;
  }

  private TaskProgram startProgram(DataflowPlan plan) {
    memory.reserveBytes(TaskPrograms.estimateBufferBytes(plan));
    TaskProgram program = programs.createProgram(plan, 0, 1, NO_EXCHANGES);
    while (!program.finishRestore(0, nowMicros)) {
      cancellation.throwIfCanceled();
    }
    return program;
  }

  /** Returns the reserved size of the state, which was {@code reservedBytes} before. */
  private long runEpoch(
      TaskProgram program, long epoch, List<BatchSource> sources, long reservedBytes) {
    program.beginEpoch(epoch, nowMicros);
    boolean[] isFinished = new boolean[sources.size()];
    long stateBytes = reservedBytes;
    while (!program.isEpochComplete()) {
      cancellation.throwIfCanceled();
      boolean hasProgress = memory.runStep(program::runStep);
      // A query needs no checkpoint, which would be a second copy of its state.
      program.pollPartialDelta();
      for (int input = 0; input < sources.size(); input++) {
        if (!isFinished[input] && program.canAcceptInput(input)) {
          hasProgress = true;
          Batch batch = memory.<@Nullable Batch>runStep(sources.get(input)::readBatch);
          if (batch == null) {
            isFinished[input] = true;
            program.finishInput(input);
          } else if (batch.rowCount() > 0) {
            program.addInput(input, batch);
          }
        }
      }
      Checks.checkState(hasProgress || program.isEpochComplete(), "the query's program stalled");
      long previousBytes = stateBytes;
      stateBytes = addWorkArrayBytes(program.getStateBytes());
      memory.reserveBytes(stateBytes - previousBytes);
    }
    return stateBytes;
  }

  private static long addWorkArrayBytes(long stateBytes) {
    return stateBytes + Math.min(2 * stateBytes, MAX_WORK_ARRAY_BYTES);
  }
}
