package io.termflow.coordinator.cut;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The epochs of its input views from which one dependent view can choose. */
final class InputCandidates {
  /** Inputs that are further apart than this many epochs meet only at a {@link CutTarget}. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  /** By input view, in the order of their first source, and by epoch. */
  private final Map<Long, NavigableMap<Long, Candidate>> candidates = new LinkedHashMap<>();

  InputCandidates(List<Long> inputIds) {
    inputIds.forEach(inputId -> candidates.put(inputId, new TreeMap<>()));
  }

  /** Beyond the limit, discards the oldest epochs that do not satisfy {@code isRetained}. */
  void addCandidate(Candidate candidate, Predicate<Candidate> isRetained) {
    NavigableMap<Long, Candidate> epochs = requireNonNull(candidates.get(candidate.pin().viewId()));
    int maxCount = candidates.size() == 1 ? 1 : MAX_CANDIDATE_COUNT;
    for (var older = epochs.values().iterator(); older.hasNext() && epochs.size() >= maxCount; ) {
      if (!isRetained.test(older.next())) {
        older.remove();
      }
    }
    epochs.put(candidate.getEpoch(), candidate);
  }

  void discardEpochsBefore(PinnedEpoch pin) {
    requireNonNull(candidates.get(pin.viewId())).headMap(pin.epoch().epoch()).clear();
  }

  Stream<CommittedEpoch> streamEpochs(long inputId) {
    return requireNonNull(candidates.get(inputId)).values().stream()
        .map(candidate -> candidate.pin().epoch());
  }

  /**
   * Returns the newest epochs, one of each input, that satisfy {@code isEligible} and whose cuts
   * all match; null if there are none. The cuts of a view only grow, so an epoch that exceeds the
   * newest remaining epoch of another input can match none of them, and no backtracking is needed.
   *
   * @param oldestEpochs the search returns null when it reaches these, without comparing offsets
   */
  @Nullable List<Candidate> findMatchingEpochs(
      Predicate<Candidate> isEligible, List<Candidate> oldestEpochs) {
    List<Deque<Candidate>> remaining = new ArrayList<>();
    candidates.values().forEach(epochs -> remaining.add(new ArrayDeque<>(epochs.values())));
    while (remaining.stream().noneMatch(Deque::isEmpty)) {
      List<Candidate> newest = remaining.stream().map(Deque::getLast).toList();
      List<Cut> cuts = newest.stream().map(Candidate::cut).toList();
      long minTimeMicros = cuts.stream().mapToLong(Cut::timeMicros).min().orElseThrow();
      if (removeNewest(remaining, candidate -> candidate.cut().timeMicros() > minTimeMicros)) {
        continue;
      }
      if (newest.equals(oldestEpochs)) {
        return null;
      }
      Cut lowerBound = Cut.createLowerBound(cuts);
      if (!removeNewest(
          remaining,
          candidate -> candidate.cut().exceedsCut(lowerBound) || !isEligible.test(candidate))) {
        return newest;
      }
    }
    return null;
  }

  /** Returns whether the newest epoch of any input satisfied {@code isRemoved}. */
  private static boolean removeNewest(
      List<Deque<Candidate>> remaining, Predicate<Candidate> isRemoved) {
    boolean hasRemoved = false;
    for (Deque<Candidate> epochs : remaining) {
      if (isRemoved.test(epochs.getLast())) {
        epochs.removeLast();
        hasRemoved = true;
      }
    }
    return hasRemoved;
  }
}
