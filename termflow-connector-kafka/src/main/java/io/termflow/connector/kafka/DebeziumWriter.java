package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.formats.FieldHistory;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.MergeChanges;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Stores the chunks of a Debezium table. Those of different partitions are written concurrently. If
 * the log refuses an event, the write fails as a whole; a dry run then finds the event, and the
 * chunk is written again, up to that event or without it.
 */
final class DebeziumWriter {
  private static final int MAX_CONCURRENT_RECORD_COUNT = 40_000;

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final Collection<PartitionWriter> writers;
  private final CompactionCheck compactionCheck;
  private final FieldHistory fields;
  private final Runnable metadataRefresh;
  private final boolean skipsErrors;
  private final List<DebeziumChunk> started = new ArrayList<>();
  private boolean hasRewound;

  DebeziumWriter(
      ConnectorContext cluster,
      Relation.Table table,
      Collection<PartitionWriter> writers,
      CompactionCheck compactionCheck,
      FieldHistory fields,
      Runnable metadataRefresh) {
    this.fields = fields;
    this.compactionCheck = compactionCheck;
    this.cluster = cluster;
    this.table = table;
    this.writers = writers;
    this.metadataRefresh = metadataRefresh;
    skipsErrors = requireNonNull(table.kafka()).skipsErrors();
  }

  static KafkaError.Kind convertKind(MergeProblem.Kind kind) {
    return switch (kind) {
      case OMITTED_VALUES -> KafkaError.Kind.OMITTED_VALUES;
      case UNKNOWN_ORDER, FALSE_REPEAT -> KafkaError.Kind.UNKNOWN_ORDER;
      case KEY_CONFLICT -> KafkaError.Kind.KEY_CONFLICT;
      case MISSING_ROWS, UNFINISHED_SNAPSHOT -> KafkaError.Kind.MISSING_ROWS;
    };
  }

  /** Returns whether a stored position has moved back, behind that of the consumer. */
  boolean hasRewound() {
    return hasRewound;
  }

  private MergeContext createContext() {
    return createContext(cluster.getWallMicros() / 1000);
  }

  MergeContext createContext(long nowMillis) {
    return new MergeContext(
        writers.size(),
        compactionCheck.canCompactTopic(),
        nowMillis,
        UntrackedRows.findBound(writers),
        UntrackedRows.findTruncate(writers),
        fields.listNullOmittedColumns());
  }

  /** Ignores {@code chunk} if an earlier one has stopped its partition. */
  void writeChunk(DebeziumChunk chunk) {
    PartitionWriter writer = chunk.writer();
    // Reports are stored in the order of their offsets, so all of a write must be known before it.
    boolean needsDryRun = chunk.isTruncate() || !chunk.malformed().isEmpty() || writer.hasErrors();
    if (needsDryRun
        || started.stream().anyMatch(other -> other.writer() == writer)
        || started.stream().mapToInt(other -> other.records().size()).sum()
            > MAX_CONCURRENT_RECORD_COUNT) {
      finishWrites();
    }
    if (writer.getStop() != null || hasRewound) {
      return;
    }
    if (chunk.isTruncate()) {
      // With one partition, it deletes all rows.
      metadataRefresh.run();
    }
    if (needsDryRun) {
      writeAfterDryRun(chunk);
    } else {
      writer.startMerge(
          createMerge(chunk, chunk.changes(), createContext(), false),
          () -> chunk.advancePosition(chunk.records().size()));
      started.add(chunk);
    }
  }

  /** Blocks until every chunk is stored, or its partition is stopped. */
  void finishWrites() {
    List<DebeziumChunk> refused =
        started.stream().filter(chunk -> chunk.writer().finishMerge() != null).toList();
    started.clear();
    refused.forEach(this::writeAfterDryRun);
  }

  /** No other write is in progress, so the write has the problems of the dry run. */
  private void writeAfterDryRun(DebeziumChunk chunk) {
    PartitionWriter writer = chunk.writer();
    MergeContext context = createContext();
    var dryRun =
        new CheckedMutation(
            createMerge(chunk, chunk.changes(), context, true), CheckedMutation.DRY_RUN);
    Map<Long, MergeProblem> problems = new HashMap<>();
    for (var row : requireNonNull(cluster.write(table, dryRun, null).returned()).rows()) {
      MergeProblem problem = MergeProblem.fromRow(row);
      problems.put(problem.offset(), problem);
    }
    writer.checkNotSuperseded();
    if (chunk.isTruncate() && problems.isEmpty()) {
      SourceChange truncate = chunk.changes().getFirst();
      writer.startMerge(
          new SweepRows(writer.partition, truncate, context), () -> chunk.advancePosition(1));
      String refusal = writer.finishMerge();
      if (refusal == null) {
        return;
      }
      problems.put(
          truncate.offset(),
          new MergeProblem(
              MergeProblem.Kind.UNKNOWN_ORDER, writer.partition, truncate.offset(), -1, refusal));
    }

    StopException stop = null;
    int count = 0;
    for (; count < chunk.records().size(); count++) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = chunk.records().get(count);
      stop = rejectRecord(chunk, record, problems.get(record.offset()));
      if (stop != null) {
        break;
      }
    }
    int storedCount = count;
    long endOffset = stop == null ? Long.MAX_VALUE : stop.firstOffset;
    List<SourceChange> changes =
        chunk.changes().stream().filter(change -> change.offset() < endOffset).toList();
    writer.startMerge(
        createMerge(chunk, changes, context, true), () -> chunk.advancePosition(storedCount));
    writer.finishMerge();
    if (stop != null && stop.resumeOffset <= stop.firstOffset) {
      writer.storeSkip(stop, stop.resumeOffset);
      hasRewound = true;
    } else if (stop != null) {
      writer.stopBefore(stop);
    }
  }

  /** Returns null if the write can pass {@code record}. Its problem is reported then. */
  private @Nullable StopException rejectRecord(
      DebeziumChunk chunk,
      ConsumerRecord<ByteBuffer, ByteBuffer> record,
      @Nullable MergeProblem problem) {
    if (problem != null && problem.kind() == MergeProblem.Kind.FALSE_REPEAT) {
      return new StopException(
          convertKind(problem.kind()), record.offset(), problem.rewindOffset(), problem.message());
    }
    String malformed = chunk.malformed().get(record.offset());
    if (malformed == null && problem == null) {
      return null;
    }
    KafkaError.Kind kind =
        malformed != null ? KafkaError.Kind.MALFORMED : convertKind(requireNonNull(problem).kind());
    String message = malformed != null ? malformed : requireNonNull(problem).message();
    if (skipsErrors) {
      chunk.writer().rejectRecord(kind, record, message);
      return null;
    }
    var stop = new StopException(kind, record, message);
    // After partitions were added, the row can still come from another one.
    return kind == KafkaError.Kind.OMITTED_VALUES && writers.size() > 1 ? stop.withRetry() : stop;
  }

  private static MergeChanges createMerge(
      DebeziumChunk chunk,
      List<SourceChange> changes,
      MergeContext context,
      boolean skipsProblems) {
    return new MergeChanges(
        List.of(chunk.rows()), chunk.writer().partition, changes, context, skipsProblems);
  }
}
