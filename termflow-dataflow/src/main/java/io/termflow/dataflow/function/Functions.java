package io.termflow.dataflow.function;

import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The overloads of one name. They are defined on first use, so a JVM links only the lambdas and
 * libraries of the functions that its views call.
 */
public final class Functions {
  private static final Map<String, List<Overload>> OVERLOADS = new ConcurrentHashMap<>();

  private final List<Overload> overloads = new ArrayList<>();

  private Functions() {}

  /** Returns the overload of a resolved call other than AND, OR, CASE, COALESCE and IN. */
  public static Overload getOverload(Call call) {
    Overload best = null;
    int bestScore = -1;
    for (Overload overload : listOverloads(call.name())) {
      int score = overload.acceptsCount(call.arguments().size()) ? 0 : -1;
      for (int index = 0; score >= 0 && index < call.arguments().size(); index++) {
        TypeKind kind = TypeRules.getBaseKind(call.arguments().get(index).type());
        score =
            overload.getParameter(index) == kind
                ? score + 1
                : overload.getParameter(index) == ANY ? score : -1;
      }
      if (score > bestScore) {
        best = overload;
        bestScore = score;
      }
    }
    if (best == null) {
      throw OverloadSelector.createError(
          SqlState.UNDEFINED_FUNCTION, call.name(), call.arguments());
    }
    return best;
  }

  static List<Overload> listOverloads(String name) {
    List<Overload> cached = OVERLOADS.get(name);
    if (cached != null) {
      return cached;
    }
    Functions functions = new Functions();
    CoreFunctions.defineOverloads(name, functions);
    ArithmeticOperators.defineOverloads(name, functions);
    MathFunctions.defineOverloads(name, functions);
    TimeOperators.defineOverloads(name, functions);
    TimeTruncation.defineOverloads(name, functions);
    TimeBoundaries.defineOverloads(name, functions);
    TimeExtraction.defineOverloads(name, functions);
    TimeFunctions.defineOverloads(name, functions);
    TranscendentalFunctions.defineOverloads(name, functions);
    StringFunctions.defineOverloads(name, functions);
    PatternFunctions.defineOverloads(name, functions);
    JsonFunctions.defineOverloads(name, functions);
    JsonModifications.defineOverloads(name, functions);
    InputValidation.defineOverloads(name, functions);
    JsonTextFunctions.defineOverloads(name, functions);
    ArrayFunctions.defineOverloads(name, functions);
    QuantifiedComparison.defineOverloads(name, functions);
    ByteaFunctions.defineOverloads(name, functions);
    ShapeConstructors.defineOverloads(name, functions);
    ShapeAccessors.defineOverloads(name, functions);
    ShapeMeasures.defineOverloads(name, functions);
    CatalogCasts.defineOverloads(name, functions);
    if (!functions.overloads.isEmpty()) {
      OVERLOADS.put(name, functions.overloads);
    }
    return functions.overloads;
  }

  Overload define(TypeKind result, TypeKind... parameters) {
    Overload overload = new Overload(result, List.of(parameters));
    overloads.add(overload);
    return overload;
  }
}
