package io.termflow.sql.binder;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.parser.SqlParser;
import io.termflow.sql.planner.Planner;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to bind a stored view again.
 *
 * @param dependencyIds the user relations that a name without an input binding can mean
 */
public record ViewDefinition(
    String name,
    List<Relation.ColumnDefinition> columns,
    String query,
    String timeZone,
    boolean isMaterialized,
    List<InputBinding> inputBindings,
    List<Long> dependencyIds,
    boolean hasStrictInput,
    RelationAccess access) {
  /** That of release 6d0b823e. */
  private static final int SECOND_RELEASE_PLANNER_VERSION = 2;

  public static ViewDefinition fromView(Relation relation) {
    return switch (relation) {
      case Relation.View view ->
          new ViewDefinition(
              view.name(),
              view.columns(),
              view.query(),
              view.plan().timeZone(),
              true,
              view.inputBindings(),
              view.listDependencyIds(),
              view.hasStrictInput(),
              view.getAccess());
      case Relation.PlainView view ->
          new ViewDefinition(
              view.name(),
              view.columns(),
              view.query(),
              view.timeZone(),
              false,
              view.inputBindings(),
              view.listDependencyIds(),
              view.hasStrictInput(),
              view.getAccess());
      case Relation.Table table -> throw new IllegalArgumentException(table.name() + " is a table");
    };
  }

  public ViewDefinition withInputBindings(List<InputBinding> bindings) {
    return new ViewDefinition(
        name,
        columns,
        query,
        timeZone,
        isMaterialized,
        bindings,
        dependencyIds,
        hasStrictInput,
        access);
  }

  /** Returns the view with id 0, the stored column names, and the types that its query has now. */
  public Relation createRelation(Catalog catalog) {
    List<DataType> types = columns.stream().map(Relation.ColumnDefinition::type).toList();
    Relation relation = bindRelation(catalog, /* hasTextShifts= */ false);
    if (relation.hasColumnKinds(types)) {
      return relation;
    }
    Relation legacyRelation = bindRelation(catalog, /* hasTextShifts= */ true);
    return legacyRelation.hasColumnKinds(types) ? legacyRelation : relation;
  }

  private Relation bindRelation(Catalog catalog, boolean hasTextShifts) {
    if (!isMaterialized) {
      BoundStatement bound =
          createBinding(
                  new StatementNode.CreatePlainView(
                      QualifiedName.of(
                          name.substring(Schema.qualifyName(access.schema(), "").length())),
                      false,
                      listColumnNames(),
                      parseQuery().query(),
                      query),
                  catalog,
                  hasTextShifts)
              .statement();
      return ((BoundStatement.CreatePlainView) bound).view().withInputBindings(inputBindings);
    }
    BoundStatement.CreateView create =
        (BoundStatement.CreateView) bindMaterializedView(catalog, hasTextShifts).statement();
    return create
        .createRelation(Planner.planView(create.query().plan(), timeZone))
        .withInputBindings(inputBindings);
  }

  /**
   * Returns why the stored text of {@code view} does not mean what the view computes, or null.
   * Release 6d0b823e stored such views if an input was altered while they were created.
   */
  public static @Nullable String findBindingError(Relation view, Catalog catalog) {
    Relation rebound;
    try {
      rebound = fromView(view).createRelation(catalog);
    } catch (TermflowException failure) {
      return failure.getMessage();
    }
    if (!rebound.hasColumnKinds(view.getColumnTypes())) {
      return "its query yields other column types than the view has";
    }
    if (view instanceof Relation.View stored
        && stored.plan().plannerVersion() <= SECOND_RELEASE_PLANNER_VERSION) {
      var storedRoles = new ColumnRoles(stored.plan());
      var newRoles = new ColumnRoles(((Relation.View) rebound).plan());
      for (Relation input : catalog.listRelations()) {
        if (newRoles.hasExchangedColumns(storedRoles, input.id())) {
          return "its query names other columns of "
              + Errors.quoteName(input.name())
              + " than the view reads";
        }
      }
    }
    return null;
  }

  /**
   * Returns whether the stored text of {@code view} can stand for that of {@code replacement},
   * which is bound to {@code query}. Later changes of the inputs, drops and privilege checks all
   * use the text, so it must have the same plan, column names, references and syntax.
   */
  public static boolean hasQuery(
      Relation.View view, Relation.View replacement, BoundStatement.Query query, Catalog catalog) {
    Binding storedBinding;
    Binding newBinding;
    try {
      storedBinding = fromView(view).bindMaterializedView(catalog, /* hasTextShifts= */ false);
      newBinding = fromView(replacement).bindMaterializedView(catalog, /* hasTextShifts= */ false);
    } catch (TermflowException _) {
      return false;
    }
    BoundStatement.Query stored = ((BoundStatement.CreateView) storedBinding.statement()).query();
    // Both are bound as the owner, whose security barriers can differ from those of the session.
    return stored.plan().equals(((BoundStatement.CreateView) newBinding.statement()).query().plan())
        && stored.getColumns().equals(query.getColumns())
        && storedBinding.references().equals(newBinding.references())
        && QuerySyntax.differOnlyInNames(
            fromView(view).parseQuery().query(), fromView(replacement).parseQuery().query())
        && view.hasColumnKinds(
            query.getColumns().stream().map(Relation.ColumnDefinition::type).toList())
        && findBindingError(view, catalog) == null;
  }

  /** Returns the plain views in the query of {@code view} whose own query can fail on a row. */
  public static List<Relation.PlainView> listFallibleViews(Relation view, Catalog catalog) {
    ViewDefinition definition = fromView(view);
    return definition
        .createBinding(definition.parseQuery(), catalog, /* hasTextShifts= */ false)
        .fallibleViews();
  }

  /** Returns the defects of an older planner that can affect the rows of {@code view}. */
  public static List<PlanDefect> findPlanDefects(Relation.View view, Catalog catalog) {
    Binding binding = fromView(view).bindMaterializedView(catalog, /* hasTextShifts= */ false);
    Set<PlanDefect> defects = new HashSet<>(binding.avoidedDefects());
    if (ZoneId.of(view.plan().timeZone()) instanceof ZoneOffset offset
        && !fromView(view)
            .withTimeZone(ZoneOffset.ofTotalSeconds(-offset.getTotalSeconds()))
            .bindMaterializedView(catalog, /* hasTextShifts= */ false)
            .statement()
            .equals(binding.statement())) {
      defects.add(PlanDefect.OPPOSITE_OFFSET);
    }
    BoundStatement.Query query = ((BoundStatement.CreateView) binding.statement()).query();
    if (query.relations().stream().anyMatch(Relation.View.class::isInstance)) {
      defects.add(PlanDefect.UNRECORDED_REBUILD);
    }
    return Planner.findDefects(query.plan(), defects, view.plan());
  }

  /** Returns whether an unaccepted zone of {@code view} can stem from SET TIME ZONE INTERVAL. */
  public static boolean hasUncertainZone(Relation.View view) {
    return PlanDefect.OPPOSITE_OFFSET.isPresentIn(
        Math.max(view.plan().plannerVersion(), view.acceptedPlannerVersion()));
  }

  /**
   * Returns {@code view} with the planner version of 6d0b823e if its rows depend on the sign of its
   * zone's offset, so that reads fail as they do after an upgrade. Otherwise it returns null.
   */
  public static Relation.@Nullable View markUncertainZone(Relation.View view, Catalog catalog) {
    if (!(ZoneId.of(view.plan().timeZone()) instanceof ZoneOffset offset)
        || offset.equals(ZoneOffset.UTC)) {
      return null;
    }
    Relation.View marked =
        view.withPlan(view.plan().withPlannerVersion(SECOND_RELEASE_PLANNER_VERSION));
    return findPlanDefects(marked, catalog).contains(PlanDefect.OPPOSITE_OFFSET) ? marked : null;
  }

  private ViewDefinition withTimeZone(ZoneId zone) {
    return new ViewDefinition(
        name,
        columns,
        query,
        zone.getId(),
        isMaterialized,
        inputBindings,
        dependencyIds,
        hasStrictInput,
        access);
  }

  /** Returns the access of {@code view} with the relations that its query names. */
  public static RelationAccess findNamedInputs(Relation view, Catalog catalog) {
    ViewDefinition definition = fromView(view);
    Binding binding =
        definition.createBinding(definition.parseQuery(), catalog, /* hasTextShifts= */ false);
    return definition.access.withInputs(
        definition.access.searchPath(),
        binding.readRelations().stream().map(Relation::id).filter(id -> id > 0).toList());
  }

  /** Returns whether the query of {@code view} fails, or means something else, without a column. */
  public static boolean usesColumn(Relation view, Relation input, int position, Catalog catalog) {
    if (!view.listDependencyIds().contains(input.id())) {
      return false;
    }
    ViewDefinition definition = fromView(view);
    ViewDefinition withoutColumn =
        definition.withInputBindings(
            view.listBindingsWith(input).stream()
                .map(
                    binding ->
                        binding.relationId() == input.id()
                            ? binding.removeColumns(index -> index == position)
                            : binding)
                .toList());
    StatementNode node = definition.parseQuery();
    try {
      return !definition
          .bindStatement(node, catalog)
          .equals(withoutColumn.bindStatement(node, catalog));
    } catch (TermflowException _) {
      return true;
    }
  }

  private Binding bindMaterializedView(Catalog catalog, boolean hasTextShifts) {
    return createBinding(
        new StatementNode.CreateView(
            QualifiedName.of(name.substring(Schema.qualifyName(access.schema(), "").length())),
            false,
            false,
            listColumnNames(),
            List.of(),
            parseQuery().query(),
            query),
        catalog,
        hasTextShifts);
  }

  private List<String> listColumnNames() {
    return columns.stream().map(Relation.ColumnDefinition::name).toList();
  }

  private StatementNode.Query parseQuery() {
    return (StatementNode.Query) SqlParser.parseStatements(query).getFirst();
  }

  private BoundStatement bindStatement(StatementNode node, Catalog catalog) {
    return createBinding(node, catalog, /* hasTextShifts= */ false).statement();
  }

  private Binding createBinding(StatementNode node, Catalog catalog, boolean hasTextShifts) {
    return Binder.bindStatement(
        node,
        List.of(),
        Map.of(),
        new StoredNames(name, inputBindings, dependencyIds, hasTextShifts, hasStrictInput, access),
        catalog,
        ZoneId.of(timeZone));
  }
}
