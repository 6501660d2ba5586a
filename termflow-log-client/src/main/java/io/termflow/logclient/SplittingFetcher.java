package io.termflow.logclient;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Fetches in parts what exceeds the size of a message: by partition, then by scan, then by column.
 * Only a row that an earlier release has stored can be that large.
 */
final class SplittingFetcher {
  private final Function<List<PartitionRead>, CompletableFuture<List<EncodedPartitionData>>> sender;

  SplittingFetcher(
      Function<List<PartitionRead>, CompletableFuture<List<EncodedPartitionData>>> sender) {
    this.sender = sender;
  }

  CompletableFuture<List<EncodedPartitionData>> fetchPartitions(List<PartitionRead> reads) {
    return sender
        .apply(reads)
        .exceptionallyCompose(
            thrown -> {
              TermflowException failure = TermflowException.from(thrown);
              if (failure.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
                throw failure;
              }
              CompletableFuture<List<EncodedPartitionData>> result =
                  CompletableFuture.completedFuture(List.of());
              for (PartitionRead read : reads) {
                result =
                    result.thenCompose(
                        earlier ->
                            (reads.size() > 1 ? fetchPartition(read) : splitRead(read, failure))
                                .thenApply(data -> concatenateLists(earlier, List.of(data))));
              }
              return result;
            });
  }

  private CompletableFuture<EncodedPartitionData> fetchPartition(PartitionRead read) {
    return read.scans().size() > 1
        ? splitScans(read)
        : fetchPartitions(List.of(read)).thenApply(List::getFirst);
  }

  /** The response to a single scan has no shared rows. */
  private CompletableFuture<EncodedPartitionData> splitScans(PartitionRead read) {
    List<ScanSpec> scans = read.scans();
    int middle = scans.size() / 2;
    return fetchParts(
        read,
        scans.subList(0, middle),
        scans.subList(middle, scans.size()),
        SplittingFetcher::concatenateLists);
  }

  private CompletableFuture<EncodedPartitionData> splitRead(
      PartitionRead read, TermflowException failure) {
    if (read.scans().size() > 1) {
      return splitScans(read);
    } else if (read.scans().isEmpty() || read.scans().getFirst().columns().size() < 2) {
      throw failure;
    }
    ScanSpec scan = read.scans().getFirst();
    int columnCount = scan.columns().size();
    return fetchParts(
        read,
        sliceColumns(scan, 0, columnCount / 2),
        sliceColumns(scan, columnCount / 2, columnCount),
        (left, right) -> List.of(joinColumns(left.getFirst(), right.getFirst())));
  }

  /** The server can end the second part earlier than the first, which is then fetched again. */
  private CompletableFuture<EncodedPartitionData> fetchParts(
      PartitionRead read,
      List<ScanSpec> firstScans,
      List<ScanSpec> secondScans,
      BinaryOperator<List<List<EncodedBatch>>> combiner) {
    return fetchRange(read, firstScans, read.fromOffset(), read.toOffset())
        .thenCompose(first -> completePart(read, first, firstScans, secondScans, combiner));
  }

  private CompletableFuture<EncodedPartitionData> completePart(
      PartitionRead read,
      EncodedPartitionData first,
      List<ScanSpec> firstScans,
      List<ScanSpec> secondScans,
      BinaryOperator<List<List<EncodedBatch>>> combiner) {
    return fetchRange(read, secondScans, first.startOffset(), first.nextOffset())
        .thenCompose(
            second ->
                second.nextOffset() < first.nextOffset()
                    ? completePart(
                        read,
                        second,
                        /* firstScans= */ secondScans,
                        /* secondScans= */ firstScans,
                        (left, right) -> combiner.apply(right, left))
                    : CompletableFuture.completedFuture(
                        new EncodedPartitionData(
                            first.startOffset(),
                            first.nextOffset(),
                            first.isStatementEnd(),
                            first.endOffset(),
                            combiner.apply(first.batches(), second.batches()),
                            first.scannedBytes(),
                            null,
                            0)));
  }

  private CompletableFuture<EncodedPartitionData> fetchRange(
      PartitionRead read, List<ScanSpec> scans, long fromOffset, long toOffset) {
    return fetchPartition(
        new PartitionRead(
            read.tableId(),
            read.partition(),
            fromOffset,
            toOffset,
            scans,
            read.missingValues(),
            Long.MAX_VALUE,
            read.readsState()));
  }

  private static List<ScanSpec> sliceColumns(ScanSpec scan, int fromIndex, int toIndex) {
    return List.of(
        new ScanSpec(
            scan.columns().subList(fromIndex, toIndex),
            scan.filter(),
            scan.order(),
            scan.limit(),
            scan.timeZone()));
  }

  /** Both sides have the same rows, but may divide them into different batches. */
  private static List<EncodedBatch> joinColumns(List<EncodedBatch> left, List<EncodedBatch> right) {
    List<EncodedBatch> joined = new ArrayList<>();
    Checks.checkState(
        countRows(left) == countRows(right), "the parts of a fetch have different row counts");
    if (!left.isEmpty()) {
      Batch leftRows = decodeRows(left);
      joined.addAll(
          EncodedBatches.encodeRows(
              List.of(
                  new Batch(
                      leftRows.rowCount(),
                      concatenateLists(leftRows.columns(), decodeRows(right).columns()),
                      leftRows.weights()))));
    }
    return joined;
  }

  private static long countRows(List<EncodedBatch> batches) {
    return batches.stream().mapToLong(EncodedBatch::rowCount).sum();
  }

  private static Batch decodeRows(List<EncodedBatch> batches) {
    return Batch.concatenate(batches.stream().map(EncodedBatches::decodeBatch).toList());
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
