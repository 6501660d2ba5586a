package io.termflow.protocol.message;

import io.termflow.core.SqlState;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.schema.StoredName;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Comment;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.InputFailure;
import io.termflow.protocol.model.InputStop;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Password;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Sink;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.model.ViewSnapshot;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Requests to the coordinator leader about tables and views. All reads are linearizable. */
public sealed interface CatalogMessage extends Message {
  record GetCatalog() implements CatalogMessage, Request<CatalogSnapshot> {}

  /** The version rises with every change of the relations, access entries or change logs. */
  record CatalogSnapshot(
      long version,
      List<Relation> relations,
      List<AccessEntry> accessEntries,
      List<ChangeLog> changeLogs)
      implements CatalogMessage {}

  /**
   * Applies a change. Repeating a recent {@code requestId} changes nothing and gives the original
   * response, so the request can be retried.
   *
   * @param expectedSchemas the relations that the change was bound to; it is rejected unless each
   *     still exists with this name and these columns
   */
  record ChangeCatalog(long requestId, CatalogChange change, List<InputBinding> expectedSchemas)
      implements CatalogMessage, Request<CatalogChanged> {
    /** A change that was not bound to any relation's name or columns. */
    public ChangeCatalog(long requestId, CatalogChange change) {
      this(requestId, change, List.of());
    }
  }

  record CatalogChanged(long version, long relationId) implements CatalogMessage {}

  sealed interface CatalogChange {}

  /** The coordinator assigns the id. {@code parallelism} is 0 to let it choose, and for tables. */
  @StoredName("CreateRelation")
  record CreateRelation(Relation relation, int parallelism) implements CatalogChange {}

  @StoredName("DropRelations")
  record DropRelations(List<Long> relationIds, boolean isCascade) implements CatalogChange {}

  @StoredName("SetRetention")
  record SetRetention(long tableId, long retentionMillis) implements CatalogChange {}

  /** Sets how many partitions receive writes. */
  @StoredName("SetPartitionCount")
  record SetPartitionCount(long tableId, int partitionCount) implements CatalogChange {}

  @StoredName("SetParallelism")
  record SetParallelism(long viewId, int parallelism) implements CatalogChange {}

  @StoredName("SetErrorPolicy")
  record SetErrorPolicy(long viewId, boolean skipsFailingRows) implements CatalogChange {}

  /**
   * From its epochs at {@code timeMicros} on, a view may reach a table by paths that start at
   * different rows: either those rows have no effect, or the user has allowed it.
   */
  @StoredName("AcceptInputRanges")
  record AcceptInputRanges(long viewId, long timeMicros) implements CatalogChange {}

  /** Starts a new term, also for a suspended view. */
  @StoredName("ResetView")
  record ResetView(long viewId) implements CatalogChange {}

  /**
   * Moves the tasks and checkpoint copies off a worker, or off all workers of a host, a few views
   * at a time; {@code target} is a node id or a host id. With {@code isDraining} false, they may
   * receive tasks again.
   */
  @StoredName("SetDraining")
  record SetDraining(String target, boolean isDraining) implements CatalogChange {}

  /** Moves tasks, a few views at a time, until the workers' task counts are even. */
  @StoredName("Rebalance")
  record Rebalance() implements CatalogChange {}

  /**
   * Changes roles, schemas and privileges atomically. The frontend has made all decisions, so it
   * fails with {@link SqlState#STALE_CATALOG} unless the old values are still current.
   *
   * @param oldEntries the entries that are removed or replaced
   * @param newEntries the entries that are added or replace an old one
   */
  @StoredName("AlterAccess")
  record AlterAccess(
      List<AccessEntry> oldEntries,
      List<AccessEntry> newEntries,
      List<RelationAccessChange> relations)
      implements CatalogChange {
    /** Returns the change from the entries of {@code before} to those of {@code after}. */
    public static AlterAccess fromDifference(
        AccessCatalog before, AccessCatalog after, List<RelationAccessChange> relations) {
      return new AlterAccess(
          before.listEntriesNotIn(after), after.listEntriesNotIn(before), relations);
    }

    public boolean isEmpty() {
      return oldEntries.isEmpty() && newEntries.isEmpty() && relations.isEmpty();
    }

    /** Returns whether a relation gets another schema, and so another name. */
    public boolean movesRelation() {
      return relations.stream()
          .anyMatch(update -> !update.oldAccess().schema().equals(update.newAccess().schema()));
    }

    public boolean removesEntry() {
      Set<String> keptKeys =
          newEntries.stream().map(AccessEntry::getKey).collect(Collectors.toSet());
      return oldEntries.stream().anyMatch(entry -> !keptKeys.contains(entry.getKey()));
    }
  }

