package io.termflow.sql.parser;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.ShapeModifier;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.TypeName;
import io.termflow.sql.grammar.PostgresParser;
import io.termflow.sql.grammar.PostgresParser.FunctionNameContext;
import io.termflow.sql.grammar.PostgresParser.IdentifierContext;
import io.termflow.sql.grammar.PostgresParser.IdentifierListContext;
import io.termflow.sql.grammar.PostgresParser.QualifiedNameContext;
import io.termflow.sql.grammar.PostgresParser.SimpleTypeContext;
import io.termflow.sql.grammar.PostgresParser.TypeModifiersContext;
import io.termflow.sql.grammar.PostgresParser.TypeNameContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Converts the parse trees of names and types. */
final class NameBuilder {
  private static final int MAX_REAL_PRECISION = 24;
  private static final int MAX_DOUBLE_PRECISION = 53;

  private NameBuilder() {}

  /** Returns the value of a rule that matches one token. */
  static String buildName(ParserRuleContext context) {
    return context.getStart().getText();
  }

  static @Nullable String buildOptionalName(@Nullable ParserRuleContext context) {
    return context == null ? null : buildName(context);
  }

  static List<String> buildNames(@Nullable IdentifierListContext context) {
    return context == null ? List.of() : buildNames(context.identifier());
  }

  static List<String> buildNames(List<IdentifierContext> identifiers) {
    return identifiers.stream().map(NameBuilder::buildName).toList();
  }

  static QualifiedName buildQualifiedName(QualifiedNameContext context) {
    List<String> parts = new ArrayList<>(2);
    for (int index = 0; index < context.getChildCount(); index += 2) {
      parts.add(buildName((ParserRuleContext) context.getChild(index)));
    }
    return new QualifiedName(parts);
  }

  static QualifiedName buildFunctionName(FunctionNameContext context) {
    return context.qualifiedName() == null
        ? QualifiedName.of(buildName(context))
        : buildQualifiedName(context.qualifiedName());
  }

  static boolean hasText(@Nullable Token token, String text) {
    return token != null && token.getText().equals(text);
  }

  static TypeName buildType(TypeNameContext context) {
    if (context.intervalFields() != null) {
      throw TermflowException.createUnsupported("an interval type with a field list");
    }
    TypeName type = buildType(context.simpleType());
    if (context.shapeModifiers() != null) {
      type = new TypeName(type.name(), buildShapeModifiers(type, context.shapeModifiers()), false);
    }
    boolean isOneCharacter =
        type.name().equals("bpchar")
            && type.modifiers().isEmpty()
            && !context.getText().toLowerCase(Locale.ROOT).contains("bpchar");
    return new TypeName(
        type.name(), isOneCharacter ? List.of(1) : type.modifiers(), context.array != null);
  }

  static TypeName buildType(SimpleTypeContext context) {
    List<Integer> modifiers = buildModifiers(context.typeModifiers());
    if (context.qualifiedName() == null) {
      String name =
          context.precision != null
              ? "float8"
              : context.varying != null
                  ? "varchar"
                  : buildName(context) + (hasText(context.zone, "with") ? "tz" : "");
      return new TypeName(name, modifiers, false);
    }
    QualifiedName name = buildQualifiedName(context.qualifiedName());
    if (name.getQualifier() != null) {
      return new TypeName(
          name.getQualifier().equals("pg_catalog")
                  || name.toString().matches("public[.]geo(metry|graphy)")
              ? name.getName()
              : name.toString(),
          modifiers,
          false);
    }
    if (context.getStart().getType() == PostgresParser.QUOTED_IDENTIFIER) {
      return new TypeName(name.getName(), modifiers, false);
    }
    if (name.getName().equals("float")) {
      int precision = modifiers.isEmpty() ? MAX_DOUBLE_PRECISION : modifiers.getFirst();
      if (precision < 1 || precision > MAX_DOUBLE_PRECISION) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "precision " + precision + " for type float must be between 1 and 53 bits");
      }
      return TypeName.of(precision <= MAX_REAL_PRECISION ? "float4" : "float8");
    }
    String canonicalName =
        switch (name.getName()) {
          case "boolean" -> "bool";
          case "smallint" -> "int2";
          case "int", "integer" -> "int4";
          case "bigint" -> "int8";
          case "real" -> "float4";
          case "dec", "decimal" -> "numeric";
          case "char", "character" -> "bpchar";
          default -> name.getName();
        };
    return new TypeName(canonicalName, modifiers, false);
  }

  /** Parses an INTEGER token that must not exceed {@code maximum}. */
  static long parseInteger(String digits, long maximum) {
    if (digits.length() > 18 || Long.parseLong(digits) > maximum) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value " + digits + " is out of range");
    }
    return Long.parseLong(digits);
  }

  /** Returns the code of the kind, and the SRID. */
  private static List<Integer> buildShapeModifiers(
      TypeName type, PostgresParser.ShapeModifiersContext context) {
    String kindName = buildQualifiedName(context.qualifiedName()).toString();
    if (!type.name().matches("geometry|geography") || !type.modifiers().isEmpty()) {
      throw new TermflowException(
          SqlState.SYNTAX_ERROR, "the modifiers of type " + type.name() + " must be integers");
    }
    for (int code = 0; code < ShapeModifier.KIND_NAMES.size(); code++) {
      if (ShapeModifier.KIND_NAMES.get(code).equalsIgnoreCase(kindName)) {
        return List.of(
            code,
            context.INTEGER() == null
                ? 0
                : (int) parseInteger(context.INTEGER().getText(), Integer.MAX_VALUE));
      }
    }
    throw TermflowException.createUnsupported("type " + type.name() + "(" + kindName + ")");
  }

  private static List<Integer> buildModifiers(@Nullable TypeModifiersContext context) {
    if (context == null) {
      return List.of();
    }
    List<Integer> values =
        context.INTEGER().stream()
            .map(node -> (int) parseInteger(node.getText(), Integer.MAX_VALUE))
            .toList();
    return context.negative == null ? values : List.of(values.getFirst(), -values.getLast());
  }
}
