package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.parser.SqlLimits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds CREATE, ALTER and DROP of tables and views. */
final class DefinitionBinder {
  private static final int DEFAULT_STREAM_PARTITION_COUNT = 4;
  private static final int MAX_PARTITION_COUNT = 1024;
  private static final long UNLIMITED_RETENTION = -1;
  private static final long MILLIS_PER_DAY = 86_400_000;

  private final BindContext context;

  DefinitionBinder(BindContext context) {
    this.context = context;
  }

  /** For a table whose columns its source determines. */
  BoundStatement.CreateTable bindTableName(StatementNode.CreateTable create) {
    RelationAccess access = bindAccess(create.name());
    String name = bindNewName(access, create.name().getName());
    return new BoundStatement.CreateTable(
        new Relation.Table(0, name, List.of(), List.of(), 1, -1).withAccess(access),
        create.isIfNotExists());
  }

  BoundStatement.CreateTable bindCreateTable(StatementNode.CreateTable create) {
    RelationAccess access = bindAccess(create.name());
    String name = bindNewName(access, create.name().getName());
    List<String> names = create.columns().stream().map(StatementNode.ColumnNode::name).toList();
    checkColumnNames(names, name);
    checkUnique(create.primaryKey());
    for (String key : create.primaryKey()) {
      if (!names.contains(key)) {
        throw createError(
            SqlState.UNDEFINED_COLUMN, "column " + quoteName(key) + " named in key does not exist");
      }
    }
    List<ColumnDefinition> columns =
        create.columns().stream()
            .map(column -> bindColumn(column, create.primaryKey().contains(column.name())))
            .toList();
    checkSessionIndependent("a DEFAULT expression");
    return bindTable(create, access, columns);
  }

