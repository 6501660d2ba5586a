package io.termflow.benchmark.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of one view. It checks as they arrive that epochs never go backwards. Thread-safe. */
public final class ViewHistory {
  private final String view;
  private final Consumer<String> violationHandler;
  private final TreeMap<Long, Epoch> epochs = new TreeMap<>();
  private final List<Read> reads = new ArrayList<>();
  private final List<ViewUsage> usageSamples = new ArrayList<>();

  ViewHistory(String view, Consumer<String> violationHandler) {
    this.view = view;
    this.violationHandler = violationHandler;
  }

  public String getView() {
    return view;
  }

  /** Returns the highest epoch that any read has returned, or -1. */
  public synchronized long getHighestEpoch() {
    return epochs.isEmpty() ? -1 : epochs.lastKey();
  }

  /** Returns the latest observed epoch that is not after {@code number}. */
  public synchronized Optional<Epoch> findEpoch(long number) {
    return Optional.ofNullable(epochs.floorEntry(number)).map(Map.Entry::getValue);
  }

  public synchronized List<Epoch> getEpochs() {
    return List.copyOf(epochs.values());
  }

  /** Returns the reads in response order. */
  public synchronized List<Read> getReads() {
    return reads.stream().sorted(Comparator.comparingLong(Read::responseNanos)).toList();
  }

  public synchronized void addUsage(ViewUsage usage) {
    usageSamples.add(usage);
  }

  /** Returns the mean of the busy cores, and the largest state. */
  public synchronized ViewUsage summarizeUsage() {
    return new ViewUsage(
        usageSamples.stream().mapToDouble(ViewUsage::busyCores).average().orElse(0),
        usageSamples.stream().mapToLong(ViewUsage::stateBytes).max().orElse(0));
  }

  public synchronized void addRead(Read read) {
    reads.add(read);
  }

  /**
   * Checks and records an epoch, and returns the instance that all its reads share.
   *
   * @param minimumNumber the result of {@link #getHighestEpoch} before the read was sent
   */
  public synchronized Epoch addEpoch(Epoch epoch, long minimumNumber) {
    if (epoch.number() < minimumNumber) {
      violationHandler.accept(
          view + " went from epoch " + minimumNumber + " back to epoch " + epoch.number());
    }
    Epoch known = epochs.putIfAbsent(epoch.number(), epoch);
    if (known == null) {
      checkOrder(epochs.lowerEntry(epoch.number()), epochs.floorEntry(epoch.number()));
      checkOrder(epochs.floorEntry(epoch.number()), epochs.higherEntry(epoch.number()));
      return epoch;
    }
    if (!known.equals(epoch)) {
      violationHandler.accept(view + " reported both " + known + " and " + epoch);
    }
    return known;
  }

  private void checkOrder(
      Map.@Nullable Entry<Long, Epoch> earlierEntry, Map.@Nullable Entry<Long, Epoch> laterEntry) {
    if (earlierEntry == null || laterEntry == null) {
      return;
    }
    Epoch earlier = earlierEntry.getValue();
    Epoch later = laterEntry.getValue();
    if (later.time().isBefore(earlier.time())
        || earlier.positions().stream()
            .anyMatch(
                position ->
                    later.getEndOffset(position.input(), position.partition())
                        < position.endOffset())) {
      violationHandler.accept(view + " went backwards from " + earlier + " to " + later);
    }
  }
}
