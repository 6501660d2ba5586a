package io.termflow.protocol.catalog;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.schema.Added;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.ReplaceViews;
import io.termflow.protocol.message.CatalogMessage.ViewProperty;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.Sink;
import io.termflow.protocol.model.SqlRole;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables, views, roles and schemas, with the rules for changing them. The coordinators
 * replicate one instance, and a transaction stages its definitions in one of its own. A method that
 * throws has changed nothing.
 */
public final class RelationCatalog {
  public record Image(
      long version,
      long lastRelationId,
      List<Relation> relations,
      List<SqlRole> roles,
      @Added Map<Long, ReplacedPlan> replacedPlans,
      @Added Map<Long, Long> changeVersions,
      @Added List<AccessEntry> otherAccessEntries,
      @Added List<ChangeLog> changeLogs) {}

  /** Workers need it to load a pinned epoch of a replaced view from its checkpoint. */
  public record ReplacedPlan(DataflowPlan plan, long expiryMicros) {}

  /** Observes every creation, alteration and removal of a relation. */
  public interface Listener {
    /**
     * Called in the middle of a change, when the relation has its new definition or is removed.
     * {@code previous} is null for a new relation.
     */
    void handleRelationChange(long relationId, @Nullable Relation previous);
  }

  private final RelationTable relations = new RelationTable();
  private final Map<Long, ReplacedPlan> replacedPlans = new TreeMap<>();
  private AccessCatalog access = AccessCatalog.INITIAL;
  private final ChangeLogTable changeLogs = new ChangeLogTable();
  private long version = 1;

  /** The version of which {@link #hasStoppedTable} was computed. */
  private long stopCheckVersion = -1;

  private boolean hasStoppedTable;
  private long lastRelationId;

  /** By relation id, the version of its last change; absent if an earlier release has made it. */
  private final Map<Long, Long> changeVersions = new TreeMap<>();

  /** Returns a catalog with the given content, on which a transaction stages its definitions. */
  public static RelationCatalog create(
      long version, List<Relation> relations, AccessCatalog access, List<ChangeLog> changeLogs) {
    RelationCatalog catalog = new RelationCatalog();
    relations.forEach(catalog.relations::putRelation);
    catalog.version = version;
    catalog.access = access;
    catalog.changeLogs.loadLogs(changeLogs);
    return catalog;
  }

  public void addListener(Listener listener) {
    relations.addListener(listener);
  }

  public void removeListener(Listener listener) {
    relations.removeListener(listener);
  }

  /** The next created relation gets the id after {@code relationId}. */
  public void setLastRelationId(long relationId) {
    lastRelationId = relationId;
  }

  public long getVersion() {
    return version;
  }

  public long getLastRelationId() {
    return lastRelationId;
  }

  public List<Relation> listRelations() {
    return List.copyOf(relations.getRelations());
  }

  /** Returns the columns of each index of the view {@code viewId}; none if it was dropped. */
  public List<List<SortKey>> listIndexKeys(long viewId) {
    return findRelationById(viewId) instanceof Relation.View view
        ? view.listIndexKeys()
        : List.of();
  }

  public @Nullable Relation findRelationById(long relationId) {
    return relations.findById(relationId);
  }

  public AccessCatalog getAccess() {
    return access;
  }

  public List<Relation.Table> listTables() {
    return relations.listTables();
  }

  /** Returns what the log servers store: the tables, and one for each change log. */
  public List<Relation.Table> listLogTables() {
    return Stream.concat(listTables().stream(), listChangeLogs().stream().map(ChangeLog::toTable))
        .toList();
  }

  public List<ChangeLog> listChangeLogs() {
    return changeLogs.listLogs();
  }

  public @Nullable ChangeLog findChangeLog(long logId) {
    return changeLogs.findLog(logId);
  }

  public Map<Long, Relation.View> getViewsById() {
    Map<Long, Relation.View> views = new TreeMap<>();
    for (Relation relation : relations.getRelations()) {
      if (relation instanceof Relation.View view) {
        views.put(view.id(), view);
      }
    }
    return views;
  }

  public Relation.View getView(long viewId) {
    if (getRelation(viewId) instanceof Relation.View view) {
      return view;
    }
    throw new TermflowException(
        SqlState.WRONG_OBJECT_TYPE,
        "\"" + getRelation(viewId).name() + "\" is not a materialized view");
  }

