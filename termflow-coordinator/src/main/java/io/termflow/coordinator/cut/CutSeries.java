package io.termflow.coordinator.cut;

import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;

/** Produces the ascending cuts of one {@link CutGroup}, from the current ends of its tables. */
final class CutSeries {
  private static final Logger LOGGER = LeaderLoggers.getLogger(CutSeries.class);

  private final EventLoop loop;
  private final LogClient log;
  private final LongSupplier timeSource;
  private final Consumer<Cut> onCut;
  private final Supplier<List<Relation.Table>> tables;
  private List<PartitionRange> knownEnds = List.of();
  private long timeoutMillis = CoordinatorTiming.MIN_CUT_TIMEOUT.getMillis();
  private boolean isFetching;
  private boolean isOverdue;
  private boolean isNextCutRequested;

  CutSeries(
      EventLoop loop,
      LogClient log,
      Supplier<List<Relation.Table>> tables,
      LongSupplier timeSource,
      Consumer<Cut> onCut) {
    this.loop = loop;
    this.log = log;
    this.timeSource = timeSource;
    this.onCut = onCut;
    this.tables = tables;
  }

  private List<PartitionRead> listReads() {
    List<PartitionRead> reads = new ArrayList<>();
    for (Relation.Table table : tables.get()) {
      for (int partition = 0; partition < table.partitionCount(); partition++) {
        reads.add(new PartitionRead(table.id(), partition, PartitionRead.END, -1, List.of()));
      }
    }
    return reads;
  }

  /**
   * Publishes a cut of the ends that the log reports after this call. While the log does not
   * answer, cuts have a time but no offsets, so that no view waits for the sake of its dependents.
   */
  void requestCut() {
    if (isOverdue || tables.get().isEmpty()) {
      publishUnboundedCut();
    } else if (isFetching) {
      isNextCutRequested = true;
    } else {
      fetchEnds();
    }
  }

  private void fetchEnds() {
    isFetching = true;
    List<PartitionRead> reads = listReads();
    long startMillis = loop.getMonotonicMillis();
    long freshMicros = loop.getWallMicros();
    EventLoop.Timer timeout =
        loop.schedule(
            timeoutMillis,
            () -> {
              isOverdue = true;
              publishUnboundedCut();
            });
    Runnable finishFetch =
        () -> {
          timeout.cancel();
          timeoutMillis =
              Math.clamp(
                  2 * (loop.getMonotonicMillis() - startMillis),
                  CoordinatorTiming.MIN_CUT_TIMEOUT.getMillis(),
                  CoordinatorTiming.MAX_CUT_TIMEOUT.getMillis());
          isFetching = false;
          isOverdue = false;
          if (isNextCutRequested) {
            isNextCutRequested = false;
            fetchEnds();
          }
        };
    loop.observe(
        log.fetch(reads),
        response -> {
          // After an unbounded cut, the views may have read beyond these ends.
          if (!isOverdue) {
            publishCut(reads, response, freshMicros);
          }
          finishFetch.run();
        },
        failure -> {
          LOGGER.warn("cannot read the end offsets for a cut: {}", failure.getMessage());
          publishUnboundedCut();
          finishFetch.run();
        });
  }

  private void publishCut(
      List<PartitionRead> reads, List<PartitionData> response, long freshMicros) {
    // Another replica may have reported later ends.
    List<PartitionRange> ends = new ArrayList<>(knownEnds);
    for (int index = 0; index < reads.size(); index++) {
      PartitionRead read = reads.get(index);
      ends.add(
          new PartitionRange(read.tableId(), read.partition(), 0, response.get(index).endOffset()));
    }
    Cut cut = Cut.create(timeSource.getAsLong(), freshMicros, ends.stream());
    knownEnds = cut.listOffsets();
    onCut.accept(cut);
  }

  private void publishUnboundedCut() {
    isNextCutRequested = false;
    onCut.accept(new Cut(timeSource.getAsLong(), loop.getWallMicros(), Map.of()));
  }
}
