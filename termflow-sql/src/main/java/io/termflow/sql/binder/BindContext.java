package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.ColumnAllocator;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.parser.SqlParser;
import io.termflow.sql.planner.Planner;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of binding one statement: its columns, parameters, relations and complexity. */
final class BindContext {

  private static final Set<String> JSON_PATH_OPERATORS = Set.of("->", "->>", "#>", "#>>");

  /** The calls for which the resolver can return an operand, or drop one. */
  private static final Set<String> SIMPLIFIED_CALLS =
      Set.of(
          Expressions.NOT,
          Expressions.AND,
          Expressions.OR,
          Expressions.COALESCE,
          Expressions.GREATEST,
          Expressions.LEAST);

  private final Catalog catalog;
  private final ZoneId zone;
  private FunctionResolver resolver;
  private final ColumnAllocator allocator = new ColumnAllocator();
  private final StatementParameters parameters;
  private final ComplexityCounter complexity = new ComplexityCounter();
  private final CatalogTypes catalogTypes = new CatalogTypes(this);
  private final Map<Long, Relation> relations = new LinkedHashMap<>();

  /** The WITH queries with several references, by identity. It outlives one binding pass. */
  private final Set<QueryNode.CommonTable> sharedTables;

  /**
   * The parsed plain views by id. It outlives one pass, because {@link #sharedTables} refers to
   * their nodes.
   */
  private final Map<Long, QueryNode> viewQueries;

  /** The relations that regclass constants name. */
  private final Map<Long, Relation> constantRelations = new LinkedHashMap<>();

  /** The relations that the statement reads other than through a plain view. */
  private final Map<Long, Relation> readRelations = new LinkedHashMap<>();

  private final Binding.References references =
      new Binding.References(new ArrayList<>(), new HashSet<>());
  private final Map<Long, Relation.PlainView> fallibleViews = new LinkedHashMap<>();

  private int viewDepth;
  private boolean isMaterialized;
  private boolean omitsBarrier;
  private @Nullable String sessionFunction;
  private long expandedLength;
  private int groupingSetDepth;
  private final Set<Expression> simplifiedValues = new HashSet<>();
  private final Set<PlanDefect> avoidedDefects = EnumSet.noneOf(PlanDefect.class);

  /** Those of the stored view whose query text is being bound; null for a client's own text. */
  private @Nullable StoredNames storedNames;

  BindContext(
      Catalog catalog,
      ZoneId zone,
      StatementParameters parameters,
      Set<QueryNode.CommonTable> sharedTables,
      Map<Long, QueryNode> viewQueries) {
    this.viewQueries = viewQueries;
    this.sharedTables = sharedTables;
    this.catalog = catalog;
    this.zone = zone;
    this.resolver = new FunctionResolver(zone);
    this.parameters = parameters;
  }

  Catalog getCatalog() {
    return catalog;
  }

  ZoneId getZone() {
    return zone;
  }

  StatementParameters getParameters() {
    return parameters;
  }

  CatalogTypes getCatalogTypes() {
    return catalogTypes;
  }

  ComplexityCounter getComplexity() {
    return complexity;
  }

  /** Receives each defect whose correction this statement needs. */
  Set<PlanDefect> getAvoidedDefects() {
    return avoidedDefects;
  }

  Column createColumn(DataType type) {
    complexity.countNodes(1);
    return allocator.createColumn(type);
  }