  /** Returns whether the view was recently replaced. */
  public boolean isReplaced(long viewId) {
    return replacedPlans.containsKey(viewId);
  }

  /** Returns the plan of a view that exists or was recently replaced. */
  public DataflowPlan getPlan(long viewId) {
    ReplacedPlan replaced = replacedPlans.get(viewId);
    return replaced == null ? getView(viewId).plan() : replaced.plan();
  }

  /** Returns the tables that the view reads, in the order of their first source. */
  public List<Relation.Table> listInputTables(long viewId) {
    return selectTables(listInputIds(getView(viewId)).stream().map(this::getRelation));
  }

  /** Returns the empty prefix of each partition of the tables that the view reads. */
  public List<PartitionRange> listZeroOffsets(long viewId) {
    return listInputTables(viewId).stream()
        .flatMap(
            table ->
                IntStream.range(0, table.partitionCount())
                    .mapToObj(partition -> new PartitionRange(table.id(), partition, 0, 0)))
        .toList();
  }

  private static List<Relation.Table> selectTables(Stream<Relation> candidates) {
    return candidates
        .filter(Relation.Table.class::isInstance)
        .map(Relation.Table.class::cast)
        .toList();
  }

  public static List<Long> listInputIds(Relation relation) {
    return relation instanceof Relation.View view
        ? view.plan().sources().stream().map(DataflowPlan.Source::relationId).distinct().toList()
        : List.of();
  }

  public Relation getRelation(long relationId) {
    Relation relation = relations.findById(relationId);
    if (relation == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation with id " + relationId + " does not exist");
    }
    return relation;
  }

  private void checkNameIsFree(String name) {
    if (findRelation(name) != null) {
      throw new TermflowException(
          SqlState.DUPLICATE_TABLE, "relation \"" + name + "\" already exists");
    }
  }

  public @Nullable Relation findRelation(String name) {
    return relations.findByName(name);
  }

  /**
   * Throws unless a relation still has the owner of {@code seen}. A statement has then lost its
   * authorization, and a new query would get the privileges of another role.
   */
  public void checkOwner(long relationId, Relation seen) {
    Relation current = getRelation(relationId);
    if (!access
        .getOwner(current.getAccess().acl())
        .equals(access.getOwner(seen.getAccess().acl()))) {
      throw createConflict(current);
    }
  }

  public void checkSchemas(List<InputBinding> expectedSchemas) {
    expectedSchemas.forEach(
        schema -> schema.checkUnchanged(relations.findById(schema.relationId())));
  }

  /**
   * Applies the part of {@code change} that concerns the catalog. Returns the ids of the relations
   * that it removes.
   */
  public Set<Long> applyChange(CatalogMessage.CatalogChange change) {
    switch (change) {
      case CatalogMessage.CreateRelation create -> createRelation(create.relation());
      case CatalogMessage.CreateRestoredView create -> createRelation(create.view());
      case CatalogMessage.StartRestoredViews start ->
          start.views().forEach(view -> getView(view.viewId()));
      case CatalogMessage.DropRelations(List<Long> relationIds, boolean isCascade) -> {
        return dropRelations(relationIds, isCascade);
      }
      case CatalogMessage.PublishTables publication -> {
        return publishTables(publication);
      }
      case CatalogMessage.AlterSchema alteration -> {
        return alterSchema(alteration);
      }
      // Only a coordinator knows the epochs of the replaced views; it calls replaceViews itself.
      case ReplaceViews replacement -> {
        replaceViews(
            replacement,
            view -> new Predecessor(view.getFirstViewId(), view.getEpochOffset(), 0, List.of()),
            0);
        return replacement.replacementIds().keySet();
      }
      case CatalogMessage.PublishDefinitions _ ->
          throw new IllegalArgumentException("PublishDefinitions requires publishDefinitions");
      case CatalogMessage.ReplacePlainView(long viewId, Relation.PlainView view) -> {
        replacePlainView(viewId, view);
        return Set.of(viewId);
      }
      case CatalogMessage.SetRetention(long tableId, long retentionMillis) ->
          setRetention(tableId, retentionMillis);
      case CatalogMessage.SetPartitionCount(long tableId, int partitionCount) ->
          setPartitionCount(tableId, partitionCount);
      case CatalogMessage.AttachKafkaSource(long tableId, KafkaSource source) ->
          attachKafkaSource(tableId, source);
      case CatalogMessage.InputChange inputChange -> changeInput(inputChange);
      case CatalogMessage.SetErrorPolicy(long viewId, boolean skipsFailingRows) ->
          setErrorPolicy(viewId, skipsFailingRows);
      case CatalogMessage.PublishRestore restore -> publishRestore(restore);
      case CatalogMessage.RoleChange roleChange -> changeRoles(roleChange);
      case CatalogMessage.AlterAccess alteration -> alterAccess(alteration);
      case CatalogMessage.ChangeLogChange logChange -> alterChangeLogs(logChange);
      case CatalogMessage.SetParallelism(long viewId, _) -> getView(viewId);
      case CatalogMessage.ResetView(long viewId) -> getView(viewId);
      case CatalogMessage.AcceptInputRanges(long viewId, _) -> getView(viewId);
      case CatalogMessage.SetDraining _,
          CatalogMessage.Rebalance _,
          CatalogMessage.SourceDefinitionChange _ -> {}
    }
    return Set.of();
  }

