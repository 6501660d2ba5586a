package io.termflow.frontend.system;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.Grant;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.binder.Catalog;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Binds has_table_privilege and its relatives. Each argument selects one of a list of candidates,
 * which has one element if the argument is constant. The expression then tests the selection
 * against the combinations for which the answer is true.
 */
public final class PrivilegeFunctions {
  /** {@code index} is that of the selected candidate, or NULL if the argument names none. */
  private record Choice<T>(Expression index, List<T> candidates) {}

  /** An object, which says whether a role has the privilege with a name such as "select". */
  private interface Target {
    boolean hasPrivilege(Authority role, String privilegeName);
  }

  private static final int MAX_COMBINATION_COUNT = 1_000_000;
  private static final String GRANT_OPTION = " with grant option";
  private static final String ADMIN_OPTION = " with admin option";
  private static final long DATABASE_OID = 1;
  private static final Set<String> NAMES =
      Set.of(
          "has_table_privilege",
          "has_any_column_privilege",
          "has_schema_privilege",
          "has_database_privilege",
          "pg_has_role");

  private final CatalogVersion catalog;
  private final AccessCatalog access;
  private final Authority authority;
  private final Catalog names;
  private final FunctionResolver resolver = new FunctionResolver(ZoneOffset.UTC);

  public PrivilegeFunctions(CatalogVersion catalog, Authority authority, Catalog names) {
    this.catalog = catalog;
    this.authority = authority;
    this.names = names;
    access = catalog.getAccess();
  }

  public static boolean isPrivilegeFunction(String name) {
    return NAMES.contains(name);
  }

  /** Returns null for a wrong number of arguments. */
  public @Nullable Expression bindCall(String name, List<Expression> arguments) {
    if (arguments.size() != 2 && arguments.size() != 3) {
      return null;
    }
    // The statement is bound again with the values of its parameters.
    if (arguments.stream()
        .anyMatch(
            argument ->
                argument instanceof Expression.Parameter
                    || (argument instanceof Expression.Literal literal
                        && literal.value().isNull()))) {
      return Expressions.createNull(DataType.BOOLEAN);
    }
    Choice<Authority> roles =
        arguments.size() == 2
            ? selectOne(authority)
            : selectRole(
                arguments.getFirst(),
                role -> catalog.getAuthority(role.name()),
                /* allowsPublic= */ !name.equals("pg_has_role"));
    Expression object = arguments.get(arguments.size() - 2);
    Choice<Target> targets =
        switch (name) {
          case "has_schema_privilege" -> selectSchema(object);
          case "has_database_privilege" -> selectDatabase(object);
          case "pg_has_role" ->
              selectRole(object, PrivilegeFunctions::createTarget, /* allowsPublic= */ false);
          default -> selectRelation(object);
        };
    return combineChoices(
        name, roles, targets, selectPrivileges(arguments.getLast(), listPrivilegeNames(name)));
  }

