package io.termflow.log.state;

import io.termflow.core.SqlState;
import io.termflow.core.schema.Added;
import io.termflow.log.state.LogCommand.ProducerKey;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage.ProducerHandover;
import io.termflow.protocol.message.LogMessage.ProducerOwner;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.PackedOutcomes;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.LegacyPosition;
import io.termflow.protocol.model.WriteDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The latest write of every named producer, and of the most recent generated ones. */
public final class ProducerTable {
  /** A generated producer is evicted after this many others have written. */
  static final int MAX_GENERATED_COUNT = 1 << 15;

  private static final long SNAPSHOT_BYTES_PER_OUTCOME = 4;

  /**
   * It has either a {@code result} or a {@code refusal}. {@code owner} is null until the producer
   * first moves.
   */
  public record LastWrite(
      ProducerKey producer,
      long sequence,
      @Nullable WriteResult result,
      @Nullable Refusal refusal,
      @Added List<StatementOutcome> outcomes,
      @Added @Nullable ProducerOwner owner,
      @Added @Nullable LegacyPosition legacyPosition,
      @Added @Nullable WriteDigest digest,
      @Added @Nullable ConnectorPosition position) {
    public LastWrite {
      outcomes = PackedOutcomes.packOutcomes(outcomes);
      position = ConnectorPosition.migrateLegacy(legacyPosition, position);
      legacyPosition = null;
    }

    public LastWrite(
        ProducerKey producer,
        long sequence,
        @Nullable WriteResult result,
        @Nullable Refusal refusal,
        List<StatementOutcome> outcomes,
        @Nullable ProducerOwner owner,
        @Nullable ConnectorPosition position,
        @Nullable WriteDigest digest) {
      this(producer, sequence, result, refusal, outcomes, owner, null, digest, position);
    }

    public long getMoveCount() {
      return owner == null ? 0 : owner.moveCount();
    }

    public LastWrite withOwner(ProducerOwner newOwner) {
      return new LastWrite(
          producer, sequence, result, refusal, outcomes, newOwner, position, digest);
    }

    public @Nullable ProducerHandover toHandover() {
      return owner == null
          ? null
          : new ProducerHandover(owner, sequence, Objects.requireNonNull(result), outcomes, digest);
    }
  }

  public record Refusal(SqlState sqlState, String message) {}

  private record GeneratedWrite(LastWrite write, long recordedMillis) {}

  private final Map<ProducerKey, LastWrite> named = new LinkedHashMap<>();
  private final LinkedHashMap<ProducerKey, GeneratedWrite> generated = new LinkedHashMap<>();
  private final LongSupplier monotonicClock;

  /** No evicted write was recorded after this time. It is local to this server. */
  private long evictedMillis = Long.MIN_VALUE;

  private long outcomeBytes;

  /** The part of {@link #outcomeBytes} that each table's named producers take. */
  private final Map<Long, Long> outcomeBytesByTable = new HashMap<>();