  /** The dependents keep the names that their queries use. Returns the ids of the dropped views. */
  private Set<Long> alterSchema(CatalogMessage.AlterSchema change) {
    Relation relation = getRelation(change.relationId());
    if (version != change.expectedVersion()) {
      throw createConflict(relation);
    }
    if (!change.name().equals(relation.name())) {
      checkNameIsFree(change.name());
    }
    if (relation instanceof Relation.View view) {
      changeLogs.checkColumns(view, applySchema(view, change.name(), change));
    }
    Set<Long> droppedIds = dropRelations(change.droppedViewIds(), true);
    bindDependents(relation);
    putRelation(applySchema(relation, change.name(), change));
    return droppedIds;
  }

  /** Lets the dependents of {@code relation} keep its current name and columns. */
  private void bindDependents(Relation relation) {
    for (Relation dependent : relations.listDependents(relation.id())) {
      List<InputBinding> bindings = dependent.listBindingsWith(relation);
      putRelation(
          dependent instanceof Relation.View view
              ? view.withInputBindings(bindings)
              : ((Relation.PlainView) dependent).withInputBindings(bindings));
    }
  }

  private void alterAccess(CatalogMessage.AlterAccess change) {
    AccessCatalog changed = AccessRules.applyChange(access, change);
    Map<Long, Relation> altered = new TreeMap<>();
    for (CatalogMessage.RelationAccessChange update : change.relations()) {
      Relation relation = relations.findById(update.relationId());
      if (relation == null || !relation.getAccess().equals(update.oldAccess())) {
        throw AccessRules.createConflict("the privileges of a relation");
      }
      String name = Schema.qualifyName(update.newAccess().schema(), relation.getLocalName());
      if (!name.equals(relation.name())) {
        checkNameIsFree(name);
      }
      altered.put(relation.id(), relation.withName(name).withAccess(update.newAccess()));
    }
    AccessRules.checkReferences(
        changed, change.removesEntry() ? changed.listEntries() : change.newEntries());
    for (Relation relation : change.removesEntry() ? relations.getRelations() : altered.values()) {
      AccessRules.checkReferences(changed, altered.getOrDefault(relation.id(), relation));
    }
    access = changed;
    version++;
    for (Relation relation : altered.values()) {
      if (!relation.name().equals(getRelation(relation.id()).name())) {
        bindDependents(getRelation(relation.id()));
      }
      putRelation(
          getRelation(relation.id()).withName(relation.name()).withAccess(relation.access()));
    }
  }

  /** Returns {@code relation} with {@code name} and the other properties of {@code change}. */
  public static Relation applySchema(
      Relation relation, String name, CatalogMessage.AlterSchema change) {
    return switch (relation) {
      case Relation.Table table ->
          table.withSchema(
              name, change.columns(), table.renameCount() + (change.isRename() ? 1 : 0));
      case Relation.PlainView view -> view.withSchema(name, change.columns());
      case Relation.View view ->
          view.withSchema(name, change.columns(), change.indexes())
              .withStateLimit(change.stateLimitBytes())
              .withFreshness(change.freshnessMillis())
              .withAcceptedPlannerVersion(change.acceptedPlannerVersion());
    };
  }

