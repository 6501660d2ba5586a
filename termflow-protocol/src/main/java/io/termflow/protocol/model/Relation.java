package io.termflow.protocol.model;

import io.termflow.core.batch.Value;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.index.IndexChoice;
import io.termflow.dataflow.index.KeyEncoder;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table or view of the catalog. Its id is positive and is never reused. */
public sealed interface Relation {
  /** Ends the name of a view's new definition, until that takes the view's place. */
  String REPLACEMENT_SUFFIX = " (replacement)";

  long id();

  /** Returns the name that is unique in the catalog; see {@link Schema#qualifyName}. */
  String name();

  /** Returns null for {@link RelationAccess#INITIAL}. */
  @Nullable RelationAccess access();

  Relation withAccess(@Nullable RelationAccess newAccess);

  default RelationAccess getAccess() {
    return Objects.requireNonNullElse(access(), RelationAccess.INITIAL);
  }

  default String getSchemaName() {
    return getAccess().schema();
  }

  /** Returns the name within the schema. */
  default String getLocalName() {
    return name().substring(Schema.qualifyName(getSchemaName(), "").length());
  }

  /** Returns this relation with the schema, owner and grants of {@code replaced}. */
  default Relation inheritAccess(Relation replaced) {
    return withAccess(
        getAccess().withSchema(replaced.getSchemaName()).withAcl(replaced.getAccess().acl()));
  }

  /** Returns the relations that the query of a view names, or a superset of them. */
  default List<Long> listNamedInputIds() {
    return getAccess().searchPath().isEmpty() && getAccess().namedInputIds().isEmpty()
        ? listDependencyIds()
        : getAccess().namedInputIds();
  }

  List<ColumnDefinition> columns();

  @Nullable String comment();

  /** Gives each column the comment of the column of {@code source} that has its name. */
  Relation withComments(@Nullable String newComment, List<ColumnDefinition> source);

  default List<DataType> getColumnTypes() {
    return columns().stream().map(ColumnDefinition::type).toList();
  }

  /** Ignores precisions, which another release can derive differently from the same query. */
  default boolean hasColumnKinds(List<DataType> types) {
    return getColumnTypes().stream()
        .map(DataType::kind)
        .toList()
        .equals(types.stream().map(DataType::kind).toList());
  }

  /** Returns the indexes of the columns that were not dropped. */
  default List<Integer> listVisiblePositions() {
    return IntStream.range(0, columns().size())
        .filter(position -> !columns().get(position).isDropped())
        .boxed()
        .toList();
  }

  /** Returns the index of a column, or -1. */
  default int findPosition(String columnName) {
    for (int position = 0; position < columns().size(); position++) {
      if (columns().get(position).name().equals(columnName)) {
        return position;
      }
    }
    return -1;
  }

  default Relation withName(String newName) {
    return switch (this) {
      case Table table -> table.withSchema(newName, columns());
      case View view -> view.withSchema(newName, columns(), view.indexes());
      case PlainView view -> view.withSchema(newName, columns());
    };
  }

  default boolean isReplacement() {
    return name().endsWith(REPLACEMENT_SUFFIX);
  }

  /**
   * Returns the relation among {@code relations} that this unfinished replacement would replace, or
   * null. A newer relation of that name has taken it from a dropped one.
   */
  default @Nullable Relation findReplaced(List<Relation> relations) {
    String replacedName = name().replace(REPLACEMENT_SUFFIX, "");
    return relations.stream()
        .filter(other -> other.name().equals(replacedName) && other.id() < id())
        .findFirst()
        .orElse(null);
  }

  /** Returns the relations that cannot be dropped while this one exists. */
  default List<Long> listDependencyIds() {
    return switch (this) {
      case Table _ -> List.of();
      case PlainView view -> view.inputIds();
      case View view ->
          Stream.concat(
                  view.plan().sources().stream().map(DataflowPlan.Source::relationId),
                  view.dependencyIds().stream())
              .distinct()
              .toList();
    };
  }

  /** Applies {@code newId} to the id of this relation and to those of its inputs. */
  default Relation mapIds(LongUnaryOperator newId) {
    List<InputBinding> bindings =
        inputBindings().stream()
            .map(
                binding ->
                    binding.mapColumns(
                        newId.applyAsLong(binding.relationId()), position -> position))
            .toList();
    RelationAccess access = access();
    return switch (withAccess(access == null ? null : access.mapIds(newId))) {
      case Table table -> table.withId(newId.applyAsLong(id()));
      case PlainView view ->
          view.withInputIds(view.inputIds().stream().map(newId::applyAsLong).toList())
              .withInputBindings(bindings)
              .withId(newId.applyAsLong(id()));
      case View view ->
          view.withInputs(
                  view.plan().mapRelationIds(newId),
                  view.dependencyIds().stream().map(newId::applyAsLong).toList())
              .withInputBindings(bindings)
              .withId(newId.applyAsLong(id()));
    };
  }

