package io.termflow.connector.source;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.RecordCodec;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * The only writer of a source's table, for one thread at a time. Each write stores the connector's
 * position atomically with its rows, and requires the sequence number of the previous write.
 * Opening a writer therefore fences all earlier ones. After a failure, open another.
 */
public final class ReplicaWriter {
  private static final String PRODUCER = "termflow-source";
  private static final int FORMAT_VERSION = 2;

  /** {@code position} is empty while the table has none. */
  private record FencedPosition(long term, byte[] position) {}

  private final ConnectorContext cluster;
  private final long term;
  private final Relation.Table table;
  private final WriteLimit limit;
  private long sequence;
  private byte[] position = new byte[0];

  /** Whether {@code lastWrite} has more than a position. */
  private boolean hasChanges;

  private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);

  private ReplicaWriter(SourceContext context, Relation.Table table) {
    cluster = context.getCluster();
    term = context.getTask().term();
    limit = context.getWriteLimit();
    this.table = table;
  }

  /** Fails with 55000 if a later term has written to {@code table}. */
  public static ReplicaWriter open(SourceContext context, Relation.Table table) {
    var writer = new ReplicaWriter(context, table);
    for (ProducerPosition stored : writer.cluster.getPositions(List.of(table)).producers()) {
      if (stored.producer().equals(PRODUCER)) {
        FencedPosition fenced =
            RecordCodec.decode(FencedPosition.class, requireNonNull(stored.position()).bytes());
        if (fenced.term() > writer.term) {
          throw new TermflowException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "term " + fenced.term() + " of the source has superseded term " + writer.term);
        }
        writer.sequence = stored.sequence();
        writer.position = fenced.position();
      }
    }
    writer.storePosition(writer.position);
    return writer;
  }

  /** Returns the position of the latest write; empty if there is none. */
  public byte[] getPosition() {
    return position;
  }

  /** Waits for the previous write, but not for this one. */
  public void startWrite(Mutation mutation, byte[] newPosition) {
    awaitWrite();
    position = newPosition;
    hasChanges = !(mutation instanceof RecordWriteId);
    var stored =
        new ConnectorPosition(
            FORMAT_VERSION,
            RecordCodec.encode(FencedPosition.class, new FencedPosition(term, position)));
    lastWrite =
        cluster.startWrite(
            table,
            mutation,
            new WriteId(PRODUCER, sequence + 1, new Continuation(sequence, 0, stored)));
    sequence++;
  }

  /** Throws {@link WriteTooLargeException} if a write of fewer changes can succeed. */
  public void awaitWrite() {
    try {
      lastWrite.join();
    } catch (CompletionException failure) {
      TermflowException refusal = TermflowException.from(failure);
      if (!hasChanges || !WriteLimit.isTooLarge(refusal)) {
        throw refusal;
      }
      throw limit.tryLower()
          ? new WriteTooLargeException(refusal)
          : new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the log cannot store a change of one row: " + refusal.getMessage(),
              refusal);
    }
  }

  public void storePosition(byte[] newPosition) {
    startWrite(new RecordWriteId(0, List.of()), newPosition);
    awaitWrite();
  }

  /**
   * Deletes every key that the log has, in statements of bounded size. Each stores {@code
   * newPosition}, from which the connector must repeat the deletion.
   */
  public void deleteAllRows(byte[] newPosition) {
    awaitWrite();
    PartitionRange range = cluster.getPositions(List.of(table)).ranges().getFirst();
    var scan = new ScanSpec(table.primaryKey(), null, List.of(), -1, "Z");
    for (long offset = range.startOffset(); offset < range.endOffset(); ) {
      PartitionData data =
          cluster.fetch(
              new PartitionRead(
                  table.id(),
                  0,
                  offset,
                  range.endOffset(),
                  List.of(scan),
                  table.listMissingValues()));
      for (Batch keys : data.batches().getFirst()) {
        int[] inserted =
            IntStream.range(0, keys.rowCount()).filter(row -> keys.getWeight(row) > 0).toArray();
        for (int start = 0; start < inserted.length; ) {
          int count = Math.min(inserted.length - start, limit.getMaxChangeCount());
          int[] rows = Arrays.copyOfRange(inserted, start, start + count);
          start += count;
          startWrite(
              new MutationSequence(
                  List.of(expandKeys(keys.gather(rows, count))),
                  List.of(new MutationStep(MergeRows.DELETE, count, -1))),
              newPosition);
        }
      }
      offset = data.nextOffset();
    }
    awaitWrite();
  }

  /** Returns rows with {@code keys}, whose other columns are NULL. */
  private Batch expandKeys(Batch keys) {
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < table.columns().size(); column++) {
      int keyIndex = table.primaryKey().indexOf(column);
      if (keyIndex >= 0) {
        columns.add(keys.getColumn(keyIndex));
      } else {
        VectorBuilder nulls =
            VectorBuilder.create(table.columns().get(column).type(), keys.rowCount());
        IntStream.range(0, keys.rowCount()).forEach(_ -> nulls.appendNull());
        columns.add(nulls.build());
      }
    }
    return new Batch(keys.rowCount(), columns, null);
  }
}
