package io.termflow.sql.binder;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.PlanDefect;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the calls of scalar functions for which an earlier release could give another result. */
final class FunctionDefects {
  private static final Set<String> MATCH_FUNCTIONS = Set.of("~", "!~", "~*", "!~*", "regexp_like");

  /**
   * An option, a named class, or an escape other than punctuation, a digit or a control character.
   */
  private static final Pattern CLASS_OR_OPTION =
      Pattern.compile("\\(\\?[^:]|\\[[:.=]|\\\\[^\\p{Punct}dDtnr ]");

  private static final Pattern GROUP_OR_NON_GREEDY = Pattern.compile("\\((?!\\?)|[*+?}]\\?");

  /** An escape or a bracket expression. */
  private static final Pattern ATOM =
      Pattern.compile("\\\\.|\\[\\^?+]?+(?:\\[:\\w+:]|\\\\.|[^]])*+]");

  private static final Pattern ASCII_ONLY_ATOM =
      Pattern.compile("\\\\[yY]|\\[.*(\\\\W|\\[:(print|graph|punct):]).*");
  private static final String QUANTIFIER = "(?:[*+?]|\\{\\d+,\\d*})";

  /** The rest of this bracket expression was translated as if it were outside. */
  private static final Pattern LEADING_BRACKET = Pattern.compile("\\[\\^?][^]]*[%_(]");

  private static final int REAL_DIGIT_COUNT = 6;

  private FunctionDefects() {}

  static Optional<PlanDefect> findDefect(String name, List<Expression> arguments, ZoneId zone) {
    if (name.equals("initcap")) {
      return Optional.of(PlanDefect.TEXT_MATCHING);
    }
    if (arguments.size() < 2) {
      return Optional.empty();
    }
    TypeKind firstKind = arguments.getFirst().type().kind();
    TypeKind secondKind = arguments.get(1).type().kind();
    if (MATCH_FUNCTIONS.contains(name)
        || name.startsWith("regexp_")
        || (name.equals("substring")
            && arguments.size() == 2
            && Set.of(TypeKind.UNKNOWN, TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR)
                .contains(secondKind))) {
      return classifyPattern(name, arguments);
    }
    if (name.equals("to_char")
        && firstKind == TypeKind.REAL
        && exceedsRealDigits(arguments.get(1))) {
      return Optional.of(PlanDefect.REAL_DIGITS);
    }
    return name.equals(Expressions.NULLIF)
            && (firstKind == TypeKind.TIMESTAMP || firstKind == TypeKind.DATE)
            && secondKind == TypeKind.TIMESTAMPTZ
            && !zone.getRules().isFixedOffset()
        ? Optional.of(PlanDefect.SHIFTED_NULLIF)
        : Optional.empty();
  }

  /**
   * Returns whether the conversion to {@code columnType} changed an untyped default of lag or lead.
   */
  static boolean changesDefault(Expression literal, DataType columnType, ZoneId zone) {
    FunctionResolver resolver = new FunctionResolver(zone);
    try {
      return !resolver
          .resolveCast(resolver.resolveCast(literal, columnType), DataType.TEXT)
          .equals(
              resolver.resolveCast(
                  resolver.resolveCast(literal, DataType.of(columnType.kind())), DataType.TEXT));
    } catch (TermflowException _) {
      return true;
    }
  }

  /**
   * Returns whether {@code value} is a constant that is equal as {@code narrowType} and as {@code
   * wideType}.
   */
  static boolean convertsExactly(
      Expression value, DataType narrowType, DataType wideType, ZoneId zone) {
    FunctionResolver resolver = new FunctionResolver(zone);
    try {
      Expression isExact =
          resolver.resolveCall(
              Expressions.IS_NOT_DISTINCT,
              resolver.resolveCast(resolver.resolveCast(value, narrowType), wideType),
              resolver.resolveCast(value, wideType));
      return Expressions.foldConstants(isExact, zone).equals(Expressions.TRUE);
    } catch (TermflowException _) {
      return false;
    }
  }

  private static Optional<PlanDefect> classifyPattern(String name, List<Expression> arguments) {
    Expression operand = arguments.get(1);
    String pattern =
        findText(
            Expressions.isCall(operand, "similar_to_escape")
                ? Expressions.getArguments(operand).getFirst()
                : operand);
    if (pattern == null) {
      return Optional.of(PlanDefect.TEXT_MATCHING);
    }
    if (Expressions.isCall(operand, "similar_to_escape")
        && LEADING_BRACKET.matcher(pattern).find()) {
      return Optional.of(PlanDefect.SIMILAR_BRACKET);
    }
    if (ATOM.matcher(pattern)
        .results()
        .anyMatch(atom -> ASCII_ONLY_ATOM.matcher(atom.group()).matches())) {
      return Optional.of(PlanDefect.ASCII_CLASSES);
    }
    if (!MATCH_FUNCTIONS.contains(name) && hasMixedGreediness(pattern)) {
      return Optional.of(PlanDefect.MIXED_GREEDINESS);
    }
    String flags =
        arguments.size() > (name.equals("regexp_replace") ? 3 : 2)
            ? findText(arguments.getLast())
            : "";
    return name.endsWith("*")
            || flags == null
            || flags.contains("i")
            || dependsOnMatcher(name, Expressions.isCall(operand, "similar_to_escape"), pattern)
        ? Optional.of(PlanDefect.TEXT_MATCHING)
        : Optional.empty();
  }

  /** Matchers agree on the longest match, but not on their classes or on how groups divide it. */
  private static boolean dependsOnMatcher(String name, boolean isSimilar, String pattern) {
    return CLASS_OR_OPTION.matcher(pattern).find()
        || (!MATCH_FUNCTIONS.contains(name)
            && (isSimilar
                || GROUP_OR_NON_GREEDY.matcher(ATOM.matcher(pattern).replaceAll(".")).find()));
  }

  /** The first quantifier decides where such a match ends, unless an anchor does. */
  private static boolean hasMixedGreediness(String pattern) {
    String operators = ATOM.matcher(pattern.replace("\\Z", "$")).replaceAll(".").replace("(?", "(");
    String greedyOperators = operators.replaceAll(QUANTIFIER + "\\?", "");
    return !operators.endsWith("$")
        && !greedyOperators.equals(operators)
        && Pattern.compile(QUANTIFIER).matcher(greedyOperators).find();
  }

  private static boolean exceedsRealDigits(Expression template) {
    String text = findText(template);
    return text == null
        || (text.chars().anyMatch(symbol -> ".dD".indexOf(symbol) >= 0)
            && text.chars().filter(symbol -> symbol == '0' || symbol == '9').count()
                > REAL_DIGIT_COUNT);
  }

  private static @Nullable String findText(Expression expression) {
    return expression instanceof Expression.Literal(Value.BytesValue text, _)
        ? text.getString()
        : null;
  }
}
