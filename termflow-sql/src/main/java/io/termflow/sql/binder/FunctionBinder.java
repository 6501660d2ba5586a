package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;
import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.protocol.model.FunctionSignature.Parameter;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.sql.ast.FunctionReference;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.StatementNode.ParameterNode;
import io.termflow.sql.ast.TypeName;
import io.termflow.sql.logical.AggregateSignatures;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Binds CREATE FUNCTION and DROP FUNCTION. */
final class FunctionBinder {
  private static final int MAX_PARAMETER_COUNT = 100;

  private static final Pattern PSEUDO_TYPES =
      Pattern.compile("any\\w*|void|record|trigger|event_trigger|internal|cstring");

  /** The parser creates calls with these names from keywords. */
  private static final Pattern KEYWORD_CALLS =
      Pattern.compile(
          "coalesce|nullif|greatest|least|grouping|extract|position|overlay|like_escape|similar_to_escape|now|current_(date|time|timestamp|user|role|catalog|schema)|localtime(stamp)?|(session_)?user");

  private final BindContext context;

  FunctionBinder(BindContext context) {
    this.context = context;
  }

  BoundStatement bindCreate(StatementNode.CreateFunction create) {
    String functionName = create.name().getName();
    checkName(functionName);
    RelationAccess access =
        new DefinitionBinder(context).bindAccess(create.name(), ObjectKind.FUNCTION);
    List<ColumnDefinition> results = bindResults(create);
    var signature =
        new FunctionSignature(
            bindParameters(create.parameters()),
            results.stream().map(ColumnDefinition::type).toList(),
            create.returnsSet(),
            create.isStrict(),
            create.volatility(),
            create.hasStringBody());
    String name = DefinitionBinder.bindNewName(access, signature.formatName(functionName));
    Relation.PlainView existing =
        context.getCatalog().listFunctions(access.schema(), functionName).stream()
            .filter(function -> function.name().equals(name))
            .findFirst()
            .orElse(null);
    if (existing != null && !create.isReplace()) {
      throw createError(
          SqlState.DUPLICATE_FUNCTION, "function " + quoteName(name) + " already exists");
    }
    Relation.PlainView function =
        bindDefinition(
            name,
            access,
            signature,
            results.stream().map(ColumnDefinition::name).toList(),
            create.body(),
            create.bodyText());
    if (existing == null) {
      return new BoundStatement.CreatePlainView(function, null);
    }
    checkReplacement(existing, function);
    return new BoundStatement.CreatePlainView(
        (Relation.PlainView) function.inheritAccess(existing), existing);
  }

  /** Returns the catalog's entry, with id 0. */
  Relation.PlainView bindDefinition(
      String name,
      RelationAccess access,
      FunctionSignature signature,
      List<String> columnNames,
      QueryNode body,
      String bodyText) {
    context.setArguments(null);
    signature.parameters().stream()
        .filter(parameter -> parameter.defaultText() != null)
        .forEach(parameter -> FunctionInliner.bindDefault(context, parameter));
    if (context.getParameters().hasParameter()) {
      throw createError(
          SqlState.UNDEFINED_PARAMETER,
          "a default of function " + quoteName(name) + " cannot use a parameter");
    }
    context.setArguments(FunctionArguments.createNulls(name, access.schema(), signature));
    FunctionInliner.bindBody(context, name, signature, body);
    return new Relation.PlainView(
        0,
        name,
        IntStream.range(0, columnNames.size())
            .mapToObj(
                index -> createColumn(columnNames.get(index), signature.resultTypes().get(index)))
            .toList(),
        bodyText,
        context.getZone().getId(),
        context.getDependencyIds(),
        context.listInitialBindings(),
        null,
        /* hasStrictInput= */ true,
        context.addInputs(access),
        signature);
  }

  /** Calls with these names are not resolved by their argument types alone. */
  private static void checkName(String name) {
    if (KEYWORD_CALLS.matcher(name).matches()
        || AggregateSignatures.isAggregate(name)
        || AggregateSignatures.isWindowFunction(name)
        || JsonRecords.isDefined(name)
        || SetFunction.isSetFunction(name)) {
      throw TermflowException.createUnsupported("overloading the built-in function " + name);
    }
  }