  /**
   * Another schema also changes the relation's name. Only a transaction stages that, because its
   * publication fences the writes under the old name.
   */
  record RelationAccessChange(
      long relationId, RelationAccess oldAccess, RelationAccess newAccess) {}

  sealed interface ChangeLogChange extends CatalogChange {}

  @StoredName("CreateSink")
  record CreateSink(long viewId, Sink sink) implements ChangeLogChange {}

  /** Sets how long the view's changes are stored for subscribers; {@code retentionMillis} > 0. */
  @StoredName("RetainChanges")
  record RetainChanges(long viewId, long retentionMillis) implements ChangeLogChange {}

  @StoredName("DropChangeLogs")
  record DropChangeLogs(List<Long> logIds) implements ChangeLogChange {}

  /** Continues the delivery of a stopped sink. */
  @StoredName("ResumeSink")
  record ResumeSink(long logId) implements ChangeLogChange {}

  /** The coordinator stores the sources beside the catalog, so these cannot be staged. */
  sealed interface SourceDefinitionChange extends CatalogChange {}

  /**
   * With {@code restoredNumber}, the source is stopped from the start, and its commits follow that
   * number, as restored epochs require.
   */
  @StoredName("CreateSource")
  record CreateSource(Source source, @Nullable Long restoredNumber)
      implements SourceDefinitionChange {}

  /** Lets the tables of a restored source be read; each of {@code commits} lists their ranges. */
  @StoredName("RestoreSourceCommits")
  record RestoreSourceCommits(long sourceId, List<List<PartitionRange>> commits)
      implements SourceDefinitionChange {}

  /** Takes new snapshots of what has stopped: of {@code tableId}, or with 0 of any table. */
  @StoredName("ResumeSource")
  record ResumeSource(long sourceId, long tableId) implements SourceDefinitionChange {}

  @StoredName("DropSource")
  record DropSource(long sourceId, boolean isCascade) implements SourceDefinitionChange {}

  /** Only the logs of earlier releases contain these; {@link AlterAccess} has replaced them. */
  sealed interface RoleChange extends CatalogChange {}

  /** A null component keeps the role's value, or the default: read-only, no login, no password. */
  record RoleAttributes(
      @Nullable AccessLevel level, @Nullable Boolean canLogin, @Nullable Password password) {}

  @StoredName("AddRole")
  record AddRole(String name, RoleAttributes attributes) implements RoleChange {}

  @StoredName("UpdateRole")
  record UpdateRole(String name, RoleAttributes attributes) implements RoleChange {}

  @StoredName("RemoveRoles")
  record RemoveRoles(List<String> names, boolean isIfExists) implements RoleChange {}

  /** Starts the Kafka input of a table, at the positions that its log has. */
  @StoredName("AttachKafkaSource")
  record AttachKafkaSource(long tableId, KafkaSource source) implements CatalogChange {}

  /** Changes the input of a Kafka table. Concurrent changes of other parts stay in effect. */
  sealed interface InputChange extends CatalogChange {
    long tableId();

    KafkaSource applyTo(KafkaSource source);
  }

  @StoredName("SetInputSettings")
  record SetInputSettings(long tableId, Map<String, String> settings, List<String> removedNames)
      implements InputChange {
    @Override
    public KafkaSource applyTo(KafkaSource source) {
      return source.withSettings(settings, removedNames);
    }
  }

  /** From a reader. It has no effect unless the source still has {@code resumeCount}. */
  @StoredName("ReportInputStops")
  record ReportInputStops(
      long tableId, long resumeCount, List<InputStop> stops, List<Integer> clearedPartitions)
      implements InputChange {
    @Override
    public KafkaSource applyTo(KafkaSource source) {
      return source.resumeCount() == resumeCount
          ? source.withStops(stops, clearedPartitions, resumeCount)
          : source;
    }
  }

