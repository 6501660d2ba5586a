package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import io.termflow.dataflow.paging.PageSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the chunks that the tasks of another parallelism wrote into a chain of one task. It
 * keeps the rows that this task owns, and gives them new ids.
 *
 * <p>The chunks of each writer must come in order; those of different writers may interleave.
 * Whenever all writers are at the end of one epoch, the output so far is a checkpoint of that
 * epoch. It is a single sweep, in which every row is written in full before it is updated.
 */
public final class ChunkTranslator {
  private final int taskIndex;
  private final int taskCount;
  private final int writerCount;
  private final List<TableTranslator> tables = new ArrayList<>();
  private final ByteWriter output = new ByteWriter(1024);

  ChunkTranslator(
      List<TableSpec> specs, int taskIndex, int taskCount, int writerCount, PageSpace space) {
    this.taskIndex = taskIndex;
    this.taskCount = taskCount;
    this.writerCount = writerCount;
    for (TableSpec spec : specs) {
      boolean canKeysRepeat =
          spec.partitionColumns == null
              && (spec.isResultMetadata || taskIndex + taskCount < writerCount)
              && spec.keyCount >= 0
              && !spec.isKeyPartial
              && spec.weightColumn >= 0;
      tables.add(
          canKeysRepeat
              ? new MergingTranslator(spec, tables.size(), space, output)
              : new RenumberingTranslator(spec, tables.size(), space, output));
    }
  }

  public int getWriterCount() {
    return writerCount;
  }

  /** Returns whether the writer may have rows that this task owns. */
  public boolean needsWriter(int writerIndex) {
    return Partitioner.haveCommonKeys(taskIndex, taskCount, writerIndex, writerCount)
        || tables.stream()
            .map(table -> table.spec)
            .anyMatch(
                spec ->
                    spec.partitionColumns == null
                        ? inheritsWriter(writerIndex) && !spec.isResultMetadata
                        // Task 0 collects such a table, even if other tasks have added rows to it.
                        : spec.partitionColumns.isEmpty() && taskIndex == 0);
  }

  /** Returns null if {@code chunk} changes no row of this task. */
  public StateDelta.@Nullable Chunk translateChunk(int writerIndex, byte[] chunk) {
    ByteReader input = DiskFormat.CHECKPOINT_CHUNK.openInput(chunk, "a checkpoint chunk");
    var _ = input.readVarLong();
    output.truncate(0);
    CheckpointChain.writeChunkHeader(output, 0);
    int headerLength = output.getLength();
    boolean isResult = false;
    while (input.getRemaining() > 0) {
      TableTranslator table =
          CheckpointChain.readTable(input, chunk[0], tables, candidate -> candidate.spec);
      isResult |= table.spec.isPartOfResult();
      translateSection(writerIndex, table, chunk[0], input);
    }
    return output.getLength() == headerLength
        ? null
        : new StateDelta.Chunk(isResult, output.toByteArray());
  }

  /** Translates the whole chains of all writers, which are in memory. */
  public List<StateDelta.Chunk> translateChains(List<List<StateDelta.Chunk>> chains) {
    return IntStream.range(0, writerCount)
        .filter(this::needsWriter)
        .boxed()
        .flatMap(
            writer ->
                chains.get(writer).stream()
                    .flatMap(chunk -> Stream.ofNullable(translateChunk(writer, chunk.bytes()))))
        .toList();
  }

  /** Ends the translation. */
  public void freePages() {
    tables.forEach(TableTranslator::freePages);
  }

  private void translateSection(
      int writerIndex, TableTranslator table, int version, ByteReader input) {
    SectionKind kind = SectionKind.ALL.get(input.readByte());
    int count = input.readVarInt();
    int[] writerRows = new int[count];
    ColumnCodec.readRowIds(input, writerRows, count, new long[count]);
    List<Vector> columns = new ArrayList<>();
    long[] words = new long[count];
    kind.readColumns(
        table.spec,
        version,
        input,
        count,
        words,
        (vector, _) ->
            columns.add(
                vector instanceof LongVector longs
                    ? new LongVector(words.clone(), longs.nulls())
                    : vector));
    Batch batch = new Batch(count, columns, null);
    if (kind == SectionKind.ROWS && table.spec.rowSplitter != null) {
      batch = table.spec.rowSplitter.selectShares(batch, taskIndex, taskCount);
    }
    if (kind == SectionKind.ROWS && table.spec.references != null) {
      batch = translateReferences(writerIndex, table.spec.references, batch);
    }
    ImmutableColumns immutable = table.findImmutableColumns(writerIndex);
    if (immutable != null && kind == SectionKind.UPDATES) {
      int[] positions =
          IntStream.range(0, count)
              .filter(position -> immutable.containsRow(writerRows[position]))
              .toArray();
      int[] knownRows = IntStream.of(positions).map(position -> writerRows[position]).toArray();
      translateRows(
          writerIndex,
          table,
          SectionKind.ROWS,
          knownRows,
          immutable.completeRows(knownRows, batch.gather(positions, positions.length)));
      return;
    }
    if (immutable != null && kind == SectionKind.ROWS) {
      immutable.storeRows(writerRows, batch);
    }
    translateRows(writerIndex, table, kind, writerRows, batch);
  }

  /** The chain has every target row before the references to it, so its mapping is current. */
  private Batch translateReferences(int writerIndex, TableSpec.References references, Batch rows) {
    RowMapping targets =
        tables.stream()
            .filter(table -> table.spec.equals(references.target().spec))
            .findFirst()
            .orElseThrow()
            .getMapping(writerIndex);
    return references
        .translator()
        .translateReferences(rows, row -> targets.containsRow(row) ? targets.getRow(row) : -1);
  }

  private void translateRows(
      int writerIndex, TableTranslator table, SectionKind kind, int[] writerRows, Batch batch) {
    int count = writerRows.length;
    RowMapping mapping = table.getMapping(writerIndex);
    IntPredicate isOwned =
        switch (kind) {
          case ROWS -> createOwnershipTest(writerIndex, table.spec, batch);
          case UPDATES -> position -> mapping.containsRow(writerRows[position]);
          case DELETIONS -> _ -> false;
        };
    IntList positions = new IntList();
    IntList storedRows = new IntList();
    IntList deletedRows = new IntList();
    for (int position = 0; position < count; position++) {
      if (isOwned.test(position)) {
        positions.add(position);
        storedRows.add(writerRows[position]);
      } else if (mapping.containsRow(writerRows[position])) {
        // This includes an id that the writer has reused for a row of another task.
        deletedRows.add(writerRows[position]);
      }
    }
    table.deleteRows(mapping, deletedRows);
    if (!positions.isEmpty()) {
      table.storeRows(
          mapping, kind, storedRows, batch.gather(positions.getArray(), positions.size()));
    }
  }

  private IntPredicate createOwnershipTest(int writerIndex, TableSpec spec, Batch rows) {
    if (spec.rowSplitter != null || spec.references != null) {
      return position -> !rows.getColumn(0).isNull(position);
    }
    if (spec.partitionColumns == null) {
      boolean isInherited = spec.isResultMetadata || inheritsWriter(writerIndex);
      return _ -> isInherited;
    }
    int[] tasks = Partitioner.assignTasks(rows, spec.partitionColumns, taskCount);
    return position -> tasks[position] == taskIndex;
  }

  /** Returns whether this task receives the writer's rows of tables without partition columns. */
  private boolean inheritsWriter(int writerIndex) {
    return writerIndex % taskCount == taskIndex;
  }
}