  /** Returns the inputs of a view that have changed since its creation. */
  default List<InputBinding> inputBindings() {
    return List.of();
  }

  /** Returns {@link #inputBindings}, with the current names of {@code input} if it has none. */
  default List<InputBinding> listBindingsWith(Relation input) {
    return inputBindings().stream().anyMatch(binding -> binding.relationId() == input.id())
        ? inputBindings()
        : Stream.concat(inputBindings().stream(), Stream.of(InputBinding.fromRelation(input)))
            .toList();
  }

  /**
   * A column. Stored rows and plans refer to its index, so a dropped column keeps that.
   *
   * @param missingValue of an added column, the literal for the rows that were written without it
   */
  record ColumnDefinition(
      String name,
      DataType type,
      boolean isNotNull,
      @Nullable Expression defaultValue,
      @Added @Nullable Expression missingValue,
      @Added boolean isDropped,
      @Added @Nullable String comment) {
    /** The only volatile default. No evaluator accepts it; a write draws the value for each row. */
    public static final Expression RANDOM_UUID =
        new Expression.Call("gen_random_uuid", List.of(), DataType.UUID);

    public ColumnDefinition(
        String name, DataType type, boolean isNotNull, @Nullable Expression defaultValue) {
      this(name, type, isNotNull, defaultValue, null, false, null);
    }

    public ColumnDefinition withName(String newName) {
      return new ColumnDefinition(
          newName, type, isNotNull, defaultValue, missingValue, isDropped, comment);
    }

    public ColumnDefinition withComment(@Nullable String newComment) {
      return new ColumnDefinition(
          name, type, isNotNull, defaultValue, missingValue, isDropped, newComment);
    }

    private static List<ColumnDefinition> copyComments(
        List<ColumnDefinition> source, List<ColumnDefinition> target) {
      Map<String, @Nullable String> comments = new HashMap<>();
      source.forEach(column -> comments.put(column.name, column.comment));
      return target.stream().map(column -> column.withComment(comments.get(column.name))).toList();
    }

    public ColumnDefinition withMissingValue(Expression value) {
      return new ColumnDefinition(name, type, isNotNull, defaultValue, value, isDropped, comment);
    }

    /**
     * Returns the placeholder for an added column whose transaction has not committed. No statement
     * sees it, and the writes of other sessions store the missing value in it.
     */
    public ColumnDefinition markReserved() {
      return new ColumnDefinition("", type, false, missingValue, missingValue, true, null);
    }

    public boolean isReserved() {
      return isDropped && defaultValue != null;
    }

    /** No identifier can have the result's name. */
    public ColumnDefinition markDropped() {
      return new ColumnDefinition("", type, false, null, missingValue, true, null);
    }
  }

  /**
   * An ordered index on columns of a materialized view. An earlier release stored no flags, which
   * means ascending with NULLs last.
   */
  record Index(
      String name,
      List<Integer> positions,
      @Added List<Boolean> areDescending,
      @Added List<Boolean> areNullsFirst) {
    public Index(String name, List<SortKey> keys) {
      this(
          name,
          keys.stream().map(SortKey::column).toList(),
          keys.stream().map(SortKey::isDescending).toList(),
          keys.stream().map(SortKey::areNullsFirst).toList());
    }

    public List<SortKey> getKeys() {
      List<SortKey> keys = new ArrayList<>(positions.size());
      for (int index = 0; index < positions.size(); index++) {
        keys.add(
            new SortKey(
                positions.get(index),
                !areDescending.isEmpty() && areDescending.get(index),
                !areNullsFirst.isEmpty() && areNullsFirst.get(index)));
      }
      return keys;
    }
  }

