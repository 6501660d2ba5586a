package io.termflow.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.schema.Added;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.AttachKafkaSource;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CatalogChanged;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.Rebalance;
import io.termflow.protocol.message.CatalogMessage.ReplacePlainView;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetDraining;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ResetStatus;
import io.termflow.protocol.message.StatusMessage.ClusterHistory;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.ClusterVersion;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewSnapshot;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the coordinators replicate. Only {@link #applyChange} modifies it, and the result
 * depends on nothing but the log. Terms and commits are ordered in that one log, so a commit of a
 * superseded term is rejected, and starting a term fixes the epoch that it restores.
 */
public final class ClusterState {
  private static final int MAX_RECENT_COUNT = 1024;

  /** The result of a change: {@code error} is set if a client has to learn why it was rejected. */
  public record Outcome(boolean isApplied, @Nullable TermflowException error) {}

  private record Image(
      RelationCatalog.Image catalog,
      NodeTable.Image nodes,
      ResetHistory.Image resets,
      RetainedEpochs.Image retainedEpochs,
      LeaderHistory.Image leaders,
      List<ViewRecord> views,
      Map<Long, CatalogChanged> recentResponses,
      List<Long> droppedViewIds,
      Map<Long, Long> channelHolds,
      boolean isRebalancing,
      @Added FormerViewNames.@Nullable Image formerNames,
      @Added @Nullable ClusterVersion version,
      @Added ChangeTaskTable.@Nullable Image changeTasks,
      @Added Map<Long, Long> acceptedRangesMicros,
      @Added SourceTaskTable.@Nullable Image sources) {}

  private final RelationCatalog catalog = new RelationCatalog();
  private final NodeTable nodes = new NodeTable();
  private final VersionState versions = new VersionState(nodes);
  private final ResetHistory resets = new ResetHistory();
  private final RetainedEpochs retainedEpochs = new RetainedEpochs();
  private final ChangeTaskTable changeTasks =
      new ChangeTaskTable(
          catalog, retainedEpochs, id -> retainedEpochs.getServedEpoch(getView(id)));
  private final SourceTaskTable sources = new SourceTaskTable(catalog);
  private final LeaderHistory leaders = new LeaderHistory();
  private final FormerViewNames formerNames = new FormerViewNames();

  /** In the order of their ids, which only grow. */
  private final Map<Long, ViewRecord> views = new LinkedHashMap<>();

  private final LinkedHashMap<Long, CatalogChanged> recentResponses = new LinkedHashMap<>();
  private final Deque<Long> droppedViewIds = new ArrayDeque<>();
  private final Map<Long, Long> channelHolds = new TreeMap<>();

  /** By view id; see {@link CatalogMessage.AcceptInputRanges}. */
  private final Map<Long, Long> acceptedRangesMicros = new TreeMap<>();

  private boolean isRebalancing;

  /** Not in a snapshot. */
  private long lastEntryMicros = Long.MAX_VALUE;

  /** The index of the entry that is being applied. Not in a snapshot. */
  private long appliedIndex;

  public RelationCatalog getCatalog() {
    return catalog;
  }

  public NodeTable getNodes() {
    return nodes;
  }

  /** A change must select its behavior by this version, which is the same on every replica. */
  public ClusterVersion getVersion() {
    return versions.getVersion();
  }

  public LeaderHistory getLeaders() {
    return leaders;
  }

  public Collection<ViewRecord> getViews() {
    return Collections.unmodifiableCollection(views.values());
  }

  public @Nullable ViewRecord findView(long viewId) {
    return views.get(viewId);
  }

  /** Returns the views that a view reads, in the order of their first source. */
  public List<ViewRecord> listInputViews(long viewId) {
    return RelationCatalog.listInputIds(catalog.getView(viewId)).stream()
        .map(views::get)
        .filter(Objects::nonNull)
        .toList();
  }

  public Epochs getEpochs(List<Long> viewIds) {
    List<ViewEpoch> epochs = new ArrayList<>(viewIds.size());
    Map<String, WorkerEndpoint> workers = new LinkedHashMap<>();
    for (long viewId : viewIds) {
      ViewRecord view = findView(viewId);
      if (view != null) {
        PinnedEpoch served = retainedEpochs.findServedEpoch(view);
        epochs.add(
            new ViewEpoch(
                viewId,
                ViewInputs.getReportedState(this, view),
                view.term(),
                ViewInputs.findError(this, view),
                ViewInputs.findErrorState(this, view),
                served == null ? null : served.epoch(),
                served != null && nodes.isLost(served.epoch(), served.holderIndex()),
                ViewInputs.findStoppedInputError(this, viewId) != null,
                served == null || acceptedRangesMicros.isEmpty()
                    ? List.of()
                    : InputRangeCheck.listFurtherRanges(this, viewId, served.epoch())));
        if (served != null) {
          nodes.collectLiveEndpoints(served.epoch(), workers);
        }
      }
    }
    return new Epochs(catalog.getVersion(), epochs, List.copyOf(workers.values()));
  }

  /** Returns the number under which clients know the view's {@code epoch}. */
  public long getClientEpoch(long viewId, long epoch) {
    return catalog.getView(viewId).getEpochOffset() + epoch;
  }

  boolean areRangesAccepted(long viewId, long timeMicros) {
    return acceptedRangesMicros.getOrDefault(viewId, Long.MAX_VALUE) <= timeMicros;
  }

  public RetainedEpochs getRetainedEpochs() {
    return retainedEpochs;
  }

  public SourceTaskTable getSources() {
    return sources;
  }

  public ChangeTaskTable getChangeTasks() {
    return changeTasks;
  }

  /**
   * Returns the plan of a view that exists, or whose epochs are still read after its replacement.
   */
  public DataflowPlan getPlan(long viewId) {
    ChangeTaskTable.ReplacedView replaced = changeTasks.findReplacedView(viewId);
    return replaced == null ? catalog.getPlan(viewId) : replaced.view().plan();
  }

  public List<ResetStatus> listResets() {
    return resets.listResets();
  }

  public ClusterHistory describeHistory() {
    Map<Long, Long> firstViewIds = new TreeMap<>();
    for (long viewId : views.keySet()) {
      if (catalog.getView(viewId).predecessor() instanceof Predecessor predecessor) {
        firstViewIds.put(viewId, predecessor.firstViewId());
      }
    }
    return resets.describeHistory(firstViewIds);
  }

  public @Nullable ResetStatus findResetInProgress(long viewId) {
    return resets.findResetInProgress(viewId);
  }

  public @Nullable CatalogChanged findResponse(long requestId) {
    return recentResponses.get(requestId);
  }

  /** Returns the most recently dropped views, whose files a returning worker may still have. */
  public List<Long> listDroppedViewIds() {
    return List.copyOf(droppedViewIds);
  }

  /** Returns the highest withheld term by view id. */
  public Map<Long, Long> getChannelHolds() {
    return Collections.unmodifiableMap(channelHolds);
  }

  public boolean isRebalancing() {
    return isRebalancing;
  }

  /** Returns the cluster's time at the last applied entry, or the maximum if that is unknown. */
  public long getLastEntryMicros() {
    return lastEntryMicros;
  }

  public Outcome applyChange(Change change, long index, long wallMicros) {
    lastEntryMicros = wallMicros;
    appliedIndex = index;
    try {
      boolean isApplied =
          switch (change) {
            case Change.CommitEpoch commit -> commitEpoch(commit, index, wallMicros);
            case Change.CommitIdleEpochs commit -> commitIdleEpochs(commit, wallMicros);
            case Change.PlaceView placement -> placeView(placement, wallMicros);
            case Change.SuspendView suspension -> suspendView(suspension, wallMicros);
            case Change.AddHolder addition -> addHolder(addition, index);
            case Change.DeclareLost loss -> declareLost(loss);
            case Change.RecordHandover(long viewId, List<String> holderIds) ->
                views.containsKey(viewId)
                    && retainedEpochs.addHandover(viewId, holderIds, wallMicros);
            case Change.RemoveFromHistory(long viewId, List<Long> epochs) ->
                retainedEpochs.removeFromHistory(viewId, epochs);
            case Change.PinInputEpochs pin -> pinInputs(pin);
            case Change.PinEpochs pin -> pinEpochs(pin);
            case Change.RetainHistory(long viewId) -> {
              retainedEpochs.startHistory(getView(viewId).viewId());
              yield true;
            }
            case Change.RenewHistory(long viewId, List<Long> epochs) ->
                retainedEpochs.renewEpochs(viewId, epochs, wallMicros);
            case Change.AssignChangeTask assignment -> changeTasks.assignTask(assignment);
            case Change.RecordChangeProgress progress -> changeTasks.recordProgress(progress);
            case Change.AssignSourceTask assignment -> sources.assignTask(assignment);
            case Change.RecordSourceUpdate record -> sources.recordUpdate(record.update());
            case Change.RemoveSource(long sourceId) -> sources.removeSource(sourceId);
            case Change.LogChange logChange -> nodes.getLogLayout().applyChange(logChange);
            case Change.DeclareDead death -> declareDead(death, wallMicros);
            case Change.AlterCatalog request -> alterCatalog(request, wallMicros);
            case Change.SetChannelHold hold -> setChannelHold(hold);
            case Change.IdentifyCluster identification -> versions.identifyCluster(identification);
            case Change.FinalizeUpgrade finalization -> versions.finalizeUpgrade(finalization);
            case Change.RegisterNode registration -> {
              versions.checkRegistration(registration.node());
              nodes.registerNode(registration, index, catalog);
              yield true;
            }
            case Change.StartLeadership start -> {
              leaders.startLeadership(start.leadershipId());
              yield true;
            }
            case Change.RecordLogProgress progress ->
                nodes.recordLogProgress(progress.entryCount());
            case Change.RecordSavedLogPosition saved ->
                saved.admissionId() == nodes.getLogAdmissionId()
                    && nodes.recordLogProgress(saved.entryCount());
            case Change.AdmitLog admission ->
                nodes.admitLog(admission, !catalog.listTables().isEmpty());
            case Change.FinishRebalance _ -> {
              isRebalancing = false;
              yield true;
            }
          };
      return new Outcome(isApplied, null);
    } catch (TermflowException rejection) {
      return new Outcome(false, rejection);
    } finally {
      leaders.recordIndex(index);
    }
  }

  /** Returns the view if {@code term} is its current term and it is not suspended. */
  private @Nullable ViewRecord findActiveView(long viewId, long term) {
    ViewRecord view = views.get(viewId);
    return view != null && view.term() == term && view.state() != ViewState.SUSPENDED ? view : null;
  }

  private boolean commitEpoch(Change.CommitEpoch commit, long index, long wallMicros) {
    ViewRecord view = findActiveView(commit.viewId(), commit.term());
    if (view == null
        || commit.epoch() + view.getIdleEpochCount() != view.getCommittedEpoch() + 1
        || view.members().isEmpty()
        || commit.checkpoints().size() != view.members().size()
        || (view.committed() != null && !continuesEpoch(view.committed(), commit))) {
      return false;
    }
    CommittedEpoch epoch =
        new CommittedEpoch(
            commit.term(),
            view.getCommittedEpoch() + 1,
            commit.timeMicros(),
            commit.offsets(),
            commit.checkpoints(),
            view.getMemberIds(),
            view.getIdleEpochCount(),
            commit.lagMicros());
    views.put(view.viewId(), view.withCommit(epoch, index));
    retainedEpochs.handleCommit(
        view,
        catalog.getView(view.viewId()).skipsFailingRows() ? null : commit.failedRow(),
        epoch.getFreshMicros(),
        wallMicros);
    resets.endReset(view.viewId(), ResetOutcome.FINISHED, wallMicros);
    return true;
  }

  private boolean commitIdleEpochs(Change.CommitIdleEpochs commit, long wallMicros) {
    for (long viewId : commit.viewIds()) {
      ViewRecord view = views.get(viewId);
      if (view != null
          && view.state() == ViewState.RUNNING
          && retainedEpochs.findFailure(viewId) == null) {
        CommittedEpoch epoch =
            requireNonNull(view.committed()).createIdleSuccessor(commit.timeMicros());
        // No holder has confirmed its copies since.
        views.put(viewId, view.withHolders(epoch, view.holderIndex()));
        retainedEpochs.handleCommit(view, null, epoch.timeMicros(), wallMicros);
      }
    }
    return true;
  }

  /**
   * Checks that readers see neither the time nor an offset decrease. Offsets are sorted. Partitions
   * may be added.
   */
  private static boolean continuesEpoch(CommittedEpoch previous, Change.CommitEpoch commit) {
    int index = 0;
    for (PartitionRange after : commit.offsets()) {
      PartitionRange before =
          index < previous.offsets().size() ? previous.offsets().get(index) : null;
      if (before != null
          && after.relationId() == before.relationId()
          && after.partition() == before.partition()
          && after.endOffset() >= before.endOffset()) {
        index++;
      }
    }
    return index == previous.offsets().size() && commit.timeMicros() >= previous.timeMicros();
  }

  private boolean addHolder(Change.AddHolder addition, long index) {
    ViewRecord view = views.get(addition.writer().viewId());
    if (view == null || view.committed() == null || !nodes.isAlive(addition.holder())) {
      return false;
    }
    HolderUpdate update = new HolderUpdate(nodes, addition, index);
    PinnedEpoch latest =
        update.applyTo(new PinnedEpoch(view.viewId(), view.committed(), view.holderIndex()));
    // A loss is final, because some tasks may already be rebuilding the view from the log.
    if (!nodes.isLost(view.committed(), view.holderIndex())) {
      views.put(view.viewId(), view.withHolders(latest.epoch(), latest.holderIndex()));
    }
    retainedEpochs.updatePins(update::applyTo);
    return true;
  }

  private boolean declareLost(Change.DeclareLost loss) {
    ViewRecord view = views.get(loss.viewId());
    if (view == null || view.committed() == null) {
      return false;
    }
    if (view.getCommittedEpoch() == loss.epoch() && view.holderIndex() <= loss.holderIndex()) {
      views.put(view.viewId(), view.withHolders(view.committed(), PinnedEpoch.LOST));
    }
    retainedEpochs.declareLost(loss);
    return true;
  }

  private boolean pinInputs(Change.PinInputEpochs pin) {
    ViewRecord view = findActiveView(pin.viewId(), pin.term());
    return view != null
        && retainedEpochs.pinLatestEpochs(view, pin.epoch(), listInputViews(view.viewId()));
  }

  private boolean pinEpochs(Change.PinEpochs pin) {
    ViewRecord view = findActiveView(pin.viewId(), pin.term());
    return view != null && retainedEpochs.pinEpochs(view, pin.epoch(), pin.inputs());
  }

  private boolean declareDead(Change.DeclareDead death, long wallMicros) {
    boolean isApplied = nodes.declareDead(death.node());
    if (isApplied) {
      resets.recordDeath(death.node().nodeId(), wallMicros);
    }
    return isApplied;
  }

  private boolean placeView(Change.PlaceView placement, long wallMicros) {
    ViewRecord view = views.get(placement.viewId());
    if (view == null || view.term() != placement.currentTerm()) {
      return false;
    }
    boolean isResuming = view.state() == ViewState.SUSPENDED;
    // Rejecting a dead member here saves a term that could never commit.
    if ((isResuming && !view.isWaitingForCapacity() && !ViewInputs.haveInputsResumed(this, view))
        || !placement.members().stream().allMatch(nodes::isAlive)) {
      return false;
    }
    if (placement.isParallelismFixed() != null) {
      view =
          view.withRequestedParallelism(
              placement.isParallelismFixed() ? placement.parallelism() : 0);
    }
    long term = view.members().isEmpty() && !isResuming ? view.term() : view.term() + 1;
    if (term != view.term()) {
      boolean isPlanned = isResuming || placement.isParallelismFixed() != null;
      resets.startReset(
          catalog.getView(view.viewId()),
          term,
          placement.cause(),
          isPlanned ? List.of() : view.getMemberIds(),
          wallMicros);
    }
    views.put(
        view.viewId(),
        view.withTerm(term, placement.members(), placement.parallelism(), placement.error()));
    return true;
  }

  private boolean suspendView(Change.SuspendView suspension, long wallMicros) {
    ViewRecord view = findActiveView(suspension.viewId(), suspension.term());
    if (view == null) {
      return false;
    }
    views.put(view.viewId(), view.withSuspension(suspension.sqlState(), suspension.error()));
    resets.endReset(view.viewId(), ResetOutcome.SUPERSEDED, wallMicros);
    return true;
  }

  private boolean setChannelHold(Change.SetChannelHold hold) {
    channelHolds.put(getView(hold.viewId()).viewId(), hold.maxTerm());
    return true;
  }

  private boolean alterCatalog(Change.AlterCatalog request, long wallMicros) {
    if (recentResponses.containsKey(request.requestId())) {
      return false;
    }
    catalog.checkSchemas(request.expectedSchemas());
    sources.checkReferences(request.change());
    Map<Long, Relation.View> oldViews = catalog.getViewsById();
    Set<Long> subscribedIds =
        oldViews.keySet().stream().filter(retainedEpochs::hasHistory).collect(Collectors.toSet());
    AccessCatalog oldAccess = catalog.getAccess();
    long relationId = applyCatalogChange(request.change(), wallMicros);
    if (request.tracksViewNames()) {
      formerNames.handleChange(oldViews, subscribedIds, catalog);
    }
    if (request.tracksViewNames() && getVersion().featureVersion() >= 2) {
      formerNames.separateAmbiguousViews(
          oldViews, !oldAccess.listEntries().equals(catalog.getAccess().listEntries()), catalog);
    }
    changeTasks.handleCatalogChange(oldViews);
    nodes.getLogLayout().updateTables(catalog);
    recentResponses.put(request.requestId(), new CatalogChanged(catalog.getVersion(), relationId));
    if (recentResponses.size() > MAX_RECENT_COUNT) {
      recentResponses.pollFirstEntry();
    }
    return true;
  }

  /** Returns the id of the relation that was created, or 0. */
  private long applyCatalogChange(CatalogChange change, long wallMicros) {
    switch (change) {
      case CreateRelation(Relation relation, int parallelism) -> {
        checkParallelism(parallelism);
        long relationId = catalog.createRelation(relation);
        if (relation instanceof Relation.View) {
          views.put(
              relationId,
              ViewRecord.create(
                  relationId, parallelism == 0 ? findInheritedParallelism(relation) : parallelism));
        }
        return relationId;
      }
      case CatalogMessage.CreateRestoredView(Relation.View view) -> {
        long viewId = catalog.createRelation(view);
        // Workers delete no chunk of a view in term 1 without a commit.
        views.put(
            viewId,
            ViewRecord.create(viewId, 0)
                .withSuspension(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "a restore is loading its state"));
        return viewId;
      }
      case CatalogMessage.StartRestoredViews start -> startRestoredViews(start);
      case DropRelations _, CatalogMessage.PublishTables _ ->
          removeViews(catalog.applyChange(change), wallMicros);
      case CatalogMessage.AlterSchema alteration -> {
        String oldName = catalog.getRelation(alteration.relationId()).name();
        Set<Long> droppedIds = catalog.applyChange(alteration);
        resets.renameView(oldName, alteration.name());
        removeViews(droppedIds, wallMicros);
      }
      case CatalogMessage.PublishRestore restore -> {
        catalog.applyChange(restore);
        restore
            .viewNames()
            .values()
            .forEach(name -> resets.renameView(name + Relation.REPLACEMENT_SUFFIX, name));
      }
      case CatalogMessage.ReplaceViews replacement -> replaceViews(replacement, wallMicros);
      case CatalogMessage.PublishDefinitions publication ->
          publishDefinitions(publication, wallMicros);
      case SetParallelism(long viewId, int parallelism) -> {
        checkParallelism(parallelism);
        resetView(
            getView(viewId).withRequestedParallelism(parallelism),
            describeParallelismChange(parallelism),
            wallMicros);
      }
      case CatalogMessage.SetErrorPolicy(long viewId, _) -> {
        catalog.applyChange(change);
        applyErrorPolicy(viewId, wallMicros);
      }
      case CatalogMessage.AcceptInputRanges(long viewId, long timeMicros) ->
          acceptedRangesMicros.merge(getView(viewId).viewId(), timeMicros, Math::min);
      case ResetView(long viewId) ->
          resetView(getView(viewId), "requested by ALTER MATERIALIZED VIEW", wallMicros);
      case SetDraining(String target, boolean isDraining) -> nodes.setDraining(target, isDraining);
      case Rebalance _ -> isRebalancing = true;
      case CatalogMessage.SourceDefinitionChange sourceChange ->
          removeViews(sources.applyChange(sourceChange), wallMicros);
      case CatalogMessage.ResumeSink(long logId) -> {
        catalog.applyChange(change);
        changeTasks.resumeSink(logId);
      }
      case SetRetention _,
          CatalogMessage.SetPartitionCount _,
          ReplacePlainView _,
          AttachKafkaSource _,
          CatalogMessage.InputChange _,
          CatalogMessage.AlterAccess _,
          CatalogMessage.ChangeLogChange _,
          CatalogMessage.RoleChange _ ->
          catalog.applyChange(change);
    }
    return 0;
  }

  private void startRestoredViews(CatalogMessage.StartRestoredViews start) {
    for (ViewSnapshot snapshot : start.views()) {
      ViewRecord view = getView(snapshot.viewId());
      if (view.term() != 1 || view.state() != ViewState.SUSPENDED) {
        throw new TermflowException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "materialized view \""
                + catalog.getView(view.viewId()).name()
                + "\" was reset during its restore");
      }
    }
    for (ViewSnapshot snapshot : start.views()) {
      views.put(snapshot.viewId(), ViewRecord.fromSnapshot(snapshot, appliedIndex));
      retainedEpochs.loadSnapshot(snapshot, appliedIndex);
      if (snapshot.acceptedRangesMicros() != null) {
        acceptedRangesMicros.put(snapshot.viewId(), snapshot.acceptedRangesMicros());
      }
    }
  }

  /** Returns the state of a view for a backup. */
  public ViewSnapshot createViewSnapshot(ViewRecord view) {
    if (view.committed() == null) {
      return new ViewSnapshot(
          view.viewId(),
          view.getRequestedParallelism(),
          null,
          List.of(),
          null,
          null,
          acceptedRangesMicros.get(view.viewId()));
    }
    RowFailure failure = retainedEpochs.findFailure(view.viewId());
    List<PinnedEpoch> inputs =
        Objects.requireNonNullElse(
            retainedEpochs.findInputs(view, view.getCommittedEpoch()), List.of());
    return new ViewSnapshot(
        view.viewId(),
        view.getRequestedParallelism(),
        markIfLost(new PinnedEpoch(view.viewId(), view.committed(), view.holderIndex())),
        inputs.stream()
            .map(pin -> new ViewSnapshot.EpochOfView(pin.viewId(), markIfLost(pin)))
            .toList(),
        failure == null ? null : failure.row(),
        failure == null || failure.lastGood() == null ? null : markIfLost(failure.lastGood()),
        acceptedRangesMicros.get(view.viewId()));
  }

  private CommittedEpoch markIfLost(PinnedEpoch pin) {
    return nodes.isLost(pin.epoch(), pin.holderIndex()) ? pin.epoch().markLost() : pin.epoch();
  }

  private void applyErrorPolicy(long viewId, long wallMicros) {
    if (catalog.getView(viewId).skipsFailingRows() && retainedEpochs.findFailure(viewId) != null) {
      retainedEpochs.supersedeServedEpoch(getView(viewId), wallMicros);
    }
  }

  private void publishDefinitions(CatalogMessage.PublishDefinitions change, long wallMicros) {
    catalog.checkPublication(change);
    checkCaughtUp(change.replacements());
    for (CatalogChange action : change.actions()) {
      if (action instanceof SetParallelism(_, int parallelism)) {
        checkParallelism(parallelism);
      }
    }
    Map<Long, String> oldNames = new HashMap<>();
    catalog.listRelations().forEach(relation -> oldNames.put(relation.id(), relation.name()));
    catalog.publishDefinitions(
        change, view -> describePredecessor(view, change.replacements()), wallMicros);
    change
        .replacements()
        .replacementIds()
        .forEach(
            (replacedId, id) -> {
              String name = requireNonNull(oldNames.get(replacedId));
              resets.replaceView(replacedId, name, wallMicros);
              oldNames.put(id, name);
            });

    Map<String, String> newNames = new HashMap<>();
    catalog.getViewsById().forEach((id, view) -> newNames.put(oldNames.get(id), view.name()));
    Map<Long, Long> replacementIds = change.replacements().replacementIds();
    change.droppedIds().stream()
        .filter(id -> !replacementIds.containsKey(id))
        .forEach(id -> removeView(id, wallMicros));
    resets.retainViews(newNames.keySet());
    resets.renameViews(newNames);
    for (long replacedId : replacementIds.keySet()) {
      inheritParallelism(change.replacements(), replacedId, wallMicros);
      removeView(replacedId, wallMicros);
    }
    change.listChangedIds().stream()
        .filter(views::containsKey)
        .forEach(id -> applyErrorPolicy(id, wallMicros));
    change.actions().forEach(action -> applyCatalogChange(action, wallMicros));
  }

  private void checkCaughtUp(CatalogMessage.ReplaceViews change) {
    if (change.requiresCatchUp()) {
      change.replacementIds().entrySet().stream()
          .filter(entry -> !change.unreadableViewIds().contains(entry.getKey()))
          .forEach(entry -> checkCaughtUp(entry.getKey(), entry.getValue(), change));
    }
  }

  private void replaceViews(CatalogMessage.ReplaceViews change, long wallMicros) {
    checkCaughtUp(change);
    catalog.replaceViews(change, view -> describePredecessor(view, change), wallMicros);
    change
        .replacementIds()
        .forEach(
            (replacedId, id) -> {
              String name = catalog.getRelation(id).name();
              resets.replaceView(replacedId, name, wallMicros);
              if (views.containsKey(replacedId)) {
                applyErrorPolicy(id, wallMicros);
                inheritParallelism(change, replacedId, wallMicros);
              }
            });
    removeViews(change.replacementIds().keySet(), wallMicros);
  }

  private void inheritParallelism(
      CatalogMessage.ReplaceViews change, long replacedId, long wallMicros) {
    int parallelism = requireNonNull(views.get(replacedId)).getRequestedParallelism();
    ViewRecord replacement = getView(requireNonNull(change.replacementIds().get(replacedId)));
    if (change.keepsProperty(replacedId, CatalogMessage.ViewProperty.PARALLELISM)
        && parallelism != replacement.getRequestedParallelism()) {
      resetView(
          replacement.withRequestedParallelism(parallelism),
          describeParallelismChange(parallelism),
          wallMicros);
    }
  }

  /** A replacement keeps the parallelism that the user chose for its view. */
  private int findInheritedParallelism(Relation view) {
    Relation replaced =
        view.isReplacement()
            ? catalog.findRelation(view.name().replace(Relation.REPLACEMENT_SUFFIX, ""))
            : null;
    ViewRecord record = replaced == null ? null : views.get(replaced.id());
    return record == null ? 0 : record.getRequestedParallelism();
  }

  /** A successor that is behind would have no epoch to serve if it failed before it caught up. */
  private void checkCaughtUp(
      long replacedId, long replacementId, CatalogMessage.ReplaceViews change) {
    ViewRecord replacement = views.get(replacementId);
    if (replacement == null || !views.containsKey(replacedId)) {
      return;
    }
    Relation.View replaced = catalog.getView(replacedId);
    PinnedEpoch served = retainedEpochs.findServedEpoch(replacement);
    if (served == null || describePredecessor(replaced, change).isAheadOf(served.epoch())) {
      throw new TermflowException(
          SqlState.REPLACEMENT_BEHIND,
          "the replacement of materialized view \""
              + replaced.name()
              + "\" has not reached its epoch");
    }
  }

  /**
   * If {@code change} requires a catch-up, the time and offsets are those that readers have seen.
   */
  private Predecessor describePredecessor(Relation.View view, CatalogMessage.ReplaceViews change) {
    ViewRecord record = getView(view.id());
    PinnedEpoch served = retainedEpochs.findServedEpoch(record);
    CommittedEpoch last =
        !change.requiresCatchUp() ? record.committed() : served == null ? null : served.epoch();
    long lastEpoch = view.getEpochOffset() + record.getCommittedEpoch();
    return last == null
        ? new Predecessor(view.getFirstViewId(), lastEpoch, 0, List.of())
        : new Predecessor(
            view.getFirstViewId(),
            lastEpoch,
            change.aheadViewIds().contains(view.id()) ? 0 : last.timeMicros(),
            last.offsets());
  }

  private void removeViews(Set<Long> relationIds, long wallMicros) {
    relationIds.forEach(id -> removeView(id, wallMicros));
    resets.retainViews(
        catalog.listRelations().stream().map(Relation::name).collect(Collectors.toSet()));
  }

  public static String describeParallelismChange(int parallelism) {
    return "parallelism set to " + (parallelism == 0 ? "automatic" : parallelism);
  }

  public static void checkParallelism(int parallelism) {

    if (parallelism < 0 || parallelism > Relation.View.MAX_PARALLELISM) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "parallelism " + parallelism + " is not between 1 and " + Relation.View.MAX_PARALLELISM);
    }
  }

  private ViewRecord getView(long viewId) {
    return requireNonNull(views.get(catalog.getView(viewId).id()));
  }

  private void resetView(ViewRecord view, String cause, long wallMicros) {
    views.put(view.viewId(), view.withTerm(view.term() + 1, List.of(), view.parallelism(), null));
    resets.startReset(
        catalog.getView(view.viewId()), view.term() + 1, cause, List.of(), wallMicros);
  }

  private void removeView(long relationId, long wallMicros) {
    if (views.remove(relationId) instanceof ViewRecord view) {
      resets.endReset(relationId, ResetOutcome.SUPERSEDED, wallMicros);
      channelHolds.remove(relationId);
      acceptedRangesMicros.remove(relationId);
      retainedEpochs.removeView(view, wallMicros);
      droppedViewIds.add(relationId);
      if (droppedViewIds.size() > MAX_RECENT_COUNT) {
        droppedViewIds.remove();
      }
    }
  }

  public byte[] encodeSnapshot() {
    return DiskFormat.COORDINATOR_STATE.encodeRecord(
        Image.class,
        new Image(
            catalog.createImage(),
            nodes.createImage(),
            resets.createImage(),
            retainedEpochs.createImage(),
            leaders.createImage(),
            List.copyOf(views.values()),
            recentResponses,
            listDroppedViewIds(),
            channelHolds,
            isRebalancing,
            formerNames.createImage(),
            versions.getVersion(),
            changeTasks.createImage(),
            acceptedRangesMicros,
            sources.createImage()),
        1024);
  }

  public static ClusterState decodeSnapshot(byte[] snapshot) {
    Image image =
        DiskFormat.COORDINATOR_STATE.decodeRecord(
            Image.class, snapshot, "the coordinator's snapshot");
    ClusterState state = new ClusterState();
    state.catalog.loadImage(image.catalog());
    state.nodes.loadImage(image.nodes(), state.catalog);
    state.resets.loadImage(image.resets());
    state.retainedEpochs.loadImage(image.retainedEpochs());
    state.leaders.loadImage(image.leaders());
    image.views().forEach(view -> state.views.put(view.viewId(), view));
    state.recentResponses.putAll(image.recentResponses());
    state.droppedViewIds.addAll(image.droppedViewIds());
    state.channelHolds.putAll(image.channelHolds());
    state.acceptedRangesMicros.putAll(image.acceptedRangesMicros());
    state.isRebalancing = image.isRebalancing();
    if (image.formerNames() != null) {
      state.formerNames.loadImage(image.formerNames());
    }
    if (image.changeTasks() != null) {
      state.changeTasks.loadImage(image.changeTasks());
    }
    if (image.sources() != null) {
      state.sources.loadImage(image.sources());
    }
    if (image.version() != null) {
      state.versions.loadImage(image.version());
    }
    return state;
  }
}
