package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.UNKNOWN;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses an overload as the chapter "Type Conversion" of PostgreSQL's manual describes. */
final class OverloadSelector {
  private final List<TypeKind> kinds;
  private List<Overload> candidates;

  private OverloadSelector(List<Overload> overloads, List<Expression> arguments) {
    kinds = arguments.stream().map(argument -> TypeRules.getBaseKind(argument.type())).toList();
    candidates =
        overloads.stream()
            .filter(
                overload -> overload.acceptsCount(kinds.size()) && acceptsKinds(overload, kinds))
            .toList();
  }

  static Overload selectOverload(String name, List<Expression> arguments) {
    OverloadSelector selector = new OverloadSelector(Functions.listOverloads(name), arguments);
    if (selector.candidates.isEmpty()) {
      if (selector.existsInPostgres(name)) {
        throw TermflowException.createUnsupported(
            (isOperator(name) ? "operator " : "function ")
                + name
                + selector.kinds.stream()
                    .map(TypeKind::getSqlName)
                    .collect(Collectors.joining(", ", "(", ")")));
      }
      throw createError(SqlState.UNDEFINED_FUNCTION, name, arguments);
    }
    selector.narrowCandidates(isOperator(name));
    if (selector.candidates.size() > 1) {
      throw createError(SqlState.AMBIGUOUS_FUNCTION, name, arguments);
    }
    return selector.candidates.getFirst();
  }

  /** See {@link FunctionResolver#selectSignature}. */
  static int selectSignature(
      String name,
      List<List<TypeKind>> signatures,
      boolean includesBuiltIn,
      List<Expression> arguments) {
    List<Overload> builtIn = includesBuiltIn ? Functions.listOverloads(name) : List.of();
    List<Overload> declared =
        signatures.stream().map(parameters -> new Overload(ANY, parameters)).toList();
    OverloadSelector selector =
        new OverloadSelector(
            Stream.concat(
                    builtIn.stream(),
                    declared.stream()
                        .filter(overload -> builtIn.stream().noneMatch(overload::hasParametersOf)))
                .toList(),
            arguments);
    if (selector.candidates.stream().noneMatch(declared::contains)) {
      return -1;
    }
    // The other rules do not distinguish text, varchar and char arguments.
    selector.keepIfAny(
        overload ->
            IntStream.range(0, arguments.size())
                .allMatch(
                    index -> overload.getParameter(index) == arguments.get(index).type().kind()));
    selector.narrowCandidates(/* isOperator= */ false);
    if (selector.candidates.size() > 1) {
      throw createError(SqlState.AMBIGUOUS_FUNCTION, name, arguments);
    }
    return declared.indexOf(selector.candidates.getFirst());
  }

  /** Recognizes the signatures that PostgreSQL has for {@code name}, beyond those defined here. */
  private boolean existsInPostgres(String name) {
    return name.startsWith("st_")
        || (kinds.size() > 1
            && switch (name) {
              case "-" -> kinds.getFirst() == TypeKind.JSONB && kinds.getLast() != TypeKind.JSONB;
              case "width_bucket" -> kinds.size() == 2 && kinds.getLast().isArray();
              case "overlay", "position", "btrim", "ltrim", "rtrim", "~~", "!~~" ->
                  kinds.getFirst() == TypeKind.BYTEA;
              case "regexp_count", "regexp_replace", "regexp_substr" ->
                  kinds.lastIndexOf(TypeKind.INTEGER) > 1;
              default -> false;
            });
  }

  static TermflowException createError(SqlState state, String name, List<Expression> arguments) {
    List<String> types =
        arguments.stream().map(argument -> argument.type().kind().getSqlName()).toList();
    String problem = state == SqlState.AMBIGUOUS_FUNCTION ? "is not unique" : "does not exist";
    return new TermflowException(
        state,
        isOperator(name) && !types.isEmpty()
            ? "operator "
                + problem
                + ": "
                + (types.size() > 1 ? types.getFirst() + " " : "")
                + name
                + " "
                + types.getLast()
            : "function " + name + "(" + String.join(", ", types) + ") " + problem);
  }

  private static boolean isOperator(String name) {
    return !name.isEmpty() && "+-*/<>=~!@#%^&|?".indexOf(name.charAt(0)) >= 0;
  }

  private static boolean acceptsKinds(Overload overload, List<TypeKind> kinds) {
    return IntStream.range(0, kinds.size())
        .allMatch(
            index ->
                overload.getParameter(index) == ANY
                    || TypeRules.canCast(
                        kinds.get(index), overload.getParameter(index), CastContext.IMPLICIT));
  }

  private void narrowCandidates(boolean isOperator) {
    List<TypeKind> knownKinds = kinds.stream().filter(kind -> kind != UNKNOWN).distinct().toList();
    if (isOperator && kinds.size() == 2 && knownKinds.size() == 1) {
      keepIfAny(
          overload ->
              overload.getParameter(0) == knownKinds.getFirst()
                  && overload.getParameter(1) == knownKinds.getFirst());
    }
    keepMostMatches(false);
    keepMostMatches(true);
    List<Overload> beforeCategories = candidates;
    for (int index = 0; index < kinds.size(); index++) {
      if (kinds.get(index) == UNKNOWN && !keepCategory(index, beforeCategories)) {
        candidates = beforeCategories;
        break;
      }
    }
    if (knownKinds.size() == 1) {
      keepIfAny(
          overload ->
              acceptsKinds(overload, Collections.nCopies(kinds.size(), knownKinds.getFirst())));
    }
  }

  private void keepMostMatches(boolean countsPreferred) {
    ToLongFunction<Overload> countMatches =
        overload ->
            IntStream.range(0, kinds.size())
                .filter(
                    index ->
                        kinds.get(index) != UNKNOWN
                            && (overload.getParameter(index) == kinds.get(index)
                                || (countsPreferred
                                    && overload.getParameter(index)
                                        == TypeRules.getPreferredKind(kinds.get(index)))))
                .count();
    long maxCount = candidates.stream().mapToLong(countMatches).max().orElseThrow();
    keepIfAny(overload -> countMatches.applyAsLong(overload) == maxCount);
  }

  /** Decides the category of an unknown argument; returns false if {@code overloads} disagree. */
  private boolean keepCategory(int index, List<Overload> overloads) {
    List<TypeKind> categories =
        overloads.stream()
            .map(overload -> TypeRules.getPreferredKind(overload.getParameter(index)))
            .distinct()
            .toList();
    if (categories.size() > 1 && !categories.contains(TEXT)) {
      return false;
    }
    TypeKind preferred = categories.size() > 1 ? TEXT : categories.getFirst();
    keepIfAny(overload -> overload.getParameter(index) == preferred);
    return true;
  }

  private void keepIfAny(Predicate<Overload> condition) {
    List<Overload> kept = candidates.stream().filter(condition).toList();
    candidates = kept.isEmpty() ? candidates : kept;
  }
}