  /** Returns the ids of the dropped relations. */
  private Set<Long> publishTables(CatalogMessage.PublishTables change) {
    for (Relation.Table table : change.tables()) {
      Relation existing = findRelation(table.name());
      if (existing != null && !change.droppedIds().contains(existing.id())) {
        checkNameIsFree(table.name());
      }
      if (table.id() != 0) {
        getTable(table.id());
      }
    }
    change.comments().forEach(comment -> getRelation(comment.relationId()));
    Set<Long> droppedIds = dropRelations(change.droppedIds(), false);
    for (var comment : change.comments()) {
      if (relations.findById(comment.relationId()) instanceof Relation relation) {
        relations.putRelation(comment.applyTo(relation));
      }
    }
    droppedIds.addAll(
        dropRelations(
            change.abandonedNames().stream()
                .map(this::findRelation)
                .filter(Objects::nonNull)
                .map(Relation::id)
                .toList(),
            true));
    change
        .tables()
        .forEach(table -> putRelation(table.id() == 0 ? table.withId(++lastRelationId) : table));
    return droppedIds;
  }

  /** The views were bound with the final names, so unlike a rename this adds no input binding. */
  private void publishRestore(CatalogMessage.PublishRestore change) {
    List<Relation> published = new ArrayList<>(change.tables());
    change.viewNames().forEach((viewId, name) -> published.add(getRelation(viewId).withName(name)));
    for (Relation relation : published) {
      getRelation(relation.id());
      checkNameIsFree(relation.name());
      AccessRules.checkReferences(access, relation);
    }
    published.forEach(this::putRelation);
  }

  /** Every dependent of a replaced view must be replaced too. */
  public void replaceViews(
      ReplaceViews change, Function<Relation.View, Predecessor> describeView, long wallMicros) {
    Map<Long, Long> replacementIds = change.replacementIds();
    checkReplacements(replacementIds);
    replacementIds.forEach((replacedId, id) -> checkOwner(replacedId, getRelation(id)));
    replacementIds.forEach(
        (replacedId, replacementId) -> {
          if (getRelation(replacedId) instanceof Relation.View view) {
            changeLogs.checkColumns(
                view, inheritProperties(view, getRelation(replacementId), change));
          }
        });
    replacementIds.forEach(
        (replacedId, replacementId) -> {
          Relation successor =
              inheritProperties(getRelation(replacedId), getRelation(replacementId), change)
                  .inheritAccess(getRelation(replacedId));
          putRelation(
              successor instanceof Relation.View view
                  ? view.withPredecessor(describeView.apply(getView(replacedId)))
                  : successor);
          removeReplaced(replacedId, wallMicros);
        });
    replacedPlans.values().removeIf(replaced -> replaced.expiryMicros() < wallMicros);
  }

  private void removeReplaced(long replacedId, long wallMicros) {
    if (relations.removeRelation(replacedId) instanceof Relation.View replaced) {
      replacedPlans.put(
          replacedId,
          new ReplacedPlan(replaced.plan(), wallMicros + 2 * CommittedEpoch.PIN_MILLIS * 1000));
    }
  }

  /** Throws unless {@link #publishDefinitions}, and then the actions of {@code change}, succeed. */
  public void checkPublication(CatalogMessage.PublishDefinitions change) {
    Set<Long> changedIds = new HashSet<>(change.droppedIds());
    changedIds.addAll(change.listChangedIds());
    Set<String> names = new HashSet<>();
    for (Relation relation : relations.getRelations()) {
      if (!changedIds.contains(relation.id())) {
        names.add(relation.name());
        if (isChangedAfter(relation.id(), change.baseVersion())
            && relation.listDependencyIds().stream().anyMatch(changedIds::contains)) {
          throw createConflict(relation);
        }
      }
    }
    if (!Stream.concat(
                change.relations().stream().map(Relation::name),
                change.newNames().values().stream())
            .allMatch(names::add)
        || Stream.concat(changedIds.stream(), change.requiredIds().stream())
            .anyMatch(
                id -> relations.findById(id) == null || isChangedAfter(id, change.baseVersion()))) {
      throw new TermflowException(
          SqlState.STALE_CATALOG,
          "could not serialize access, because a concurrent statement has changed a relation of this transaction");
    }
    RelationCatalog copy = create(version, listRelations(), access, listChangeLogs());
    copy.lastRelationId = lastRelationId;
    copy.publishDefinitions(change, view -> new Predecessor(view.id(), 0, 0, List.of()), 0);
    change.actions().forEach(copy::applyChange);
    copy.relations.getRelations().stream()
        .filter(relation -> copy.changeVersions.containsKey(relation.id()))
        .forEach(relation -> AccessRules.checkReferences(copy.access, relation));
  }

