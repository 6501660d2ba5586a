package io.termflow.dataflow.operator.aggregate;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Moves the {@link ChunkedPanes} of a sliding aggregate to its current tables. */
final class PaneConverter {
  private record Source(ChunkedPanes chunks, List<? extends PaneCall> calls) {}

  private final SlidingLayout layout;
  private final @Nullable PaneLog log;
  private final List<ExtremeCandidates> extremes;
  private final ArrayDeque<Source> sources = new ArrayDeque<>();

  /**
   * Creates the tables in their stored order: one for each minimum, maximum and floating-point sum,
   * in the order of the calls, and then those that the other calls share.
   */
  PaneConverter(
      StateStore state,
      SlidingLayout layout,
      StateTable groups,
      @Nullable PaneLog log,
      List<ExtremeCandidates> extremes) {
    this.layout = layout;
    this.log = log;
    this.extremes = extremes;
    List<PaneCall.Additive> sums = layout.sums.calls;
    Stream<PaneCall> singleCalls =
        Stream.concat(
            layout.extremes.stream(), sums.stream().filter(PaneFloatSum.class::isInstance));
    Stream<PaneCall> sharingCalls =
        sums.stream().filter(call -> !(call instanceof PaneFloatSum)).map(PaneCall.class::cast);
    Stream.concat(
            singleCalls.sorted(Comparator.comparingInt(call -> call.output.column)).map(List::of),
            sharingCalls.gather(Gatherers.windowFixed(PaneChunks.MAX_FIELD_COUNT)))
        .forEachOrdered(
            calls ->
                sources.add(
                    new Source(
                        new ChunkedPanes(state, layout.groups, groups, calls.size()), calls)));
  }

  /** Does a part of the conversion, which changes no output; returns true when it is complete. */
  boolean convertPanes(long epochSecond) {
    while (!sources.isEmpty() && sources.getFirst().chunks.isEmpty()) {
      sources.removeFirst().chunks.freePages();
    }
    if (log != null && log.hasSecondsToMerge()) {
      log.mergeSegments();
      return false;
    }
    Source source = sources.peekFirst();
    if (source == null) {
      return extremes.stream().allMatch(ExtremeCandidates::finishLinks);
    }
    Panes stored = source.chunks.takePanes();
    if (source.calls.getFirst() instanceof PaneExtreme call) {
      ExtremeCandidates candidates = extremes.get(layout.extremes.indexOf(call));
      for (int pane = 0; pane < stored.getCount(); pane++) {
        long value = PaneChunks.decodeSigned(stored.fields()[0][pane]);
        candidates.adoptValue(stored.groups()[pane], stored.seconds()[pane], value);
      }
      return false;
    }
    long[][] fields = new long[layout.sums.fieldCount][stored.getCount()];
    Panes panes = new Panes(stored.groups(), stored.seconds(), fields);
    for (int field = 0; field < source.calls.size(); field++) {
      PaneCall.Additive call = (PaneCall.Additive) source.calls.get(field);
      for (int pane = 0; pane < stored.getCount(); pane++) {
        call.convertField(stored.fields()[field][pane], panes, pane);
      }
    }
    requireNonNull(log).adoptPanes(panes, epochSecond);
    return false;
  }
}