  /** Defines a new column for each expression. */
  List<Assignment> createAssignments(List<? extends Expression> expressions) {
    List<Assignment> assignments = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      Column column = createColumn(expression.type());
      assignments.add(
          new Assignment(catalogTypes.inheritType(column, List.of(expression)), expression));
    }
    return assignments;
  }

  LogicalPlan createProject(LogicalPlan input, List<? extends Expression> expressions) {
    return new LogicalPlan.Project(input, createAssignments(expressions));
  }

  /** Combines inputs that have the same column types in a balanced tree. */
  LogicalPlan createUnionAll(List<LogicalPlan> inputs) {
    if (inputs.size() == 1) {
      return inputs.getFirst();
    }
    int middle = inputs.size() / 2;
    return createSetOperation(
        LogicalPlan.SetOperation.Kind.UNION,
        true,
        createUnionAll(inputs.subList(0, middle)),
        createUnionAll(inputs.subList(middle, inputs.size())));
  }

  LogicalPlan createSetOperation(
      LogicalPlan.SetOperation.Kind kind, boolean isAll, LogicalPlan left, LogicalPlan right) {
    return new LogicalPlan.SetOperation(
        kind,
        isAll,
        left,
        right,
        left.getColumns().stream().map(column -> createColumn(column.type())).toList());
  }

  LogicalPlan.Scan createScan(Relation relation) {
    complexity.countNodes(relation.columns().size());
    relations.putIfAbsent(relation.id(), relation);
    return LogicalPlan.Scan.create(relation, allocator);
  }

  List<Relation> getRelations() {
    return List.copyOf(relations.values());
  }

  /** Binds the query of {@code view} again, as a subquery that sees no name of the statement. */
  LogicalPlan expandView(Relation.PlainView view) {
    complexity.countJoin();
    expandedLength += view.query().length();
    QueryNode query =
        viewQueries.computeIfAbsent(
            view.id(),
            _ ->
                ((StatementNode.Query) SqlParser.parseStatements(view.query()).getFirst()).query());
    FunctionResolver outerResolver = resolver;
    resolver = new FunctionResolver(ZoneId.of(view.timeZone()), zone);
    StoredNames outerNames = storedNames;
    viewDepth++;
    LogicalPlan plan = bindViewQuery(view, query, /* hasTextShifts= */ false);
    if (plan == null) {
      plan = bindViewQuery(view, query, /* hasTextShifts= */ true);
    }
    viewDepth--;
    storedNames = outerNames;
    resolver = outerResolver;
    if (plan == null) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "the query of view "
              + quoteName(view.name())
              + " no longer yields its column types; create it again");
    }
    // A condition that can fail would otherwise reveal the rows that the view omits.
    boolean needsBarrier =
        catalog.needsBarrier(
            outerNames == null ? null : outerNames.access().acl(), view, isMaterialized);
    omitsBarrier |= viewDepth == 0 && !needsBarrier;
    if (Failures.canQuoteRow(plan)) {
      fallibleViews.put(view.id(), view);
    }
    return needsBarrier ? createFence(plan, /* isBarrier= */ true) : plan;
  }

  /** Precedes the query of a materialized view. */
  void markMaterialized() {
    isMaterialized = true;
  }

  /** Returns {@code plan} under OFFSET 0, into which no expression that can fail is moved. */
  private static LogicalPlan createFence(LogicalPlan plan, boolean isBarrier) {
    return new LogicalPlan.Sort(
        plan, List.of(), Expressions.createBigint(0), null, false, isBarrier);
  }

  void recordRead(Relation relation) {
    if (viewDepth == 0) {
      readRelations.putIfAbsent(relation.id(), relation);
      references.relationIds().add(relation.id());
    }
  }

  /** Only the text of a stored view is compared with another one. */
  void recordColumn(Expression value) {
    if (viewDepth == 0 && storedNames != null) {
      references.columns().add(value);
    }
  }

  Binding.References getReferences() {
    return references;
  }

  List<Relation.PlainView> listFallibleViews() {
    return List.copyOf(fallibleViews.values());
  }

  List<Relation> listReadRelations() {
    return List.copyOf(readRelations.values());
  }

  /** Returns {@code access} with the search path and the inputs of the query that was bound. */
  RelationAccess addInputs(RelationAccess access) {
    return access
        .withInputs(
            storedNames == null ? catalog.getSearchPath() : storedNames.access().searchPath(),
            readRelations.keySet().stream().filter(id -> id > 0).toList())
        .withBarriers(!omitsBarrier);
  }

  /** Returns null if {@code query} does not yield the column types of {@code view}. */
  private @Nullable LogicalPlan bindViewQuery(
      Relation.PlainView view, QueryNode query, boolean hasTextShifts) {
    setStoredNames(
        new StoredNames(
            view.name(),
            view.inputBindings(),
            view.inputIds(),
            hasTextShifts,
            view.hasStrictInput(),
            view.getAccess()));
    LogicalPlan plan = QueryBinder.bindQuery(query, Environment.createRoot(this)).plan();
    return view.hasColumnKinds(plan.getColumns().stream().map(Column::type).toList()) ? plan : null;
  }

  /** Returns null unless the text of a stored view is being bound. */
  @Nullable StoredNames getStoredNames() {
    return storedNames;
  }

  long getExpandedLength() {
    return expandedLength;
  }

  /** Returns the user relations that the statement names, also through plain views. */
  List<Long> getDependencyIds() {
    return Stream.concat(relations.keySet().stream(), viewQueries.keySet().stream())
        .filter(id -> id > 0)
        .sorted()
        .toList();
  }

  void checkDatabase(QualifiedName name) {
    if (name.parts().size() > 3) {
      throw createSyntaxError("improper qualified name (too many dotted names): " + name);
    }
    if (name.parts().size() == 3 && !name.parts().getFirst().equals(Catalog.DATABASE_NAME)) {
      throw TermflowException.createUnsupported("cross-database reference " + quoteName(name));
    }
  }

  @Nullable Relation findRelation(QualifiedName name) {
    checkDatabase(name);
    if (storedNames == null) {
      return catalog.findRelation(name.getQualifier(), name.getName());
    }
    // A later relation can hide the one that the view reads.
    Relation later = null;
    for (String schema : storedNames.listSchemas(name)) {
      Relation relation = catalog.findStoredRelation(schema, name.getName());
      if (relation != null
          && (relation.id() < 0 || storedNames.dependencyIds().contains(relation.id()))) {
        return relation;
      }
      later = later != null ? later : relation;
    }
    return later;
  }

  void checkSchemaExists(QualifiedName name) {
    if (name.getQualifier() instanceof String schema && !catalog.hasSchema(schema)) {
      throw createError(
          SqlState.INVALID_SCHEMA_NAME, "schema " + quoteName(schema) + " does not exist");
    }
  }

  /** The releases without schemas ignored the schema in the name of a column. */
  QualifiedName removeIgnoredSchema(QualifiedName name, int partCount) {
    return storedNames != null
            && storedNames.access().searchPath().isEmpty()
            && name.parts().size() > partCount
        ? new QualifiedName(
            name.parts().subList(name.parts().size() - partCount, name.parts().size()))
        : name;
  }

  void setStoredNames(@Nullable StoredNames names) {
    storedNames = names;
    resolver = resolver.withStrictInput(hasStrictInput());
  }

  /** Returns false in the text of a view that keeps the input rules of release 9ed61b1f. */
  boolean hasStrictInput() {
    return storedNames == null || storedNames.hasStrictInput();
  }

  /** Returns null if {@code name} has its current meaning. */
  @Nullable InputBinding findInputBinding(QualifiedName name) {
    if (storedNames == null) {
      return null;
    }
    for (String schema : storedNames.listSchemas(name)) {
      for (InputBinding binding : storedNames.bindings()) {
        if (binding.name().equals(Schema.qualifyName(schema, name.getName()))) {
          return binding;
        }
      }
      if (Schema.SYSTEM_NAMES.contains(schema)
          && catalog.findStoredRelation(schema, name.getName()) != null) {
        break;
      }
    }
    return null;
  }

  /** Omits the columns that a system table has gained since the release of a stored view. */
  InputBinding createInputBinding(Relation relation) {
    InputBinding binding = InputBinding.fromRelation(relation);
    if (relation.id() > 0 || storedNames == null || storedNames.hasStrictInput()) {
      return binding;
    }
    int columnCount = catalog.countEarlierColumns(relation, storedNames.hasTextShifts());
    return binding.removeColumns(position -> position >= columnCount);
  }

  Relation getRelation(InputBinding binding) {
    return catalog.listRelations().stream()
        .filter(relation -> relation.id() == binding.relationId())
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    SqlState.UNDEFINED_TABLE,
                    "relation " + quoteName(binding.name()) + " was dropped"));
  }

  Relation getRelation(QualifiedName name) {
    Relation relation = findRelation(name);
    if (relation == null) {
      throw createError(
          SqlState.UNDEFINED_TABLE, "relation " + quoteName(name) + " does not exist");
    }
    if (storedNames != null
        && relation.id() > 0
        && !storedNames.dependencyIds().contains(relation.id())) {

      throw createError(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "view "
              + quoteName(storedNames.viewName())
              + " was created on another relation named "
              + quoteName(name)
              + "; create it again");
    }
    return relation;
  }

  /** Returns the current name of the relation that a regclass constant means. */
  String bindRelationConstant(String text) {
    QualifiedName name = QualifiedName.parseConstant(text);
    if (findInputBinding(name) instanceof InputBinding binding) {
      return catalog.listRelations().stream()
          .filter(relation -> relation.id() == binding.relationId())
          .map(BindContext::formatName)
          .findFirst()
          .orElse(text);
    }
    if (findRelation(name) instanceof Relation relation && relation.id() > 0) {
      if (storedNames != null) {
        return formatName(relation);
      }
      constantRelations.put(relation.id(), relation);
    }
    return text;
  }

  private static String formatName(Relation relation) {
    return Identifiers.quoteIfNeeded(relation.getSchemaName())
        + "."
        + Identifiers.quoteIfNeeded(relation.getLocalName());
  }

  /**
   * Returns the bindings of a new view. A dependency gets one when it is altered, or at once if the
   * search path has several schemas, between which a rename could otherwise move a name.
   */
  List<InputBinding> listInitialBindings() {
    boolean hasSeveralSchemas =
        catalog.getSearchPath().stream()
                .filter(schema -> !Schema.SYSTEM_NAMES.contains(schema))
                .count()
            > 1;
    List<Long> dependencyIds = getDependencyIds();
    return Stream.concat(constantRelations.values().stream(), readRelations.values().stream())
        .filter(
            relation ->
                relation.id() > 0 && (hasSeveralSchemas || !dependencyIds.contains(relation.id())))
        .map(InputBinding::fromRelation)
        .distinct()
        .toList();
  }

  @Nullable Expression findSessionFunction(String name, List<Expression> arguments) {
    Expression result = catalog.findFunction(name, arguments);
    if (result != null) {
      sessionFunction = name;
      parameters.inferParameters(result);
      return markIfStable(true, result);
    }
    return null;
  }

  /** Returns the name of one session function that the statement calls, or null. */
  @Nullable String getSessionFunction() {
    return sessionFunction;
  }

  /** Makes all references to a WITH query choose the same rows, if it has several. */
  LogicalPlan addReference(Environment.CommonTable table, LogicalPlan plan) {
    if (table.isReferenced) {
      sharedTables.add(table.definition);
    }
    table.isReferenced = true;
    boolean isShared = sharedTables.contains(table.definition);
    if (!isShared && !table.definition.isMaterialized()) {
      return plan;
    }
    // PostgreSQL materializes this query, which makes it an optimization fence like OFFSET 0.
    return createFence(
        isShared ? Planner.breakTies(plan, allocator, avoidedDefects) : plan,
        /* isBarrier= */ false);
  }

  /** Binds an expression that later statements evaluate, each in its own time zone. */
  Expression bindStoredExpression(Supplier<Expression> binder) {
    FunctionResolver outerResolver = resolver;
    resolver = new FunctionResolver(zone, null);
    Expression expression = binder.get();
    resolver = outerResolver;
    return expression;
  }

  Expression resolveCall(String name, List<Expression> operands) {
    List<Expression> arguments = catalogTypes.convertArguments(name, operands);
    // Release 1c89524 had no type json, and stored views in which such a literal means jsonb.
    if (storedNames != null
        && JSON_PATH_OPERATORS.contains(name)
        && arguments.size() == 2
        && isUntyped(arguments.getFirst())) {
      return resolveCall(
          name, resolveCast(arguments.getFirst(), DataType.JSONB), arguments.getLast());
    }
    FunctionDefects.findDefect(name, arguments, zone).ifPresent(avoidedDefects::add);
    Expression call = resolver.resolveCall(name, arguments);
    if (call instanceof Expression.Call original) {
      call = RevisedCalls.selectImplementation(original, hasStrictInput(), avoidedDefects);
    }
    if (name.equals(Expressions.NULLIF) && Expressions.isCall(call, Expressions.CASE)) {
      getComplexity().countTree(arguments.getFirst());
    }
    call = parameters.inferParameters(call, arguments);
    if (groupingSetDepth == 0) {
      return catalogTypes.inheritFromCall(call, name, arguments);
    }
    if (SIMPLIFIED_CALLS.contains(name)
        && (arguments.contains(call)
            || !Expressions.isCall(call, name)
            || Expressions.getArguments(call).size() < arguments.size())) {
      simplifiedValues.add(call);
    }
    return catalogTypes.inheritFromCall(
        Volatility.markCall(name, arguments, call), name, arguments);
  }

  /** Returns whether a query with grouping sets has a call that was reduced to {@code value}. */
  boolean isSimplified(Expression value) {
    return simplifiedValues.contains(value);
  }

  Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  Expression resolveCast(Expression operand, DataType type) {
    return finishCast(
        operand, resolver.resolveCast(catalogTypes.convertRegclass(operand, type), type));
  }

  Expression coerceTo(Expression operand, DataType type, CastContext castContext) {
    return finishCast(
        operand, resolver.coerceTo(catalogTypes.convertRegclass(operand, type), type, castContext));
  }

  private Expression finishCast(Expression operand, Expression cast) {
    return markIfStable(
        Volatility.isStableCast(operand.type(), cast.type()),
        parameters.inferParameters(cast, List.of(operand)));
  }

  /** Counts the enclosing queries with several grouping sets; only they need {@link Volatility}. */
  void changeGroupingSetDepth(int change) {
    groupingSetDepth += change;
  }

  Expression markIfStable(boolean isStable, Expression value) {
    return isStable && groupingSetDepth > 0 ? Volatility.markStable(value) : value;
  }

  /**
   * Converts {@code operand} to {@code type}, or fails with an error about the argument of {@code
   * construct}.
   */
  Expression coerceArgument(Expression operand, DataType type, String construct) {
    if (!FunctionResolver.canCast(operand.type(), type, CastContext.ASSIGNMENT)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "argument of "
              + construct
              + " must be type "
              + type
              + ", not type "
              + operand.type().kind().getSqlName());
    }
    return coerceTo(operand, type, CastContext.ASSIGNMENT);
  }

  Expression resolveUnknown(Expression operand) {
    return isUntyped(operand) ? coerceTo(operand, DataType.TEXT, CastContext.IMPLICIT) : operand;
  }

  static DataType findCommonType(String construct, List<Expression> operands) {
    Expression untypedNull = Expressions.createNull(DataType.UNKNOWN);
    return FunctionResolver.findCommonType(
        construct,
        operands.stream()
            .filter(operand -> !operand.equals(untypedNull))
            .map(Expression::type)
            .distinct()
            .toList());
  }

  /**
   * Returns whether {@code expression} is a literal or parameter whose context decides its type.
   */
  static boolean isUntyped(Expression expression) {
    return expression.type().kind() == TypeKind.UNKNOWN;
  }

  static void checkComparable(List<? extends Expression> keys) {
    keys.forEach(key -> FunctionResolver.checkComparable(key.type()));
  }
}