  private boolean isChangedAfter(long relationId, long baseVersion) {
    return changeVersions.getOrDefault(relationId, 0L) > baseVersion;
  }

  /** Follows {@link #checkPublication}. The caller applies the actions of {@code change}. */
  public void publishDefinitions(
      CatalogMessage.PublishDefinitions change,
      Function<Relation.View, Predecessor> describeView,
      long wallMicros) {
    change
        .replacements()
        .replacementIds()
        .forEach(
            (replacedId, id) -> {
              putRelation(getView(id).withPredecessor(describeView.apply(getView(replacedId))));
              removeReplaced(replacedId, wallMicros);
            });
    replacedPlans.values().removeIf(replaced -> replaced.expiryMicros() < wallMicros);
    change.droppedIds().forEach(relations::removeRelation);
    version++;
    change.newNames().forEach((id, name) -> putRelation(getRelation(id).withName(name)));
    for (Relation relation : change.relations()) {
      putRelation(
          relation.id() == 0
              ? ((Relation.Table) relation).withId(++lastRelationId)
              : mergeDefinition(getRelation(relation.id()), relation));
    }
  }

  /**
   * Returns {@code published} with the properties of {@code current} that only the catalog sets.
   */
  public static Relation mergeDefinition(Relation current, Relation published) {
    return switch (published) {
      case Relation.View view when current instanceof Relation.View stored ->
          view.withPlan(stored.plan()).withPredecessor(stored.predecessor());
      case Relation.Table table when current instanceof Relation.Table stored -> {
        boolean isRename = !stored.isReplacement() && !stored.name().equals(table.name());
        yield table.withSchema(
            table.name(), table.columns(), stored.renameCount() + (isRename ? 1 : 0));
      }
      default -> published;
    };
  }

  /**
   * A conflict with another replacement is not {@link SqlState#STALE_CATALOG}: statements that
   * started again would drop each other's replacements without end.
   */
  private void checkReplacements(Map<Long, Long> replacementIds) {
    if (!relations.getIds().containsAll(replacementIds.values())) {
      throw new TermflowException(
          SqlState.WRITE_CONFLICT,
          "could not replace a view, because another statement has dropped its replacement");
    }
    if (!relations.getIds().containsAll(replacementIds.keySet())) {
      throw new TermflowException(
          SqlState.STALE_CATALOG,
          "could not replace a view, because another statement has replaced or dropped it");
    }
    replacementIds.forEach(
        (replacedId, id) -> {
          if (getRelation(replacedId) instanceof Relation.Table table
              && getRelation(id) instanceof Relation.Table successor
              && (table.retentionMillis() != successor.retentionMillis()
                  || table.getWritablePartitionCount() != successor.getWritablePartitionCount())) {
            throw createConflict(table);
          }
        });
    for (Relation relation : relations.getRelations()) {
      for (long inputId : relation.listDependencyIds()) {
        if (replacementIds.containsKey(inputId) && !replacementIds.containsKey(relation.id())) {
          throw new TermflowException(
              relation.isReplacement() ? SqlState.WRITE_CONFLICT : SqlState.STALE_CATALOG,
              "could not replace \""
                  + getRelation(inputId).name()
                  + "\", because the concurrently created view \""
                  + relation.name()
                  + "\" depends on it");
        }
      }
    }
  }