  /** From the frontend of a reader. A null {@code failure} ends the previous one. */
  @Since(2)
  @StoredName("ReportInputFailure")
  record ReportInputFailure(long tableId, int readerIndex, @Nullable InputFailure failure)
      implements InputChange {
    @Override
    public KafkaSource applyTo(KafkaSource source) {
      return source.withFailure(readerIndex, failure);
    }
  }

  /** Restarts the readers, after the stored positions of {@code movedPartitions} have changed. */
  @StoredName("ResumeInput")
  record ResumeInput(long tableId, List<Integer> movedPartitions) implements InputChange {
    @Override
    public KafkaSource applyTo(KafkaSource source) {
      return source.withStops(List.of(), movedPartitions, source.resumeCount() + 1);
    }
  }

  /** Drops a plain view without dependents and creates {@code view}, with a new id, atomically. */
  @StoredName("ReplacePlainView")
  record ReplacePlainView(long viewId, Relation.PlainView view) implements CatalogChange {}

  /**
   * Requires the catalog version {@code expectedVersion}.
   *
   * @param droppedViewIds views that use a dropped column; they are dropped with their dependents
   * @param isRename raises {@link Relation.Table#renameCount}; false in the entries of earlier
   *     releases, whose snapshots have no count either
   */
  @StoredName("AlterSchema")
  record AlterSchema(
      long expectedVersion,
      long relationId,
      String name,
      List<Relation.ColumnDefinition> columns,
      List<Relation.Index> indexes,
      List<Long> droppedViewIds,
      @Added long stateLimitBytes,
      @Added boolean isRename,
      @Added int acceptedPlannerVersion,
      @Added long freshnessMillis)
      implements CatalogChange {}

  /**
   * Atomically drops relations, and then creates {@code tables}. One with an id exists under
   * another name already, and is renamed.
   *
   * @param abandonedNames replacements to drop with their dependents, if they still have these
   *     names
   */
  @StoredName("PublishTables")
  record PublishTables(
      List<Long> droppedIds,
      List<Relation.Table> tables,
      @Added List<String> abandonedNames,
      @Added List<Comment> comments)
      implements CatalogChange {}

  /**
   * Creates a view that has no term until {@link StartRestoredViews}, and keeps all of its input.
   */
  @StoredName("CreateRestoredView")
  record CreateRestoredView(Relation.View view) implements CatalogChange {}

  /** Continues views of {@link CreateRestoredView} from chunks that their holders have synced. */
  @StoredName("StartRestoredViews")
  record StartRestoredViews(List<ViewSnapshot> views) implements CatalogChange {}

  /**
   * Gives the hidden relations of a restore their names, all at once.
   *
   * @param tables with their ids, and their retention and connector
   * @param viewNames by id
   */
  @StoredName("PublishRestore")
  record PublishRestore(List<Relation.Table> tables, Map<Long, String> viewNames)
      implements CatalogChange {}

  /**
   * Applies the net effect of a transaction's definitions atomically. It fails with {@link
   * SqlState#STALE_CATALOG} if a relation that it names has changed, or has gained a dependent,
   * after the catalog version {@code baseVersion}.
   *
   * @param requiredIds further relations that must be unchanged
   * @param relations the new definitions, by id; a table with id 0 is created. A materialized view
   *     keeps its plan and predecessor, so it is sent {@link Relation.View#withoutPlan}
   * @param newNames by id, for the relations that only take their final names
   * @param replacements the dropped materialized views that have a successor
   * @param actions the changes that alter no relation's definition, such as those of roles
   */
  @StoredName("PublishDefinitions")
  record PublishDefinitions(
      long baseVersion,
      List<Long> requiredIds,
      List<Long> droppedIds,
      List<Relation> relations,
      Map<Long, String> newNames,
      ReplaceViews replacements,
      List<CatalogChange> actions)
      implements CatalogChange {
    public boolean hasOnlyDrops() {
      return relations.isEmpty() && newNames.isEmpty() && actions.isEmpty();
    }

    /** Returns the ids of the existing relations that it changes and keeps. */
    public List<Long> listChangedIds() {
      return Stream.concat(
              relations.stream().map(Relation::id).filter(id -> id != 0),
              newNames.keySet().stream())
          .toList();
    }
  }

