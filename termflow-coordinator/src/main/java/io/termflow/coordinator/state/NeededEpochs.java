package io.termflow.coordinator.state;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The epochs of a view that change logs need: all from {@code floor} on, and {@code earlier}. */
public record NeededEpochs(long floor, Set<Long> earlier) {
  static final NeededEpochs NONE = new NeededEpochs(Long.MAX_VALUE, Set.of());

  public boolean containsEpoch(long epoch) {
    return epoch >= floor || earlier.contains(epoch);
  }

  NeededEpochs mergeWith(NeededEpochs other) {
    return new NeededEpochs(
        Math.min(floor, other.floor),
        Stream.concat(earlier.stream(), other.earlier.stream()).collect(Collectors.toSet()));
  }
}