  /**
   * An append-only stream or, with a primary key, a mutable table with one partition.
   *
   * @param retentionMillis -1 for unlimited
   * @param kafka the only writer of the table, or null
   * @param addedPartitionCount how many of the last partitions were added after the creation
   * @param closedPartitionCount how many of the last partitions are only read
   * @param hasFixedProducers false once the partitions have changed, and in a table of an earlier
   *     release, which also moved producers away from a slow log group
   * @param renameCount the log refuses a write with a lower count than one that a client has used
   * @param source what the table replicates, or null; see {@link SourceCommit}
   */
  @StoredName("Table")
  record Table(
      long id,
      String name,
      List<ColumnDefinition> columns,
      List<Integer> primaryKey,
      int partitionCount,
      long retentionMillis,
      @Nullable KafkaSource kafka,
      @Added @Nullable String comment,
      @Added int addedPartitionCount,
      @Added int closedPartitionCount,
      @Added long renameCount,
      @Added boolean hasFixedProducers,
      @Added @Nullable RelationAccess access,
      @Added @Nullable ExternalTable source)
      implements Relation {
    /** A table without a comment. */
    public Table(
        long id,
        String name,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        int partitionCount,
        long retentionMillis,
        @Nullable KafkaSource kafka) {
      this(
          id,
          name,
          columns,
          primaryKey,
          partitionCount,
          retentionMillis,
          kafka,
          null,
          0,
          0,
          0,
          true,
          null,
          null);
    }

    /** A table that statements write. */
    public Table(
        long id,
        String name,
        List<ColumnDefinition> columns,
        List<Integer> primaryKey,
        int partitionCount,
        long retentionMillis) {
      this(id, name, columns, primaryKey, partitionCount, retentionMillis, null);
    }

    /** Returns a value for each column that a stored row can lack; none if no column was added. */
    public List<Expression.Literal> listMissingValues() {
      if (columns.getLast().missingValue() == null) {
        return List.of();
      }
      return columns.stream()
          .map(
              column ->
                  column.missingValue() instanceof Expression.Literal literal
                      ? literal
                      : new Expression.Literal(Value.NULL, column.type()))
          .toList();
    }

    public Table withSchema(String newName, List<ColumnDefinition> newColumns) {
      return withSchema(newName, newColumns, renameCount);
    }

    public Table withSchema(
        String newName, List<ColumnDefinition> newColumns, long newRenameCount) {
      return new Table(
          id,
          newName,
          newColumns,
          primaryKey,
          partitionCount,
          retentionMillis,
          kafka,
          comment,
          addedPartitionCount,
          closedPartitionCount,
          newRenameCount,
          hasFixedProducers,
          access,
          source);
    }

    @Override
    public Table withComments(@Nullable String newComment, List<ColumnDefinition> source) {
      return new Table(
          id,
          name,
          ColumnDefinition.copyComments(source, columns),
          primaryKey,
          partitionCount,
          retentionMillis,
          kafka,
          newComment,
          addedPartitionCount,
          closedPartitionCount,
          renameCount,
          hasFixedProducers,
          access,
          this.source);
    }

    @Override
    public Table withAccess(@Nullable RelationAccess newAccess) {
      return new Table(
          id,
          name,
          columns,
          primaryKey,
          partitionCount,
          retentionMillis,
          kafka,
          comment,
          addedPartitionCount,
          closedPartitionCount,
          renameCount,
          hasFixedProducers,
          newAccess,
          source);
    }

    public Table withId(long newId) {
      return new Table(
          newId,
          name,
          columns,
          primaryKey,
          partitionCount,
          retentionMillis,
          kafka,
          comment,
          addedPartitionCount,
          closedPartitionCount,
          renameCount,
          hasFixedProducers,
          access,
          source);
    }

    public Table withRetention(long millis) {
      return new Table(
          id,
          name,
          columns,
          primaryKey,
          partitionCount,
          millis,
          kafka,
          comment,
          addedPartitionCount,
          closedPartitionCount,
          renameCount,
          hasFixedProducers,
          access,
          source);
    }

    public int getInitialPartitionCount() {
      return partitionCount - addedPartitionCount;
    }

    /** Returns whether producers can have moved between partitions. */
    public boolean isResized() {
      return !hasFixedProducers && partitionCount > 1 && kafka == null;
    }

    public int getWritablePartitionCount() {
      return partitionCount - closedPartitionCount;
    }

    /** {@code partitionCount} never decreases, because offsets must not. */
    public Table withWritablePartitionCount(int count) {
      int totalCount = Math.max(count, partitionCount);
      return new Table(
          id,
          name,
          columns,
          primaryKey,
          totalCount,
          retentionMillis,
          kafka,
          comment,
          totalCount - getInitialPartitionCount(),
          totalCount - count,
          renameCount,
          hasFixedProducers && count == partitionCount,
          access,
          source);
    }

    /** Returns why the table's connector has stopped or keeps failing, or null. */
    public @Nullable String findInputError() {
      return kafka != null && kafka.stops().isEmpty() && !kafka.failures().isEmpty()
          ? "table \"" + name + "\" cannot read its topic: " + kafka.failures().getFirst().cause()
          : findInputStop();
    }

    /** Returns why the table's connector has stopped, or null. */
    public @Nullable String findInputStop() {
      if (kafka == null || kafka.stops().isEmpty()) {
        return null;
      }
      int otherCount = kafka.stops().size() - 1;
      return kafka.stops().getFirst().describeStop(name)
          + (otherCount == 0 ? "" : " (termflow.kafka_partitions has " + otherCount + " more)");
    }

    /** Returns this table as the replica of {@code newSource}. */
    public Table withSource(
        ExternalTable newSource, List<ColumnDefinition> newColumns, List<Integer> newKey) {
      return new Table(
          id,
          name,
          newColumns,
          newKey,
          1,
          -1,
          null,
          comment,
          0,
          0,
          renameCount,
          true,
          access,
          newSource);
    }

    public Table withKafka(@Nullable KafkaSource newKafka) {
      return new Table(
          id,
          name,
          columns,
          primaryKey,
          partitionCount,
          retentionMillis,
          newKafka,
          comment,
          addedPartitionCount,
          closedPartitionCount,
          renameCount,
          hasFixedProducers,
          access,
          source);
    }
  }

