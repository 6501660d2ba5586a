package io.termflow.coordinator.state;

import io.termflow.coordinator.state.RetainedEpochs.PastEpoch;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The superseded epochs of one view that are retained for subscribers. The oldest and the latest
 * are objects, and those between them are in {@link EpochBlock}s.
 */
public final class EpochHistory {
  private static final int BLOCK_EPOCH_COUNT = 48;

  /** A subscriber that keeps up reads only these, so they are not compressed. */
  private static final int RECENT_EPOCH_COUNT = 8;

  private final NavigableMap<Long, PastEpoch> epochs = new TreeMap<>();

  /** By last epoch. No key of {@link #epochs} is inside a block or between two blocks. */
  private final NavigableMap<Long, EpochBlock> blocks = new TreeMap<>();

  private int compressedCount;
  private long compressedBytes;
  private long lastRemovedEpoch;

  public int getEpochCount() {
    return epochs.size() + compressedCount;
  }

  /** Returns the highest epoch that has left the history, or 0. */
  public long getLastRemovedEpoch() {
    return lastRemovedEpoch;
  }

  void recordRemoval(long epoch) {
    lastRemovedEpoch = Math.max(lastRemovedEpoch, epoch);
  }

  /** Estimates the memory of the blocks. That of the other epochs does not grow with the count. */
  public long estimateCompressedBytes() {
    return compressedBytes;
  }

  /** Returns the epochs in ascending order, and decompresses one block at a time. */
  public Stream<CommittedEpoch> streamEpochs() {
    return streamPastEpochs().map(PastEpoch::epoch);
  }

  /** Returns those of the {@code oldestCount} epochs that no subscriber has renewed. */
  public List<Long> listUnusedEpochs(long oldestCount) {
    return streamPastEpochs()
        .limit(oldestCount)
        .filter(past -> !past.isRenewed())
        .map(past -> past.epoch().epoch())
        .toList();
  }

  /**
   * Returns when the latest epoch before {@code epoch} was superseded, or 0 if none is retained.
   */
  public long getCommitMicros(long epoch) {
    Map.Entry<Long, PastEpoch> previous = epochs.lowerEntry(epoch);
    Map.Entry<Long, EpochBlock> block = blocks.ceilingEntry(epoch - 1);
    if (block != null && block.getValue().firstEpoch() < epoch) {
      return block.getValue().decompressEpochs().stream()
          .filter(past -> past.epoch().epoch() < epoch)
          .toList()
          .getLast()
          .supersededMicros();
    }
    return previous == null ? 0 : previous.getValue().supersededMicros();
  }

  /** Returns the merged chunks of the history and of {@code otherEpochs}. */
  public List<ChunkSpan> listSpans(List<CommittedEpoch> otherEpochs) {
    return ChunkLocations.mergeSpans(
        Stream.concat(otherEpochs.stream(), epochs.values().stream().map(PastEpoch::epoch))
            .toList(),
        blocks.values().stream().flatMap(block -> block.spans().stream()).toList());
  }

  /** Returns a copy that later changes do not affect. */
  public EpochHistory createCopy() {
    EpochHistory copy = new EpochHistory();
    copy.epochs.putAll(epochs);
    copy.lastRemovedEpoch = lastRemovedEpoch;
    blocks.values().forEach(copy::putBlock);
    return copy;
  }

  Set<String> listHolderIds() {
    Set<String> holderIds =
        ChunkLocations.listNamedHolders(epochs.values().stream().map(PastEpoch::epoch).toList());
    blocks.values().forEach(block -> holderIds.addAll(block.holderIds()));
    return holderIds;
  }

  Collection<PastEpoch> getUncompressedEpochs() {
    return epochs.values();
  }

  Collection<EpochBlock> getBlocks() {
    return blocks.values();
  }

  /** Returns the first epoch whose number is at least {@code minEpoch}, or null. */
  public @Nullable CommittedEpoch findFirstEpoch(long minEpoch) {
    Map.Entry<Long, PastEpoch> entry = epochs.ceilingEntry(minEpoch);
    Map.Entry<Long, EpochBlock> block = blocks.ceilingEntry(minEpoch);
    if (block != null && (entry == null || block.getKey() < entry.getKey())) {
      return block.getValue().decompressEpochs().stream()
          .map(PastEpoch::epoch)
          .filter(epoch -> epoch.epoch() >= minEpoch)
          .findFirst()
          .orElseThrow();
    }
    return entry == null ? null : entry.getValue().epoch();
  }

  /**
   * Adds the latest epoch, and removes those that have expired when it was superseded. Those that
   * are {@code needed} expire only by their count. Without {@code hasSubscriber}, the others expire
   * at once.
   */
  void appendEpoch(PastEpoch past, NeededEpochs needed, boolean hasSubscriber) {
    putEpoch(past);
    compressTail();
    while (!removeExpiredEpochs(past.supersededMicros(), needed, hasSubscriber)
        && !blocks.isEmpty()) {
      removeBlock(blocks.firstEntry().getValue()).forEach(this::putEpoch);
    }
  }