  /**
   * Returns {@code replacement} with the name, comments and kept properties of {@code replaced}.
   */
  private static Relation inheritProperties(
      Relation replaced, Relation replacement, ReplaceViews change) {
    Predicate<ViewProperty> isKept = property -> change.keepsProperty(replaced.id(), property);
    List<Relation.ColumnDefinition> columns = new ArrayList<>(replacement.columns());
    if (isKept.test(ViewProperty.COLUMN_NAMES)) {
      for (int position = 0;
          position < Math.min(columns.size(), replaced.columns().size());
          position++) {
        columns.set(
            position, columns.get(position).withName(replaced.columns().get(position).name()));
      }
    }
    if (!(replaced instanceof Relation.View oldView
        && replacement instanceof Relation.View newView)) {
      Relation renamed =
          replacement instanceof Relation.PlainView view
              ? view.withSchema(replaced.name(), columns)
              : replacement.withName(replaced.name());
      return renamed.withComments(replaced.comment(), replaced.columns());
    }
    Relation.View view = newView.withSchema(oldView.name(), columns, newView.indexes());
    if (isKept.test(ViewProperty.INDEXES)) {
      view = view.withSchema(view.name(), columns, oldView.mapIndexes(view));
    }
    if (isKept.test(ViewProperty.ERROR_POLICY)) {
      view = view.withErrorPolicy(oldView.skipsFailingRows());
    }
    if (isKept.test(ViewProperty.STATE_LIMIT)) {
      view = view.withStateLimit(oldView.stateLimitBytes());
    }
    if (isKept.test(ViewProperty.FRESHNESS)) {
      view = view.withFreshness(oldView.freshnessMillis());
    }
    return view.withComments(oldView.comment(), oldView.columns());
  }

  private static TermflowException createConflict(Relation relation) {
    return new TermflowException(
        SqlState.STALE_CATALOG,
        "could not change \"" + relation.name() + "\" due to a concurrent change of the catalog");
  }

  public long createRelation(Relation template) {
    checkNameIsFree(template.name());
    AccessRules.checkReferences(access, template);
    for (long inputId : template.listDependencyIds()) {
      getRelation(inputId);
    }
    long id = ++lastRelationId;
    putRelation(template.withId(id));
    return id;
  }

  /** Dependents are refused, because a relation's id must stay above those of its inputs. */
  private void replacePlainView(long viewId, Relation.PlainView view) {
    Relation replaced = getRelation(viewId);
    checkOwner(viewId, view);
    view.inputIds().forEach(this::getRelation);
    for (Relation relation :
        Stream.concat(relations.getRelations().stream(), Stream.of(view)).toList()) {
      if (relation.listDependencyIds().contains(viewId)) {
        throw TermflowException.createUnsupported(
            "replacing view \""
                + view.name()
                + "\", on which \""
                + relation.name()
                + "\" depends,");
      }
    }
    relations.removeRelation(viewId);
    createRelation(
        view.withComments(replaced.comment(), replaced.columns()).inheritAccess(replaced));
  }

  private void setRetention(long tableId, long retentionMillis) {
    putRelation(getTable(tableId).withRetention(retentionMillis));
  }

  private void setPartitionCount(long tableId, int partitionCount) {
    Relation.Table table = getTable(tableId);
    if (partitionCount != table.partitionCount()
        && (!table.primaryKey().isEmpty() || table.kafka() != null)) {
      throw TermflowException.createUnsupported(
          "changing the partitions of table \""
              + table.name()
              + "\", which has "
              + (table.primaryKey().isEmpty() ? "a Kafka input," : "a primary key,"));
    }
    putRelation(table.withWritablePartitionCount(partitionCount));
  }

  /** Returns the partition counts of those of the view's tables that have added partitions. */
  public Map<Long, Integer> getRaisedPartitionCounts(long viewId) {
    return listInputTables(viewId).stream()
        .filter(table -> table.addedPartitionCount() > 0)
        .collect(Collectors.toMap(Relation.Table::id, Relation.Table::partitionCount));
  }

  private void setErrorPolicy(long viewId, boolean skipsFailingRows) {
    putRelation(getView(viewId).withErrorPolicy(skipsFailingRows));
  }

  /** Takes a version of its own, so a frontend that has just created the view downloads it. */
  public void setEpochOffset(long viewId, long epochOffset) {
    Relation.View view = getView(viewId);
    Predecessor previous =
        Objects.requireNonNullElse(view.predecessor(), new Predecessor(viewId, 0, 0, List.of()));
    putRelation(
        view.withPredecessor(
            new Predecessor(
                previous.firstViewId(), epochOffset, previous.timeMicros(), previous.offsets())));
  }

  private void attachKafkaSource(long tableId, KafkaSource source) {
    putRelation(getTable(tableId).withKafka(source));
  }

  private void changeInput(CatalogMessage.InputChange change) {
    Relation.Table table = getTable(change.tableId());
    if (table.kafka() == null) {
      throw new TermflowException(
          SqlState.WRONG_OBJECT_TYPE, "table \"" + table.name() + "\" has no connector");
    }
    putRelation(table.withKafka(change.applyTo(table.kafka())));
  }