  /** Applies the key and options of {@code create} to {@code columns}, which replace its own. */
  BoundStatement.CreateTable bindTable(
      StatementNode.CreateTable create, RelationAccess access, List<ColumnDefinition> columns) {
    String name = bindNewName(access, create.name().getName());
    List<String> names = columns.stream().map(ColumnDefinition::name).toList();
    boolean hasKey = !create.primaryKey().isEmpty();
    Options options = createOptions(create.options());
    int partitionCount =
        options.takeCount(
            "partitions", MAX_PARTITION_COUNT, hasKey ? 1 : DEFAULT_STREAM_PARTITION_COUNT);
    if (hasKey && partitionCount != 1) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "table "
              + quoteName(name)
              + " has a primary key, so it must have 1 partition, not "
              + partitionCount);
    }
    long retentionMillis = parseRetention(options.takeText("retention"), hasKey);
    KafkaSource kafka = KafkaOptions.takeSource(options, columns, hasKey, context.getZone());
    options.checkAllTaken();
    return new BoundStatement.CreateTable(
        KafkaColumns.checkColumns(
                KafkaColumns.bindGeneratedColumns(
                    new Relation.Table(
                        0,
                        name,
                        columns,
                        create.primaryKey().stream().map(names::indexOf).toList(),
                        partitionCount,
                        retentionMillis,
                        kafka),
                    create.columns(),
                    context))
            .withAccess(access),
        create.isIfNotExists());
  }

  BoundStatement.CreateView bindCreateView(StatementNode.CreateView create) {
    context.markMaterialized();
    BoundStatement.Query query =
        bindViewQuery(create.name().getName(), create.query(), create.columnNames());
    RelationAccess access = bindAccess(create.name());
    String name = bindNewName(access, create.name().getName());
    checkSessionIndependent("a materialized view");
    for (Relation input : context.getRelations()) {
      if (input.id() < 0) {
        throw TermflowException.createUnsupported(
            "system table " + quoteName(input.name()) + " in a materialized view");
      }
    }
    Options options = createOptions(create.options());
    int parallelism = options.takeCount("parallelism", Relation.View.MAX_PARALLELISM, 0);
    String errorPolicy = options.takeText("on_error");
    long stateLimitBytes = options.takeSize("state_limit");
    long freshnessMillis = parseFreshness(options.takeText("freshness"));
    boolean allowsRemovedRows = options.takeBoolean("allow_removed_rows");
    boolean isRebuild = options.takeBoolean("rebuild");
    long retainedChangeMillis = SinkBinder.takeRetention(options, context.getZone());
    if (create.isReplace() && create.isIfNotExists()) {
      throw createSyntaxError("OR REPLACE cannot be combined with IF NOT EXISTS");
    }
    Relation existing =
        create.isReplace()
            ? context.getCatalog().findStoredRelation(access.schema(), create.name().getName())
            : null;
    options.checkAllTaken();
    return new BoundStatement.CreateView(
        name,
        query,
        create.queryText(),
        parallelism,
        stateLimitBytes,
        freshnessMillis,
        errorPolicy == null ? null : parseErrorPolicy(errorPolicy),
        create.isIfNotExists(),
        context.getDependencyIds(),
        existing == null
            ? null
            : (Relation.View) checkKind(existing, create.name(), RelationKind.MATERIALIZED_VIEW),
        allowsRemovedRows,
        isRebuild,
        retainedChangeMillis,
        context.hasStrictInput(),
        context.listInitialBindings(),
        context.addInputs(existing == null ? access : existing.getAccess()));
  }

  BoundStatement bindCreatePlainView(StatementNode.CreatePlainView create) {
    if (context.getStoredNames() instanceof StoredNames stored
        && stored.signature() instanceof FunctionSignature signature) {
      return new BoundStatement.CreatePlainView(
          new FunctionBinder(context)
              .bindDefinition(
                  stored.viewName(),
                  stored.access(),
                  signature,
                  create.columnNames(),
                  create.query(),
                  create.queryText()),
          null);
    }
    BoundStatement.Query query =
        bindViewQuery(create.name().getName(), create.query(), create.columnNames());
    RelationAccess access = bindAccess(create.name());
    String name = bindNewName(access, create.name().getName());
    if (context.getParameters().hasParameter()) {
      throw TermflowException.createUnsupported("a parameter in a view");
    }

    var view =
        new Relation.PlainView(
            0,
            name,
            query.getColumns(),
            create.queryText(),
            context.getZone().getId(),
            context.getDependencyIds(),
            context.listInitialBindings(),
            null,
            context.hasStrictInput(),
            context.addInputs(access),
            null);
    Relation existing =
        create.isReplace()
            ? context.getCatalog().findStoredRelation(access.schema(), create.name().getName())
            : null;
    if (existing == null) {
      return new BoundStatement.CreatePlainView(view, null);
    }
    var replaced = (Relation.PlainView) checkKind(existing, create.name(), RelationKind.VIEW);
    for (int index = 0; index < replaced.columns().size(); index++) {
      ColumnDefinition column = replaced.columns().get(index);
      if (index >= view.columns().size()
          || !column.withComment(null).equals(view.columns().get(index))) {
        throw createError(
            SqlState.INVALID_TABLE_DEFINITION,
            "cannot drop, rename or change the type of column "
                + quoteName(column.name())
                + " of view "
                + quoteName(name));
      }
    }
    return new BoundStatement.CreatePlainView(
        (Relation.PlainView)
            view.withComments(replaced.comment(), replaced.columns()).inheritAccess(replaced),
        replaced);
  }

  BoundStatement.Query bindViewQuery(String name, QueryNode query, List<String> columnNames) {
    BoundRelation relation = QueryBinder.bindQuery(query, Environment.createRoot(context));
    if (columnNames.size() > relation.names().size()) {
      throw createSyntaxError("too many column names were specified for " + quoteName(name));
    }
    List<String> names = FromBinder.renameColumns(name, relation.names(), columnNames);
    checkColumnNames(names, name);
    return new BoundStatement.Query(relation.plan(), names, context.getRelations());
  }

  BoundStatement bindAlter(StatementNode.AlterRelation alter) {
    if (alter.isIfExists() && context.findRelation(alter.name()) == null) {
      return new BoundStatement.Skipped(
          alter.isView() ? "ALTER MATERIALIZED VIEW" : "ALTER TABLE",
          "relation " + quoteName(alter.name()) + " does not exist, skipping");
    }
    context.checkSchemaExists(alter.name());
    Relation relation =
        checkKind(
            context.getRelation(alter.name()),
            alter.name(),
            alter.isView() ? RelationKind.MATERIALIZED_VIEW : RelationKind.TABLE);
    if (alter.options().isEmpty()) {
      if (relation instanceof Relation.View view) {
        return new BoundStatement.ResetView(view);
      }
      throw createSyntaxError("ALTER TABLE ... RESET requires a list of options");
    }
    Options options = createOptions(alter.options());
    if (relation instanceof Relation.Table table && KafkaOptions.changesSettings(table, alter)) {
      return KafkaOptions.bindSettings(table, options, alter.isReset());
    }
    if (relation instanceof Relation.View view
        && hasOnlyOption(alter.options(), "allow_defective_plan")) {
      boolean isAllowed = !alter.isReset() && options.takeBoolean("allow_defective_plan");
      return new BoundStatement.AlterSchema(
          "ALTER MATERIALIZED VIEW",
          view.withAcceptedPlannerVersion(isAllowed ? DataflowPlan.PLANNER_VERSION : 0),
          List.of(),
          List.of());
    }
    if (relation instanceof Relation.View view
        && hasOnlyOption(alter.options(), "retain_changes")) {
      return new BoundStatement.RetainChanges(
          view, alter.isReset() ? 0 : SinkBinder.takeRetention(options, context.getZone()));
    }
    if (relation instanceof Relation.View view && hasOnlyOption(alter.options(), "on_error")) {
      return new BoundStatement.SetErrorPolicy(
          view, !alter.isReset() && parseErrorPolicy(options.takeText("on_error")));
    }
    if (relation instanceof Relation.View view && hasOnlyOption(alter.options(), "state_limit")) {
      return new BoundStatement.AlterSchema(
          "ALTER MATERIALIZED VIEW",
          view.withStateLimit(alter.isReset() ? 0 : options.takeSize("state_limit")),
          List.of(),
          List.of());
    }
    if (relation instanceof Relation.View view
        && alter.options().stream().anyMatch(option -> option.name().equals("freshness"))) {
      if (alter.options().size() > 1) {
        throw TermflowException.createUnsupported(
            "changing freshness and another option in one statement");
      }
      return new BoundStatement.AlterSchema(
          "ALTER MATERIALIZED VIEW",
          view.withFreshness(alter.isReset() ? 0 : parseFreshness(options.takeText("freshness"))),
          List.of(),
          List.of());
    }
    if (alter.isReset()) {
      options.takeList(alter.isView() ? "parallelism" : "retention");
    }
    int partitionCount =
        alter.isView() ? 0 : options.takeCount("partitions", MAX_PARTITION_COUNT, 0);
    if (partitionCount > 0 && relation instanceof Relation.Table table) {
      if (options.takeList("retention") != null) {
        throw TermflowException.createUnsupported(
            "setting partitions and retention in one statement");
      }
      options.checkAllTaken();
      return new BoundStatement.SetPartitionCount(table, partitionCount);
    }
    BoundStatement statement =
        relation instanceof Relation.Table table
            ? new BoundStatement.SetRetention(
                table, parseRetention(options.takeText("retention"), !table.primaryKey().isEmpty()))
            : new BoundStatement.SetParallelism(
                (Relation.View) relation,
                options.takeCount("parallelism", Relation.View.MAX_PARALLELISM, 0));
    options.checkAllTaken();
    return statement;
  }

  BoundStatement bindDrop(StatementNode.DropRelations drop) {
    Map<Long, Relation> relations = new LinkedHashMap<>();
    List<String> notices = new ArrayList<>();
    for (QualifiedName name : drop.names()) {
      Relation relation = context.findRelation(name);
      String problem = drop.kind().getDisplayName() + " " + quoteName(name) + " does not exist";
      if (relation != null) {
        relations.put(relation.id(), checkKind(relation, name, drop.kind()));
      } else if (drop.isIfExists()) {
        notices.add(problem + ", skipping");
      } else {
        context.checkSchemaExists(name);
        throw createError(SqlState.UNDEFINED_TABLE, problem);
      }
    }
    return new BoundStatement.DropRelations(
        List.copyOf(relations.values()), drop.kind(), drop.isCascade(), notices);
  }

  Relation.View getView(QualifiedName name) {
    return (Relation.View)
        checkKind(context.getRelation(name), name, RelationKind.MATERIALIZED_VIEW);
  }

  ColumnDefinition bindColumn(StatementNode.ColumnNode column, boolean isKey) {
    DataType type = TypeBinder.bindType(column.type());
    CatalogTypes.checkColumnType(column.name(), column.type());
    if (isKey && type.kind().getElementKind() == TypeKind.JSON) {
      throw createError(
          SqlState.UNDEFINED_OBJECT,
          "key column "
              + quoteName(column.name())
              + " has the type "
              + type
              + ", which has no equality operator; use jsonb");
    }
    if (column.collation() != null) {
      TypeBinder.checkCollation(column.collation(), type);
    }
    if (column.defaultValue() instanceof ExpressionNode.ColumnReference) {
      throw TermflowException.createUnsupported("a column reference in a DEFAULT expression");
    }
    Expression defaultValue =
        column.defaultValue() == null
            ? null
            : TargetTable.isRandomUuid(column.defaultValue(), type)
                ? ColumnDefinition.RANDOM_UUID
                : context.bindStoredExpression(
                    () ->
                        TargetTable.coerceToColumn(
                            ExpressionBinder.createForConstants(context, "DEFAULT expressions")
                                .bindExpression(Objects.requireNonNull(column.defaultValue())),
                            column.name(),
                            type,
                            context));
    return new ColumnDefinition(column.name(), type, isKey || column.isNotNull(), defaultValue)
        .withRecordField(KafkaColumns.bindRecordField(column.metadataName(), column.name(), type));
  }

  /** A month counts as 30 days. */
  private long parseRetention(@Nullable String text, boolean hasKey) {
    if (text == null || text.equalsIgnoreCase("unlimited")) {
      return UNLIMITED_RETENTION;
    }
    if (hasKey) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "a table with a primary key keeps its rows, so it cannot have retention "
              + quoteName(text));
    }
    long millis = parseIntervalMillis(text);
    if (millis <= 0) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "retention " + quoteName(text) + " must be at least 1 millisecond, or 'unlimited'");
    }
    return millis;
  }

  /** Returns 0 if the option is absent. */
  private long parseFreshness(@Nullable String text) {
    if (text == null) {
      return 0;
    }
    long millis = parseIntervalMillis(text);
    if (millis < Freshness.MIN_MILLIS || millis > Freshness.MAX_MILLIS) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value "
              + quoteName(text)
              + " for option \"freshness\": expected an interval from '500 milliseconds' to '1 day'");
    }
    return millis;
  }

  private long parseIntervalMillis(String text) {
    Interval interval =
        Intervals.fromValue(
            ValueFormat.create(DataType.INTERVAL, context.getZone())
                .parseValue(text.getBytes(StandardCharsets.UTF_8), false));
    return ((long) interval.months() * Intervals.DAYS_PER_MONTH + interval.days()) * MILLIS_PER_DAY
        + interval.micros() / 1000;
  }

  void checkSessionIndependent(String construct) {
    if (context.getParameters().hasParameter()) {
      throw TermflowException.createUnsupported("a parameter in " + construct);
    }
    if (context.getSessionFunction() != null) {
      throw TermflowException.createUnsupported(
          "session function " + context.getSessionFunction() + " in " + construct);
    }
  }

  /** Returns the schema, owner and grants of a new relation, or those of the stored view. */
  private RelationAccess bindAccess(QualifiedName name) {
    return bindAccess(name, ObjectKind.TABLE);
  }

  RelationAccess bindAccess(QualifiedName name, ObjectKind kind) {
    if (context.getStoredNames() instanceof StoredNames stored) {
      return stored.access();
    }
    context.checkDatabase(name);
    context.checkSchemaExists(name);
    String schema = name.getQualifier();
    if (schema == null) {
      schema =
          context.getCatalog().getSearchPath().stream()
              .filter(candidate -> !Schema.SYSTEM_NAMES.contains(candidate))
              .findFirst()
              .orElseThrow(
                  () ->
                      createError(
                          SqlState.INVALID_SCHEMA_NAME,
                          "no schema has been selected to create " + quoteName(name) + " in"));
    } else if (Schema.SYSTEM_NAMES.contains(schema)) {
      throw createError(
          SqlState.INSUFFICIENT_PRIVILEGE, "permission denied to create " + quoteName(name));
    }
    return RelationAccess.create(schema, context.getCatalog().createAcl(schema, kind));
  }

  /** Returns the catalog's name for {@code localName} in the schema of {@code access}. */
  static String bindNewName(RelationAccess access, String localName) {
    if (localName.endsWith(Relation.REPLACEMENT_SUFFIX)) {
      throw createError(
          SqlState.INVALID_TABLE_DEFINITION,
          "name " + quoteName(localName) + " is reserved for CREATE OR REPLACE MATERIALIZED VIEW");
    }
    return Schema.qualifyName(access.schema(), localName);
  }

  static void checkColumnNames(List<String> names, String relationName) {
    if (names.isEmpty()) {
      throw TermflowException.createUnsupported(
          "relation " + quoteName(relationName) + " without columns");
    }
    if (names.size() > SqlLimits.MAX_COLUMN_COUNT) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "tables can have at most " + SqlLimits.MAX_COLUMN_COUNT + " columns");
    }
    checkUnique(names);
  }

  private static void checkUnique(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      if (!seen.add(name)) {
        throw createError(
            SqlState.DUPLICATE_COLUMN, "column " + quoteName(name) + " specified more than once");
      }
    }
  }

  static Relation checkKind(Relation relation, QualifiedName name, RelationKind kind) {
    if (RelationKind.fromRelation(relation) != kind) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE, quoteName(name) + " is not a " + kind.getDisplayName());
    }
    TargetTable.checkNotVirtual(relation, name);
    return relation;
  }

  /** Returns the value of merge_epochs, the only option of SUBSCRIBE. */
  static boolean bindMergeEpochs(List<StatementNode.Option> nodes) {
    Options options = createOptions(nodes);
    boolean mergesEpochs = options.takeBoolean("merge_epochs");
    options.checkAllTaken();
    return mergesEpochs;
  }

  private static Options createOptions(List<StatementNode.Option> options) {
    return new Options(options, SqlState.INVALID_PARAMETER_VALUE);
  }

  /** Returns whether {@code options} has {@code name}, and fails if it also has another one. */
  private static boolean hasOnlyOption(List<StatementNode.Option> options, String name) {
    boolean isPresent = options.stream().anyMatch(option -> option.name().equals(name));
    if (isPresent && options.size() > 1) {
      throw TermflowException.createUnsupported(
          "changing " + quoteName(name) + " together with another option");
    }
    return isPresent;
  }

  /** Returns whether the value of the option on_error, if any, skips failing rows. */
  private static boolean parseErrorPolicy(@Nullable String text) {
    if (text != null && !text.equalsIgnoreCase("skip") && !text.equalsIgnoreCase("suspend")) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value "
              + quoteName(text)
              + " for option \"on_error\": expected \"suspend\" or \"skip\"");
    }
    return "skip".equalsIgnoreCase(text);
  }
}