  /**
   * A materialized view.
   *
   * @param query the text of its SELECT
   * @param dependencyIds the relations that {@code query} names, also through plain views. A
   *     restore needs them even if {@code plan} does not scan them.
   * @param skipsFailingRows whether readers receive epochs with failing rows, without those rows
   * @param acceptedPlannerVersion the user accepts the defects of the plan that this version knows;
   *     0 for none
   * @param stateLimitBytes no epoch with more state commits; 0 for no limit
   * @param hasStrictInput false for a query that 9ed61b1f or an earlier release has stored, whose
   *     conversions keep accepting some input that PostgreSQL refuses
   * @param freshnessMillis see {@link Freshness}; 0 without the option
   */
  @StoredName("View")
  record View(
      long id,
      String name,
      List<ColumnDefinition> columns,
      String query,
      DataflowPlan plan,
      List<Long> dependencyIds,
      @Added List<InputBinding> inputBindings,
      @Added List<Index> indexes,
      @Added @Nullable Predecessor predecessor,
      @Added boolean skipsFailingRows,
      @Added long stateLimitBytes,
      @Added @Nullable String comment,
      @Added int acceptedPlannerVersion,
      @Added boolean hasStrictInput,
      @Added long freshnessMillis,
      @Added @Nullable RelationAccess access)
      implements Relation {
    public static final int MAX_PARALLELISM = 1024;

    /** A materialized view that depends only on the sources of {@code plan}. */
    public View(
        long id, String name, List<ColumnDefinition> columns, String query, DataflowPlan plan) {
      this(
          id, name, columns, query, plan, List.of(), List.of(), List.of(), null, false, 0, null, 0,
          true, 0, null);
    }

    /** Returns whether {@code plan} scans the relation itself, and not only through other views. */
    public boolean hasSource(long relationId) {
      return plan.sources().stream().anyMatch(source -> source.relationId() == relationId);
    }

    @Override
    public View withComments(@Nullable String newComment, List<ColumnDefinition> source) {
      return new View(
          id,
          name,
          ColumnDefinition.copyComments(source, columns),
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          predecessor,
          skipsFailingRows,
          stateLimitBytes,
          newComment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    @Override
    public View withAccess(@Nullable RelationAccess newAccess) {
      return new View(
          id,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          predecessor,
          skipsFailingRows,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          newAccess);
    }

    public View withId(long newId) {
      return new View(
          newId,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          predecessor == null ? null : predecessor.resolveFirstViewId(newId),
          skipsFailingRows,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    public View withSchema(
        String newName, List<ColumnDefinition> newColumns, List<Index> newIndexes) {
      return new View(
          id,
          newName,
          newColumns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          newIndexes,
          predecessor,
          skipsFailingRows,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    /** Returns this view with a plan that reads and yields nothing. */
    public View withoutPlan() {
      return withPlan(
          new DataflowPlan(
              List.of(), new PlanNode.Values(List.of(), List.of()), null, null, plan.timeZone()));
    }

    public View withPlan(DataflowPlan newPlan) {
      return withInputs(newPlan, dependencyIds);
    }

    private View withInputs(DataflowPlan newPlan, List<Long> newDependencyIds) {
      return new View(
          id,
          name,
          columns,
          query,
          newPlan,
          newDependencyIds,
          inputBindings,
          indexes,
          predecessor,
          skipsFailingRows,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    public View withInputBindings(List<InputBinding> bindings) {
      return new View(
          id,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          bindings,
          indexes,
          predecessor,
          skipsFailingRows,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    public View withErrorPolicy(boolean shouldSkip) {
      return new View(
          id,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          predecessor,
          shouldSkip,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    public View withStateLimit(long byteCount) {
      return new View(
          id,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          predecessor,
          skipsFailingRows,
          byteCount,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    public View withFreshness(long millis) {
      return new View(
          id,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          predecessor,
          skipsFailingRows,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          millis,
          access);
    }

    public View withAcceptedPlannerVersion(int version) {
      return new View(
          id,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          predecessor,
          skipsFailingRows,
          stateLimitBytes,
          comment,
          version,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    public View withPredecessor(@Nullable Predecessor replaced) {
      return new View(
          id,
          name,
          columns,
          query,
          plan,
          dependencyIds,
          inputBindings,
          indexes,
          replaced,
          skipsFailingRows,
          stateLimitBytes,
          comment,
          acceptedPlannerVersion,
          hasStrictInput,
          freshnessMillis,
          access);
    }

    /**
     * Returns this view's indexes on the columns of {@code replacement} that have the same names.
     * It omits an index if such a column is missing, or has a type that cannot be indexed.
     */
    public List<Index> mapIndexes(View replacement) {
      return indexes.stream()
          .map(
              index ->
                  new Index(
                      index.name(),
                      index.positions().stream()
                          .map(position -> replacement.findPosition(columns.get(position).name()))
                          .toList(),
                      index.areDescending(),
                      index.areNullsFirst()))
          .filter(index -> index.positions().stream().allMatch(replacement::isIndexable))
          .toList();
    }

    private boolean isIndexable(int position) {
      return position >= 0 && KeyEncoder.canEncode(columns.get(position).type());
    }

    /** Returns the columns of each index. */
    public List<List<SortKey>> listIndexKeys() {
      return indexes.isEmpty() ? List.of() : indexes.stream().map(Index::getKeys).toList();
    }

    public IndexChoice chooseIndex(ScanSpec scan) {
      return IndexChoice.chooseIndex(plan, getColumnTypes(), listIndexKeys(), scan);
    }

    /** Returns what clients see added to each epoch number, which therefore never decreases. */
    public long getEpochOffset() {
      return predecessor == null ? 0 : predecessor.lastEpoch();
    }

    /** Returns an id that a replacement preserves. */
    public long getFirstViewId() {
      return predecessor == null ? id : predecessor.firstViewId();
    }
  }

  /**
   * A named query without state, which the binder expands at each use.
   *
   * @param timeZone in which the timestamptz literals of {@code query} are read
   * @param inputIds the relations that {@code query} uses, except system tables
   * @param hasStrictInput as in {@link View}
   */
  @StoredName("PlainView")
  record PlainView(
      long id,
      String name,
      List<ColumnDefinition> columns,
      String query,
      String timeZone,
      List<Long> inputIds,
      @Added List<InputBinding> inputBindings,
      @Added @Nullable String comment,
      @Added boolean hasStrictInput,
      @Added @Nullable RelationAccess access)
      implements Relation {
    @Override
    public PlainView withComments(@Nullable String newComment, List<ColumnDefinition> source) {
      return new PlainView(
          id,
          name,
          ColumnDefinition.copyComments(source, columns),
          query,
          timeZone,
          inputIds,
          inputBindings,
          newComment,
          hasStrictInput,
          access);
    }

    @Override
    public PlainView withAccess(@Nullable RelationAccess newAccess) {
      return new PlainView(
          id,
          name,
          columns,
          query,
          timeZone,
          inputIds,
          inputBindings,
          comment,
          hasStrictInput,
          newAccess);
    }

    public PlainView withId(long newId) {
      return new PlainView(
          newId,
          name,
          columns,
          query,
          timeZone,
          inputIds,
          inputBindings,
          comment,
          hasStrictInput,
          access);
    }

    public PlainView withSchema(String newName, List<ColumnDefinition> newColumns) {
      return new PlainView(
          id,
          newName,
          newColumns,
          query,
          timeZone,
          inputIds,
          inputBindings,
          comment,
          hasStrictInput,
          access);
    }

    private PlainView withInputIds(List<Long> ids) {
      return new PlainView(
          id, name, columns, query, timeZone, ids, inputBindings, comment, hasStrictInput, access);
    }

    public PlainView withInputBindings(List<InputBinding> bindings) {
      return new PlainView(
          id, name, columns, query, timeZone, inputIds, bindings, comment, hasStrictInput, access);
    }
  }
}