  /** Returns whether the connector of any table has stopped. */
  public boolean hasStoppedTable() {
    if (stopCheckVersion != version) {
      stopCheckVersion = version;
      hasStoppedTable = listTables().stream().anyMatch(table -> table.findInputError() != null);
    }
    return hasStoppedTable;
  }

  private Relation.Table getTable(long tableId) {
    if (getRelation(tableId) instanceof Relation.Table table) {
      return table;
    }
    throw new TermflowException(
        SqlState.WRONG_OBJECT_TYPE, "\"" + getRelation(tableId).name() + "\" is not a table");
  }

  /** Returns the ids of all dropped relations. */
  private Set<Long> dropRelations(List<Long> relationIds, boolean isCascade) {
    Set<Long> droppedIds = new TreeSet<>();
    relationIds.forEach(id -> droppedIds.add(getRelation(id).id()));
    // A view's id is above those of its inputs, so one ascending pass finds all dependents.
    TreeMap<Long, Relation> dependents = new TreeMap<>();
    droppedIds.forEach(id -> collectDependents(id, Long.MIN_VALUE, dependents));
    while (!dependents.isEmpty()) {
      Relation relation = dependents.pollFirstEntry().getValue();
      collectDependents(relation.id(), relation.id(), dependents);
      for (long inputId : relation.listDependencyIds()) {
        if (droppedIds.contains(inputId) && droppedIds.add(relation.id()) && !isCascade) {
          throw new TermflowException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop \""
                  + getRelation(inputId).name()
                  + (relation instanceof Relation.View
                      ? "\" because materialized view \""
                      : relation.isFunction() ? "\" because function \"" : "\" because view \"")
                  + relation.name()
                  + "\" depends on it; use CASCADE to drop the dependent views too");
        }
      }
    }
    List<Relation.View> droppedViews =
        droppedIds.stream()
            .map(relations::findById)
            .filter(Relation.View.class::isInstance)
            .map(Relation.View.class::cast)
            .toList();
    if (!isCascade) {
      droppedViews.forEach(changeLogs::checkHasNoSink);
    }
    droppedViews.forEach(changeLogs::dropLogsOf);
    droppedIds.forEach(relations::removeRelation);
    version++;
    return droppedIds;
  }

  private void collectDependents(long relationId, long afterId, Map<Long, Relation> dependents) {
    relations.listDependents(relationId).stream()
        .filter(dependent -> dependent.id() > afterId)
        .forEach(dependent -> dependents.put(dependent.id(), dependent));
  }

  private void putRelation(Relation relation) {
    relations.putRelation(relation);
    changeVersions.put(relation.id(), ++version);
  }

  private void changeRoles(CatalogMessage.RoleChange change) {
    access = AccessRules.applyChange(access, change, version);
    version++;
  }

  /** A new change log counts as a change of its view, and so conflicts with a concurrent drop. */
  private void alterChangeLogs(CatalogMessage.ChangeLogChange change) {
    switch (change) {
      case CatalogMessage.CreateSink(long viewId, Sink sink) -> {
        changeLogs.createSink(getView(viewId), sink, () -> ++lastRelationId);
        putRelation(getView(viewId));
      }
      case CatalogMessage.RetainChanges(long viewId, long retentionMillis) -> {
        changeLogs.retainChanges(getView(viewId), retentionMillis, () -> ++lastRelationId);
        putRelation(getView(viewId));
      }
      case CatalogMessage.DropChangeLogs(List<Long> logIds) -> {
        changeLogs.dropLogs(logIds);
        version++;
      }
      case CatalogMessage.ResumeSink(long logId) -> changeLogs.checkExists(logId);
    }
  }

  public Image createImage() {
    changeVersions.keySet().retainAll(relations.getIds());
    return new Image(
        version,
        lastRelationId,
        listRelations(),
        access.listRoles(),
        replacedPlans,
        changeVersions,
        access.listOtherEntries(),
        listChangeLogs());
  }

  public void loadImage(Image image) {
    image.relations().forEach(relations::putRelation);
    changeVersions.putAll(image.changeVersions());
    access = AccessCatalog.fromStored(image.roles(), image.otherAccessEntries());
    changeLogs.loadLogs(image.changeLogs());
    replacedPlans.putAll(image.replacedPlans());
    version = image.version();
    stopCheckVersion = -1;
    lastRelationId = image.lastRelationId();
  }
}