  private Expression combineChoices(
      String function,
      Choice<Authority> roles,
      Choice<Target> targets,
      Choice<List<String>> privileges) {
    if ((long) roles.candidates().size()
            * targets.candidates().size()
            * privileges.candidates().size()
        > MAX_COMBINATION_COUNT) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the arguments of "
              + function
              + " have over "
              + MAX_COMBINATION_COUNT
              + " combinations; make one of them constant");
    }
    List<Long> trueIndexes = new ArrayList<>();
    long index = 0;
    for (Authority role : roles.candidates()) {
      for (Target target : targets.candidates()) {
        for (List<String> privilegeNames : privileges.candidates()) {
          if (privilegeNames.stream().anyMatch(privilege -> target.hasPrivilege(role, privilege))) {
            trueIndexes.add(index);
          }
          index++;
        }
      }
    }
    return Lookups.createMembership(
        appendIndex(appendIndex(roles.index(), targets), privileges), trueIndexes);
  }

  private Expression appendIndex(Expression prefix, Choice<?> choice) {
    return resolver.resolveCall(
        "+",
        resolver.resolveCall("*", prefix, Expressions.createBigint(choice.candidates().size())),
        choice.index());
  }

  private static <T> Choice<T> selectOne(T candidate) {
    return new Choice<>(Expressions.createBigint(0), List.of(candidate));
  }

  /** {@code listKeys} returns the texts of {@code argument} that select a value. */
  private <V, T> Choice<T> selectByKey(
      Expression argument,
      List<V> values,
      Function<V, List<String>> listKeys,
      Function<V, T> createCandidate) {
    Map<String, String> indexes = new HashMap<>();
    List<T> candidates = new ArrayList<>();
    String constant =
        argument instanceof Expression.Literal(Value.LongValue(long oid), _)
            ? String.valueOf(oid)
            : null;
    for (V value : values) {
      List<String> keys = listKeys.apply(value);
      if (constant == null || keys.contains(constant)) {
        keys.forEach(key -> indexes.put(key, String.valueOf(candidates.size())));
        candidates.add(createCandidate.apply(value));
      }
    }
    return new Choice<>(
        resolver.resolveCast(Lookups.createTextLookup(argument, indexes), DataType.BIGINT),
        candidates);
  }

  private static @Nullable String findText(Expression argument) {
    return argument instanceof Expression.Literal(Value.BytesValue value, _)
        ? value.getString()
        : null;
  }

  private static List<String> selectKey(Expression argument, long oid, String name) {
    return List.of(argument.type().isLong() ? String.valueOf(oid) : name);
  }

  private <T> Choice<T> selectRole(
      Expression argument, Function<SqlRole, T> createCandidate, boolean allowsPublic) {
    if (findText(argument) instanceof String name) {
      return selectOne(
          createCandidate.apply(
              allowsPublic && name.equals("public")
                  ? SqlRole.create(0, Grant.PUBLIC)
                  : access.getRole(name)));
    }
    return selectByKey(
        argument,
        AccessTables.listRoles(access),
        role -> selectKey(argument, AccessTables.getOid(role), role.name()),
        createCandidate);
  }

  private Choice<Target> selectSchema(Expression argument) {
    List<Schema> schemas = AccessTables.listSchemas(access);
    Function<Schema, Target> createCandidate =
        schema -> createTarget(schema.acl(), ObjectKind.SCHEMA);
    return findText(argument) instanceof String name
        ? selectOne(
            createCandidate.apply(
                schemas.stream()
                    .filter(schema -> schema.name().equals(name))
                    .findFirst()
                    .orElseGet(() -> access.getSchema(name))))
        : selectByKey(
            argument,
            schemas,
            schema -> selectKey(argument, AccessTables.getOid(schema), schema.name()),
            createCandidate);
  }

  private Choice<Target> selectDatabase(Expression argument) {
    if (findText(argument) instanceof String name && !name.equals(Catalog.DATABASE_NAME)) {
      throw new TermflowException(
          SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
    }
    return selectByKey(
        argument,
        List.of(access.getDatabase()),
        _ -> selectKey(argument, DATABASE_OID, Catalog.DATABASE_NAME),
        database -> createTarget(database.acl(), ObjectKind.DATABASE));
  }

  private Choice<Target> selectRelation(Expression argument) {
    Function<Relation, Target> createCandidate =
        relation -> createTarget(AccessTables.getAcl(relation, access), ObjectKind.TABLE);
    if (findText(argument) instanceof String text) {
      QualifiedName name = QualifiedName.parseName(text);
      if (name.getQualifier() instanceof String schema && !names.hasSchema(schema)) {
        access.getSchema(schema);
      }
      if (!(names.findRelation(name.getQualifier(), name.getName()) instanceof Relation relation)) {
        throw new TermflowException(
            SqlState.UNDEFINED_TABLE, "relation \"" + text + "\" does not exist");
      }
      return selectOne(createCandidate.apply(relation));
    }
    return selectByKey(
        argument,
        Stream.concat(catalog.listTablesAndViews().stream(), SystemTables.getRelations().stream())
            .toList(),
        relation ->
            argument.type().isLong()
                ? List.of(String.valueOf(SystemTables.getOid(relation.id())))
                : listSpellings(relation),
        createCandidate);
  }

  /** Returns the names of {@code relation} with and without its schema and needless quotes. */
  private List<String> listSpellings(Relation relation) {
    String schema = SystemTables.getSchemaName(relation);
    List<String> prefixes =
        new ArrayList<>(listSpellings(schema).stream().map(name -> name + ".").toList());
    if (names.getSearchPath().stream()
        .filter(
            candidate ->
                catalog.findRelation(candidate, relation.getLocalName()) != null
                    || SystemTables.findRelation(candidate, relation.getLocalName()) != null)
        .findFirst()
        .equals(Optional.of(schema))) {
      prefixes.add("");
    }
    return prefixes.stream()
        .flatMap(prefix -> listSpellings(relation.getLocalName()).stream().map(prefix::concat))
        .toList();
  }

  private static List<String> listSpellings(String identifier) {
    return List.of(
        Identifiers.quoteIfNeeded(identifier), '"' + identifier.replace("\"", "\"\"") + '"');
  }

  private Choice<List<String>> selectPrivileges(Expression argument, List<String> validNames) {
    if (!(findText(argument) instanceof String text)) {
      return selectByKey(resolver.resolveCall("lower", argument), validNames, List::of, List::of);
    }
    List<String> selected =
        Arrays.stream(text.split(",", -1))
            .map(name -> name.strip().toLowerCase(Locale.ROOT))
            .toList();
    if (!validNames.containsAll(selected)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + text + "\"");
    }
    return selectOne(selected);
  }

  private static List<String> listPrivilegeNames(String function) {
    Stream<String> privileges =
        switch (function) {
          case "has_table_privilege" ->
              Stream.of(
                  "select", "insert", "update", "delete", "truncate", "references", "trigger");
          case "has_any_column_privilege" -> Stream.of("select", "insert", "update", "references");
          case "has_schema_privilege" -> Stream.of("usage", "create");
          case "has_database_privilege" -> Stream.of("create", "connect", "temporary", "temp");
          default -> Stream.of("usage", "member");
        };
    return privileges
        .flatMap(
            name ->
                function.equals("pg_has_role")
                    ? Stream.of(name, name + GRANT_OPTION, name + ADMIN_OPTION)
                    : Stream.of(name, name + GRANT_OPTION))
        .toList();
  }

  private static Target createTarget(Acl acl, ObjectKind kind) {
    return (role, name) ->
        requireNonNull(Privilege.findPrivilege(name.replace(GRANT_OPTION, "")))
            .isIn(
                name.endsWith(GRANT_OPTION)
                    ? role.getGrantOptions(acl, kind)
                    : role.getPrivileges(acl, kind));
  }

  private static Target createTarget(SqlRole group) {
    return (role, name) ->
        switch (name) {
          case "usage" -> role.hasPrivilegesOf(group.name());
          case "member" -> role.isMemberOf(group.name());
          default -> role.hasAdminOption(group.name());
        };
  }
}
