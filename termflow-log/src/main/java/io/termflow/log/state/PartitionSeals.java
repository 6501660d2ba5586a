package io.termflow.log.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.storage.PartitionId;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The partitions that this group refuses, because they have left it or are about to arrive. Only
 * the main loop changes it; any thread may read it.
 */
public final class PartitionSeals {
  private final NavigableMap<PartitionId, Integer> generations = new ConcurrentSkipListMap<>();

  PartitionSeals(List<LogCommand.SealGeneration> seals) {
    seals.forEach(this::addSeal);
  }

  public boolean isSealed(PartitionId id) {
    return generations.containsKey(id);
  }

  boolean isSealed(PartitionId id, int generation) {
    return generations.getOrDefault(id, -1) == generation;
  }

  public void checkNotSealed(PartitionId id) {
    if (isSealed(id)) {
      throw new TermflowException(SqlState.PARTITION_MOVED, id + " is moving to another log group");
    }
  }

  public List<LogCommand.SealGeneration> listSeals() {
    return generations.entrySet().stream()
        .map(seal -> new LogCommand.SealGeneration(seal.getKey(), seal.getValue()))
        .toList();
  }

  void addSeal(LogCommand.SealGeneration seal) {
    generations.merge(seal.partition(), seal.generation(), Math::max);
  }

  void removeSeal(PartitionId id) {
    generations.remove(id);
  }
}