  /** Replaces each of {@code epochNumbers} by the result of {@code update}; null removes it. */
  void updateEpochs(List<Long> epochNumbers, Function<PastEpoch, @Nullable PastEpoch> update) {
    NavigableSet<Long> numbers = new TreeSet<>(epochNumbers);
    numbers.forEach(number -> epochs.computeIfPresent(number, (_, past) -> update.apply(past)));
    for (EpochBlock block : List.copyOf(blocks.values())) {
      if (!numbers.subSet(block.firstEpoch(), block.lastEpoch() + 1).isEmpty()) {
        List<PastEpoch> updated =
            removeBlock(block).stream()
                .map(past -> numbers.contains(past.epoch().epoch()) ? update.apply(past) : past)
                .filter(Objects::nonNull)
                .toList();
        if (!updated.isEmpty()) {
          putBlock(EpochBlock.compressEpochs(updated));
        }
      }
    }
  }

  /** Omits the offsets, and shares what is unchanged since the previous epoch. */
  void putEpoch(PastEpoch past) {
    CommittedEpoch epoch = past.epoch();
    Map.Entry<Long, PastEpoch> lower = epochs.lowerEntry(epoch.epoch());
    CommittedEpoch previous = lower == null ? epoch : lower.getValue().epoch();
    epochs.put(
        epoch.epoch(),
        new PastEpoch(
            past.viewId(),
            new CommittedEpoch(
                epoch.term(),
                epoch.epoch(),
                epoch.timeMicros(),
                List.of(),
                (epoch.checkpoints().equals(previous.checkpoints()) ? previous : epoch)
                    .checkpoints(),
                (epoch.owners().equals(previous.owners()) ? previous : epoch).owners(),
                epoch.idleEpochCount(),
                epoch.lagMicros()),
            past.supersededMicros(),
            past.isRenewed()));
  }

  void putBlock(EpochBlock block) {
    blocks.put(block.lastEpoch(), block);
    compressedCount += block.epochCount();
    compressedBytes += block.estimateBytes();
  }

  private List<PastEpoch> removeBlock(EpochBlock block) {
    blocks.remove(block.lastEpoch());
    compressedCount -= block.epochCount();
    compressedBytes -= block.estimateBytes();
    return block.decompressEpochs();
  }

  /** Returns the epochs before the blocks, which are all epochs if there is no block. */
  private Collection<PastEpoch> getHead() {
    return (blocks.isEmpty() ? epochs : epochs.headMap(blocks.firstKey())).values();
  }

  private Collection<PastEpoch> getTail() {
    return blocks.isEmpty() ? List.of() : epochs.tailMap(blocks.lastKey()).values();
  }

  private Stream<PastEpoch> streamPastEpochs() {
    Stream<PastEpoch> compressed =
        blocks.values().stream().flatMap(block -> block.decompressEpochs().stream());
    return Stream.concat(Stream.concat(getHead().stream(), compressed), getTail().stream());
  }

  /** The first block leaves a head, so that the check for expiry need not decompress it. */
  private void compressTail() {
    Collection<PastEpoch> candidates = blocks.isEmpty() ? epochs.values() : getTail();
    int endIndex = candidates.size() - RECENT_EPOCH_COUNT;
    if (endIndex > BLOCK_EPOCH_COUNT) {
      int startIndex = blocks.isEmpty() ? endIndex - BLOCK_EPOCH_COUNT : 0;
      EpochBlock block =
          EpochBlock.compressEpochs(new ArrayList<>(candidates).subList(startIndex, endIndex));
      epochs.subMap(block.firstEpoch(), block.lastEpoch() + 1).clear();
      putBlock(block);
    }
  }

  /**
   * Removes the expired epochs of the head, and returns whether all later epochs are retained. The
   * subscriber of a renewed epoch needs the following ones too, so those expire later.
   */
  private boolean removeExpiredEpochs(long wallMicros, NeededEpochs needed, boolean hasSubscriber) {
    boolean followsRenewal = false;
    for (Iterator<PastEpoch> head = getHead().iterator(); head.hasNext(); ) {
      PastEpoch past = head.next();
      long retentionSeconds =
          followsRenewal ? RetainedEpochs.MAX_LAG_SECONDS : RetainedEpochs.HISTORY_SECONDS;
      boolean isExpired =
          !hasSubscriber || wallMicros - past.supersededMicros() > retentionSeconds * 1_000_000;
      if (past.epoch().epoch() < needed.floor() && needed.containsEpoch(past.epoch().epoch())) {
        continue;
      }
      if ((isExpired && past.epoch().epoch() < needed.floor())
          || (getEpochCount() > RetainedEpochs.MAX_HISTORY_COUNT && !past.isRenewed())) {
        head.remove();
        recordRemoval(past.epoch().epoch());
      } else if (past.isRenewed()) {
        followsRenewal = true;
      } else {
        return true;
      }
    }
    return false;
  }
}
