package io.termflow.log.leader;

import static java.util.Objects.requireNonNull;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.TermflowException;
import io.termflow.log.state.ClockLags;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.state.Partition;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.protocol.message.CatalogMessage.GetRetention;
import io.termflow.protocol.message.CatalogMessage.TableRetention;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which rows to remove, in two steps. One round moves a partition's start, where new
 * readers begin. A later round moves the floor up to that start, unless a view is below it. A view
 * that began at the old start was created before the later round asked the coordinator, so it is
 * always counted.
 */
final class RetentionPlanner {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetentionPlanner.class);
  private static final long COORDINATOR_TIMEOUT_MILLIS = 5_000;

  private static final long RETAIN_MILLIS = 10_000;

  /** A reader has this many rounds to request the rows that it has begun to read. */
  private static final int BASE_DELAY_ROUND_COUNT = 2;

  private record Position(PartitionId partition, long offset) {}

  private final EventLoop loop;
  private final LogState state;
  private final CoordinatorClient coordinator;
  private final DiskSpace diskSpace;
  private final RetentionClock clock;
  private final Map<Position, Long> retainedUntilMillis = new HashMap<>();

  /** The start offsets of the latest rounds, oldest first. */
  private final Deque<Map<PartitionId, Long>> recentStartOffsets = new ArrayDeque<>();

  private final Consumer<List<Relation.Table>> tableListener;

  RetentionPlanner(
      EventLoop loop,
      LogState state,
      CoordinatorClient coordinator,
      DiskSpace diskSpace,
      RetentionClock clock,
      Consumer<List<Relation.Table>> tableListener) {
    this.tableListener = tableListener;
    this.clock = clock;
    this.loop = loop;
    this.state = state;
    this.coordinator = coordinator;
    this.diskSpace = diskSpace;
  }

  void retainRows(List<PartitionRange> ranges) {
    for (PartitionRange range : ranges) {
      retainedUntilMillis.put(
          new Position(new PartitionId(range.relationId(), range.partition()), range.startOffset()),
          loop.getMonotonicMillis() + RETAIN_MILLIS);
    }
  }

  /** Returns, by partition, the lowest offset at which a query or backup may have started. */
  private Map<PartitionId, Long> findReaderOffsets(Collection<PartitionBounds> current) {
    recentStartOffsets.add(
        current.stream()
            .collect(Collectors.toMap(PartitionBounds::id, PartitionBounds::startOffset)));
    Map<PartitionId, Long> offsets =
        recentStartOffsets.size() > BASE_DELAY_ROUND_COUNT
            ? recentStartOffsets.remove()
            : new HashMap<>();
    retainedUntilMillis.values().removeIf(untilMillis -> untilMillis < loop.getMonotonicMillis());
    for (Position retained : retainedUntilMillis.keySet()) {
      offsets.computeIfPresent(
          retained.partition(), (_, offset) -> Math.min(offset, retained.offset()));
    }
    return offsets;
  }

  CompletableFuture<List<LogCommand>> planRound() {
    Map<Partition, PartitionBounds> boundsBefore = new LinkedHashMap<>();
    state.getPartitions().forEach(partition -> boundsBefore.put(partition, partition.getBounds()));
    return coordinator
        .call(new GetRetention(), COORDINATOR_TIMEOUT_MILLIS)
        .thenCompose(
            retention -> {
              Map<Long, TableRetention> tables = new HashMap<>();
              retention.tables().forEach(table -> tables.put(table.table().id(), table));
              tableListener.accept(retention.tables().stream().map(TableRetention::table).toList());
              Map<PartitionId, Long> readerOffsets = findReaderOffsets(boundsBefore.values());
              boolean isDiskNearlyFull = diskSpace.isNearlyFull();
              // No row expires until a newly found lag has been applied.
              List<LogCommand> clockCommands = clock.confirmStamps(retention);
              Map<Long, Long> cutoffsMicros = new HashMap<>();
              tables.forEach(
                  (id, table) ->
                      cutoffsMicros.put(
                          id,
                          clockCommands.stream()
                                  .allMatch(
                                      command ->
                                          command instanceof LogCommand.RecordClockLag lag
                                              && ClockLags.isConfirmation(lag))
                              ? clock.getCutoffMicros(retention, table.table().retentionMillis())
                              : Long.MIN_VALUE));
              boundsBefore.forEach(
                  (partition, bounds) -> {
                    TableRetention table = tables.get(bounds.id().tableId());
                    if (table != null && table.table().retentionMillis() >= 0) {
                      // Only sealed rows have their time in the store.
                      partition.sealTail();
                    }
                  });
              List<Long> fencedTableIds = state.listFencedTableIds();
              return loop.runBlocking(
                  () -> {
                    Set<LogCommand> commands = new LinkedHashSet<>(clockCommands);
                    boundsBefore.forEach(
                        (partition, bounds) -> {
                          TableRetention table = tables.get(bounds.id().tableId());
                          if (table != null) {
                            long[] consumedOffsets =
                                isDiskNearlyFull ? table.activeOffsets() : table.committedOffsets();
                            planTrim(
                                partition.getStore(),
                                bounds,
                                table.table(),
                                // No view reads the partition of a Kafka table's errors.
                                bounds.id().partition() < consumedOffsets.length
                                    ? consumedOffsets[bounds.id().partition()]
                                    : Long.MAX_VALUE,
                                readerOffsets.getOrDefault(bounds.id(), 0L),
                                isDiskNearlyFull && table.isExpendable()
                                    ? Long.MAX_VALUE
                                    : requireNonNull(cutoffsMicros.get(bounds.id().tableId())),
                                commands);
                          } else if (bounds.id().tableId() <= retention.lastRelationId()) {
                            commands.add(new LogCommand.DropTable(bounds.id().tableId()));
                          }
                        });
                    Stream.concat(
                            fencedTableIds.stream(),
                            state.getSeals().listSeals().stream()
                                .map(seal -> seal.partition().tableId()))
                        .filter(id -> id <= retention.lastRelationId() && !tables.containsKey(id))
                        .forEach(id -> commands.add(new LogCommand.DropTable(id)));
                    return List.copyOf(commands);
                  });
            });
  }

  private static void planTrim(
      SegmentStore store,
      PartitionBounds bounds,
      Relation.Table table,
      long consumedOffset,
      long readerOffset,
      long cutoffMicros,
      Set<LogCommand> commands) {
    long startOffset = bounds.startOffset();
    long floorOffset = Math.min(startOffset, consumedOffset);
    if (!table.primaryKey().isEmpty()) {
      floorOffset = Math.min(readerOffset, bounds.findBaseStart(consumedOffset));
    } else if (cutoffMicros != Long.MIN_VALUE) {
      try {
        startOffset = store.findExpiredOffset(startOffset, consumedOffset, cutoffMicros);
      } catch (TermflowException failure) {
        LOGGER.warn("Retention failed for {}: {}", bounds.id(), failure.getMessage());
      }
    }
    if (floorOffset > bounds.floorOffset() || startOffset > bounds.startOffset()) {
      commands.add(new LogCommand.TrimPartition(bounds.id(), floorOffset, startOffset));
    }
  }
}