  private static List<Parameter> bindParameters(List<ParameterNode> nodes) {
    if (nodes.size() > MAX_PARAMETER_COUNT) {
      throw createError(
          SqlState.TOO_MANY_ARGUMENTS,
          "a function can have at most "
              + MAX_PARAMETER_COUNT
              + " parameters, not "
              + nodes.size());
    }
    checkUniqueNames(nodes);
    for (int index = 1; index < nodes.size(); index++) {
      if (nodes.get(index - 1).defaultText() != null && nodes.get(index).defaultText() == null) {
        throw createInvalid(
            "parameter "
                + (index + 1)
                + " needs a default, because parameter "
                + index
                + " has one");
      }
    }
    return nodes.stream()
        .map(node -> new Parameter(node.name(), bindType(node.type()), node.defaultText()))
        .toList();
  }

  private static void checkUniqueNames(List<ParameterNode> nodes) {
    Set<String> names = new HashSet<>();
    for (ParameterNode node : nodes) {
      if (!node.name().isEmpty() && !names.add(node.name())) {
        throw createInvalid("parameter name " + quoteName(node.name()) + " used more than once");
      }
    }
  }

  /** SETOF a relation means the columns that the relation has now. */
  private List<ColumnDefinition> bindResults(StatementNode.CreateFunction create) {
    ParameterNode first = create.results().getFirst();
    if (first.name().isEmpty()
        && !first.type().isArray()
        && !TypeBinder.isTypeFunction(first.type().name())
        && context.findRelation(QualifiedName.of(first.type().name()))
            instanceof Relation relation) {
      if (!create.returnsSet()) {
        throw TermflowException.createUnsupported(
            "a function that returns one row of " + quoteName(relation.name()) + " without SETOF");
      }
      return relation.listVisiblePositions().stream()
          .map(relation.columns()::get)
          .map(column -> createColumn(column.name(), DataType.of(column.type().kind())))
          .toList();
    }
    checkUniqueNames(create.results());
    return create.results().stream()
        .map(
            node ->
                createColumn(
                    node.name().isEmpty() ? ColumnNames.ANONYMOUS : node.name(),
                    bindType(node.type())))
        .toList();
  }

  private static ColumnDefinition createColumn(String name, DataType type) {
    return new ColumnDefinition(name, type, false, null);
  }

  /** As in PostgreSQL, the length or precision of a declared type has no effect. */
  static DataType bindType(TypeName name) {
    if (PSEUDO_TYPES.matcher(name.name()).matches() || CatalogTypes.isCatalogType(name)) {
      throw TermflowException.createUnsupported(
          "type " + name.name() + " in a function's signature");
    }
    return DataType.of(TypeBinder.bindType(name).kind());
  }

  /** Every call of {@code existing} must remain valid. */
  private static void checkReplacement(Relation.PlainView existing, Relation.PlainView function) {
    String name = quoteName(function.name());
    if (function.inputIds().contains(existing.id())) {
      throw TermflowException.createUnsupported("recursion of function " + name);
    }
    FunctionSignature oldSignature = requireNonNull(existing.signature());
    FunctionSignature newSignature = requireNonNull(function.signature());
    if (!existing.columns().equals(function.columns())
        || oldSignature.returnsSet() != newSignature.returnsSet()) {
      throw createInvalid("cannot change the return type of function " + name + "; drop it first");
    }
    for (int index = 0; index < oldSignature.parameters().size(); index++) {
      Parameter oldParameter = oldSignature.parameters().get(index);
      Parameter newParameter = newSignature.parameters().get(index);
      if (!oldParameter.name().isEmpty() && !oldParameter.name().equals(newParameter.name())) {
        throw createInvalid(
            "cannot rename parameter "
                + quoteName(oldParameter.name())
                + " of function "
                + name
                + "; drop it first");
      }
      if (oldParameter.defaultText() != null && newParameter.defaultText() == null) {
        throw createInvalid(
            "cannot remove the default of parameter "
                + (index + 1)
                + " of function "
                + name
                + "; drop it first");
      }
    }
  }

  BoundStatement bindDrop(StatementNode.DropFunctions drop) {
    Map<Long, Relation> functions = new LinkedHashMap<>();
    List<String> notices = new ArrayList<>();
    for (FunctionReference reference : drop.functions()) {
      context.checkDatabase(reference.name());
      if (drop.isIfExists()
          && FunctionNames.findFunction(context.getCatalog(), reference) == null) {
        notices.add(FunctionNames.describeMissing(reference) + ", skipping");
      } else {
        Relation function = FunctionNames.getFunction(context.getCatalog(), reference);
        functions.put(function.id(), function);
      }
    }
    return new BoundStatement.DropRelations(
        List.copyOf(functions.values()), RelationKind.FUNCTION, drop.isCascade(), notices);
  }

  private static TermflowException createInvalid(String message) {
    return createError(SqlState.INVALID_FUNCTION_DEFINITION, message);
  }
}
