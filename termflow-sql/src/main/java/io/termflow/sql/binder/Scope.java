package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that a FROM clause makes visible.
 *
 * @param relations for qualified names
 * @param fields for unqualified names and {@code *}, with the columns of USING merged
 */
record Scope(List<NamedRelation> relations, List<Field> fields) {
  static final Scope EMPTY = new Scope(List.of(), List.of());

  record Field(String name, Expression value) {}

  /**
   * One item of a FROM clause.
   *
   * @param primaryKey empty unless the relation is a table that has one
   * @param scalarValue what the name alone denotes, for a function that returns one column
   * @param schema null unless it is a table or view without an alias
   * @param memberNames the names in a whole row, which for a table or view ignore column aliases
   * @param isNullExtended whether an outer join can replace its row by NULLs
   */
  record NamedRelation(
      String name,
      List<Field> fields,
      List<Expression> primaryKey,
      @Nullable Expression scalarValue,
      @Nullable String schema,
      List<String> memberNames,
      boolean isNullExtended) {
    boolean conflictsWith(NamedRelation other) {
      return name.equals(other.name)
          && (schema == null || other.schema == null || schema.equals(other.schema));
    }
  }

  static Scope createForRelation(String name, List<Field> fields, List<Integer> primaryKey) {
    return createForRelation(name, fields, primaryKey, fields.stream().map(Field::name).toList());
  }

  static Scope createForRelation(
      String name, List<Field> fields, List<Integer> primaryKey, List<String> memberNames) {
    return new Scope(
        List.of(
            new NamedRelation(
                name,
                fields,
                primaryKey.stream().map(index -> fields.get(index).value()).toList(),
                null,
                null,
                memberNames,
                false)),
        fields);
  }

  /** Returns the scope of a function whose {@code name} also denotes its first field. */
  static Scope createForScalar(String name, List<Field> fields) {
    return new Scope(
        List.of(
            new NamedRelation(
                name, fields, List.of(), fields.getFirst().value(), null, List.of(name), false)),
        fields);
  }

  static List<Field> createFields(List<String> names, List<? extends Expression> values) {
    List<Field> fields = new ArrayList<>(names.size());
    for (int index = 0; index < names.size(); index++) {
      fields.add(new Field(names.get(index), values.get(index)));
    }
    return fields;
  }

  /** Returns the scope of a cross join of this scope and {@code right}. */
  Scope concatenate(Scope right) {
    for (NamedRelation relation : right.relations) {
      if (relations.stream().anyMatch(relation::conflictsWith)) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            "table name " + quoteName(relation.name()) + " specified more than once");
      }
    }
    return new Scope(
        Stream.concat(relations.stream(), right.relations.stream()).toList(),
        Stream.concat(fields.stream(), right.fields.stream()).toList());
  }

  /** Lets the columns of the only relation be qualified by {@code schema}. */
  Scope withSchema(String schema) {
    NamedRelation relation = relations.getFirst();
    return new Scope(
        List.of(
            new NamedRelation(
                relation.name(),
                relation.fields(),
                relation.primaryKey(),
                null,
                schema,
                relation.memberNames(),
                false)),
        fields);
  }

  /** Marks the relations of {@code input}, which an outer join extends with NULLs. */
  Scope markNullExtended(Scope input) {
    return new Scope(
        relations.stream()
            .map(
                relation ->
                    input.relations.contains(relation)
                        ? new NamedRelation(
                            relation.name(),
                            relation.fields(),
                            relation.primaryKey(),
                            relation.scalarValue(),
                            relation.schema(),
                            relation.memberNames(),
                            true)
                        : relation)
            .toList(),
        fields);
  }

  @Nullable NamedRelation findRelation(QualifiedName name) {
    NamedRelation found = null;
    for (NamedRelation relation : relations) {
      if (relation.name().equals(name.getName())
          && (name.getQualifier() == null || name.getQualifier().equals(relation.schema()))) {
        if (found != null) {
          throw createError(
              SqlState.AMBIGUOUS_ALIAS, "table reference " + quoteName(name) + " is ambiguous");
        }
        found = relation;
      }
    }
    return found;
  }

  /** Returns the value of a column, or null if an outer scope may have it. */
  @Nullable Expression findColumn(QualifiedName name) {
    String qualifier = name.getQualifier();
    if (qualifier == null) {
      Expression field = findField(fields, name.getName());
      return field == null && findRelation(name) instanceof NamedRelation function
          ? function.scalarValue()
          : field;
    }
    NamedRelation relation =
        findRelation(new QualifiedName(name.parts().subList(0, name.parts().size() - 1)));
    if (relation == null) {
      return null;
    }
    Expression value = findField(relation.fields(), name.getName());
    if (value == null) {
      throw createError(SqlState.UNDEFINED_COLUMN, "column " + name + " does not exist");
    }
    return value;
  }

  /** Returns the relation that has {@code column}, or null. */
  @Nullable NamedRelation findOwner(Expression column) {
    return relations.stream()
        .filter(
            relation -> relation.fields().stream().anyMatch(field -> field.value().equals(column)))
        .findFirst()
        .orElse(null);
  }

  /** Returns the name of {@code column} for an error message. */
  String describeColumn(Expression column) {
    NamedRelation owner = findOwner(column);
    return (owner == null ? fields : owner.fields())
        .stream()
            .filter(field -> Expressions.containsNode(field.value(), column::equals))
            .map(field -> (owner == null ? "" : owner.name() + ".") + field.name())
            .findFirst()
            .orElse(ColumnNames.ANONYMOUS);
  }

  static @Nullable Expression findField(List<Field> fields, String name) {
    Expression value = null;
    for (Field field : fields) {
      if (field.name().equals(name)) {
        if (value != null) {
          throw createError(
              SqlState.AMBIGUOUS_COLUMN, "column reference " + quoteName(name) + " is ambiguous");
        }
        value = field.value();
      }
    }
    return value;
  }
}