  ProducerTable(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /**
   * Returns whether a generated producer's write that committed after {@code startMillis} can have
   * been evicted.
   */
  public boolean hasEvictedSince(long startMillis) {
    return evictedMillis >= startMillis;
  }

  /** Loads the writes of a snapshot, which does not tell when a full table last evicted one. */
  void restoreWrites(List<LastWrite> writes) {
    writes.forEach(this::recordWrite);
    if (generated.size() == MAX_GENERATED_COUNT) {
      evictedMillis = monotonicClock.getAsLong();
    }
  }

  public @Nullable LastWrite getLastWrite(ProducerKey producer) {
    if (producer.tableId() != ProducerKey.GENERATED) {
      return named.get(producer);
    }
    GeneratedWrite recorded = generated.get(producer);
    return recorded == null ? null : recorded.write();
  }

  /** Returns the latest sequence of each named producer of a table. */
  public Map<String, Long> listSequences(long tableId) {
    Map<String, Long> sequences = new LinkedHashMap<>();
    named.values().stream()
        .filter(write -> write.producer().tableId() == tableId)
        .forEach(write -> sequences.put(write.producer().name(), write.sequence()));
    return sequences;
  }

  /** Returns the latest write of each named producer of the tables. */
  public List<ProducerPosition> listPositions(Set<Long> tableIds) {
    return named.values().stream()
        .filter(write -> tableIds.contains(write.producer().tableId()))
        .map(
            write ->
                new ProducerPosition(
                    write.producer().tableId(),
                    write.producer().name(),
                    write.sequence(),
                    Objects.requireNonNull(write.result()).rowCount(),
                    write.outcomes(),
                    write.position(),
                    write.digest()))
        .toList();
  }

  public long countMoves(Set<Long> tableIds) {
    return named.values().stream()
        .filter(write -> tableIds.contains(write.producer().tableId()))
        .mapToLong(LastWrite::getMoveCount)
        .sum();
  }

  @Nullable ProducerOwner getOwner(ProducerKey producer) {
    LastWrite last = named.get(producer);
    return last == null ? null : last.owner();
  }

  /** Records {@code write}, which may come from another group, unless a later one is known. */
  void mergeWrite(LastWrite write) {
    LastWrite known = getLastWrite(write.producer());
    if (known == null
        || Comparator.comparingLong(LastWrite::getMoveCount)
                .thenComparingLong(LastWrite::sequence)
                .compare(known, write)
            < 0) {
      recordWrite(write);
    }
  }

  void recordWrite(LastWrite write) {
    if (write.producer().tableId() != ProducerKey.GENERATED) {
      long addedBytes = estimateBytes(write) - estimateBytes(named.put(write.producer(), write));
      outcomeBytes += addedBytes;
      outcomeBytesByTable.merge(write.producer().tableId(), addedBytes, Long::sum);
      return;
    }
    GeneratedWrite replaced =
        generated.putLast(write.producer(), new GeneratedWrite(write, monotonicClock.getAsLong()));
    outcomeBytes +=
        estimateBytes(write) - estimateBytes(replaced == null ? null : replaced.write());
    if (generated.size() > MAX_GENERATED_COUNT) {
      GeneratedWrite evicted = generated.pollFirstEntry().getValue();
      evictedMillis = Math.max(evictedMillis, evicted.recordedMillis());
      outcomeBytes -= estimateBytes(evicted.write());
    }
  }

  /**
   * Returns the writes that a repeat could send to {@code id}. Those of generated producers do not
   * record their table, and a refusal does not record its partition.
   */
  public List<LastWrite> listPartitionWrites(PartitionId id) {
    return listWrites().stream()
        .filter(
            write ->
                write.producer().tableId() == ProducerKey.GENERATED
                    ? write.result() == null || write.result().partition() == id.partition()
                    : write.producer().tableId() == id.tableId())
        .toList();
  }

  void removeTable(long tableId) {
    outcomeBytes -= getOutcomeBytes(tableId);
    outcomeBytesByTable.remove(tableId);
    named.keySet().removeIf(producer -> producer.tableId() == tableId);
  }

  /** Returns the memory of the stored outcomes, with their copies while a snapshot is taken. */
  public long getOutcomeBytes() {
    return outcomeBytes;
  }

  public long getOutcomeBytes(long tableId) {
    return outcomeBytesByTable.getOrDefault(tableId, 0L);
  }

  private static long estimateBytes(@Nullable LastWrite write) {
    return write == null
        ? 0
        : PackedOutcomes.countPackedBytes(write.outcomes())
            + SNAPSHOT_BYTES_PER_OUTCOME * write.outcomes().size();
  }

  /** Returns the writes in an order in which recording them reproduces this table. */
  List<LastWrite> listWrites() {
    List<LastWrite> writes = new ArrayList<>(named.values());
    generated.values().forEach(recorded -> writes.add(recorded.write()));
    return writes;
  }
}
