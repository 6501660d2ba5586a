package io.termflow.sql.binder;

import io.termflow.core.batch.Value;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.optimizer.PlanDefect;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the calls of scalar functions for which an earlier release could give another result. */
final class FunctionDefects {
  private static final Set<String> MATCH_FUNCTIONS = Set.of("~", "!~", "~*", "!~*", "regexp_like");

  /** Classes, and the first member of a bracket in SIMILAR TO. */
  private static final Pattern CHANGED_MEMBERS = Pattern.compile("\\\\[sSwWyY]|\\[:|\\[\\^?]");

  /** Groups and non-greedy quantifiers. */
  private static final Pattern CHANGED_CHOICES = Pattern.compile("\\((?!\\?)|[*+?}]\\?");

  private FunctionDefects() {}

  static Optional<PlanDefect> findDefect(String name, List<Expression> arguments) {
    TypeKind firstKind =
        arguments.isEmpty() ? TypeKind.UNKNOWN : arguments.getFirst().type().kind();
    if (name.equals("initcap")
        || (arguments.size() > 1 && hasChangedPattern(name, arguments.get(1)))) {
      return Optional.of(PlanDefect.TEXT_MATCHING);
    } else if (name.equals("to_char") && firstKind == TypeKind.REAL) {
      return Optional.of(PlanDefect.REAL_DIGITS);
    }
    return name.equals(Expressions.NULLIF)
            && (firstKind == TypeKind.TIMESTAMP || firstKind == TypeKind.DATE)
            && arguments.getLast().type().kind() == TypeKind.TIMESTAMPTZ
        ? Optional.of(PlanDefect.SHIFTED_NULLIF)
        : Optional.empty();
  }

  private static boolean hasChangedPattern(String name, Expression pattern) {
    if (Expressions.isCall(pattern, "similar_to_escape")) {
      return hasChangedPattern(name, Expressions.getArguments(pattern).getFirst());
    }
    boolean isMatch = MATCH_FUNCTIONS.contains(name);
    TypeKind kind = pattern.type().kind();
    if (!isMatch
        && !name.startsWith("regexp_")
        && !(name.equals("substring")
            && (kind == TypeKind.UNKNOWN || kind == TypeKind.TEXT || kind == TypeKind.VARCHAR))) {
      return false;
    }
    return !(pattern instanceof Expression.Literal(Value.BytesValue text, _))
        || CHANGED_MEMBERS.matcher(text.getString()).find()
        || (!isMatch && CHANGED_CHOICES.matcher(text.getString()).find());
  }
}
