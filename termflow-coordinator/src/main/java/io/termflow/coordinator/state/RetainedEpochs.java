package io.termflow.coordinator.state;

import io.termflow.core.schema.Added;
import io.termflow.dataflow.failure.FailedRow;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.ViewSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated record of the older epochs whose chunks are retained: those that dependent views
 * have pinned, the last good epochs of views with failing rows, and the recent history of views
 * that have had a subscriber or have a change log.
 */
public final class RetainedEpochs {
  public static final long HISTORY_SECONDS = 120;

  /** How far a connected subscriber can fall behind. It bounds the deltas on the workers' disks. */
  static final long MAX_LAG_SECONDS = 600;

  public static final int MAX_HISTORY_COUNT = 10_000;

  /**
   * An epoch of the view {@code viewId}, whose holders had their copies at the log index {@code
   * holderIndex}.
   */
  public record PinnedEpoch(long viewId, CommittedEpoch epoch, long holderIndex) {
    /** A {@code holderIndex} before every registration, so that no holder has kept its copy. */
    static final long LOST = -1;
  }

  /**
   * Workers that have chunks of the view's older epochs, although those do not name them.
   *
   * @param lastEpoch the newest such epoch; 0 until the next commit shows it
   */
  record Handover(List<String> holderIds, long timeMicros, @Added long lastEpoch) {}

  /** The epochs of its input views that an epoch of a dependent view contains. */
  record Pin(long viewId, long term, long epoch, List<PinnedEpoch> inputs) {}

  /**
   * An epoch of the history, which has no offsets, because subscribers need only its checkpoints.
   *
   * @param isRenewed whether a subscriber has renewed it, at {@code supersededMicros}
   */
  record PastEpoch(
      long viewId, CommittedEpoch epoch, long supersededMicros, @Added boolean isRenewed) {}

  record Image(
      List<Pin> pins,
      List<Long> subscribedViewIds,
      List<PastEpoch> history,
      @Added Map<Long, RowFailure> failures,
      @Added Map<Long, Handover> handovers,
      @Added Map<Long, Long> lostEpochs,
      @Added Map<Long, List<EpochBlock>> historyBlocks,
      @Added Map<Long, Long> lastRemovedEpochs,
      @Added List<Long> unsubscribedViewIds) {}

  /** By dependent view and epoch: the committed epoch and the open ones. */
  private final Map<Long, NavigableMap<Long, Pin>> pins = new TreeMap<>();

  private final Map<Long, EpochHistory> histories = new TreeMap<>();

  /** The views that have a history only for their change logs. */
  private final Set<Long> unsubscribedViewIds = new TreeSet<>();

  /** By view id. It is derived, and not in an image. */
  private Map<Long, NeededEpochs> neededEpochs = Map.of();

  private final Map<Long, RowFailure> failures = new TreeMap<>();
  private final Map<Long, Handover> handovers = new TreeMap<>();
  private final Map<Long, Long> lostEpochs = new TreeMap<>();

  /** Returns null unless failing rows keep the view's committed epoch from its readers. */
  public @Nullable RowFailure findFailure(long viewId) {
    return failures.get(viewId);
  }

  /** Returns the epoch that the view's readers and dependents receive, if it has one. */
  public @Nullable PinnedEpoch findServedEpoch(ViewRecord view) {
    RowFailure failure = failures.get(view.viewId());
    if (failure != null) {
      return failure.lastGood();
    }
    CommittedEpoch epoch = view.committed();
    return epoch == null ? null : new PinnedEpoch(view.viewId(), epoch, view.holderIndex());
  }

  /** Returns the number of the served epoch, or 0. */
  public long getServedEpoch(ViewRecord view) {
    PinnedEpoch served = findServedEpoch(view);
    return served == null ? 0 : served.epoch().epoch();
  }

  /** Returns the first served epoch after {@code epoch}; those with failing rows are omitted. */
  public long getNextEpoch(ViewRecord view, long epoch) {
    CommittedEpoch next = getHistory(view.viewId()).findFirstEpoch(epoch + 1);
    return next == null ? getServedEpoch(view) : next.epoch();
  }