  /**
   * Atomically drops views and gives their names to their replacements. The keys of both maps are
   * the ids of the replaced views.
   *
   * @param keptProperties what each replacement takes from its view as that is at the switch
   * @param requiresCatchUp whether each replacement must have reached the epoch that its view
   *     serves; false in older logs
   * @param unreadableViewIds the views that serve no epoch, so that none must be reached
   * @param aheadViewIds the views whose time is wrong, so that their replacements need not reach it
   */
  @StoredName("ReplaceViews")
  record ReplaceViews(
      Map<Long, Long> replacementIds,
      @Added Map<Long, List<ViewProperty>> keptProperties,
      @Added boolean requiresCatchUp,
      @Added List<Long> unreadableViewIds,
      @Added List<Long> aheadViewIds)
      implements CatalogChange {
    public static final ReplaceViews NONE =
        new ReplaceViews(Map.of(), Map.of(), true, List.of(), List.of());

    public boolean keepsProperty(long viewId, ViewProperty property) {
      return keptProperties.getOrDefault(viewId, List.of()).contains(property);
    }
  }

  /**
   * The views start no epoch for {@code durationMillis}, so that their replacements can reach them.
   * A reset or a change of leader ends the pause.
   */
  record PauseViews(List<Long> viewIds, long durationMillis)
      implements CatalogMessage, Request<Done> {}

  /** What a statement can alter in a view, apart from its name and comments. */
  enum ViewProperty {
    COLUMN_NAMES,
    INDEXES,
    ERROR_POLICY,
    STATE_LIMIT,
    PARALLELISM,
    FRESHNESS
  }

  /**
   * Moves a running view to {@code parallelism} tasks, or with 0 to an automatic number, while it
   * keeps committing. It is repeated while the move is pending.
   */
  record ChangeParallelism(long viewId, int parallelism)
      implements CatalogMessage, Request<ParallelismChange> {}

  record ParallelismChange(MoveState state) implements CatalogMessage {}

  enum MoveState {
    PENDING,
    FINISHED,
    /** The view has no running term to move from; {@link SetParallelism} applies to it. */
    NOT_RUNNING
  }

  /** {@code target} is a node id or host id. */
  record GetMoveProgress(String target) implements CatalogMessage, Request<MoveProgress> {}

  /**
   * What remains on the workers of a target.
   *
   * @param isDraining whether all of them are draining
   * @param checkpointCount the tasks whose committed checkpoint still needs a copy there
   * @param movableViewCount the views that use the workers and are not suspended
   * @param suspendedViews the names of the other views that use them
   * @param destinationCount the failure domains with another worker that is alive and not draining;
   *     those with a full disk count only up to a total of two
   * @param fullDiskWorkerIds the other workers with a full disk, if a copy on one is required
   */
  record MoveProgress(
      boolean isDraining,
      int taskCount,
      int checkpointCount,
      int movableViewCount,
      List<String> suspendedViews,
      int destinationCount,
      List<String> fullDiskWorkerIds,
      boolean isRebalancing)
      implements CatalogMessage {}

  /** With no {@code viewIds}, this only reads the catalog version. */
  record GetEpochs(List<Long> viewIds) implements CatalogMessage, Request<Epochs> {}

  /**
   * The latest committed epochs; dropped views are absent.
   *
   * @param workers those of the epochs' owners and holders that are alive
   */
  record Epochs(long catalogVersion, List<ViewEpoch> views, List<WorkerEndpoint> workers)
      implements CatalogMessage {}