  /**
   * Returns the workers that have recently received chunks of the view from a drain or a repair.
   */
  public List<String> listHandoverTargets(long viewId) {
    Handover handover = handovers.get(viewId);
    return handover == null ? List.of() : handover.holderIds();
  }

  /** Returns the view's latest epoch that was declared lost, or 0. */
  public long getLostEpoch(long viewId) {
    return lostEpochs.getOrDefault(viewId, 0L);
  }

  /** Returns null if {@code epoch} is neither committed nor pinned in the view's current term. */
  public @Nullable List<PinnedEpoch> findInputs(ViewRecord view, long epoch) {
    Pin pin = pins.getOrDefault(view.viewId(), Collections.emptyNavigableMap()).get(epoch);
    return pin != null && (pin.term() == view.term() || epoch == view.getCommittedEpoch())
        ? pin.inputs()
        : null;
  }

  public boolean hasHistory(long viewId) {
    return histories.containsKey(viewId);
  }

  public boolean hasSubscriber(long viewId) {
    return hasHistory(viewId) && !unsubscribedViewIds.contains(viewId);
  }

  public NeededEpochs getNeededEpochs(long viewId) {
    return neededEpochs.getOrDefault(viewId, NeededEpochs.NONE);
  }

  /** Returns the view's latest epoch or one of its history, or null. */
  public @Nullable CommittedEpoch findEpoch(ViewRecord view, long epoch) {
    CommittedEpoch past = getHistory(view.viewId()).findFirstEpoch(epoch);
    if (past != null && past.epoch() == epoch) {
      return past;
    }
    PinnedEpoch served = findServedEpoch(view);
    return served != null && served.epoch().epoch() == epoch ? served.epoch() : null;
  }

  public long getOldestEpoch(ViewRecord view) {
    return getNextEpoch(view, 0);
  }

  /** Returns the epochs of the view that dependent views have pinned. */
  public List<CommittedEpoch> listPinnedEpochs(long viewId) {
    return listPins().stream()
        .filter(pin -> pin.viewId() == viewId)
        .map(PinnedEpoch::epoch)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns a new list of the pinned epochs of all views; an epoch may repeat. */
  public List<PinnedEpoch> listPins() {
    List<PinnedEpoch> epochs = new ArrayList<>();
    failures.values().stream()
        .map(RowFailure::lastGood)
        .filter(Objects::nonNull)
        .forEach(epochs::add);
    pins.values()
        .forEach(viewPins -> viewPins.values().forEach(pin -> epochs.addAll(pin.inputs())));
    return epochs;
  }

  void updatePins(UnaryOperator<PinnedEpoch> update) {
    failures.replaceAll(
        (_, failure) ->
            failure.lastGood() == null
                ? failure
                : new RowFailure(
                    failure.row(), update.apply(failure.lastGood()), failure.freshMicros()));
    for (NavigableMap<Long, Pin> viewPins : pins.values()) {
      viewPins.replaceAll(
          (_, pin) ->
              new Pin(
                  pin.viewId(),
                  pin.term(),
                  pin.epoch(),
                  pin.inputs().stream().map(update).toList()));
    }
  }

  /** Returns the superseded epochs that are retained for the view's subscribers. */
  public EpochHistory getHistory(long viewId) {
    return Objects.requireNonNullElseGet(histories.get(viewId), EpochHistory::new);
  }

  /** Pins the latest epochs of {@code inputs}, if {@code epoch} is the next one without a pin. */
  boolean pinLatestEpochs(ViewRecord view, long epoch, List<ViewRecord> inputs) {
    List<PinnedEpoch> latest =
        inputs.stream().map(this::findServedEpoch).filter(Objects::nonNull).toList();
    return findInputs(view, epoch) == null
        && latest.size() == inputs.size()
        && pinEpochs(view, epoch, latest);
  }

  /** Replaces a pin of other epochs, whose barrier reached no task before its leader failed. */
  boolean pinEpochs(ViewRecord view, long epoch, List<PinnedEpoch> inputs) {
    List<PinnedEpoch> previous = findInputs(view, epoch - 1);
    if (epoch <= view.getCommittedEpoch() || (previous == null && epoch > 1)) {
      return false;
    }
    List<PinnedEpoch> current = findInputs(view, epoch);
    List<PinnedEpoch> pinned = keepHolders(keepHolders(inputs, previous), current);
    if (!pinned.equals(current)) {
      NavigableMap<Long, Pin> viewPins = pins.computeIfAbsent(view.viewId(), _ -> new TreeMap<>());
      viewPins.tailMap(epoch).clear();
      viewPins.put(epoch, new Pin(view.viewId(), view.term(), epoch, pinned));
    }
    return true;
  }

  /** An epoch that is {@code pinned} already may have gained holders. */
  private static List<PinnedEpoch> keepHolders(
      List<PinnedEpoch> inputs, @Nullable List<PinnedEpoch> pinned) {
    return pinned == null
        ? inputs
        : IntStream.range(0, inputs.size())
            .mapToObj(
                index ->
                    pinned.get(index).epoch().epoch() == inputs.get(index).epoch().epoch()
                        ? pinned.get(index)
                        : inputs.get(index))
            .toList();
  }

  boolean addHandover(long viewId, List<String> holderIds, long wallMicros) {
    handovers.put(
        viewId,
        new Handover(
            Stream.concat(listHandoverTargets(viewId).stream(), holderIds.stream())
                .distinct()
                .toList(),
            wallMicros,
            0));
    return true;
  }

  void declareLost(Change.DeclareLost loss) {
    lostEpochs.merge(loss.viewId(), loss.epoch(), Math::max);
    updatePins(
        pin ->
            pin.viewId() == loss.viewId()
                    && pin.epoch().epoch() == loss.epoch()
                    && pin.holderIndex() <= loss.holderIndex()
                ? new PinnedEpoch(pin.viewId(), pin.epoch(), PinnedEpoch.LOST)
                : pin);
  }

  boolean removeFromHistory(long viewId, List<Long> epochs) {
    EpochHistory history = getHistory(viewId);
    history.updateEpochs(
        epochs,
        past -> {
          history.recordRemoval(past.epoch().epoch());
          return null;
        });
    return hasHistory(viewId);
  }

  void startHistory(long viewId) {
    histories.putIfAbsent(viewId, new EpochHistory());
    unsubscribedViewIds.remove(viewId);
  }

  /** Starts the histories that {@code needed} need, and ends those that nothing needs. */
  void setNeededEpochs(Map<Long, NeededEpochs> needed) {
    neededEpochs = needed;
    for (long viewId : neededEpochs.keySet()) {
      if (histories.putIfAbsent(viewId, new EpochHistory()) == null) {
        unsubscribedViewIds.add(viewId);
      }
    }
    unsubscribedViewIds.stream()
        .filter(id -> !neededEpochs.containsKey(id))
        .forEach(histories::remove);
    unsubscribedViewIds.retainAll(neededEpochs.keySet());
  }

  /**
   * {@code previous} is the view's record before the commit of an epoch that contains all input up
   * to {@code freshMicros}.
   */
  void handleCommit(
      ViewRecord previous, @Nullable FailedRow failedRow, long freshMicros, long wallMicros) {
    NavigableMap<Long, Pin> viewPins = pins.get(previous.viewId());
    if (viewPins != null) {
      viewPins.remove(previous.getCommittedEpoch());
    }
    handovers.computeIfPresent(
        previous.viewId(), (_, handover) -> updateHandover(handover, previous, wallMicros));
    if (failedRow == null) {
      supersedeServedEpoch(previous, wallMicros);
    } else {
      PinnedEpoch served = findServedEpoch(previous);
      failures.put(
          previous.viewId(),
          new RowFailure(
              failedRow, served, served == null ? freshMicros : served.epoch().getFreshMicros()));
    }
  }

  /** A sink or a slow subscriber can keep an epoch for longer than any period. */
  private @Nullable Handover updateHandover(Handover handover, ViewRecord view, long wallMicros) {
    if (handover.lastEpoch() == 0) {
      return new Handover(
          handover.holderIds(), handover.timeMicros(), view.getCommittedEpoch() + 1);
    }
    return wallMicros - handover.timeMicros() > 2 * HISTORY_SECONDS * 1_000_000
            && getOldestEpoch(view) > handover.lastEpoch()
        ? null
        : handover;
  }

  /** Moves the served epoch to the history, because a later one is served from now on. */
  void supersedeServedEpoch(ViewRecord view, long wallMicros) {
    PinnedEpoch served = findServedEpoch(view);
    failures.remove(view.viewId());
    EpochHistory history = histories.get(view.viewId());
    if (history != null && served != null) {
      history.appendEpoch(
          new PastEpoch(view.viewId(), served.epoch(), wallMicros, false),
          getNeededEpochs(view.viewId()),
          hasSubscriber(view.viewId()));
    }
  }

  /** Restarts the retention of those {@code epochs} that are in the view's history. */
  boolean renewEpochs(long viewId, List<Long> epochs, long wallMicros) {
    getHistory(viewId)
        .updateEpochs(epochs, past -> new PastEpoch(viewId, past.epoch(), wallMicros, true));
    return hasHistory(viewId);
  }

  /** The history remains, with the served epoch, until {@link #setNeededEpochs} releases it. */
  void removeView(ViewRecord view, long wallMicros) {
    long viewId = view.viewId();
    pins.remove(viewId);
    if (neededEpochs.containsKey(viewId)) {
      unsubscribedViewIds.add(viewId);
      supersedeServedEpoch(view, wallMicros);
    } else {
      histories.remove(viewId);
    }
    failures.remove(viewId);
    handovers.remove(viewId);
    lostEpochs.remove(viewId);
  }

  /** Adds the pins and the failure of a restored view. */
  void loadSnapshot(ViewSnapshot snapshot, long holderIndex) {
    CommittedEpoch committed = snapshot.committed();
    if (committed == null) {
      return;
    }
    long viewId = snapshot.viewId();
    if (!snapshot.inputs().isEmpty()) {
      List<PinnedEpoch> inputs =
          snapshot.inputs().stream()
              .map(input -> new PinnedEpoch(input.viewId(), input.epoch(), holderIndex))
              .toList();
      pins.computeIfAbsent(viewId, _ -> new TreeMap<>())
          .put(committed.epoch(), new Pin(viewId, committed.term(), committed.epoch(), inputs));
    }
    if (snapshot.failedRow() != null) {
      CommittedEpoch lastGood = snapshot.lastGood();
      failures.put(
          viewId,
          new RowFailure(
              snapshot.failedRow(),
              lastGood == null ? null : new PinnedEpoch(viewId, lastGood, holderIndex),
              (lastGood == null ? committed : lastGood).timeMicros()));
    }
  }

  Image createImage() {
    Map<Long, List<EpochBlock>> blocks = new TreeMap<>();
    histories.forEach((viewId, history) -> blocks.put(viewId, List.copyOf(history.getBlocks())));
    Map<Long, Long> lastRemovedEpochs = new TreeMap<>();
    histories.forEach(
        (viewId, history) -> lastRemovedEpochs.put(viewId, history.getLastRemovedEpoch()));
    return new Image(
        pins.values().stream().flatMap(viewPins -> viewPins.values().stream()).toList(),
        List.copyOf(histories.keySet()),
        histories.values().stream()
            .flatMap(history -> history.getUncompressedEpochs().stream())
            .toList(),
        new TreeMap<>(failures),
        handovers,
        lostEpochs,
        blocks,
        lastRemovedEpochs,
        List.copyOf(unsubscribedViewIds));
  }

  void loadImage(Image image) {
    failures.putAll(image.failures());
    for (Pin pin : image.pins()) {
      pins.computeIfAbsent(pin.viewId(), _ -> new TreeMap<>()).put(pin.epoch(), pin);
    }
    handovers.putAll(image.handovers());
    lostEpochs.putAll(image.lostEpochs());
    image.subscribedViewIds().forEach(this::startHistory);
    unsubscribedViewIds.addAll(image.unsubscribedViewIds());
    image.history().forEach(past -> getHistory(past.viewId()).putEpoch(past));
    image.historyBlocks().forEach((viewId, blocks) -> blocks.forEach(getHistory(viewId)::putBlock));
    // Earlier releases did not record removals, so any gap in their history can be one.
    histories.forEach(
        (viewId, history) ->
            history.recordRemoval(
                Objects.requireNonNullElseGet(
                    image.lastRemovedEpochs().get(viewId),
                    () ->
                        history
                            .streamEpochs()
                            .mapToLong(past -> past.epoch() + 1)
                            .max()
                            .orElse(0))));
  }
}