  /**
   * {@code term} is the current one; {@code committed} is null before the first commit.
   *
   * @param isLost whether no copy of a chunk of {@code committed} is left
   * @param hasStoppedInput whether the connector of one of the view's base tables has stopped
   * @param furtherRanges those of upstream views that start elsewhere than the offsets of {@code
   *     committed}
   * @param isUnflushed whether it still lacks a write for which a FLUSH has skipped it
   */
  record ViewEpoch(
      long viewId,
      ViewState state,
      long term,
      @Nullable String lastError,
      @Nullable SqlState errorState,
      @Nullable CommittedEpoch committed,
      boolean isLost,
      boolean hasStoppedInput,
      List<PartitionRange> furtherRanges,
      @Added @Since(value = 2, isOptional = true) boolean isUnflushed) {
    public ViewEpoch(
        long viewId,
        ViewState state,
        long term,
        @Nullable String lastError,
        @Nullable SqlState errorState,
        @Nullable CommittedEpoch committed,
        boolean isLost,
        boolean hasStoppedInput,
        List<PartitionRange> furtherRanges) {
      this(
          viewId,
          state,
          term,
          lastError,
          errorState,
          committed,
          isLost,
          hasStoppedInput,
          furtherRanges,
          /* isUnflushed= */ false);
    }

    /** The status of a view whose inputs have one range of each partition. */
    public ViewEpoch(
        long viewId,
        ViewState state,
        long term,
        @Nullable String lastError,
        @Nullable SqlState errorState,
        @Nullable CommittedEpoch committed,
        boolean isLost,
        boolean hasStoppedInput) {
      this(
          viewId,
          state,
          term,
          lastError,
          errorState,
          committed,
          isLost,
          hasStoppedInput,
          List.of());
    }

    /** In {@code lastError}, it precedes the values of a failing row. */
    public static final String ROW_PREFIX = ", in row ";

    /** In {@code lastError}, it precedes the name and error of another view. */
    public static final String INPUT_PREFIX = "input view \"";

    /** Returns whether a later epoch is expected to replace the lost {@code committed}. */
    public boolean isRebuilding() {
      return isLost && errorState == null;
    }

    public ViewEpoch withLastError(@Nullable String error) {
      return new ViewEpoch(
          viewId,
          state,
          term,
          error,
          errorState,
          committed,
          isLost,
          hasStoppedInput,
          furtherRanges,
          isUnflushed);
    }

    public ViewEpoch markUnflushed() {
      return new ViewEpoch(
          viewId,
          state,
          term,
          lastError,
          errorState,
          committed,
          isLost,
          hasStoppedInput,
          furtherRanges,
          /* isUnflushed= */ true);
    }
  }

  record GetViewsAhead() implements CatalogMessage, Request<ViewsAhead> {}

  /** The views whose time is over a minute ahead of the time on which the hosts agree. */
  record ViewsAhead(List<Long> viewIds) implements CatalogMessage {}

  record GetViewPlan(long viewId) implements CatalogMessage, Request<ViewPlan> {}

  record ViewPlan(DataflowPlan plan) implements CatalogMessage {}

  /**
   * Waits until each view has committed an epoch that contains {@code offsets}, is suspended or is
   * dropped. The response comes after 2 seconds at the latest.
   */
  record AwaitOffsets(List<Long> viewIds, List<PartitionRange> offsets)
      implements CatalogMessage, Request<PendingViews> {}

  record PendingViews(List<Long> viewIds) implements CatalogMessage {}

  /** From a log server, every few seconds. */
  record GetRetention() implements CatalogMessage, Request<Retention> {}

  /**
   * A table that is absent and whose id is at most {@code lastRelationId} was dropped.
   *
   * @param timeMicros the cluster's time, against which rows expire
   * @param isTimeConfirmed false while {@code timeMicros} may come from clocks that started ahead
   */
  record Retention(
      long lastRelationId, List<TableRetention> tables, long timeMicros, boolean isTimeConfirmed)
      implements CatalogMessage {}

  /**
   * By partition, the lowest offset that the table's views have committed: 0 if one has no commit,
   * and {@code Long.MAX_VALUE} without views.
   *
   * @param activeOffsets the same, ignoring suspended and stalled views, except those that may be
   *     waiting for failed machines
   * @param isExpendable whether a short disk removes its rows before they expire
   */
  record TableRetention(
      Relation.Table table, long[] committedOffsets, long[] activeOffsets, boolean isExpendable) {
    public TableRetention(Relation.Table table, long[] committedOffsets, long[] activeOffsets) {
      this(table, committedOffsets, activeOffsets, false);
    }
  }

  /**
   * Fault injection: withholds the view's channel messages whose term is at most {@code maxTerm}; 0
   * releases them. The leader forwards it to all workers, also to those that register later.
   */
  record HoldChannels(long viewId, long maxTerm) implements CatalogMessage, Request<Done> {}
}
