package io.termflow.dataflow.function;

import static java.util.Map.entry;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Types the calls that take arrays of any element type. */
final class ArrayResolver {
  /**
   * For each function, its result and its parameters, with "?" before the optional ones: A is the
   * array type, E its element type, b boolean, i integer, I integer[], j json and t text.
   */
  private static final Map<String, String> SIGNATURES =
      Map.ofEntries(
          entry("array_append", "A:AE"),
          entry("array_prepend", "A:EA"),
          entry("array_cat", "A:AA"),
          entry("array_remove", "A:AE"),
          entry("array_replace", "A:AEE"),
          entry("array_position", "i:AE?i"),
          entry("array_positions", "I:AE"),
          entry("array_fill", "A:EI"),
          entry("trim_array", "A:Ai"),
          entry("arraycontains", "b:AA"),
          entry("arraycontained", "b:AA"),
          entry("arrayoverlap", "b:AA"),
          entry("cardinality", "i:A"),
          entry("array_ndims", "i:A"),
          entry("array_dims", "t:A"),
          entry("array_length", "i:Ai"),
          entry("array_lower", "i:Ai"),
          entry("array_upper", "i:Ai"),
          entry("array_to_string", "t:At?t"),
          entry("array_to_json", "j:A"));

  private static final Map<String, String> CONTAINMENT_OPERATORS =
      Map.of("@>", "arraycontains", "<@", "arraycontained", "&&", "arrayoverlap");

  private final FunctionResolver resolver;

  ArrayResolver(FunctionResolver resolver) {
    this.resolver = resolver;
  }

  /** Returns null unless {@code name} is an array function, or an operator on an array. */
  @Nullable Expression tryResolveCall(String name, List<Expression> arguments) {
    String function = findFunction(name, arguments);
    String signature = SIGNATURES.get(function);
    if (signature == null) {
      return null;
    }
    String parameters = signature.substring(2).replace("?", "");
    boolean hasValidCount =
        arguments.size() == parameters.length() || arguments.size() == signature.indexOf('?') - 2;
    DataType element = hasValidCount ? findElementType(function, parameters, arguments) : null;
    if (element == null) {
      throw OverloadSelector.createError(SqlState.UNDEFINED_FUNCTION, name, arguments);
    }
    List<Expression> coerced = new ArrayList<>();
    for (Expression argument : arguments) {
      DataType type = getType(parameters.charAt(coerced.size()), element);
      if (!FunctionResolver.canCast(argument.type(), type, CastContext.IMPLICIT)) {
        throw OverloadSelector.createError(SqlState.UNDEFINED_FUNCTION, name, arguments);
      }
      coerced.add(resolver.coerceTo(argument, type, CastContext.IMPLICIT));
    }
    return new Expression.Call(function, coerced, getType(signature.charAt(0), element));
  }

  private static String findFunction(String name, List<Expression> arguments) {
    TypeKind left = arguments.getFirst().type().kind();
    TypeKind right = arguments.getLast().type().kind();
    if (!left.isArray() && !right.isArray()) {
      return name;
    }
    if (!name.equals("||")) {
      return CONTAINMENT_OPERATORS.getOrDefault(name, name);
    }
    return isScalar(left) ? "array_prepend" : isScalar(right) ? "array_append" : "array_cat";
  }

  private static boolean isScalar(TypeKind kind) {
    return !kind.isArray() && kind != TypeKind.UNKNOWN;
  }

  /** Returns null if the arguments have no common element type. */
  private static @Nullable DataType findElementType(
      String function, String parameters, List<Expression> arguments) {
    TypeKind common = TypeKind.UNKNOWN;
    for (int index = 0; index < arguments.size(); index++) {
      TypeKind kind = arguments.get(index).type().kind();
      char parameter = parameters.charAt(index);
      if (kind == TypeKind.UNKNOWN || (parameter != 'A' && parameter != 'E')) {
        continue;
      }
      TypeKind element = kind.getElementKind();
      if (kind.isArray() != (parameter == 'A')
          || (CONTAINMENT_OPERATORS.containsValue(function)
              && common != TypeKind.UNKNOWN
              && common != element)) {
        return null;
      }
      if (common == TypeKind.UNKNOWN || !TypeRules.canCast(element, common, CastContext.IMPLICIT)) {
        common = element;
      }
    }
    if (common == TypeKind.UNKNOWN
        && (function.equals("array_fill")
            || !(parameters.contains("E") || function.equals("array_cat")))) {
      throw new TermflowException(
          SqlState.DATATYPE_MISMATCH,
          "could not determine the element type of "
              + function
              + ", because its input has type unknown");
    }
    return common == TypeKind.UNKNOWN ? DataType.TEXT : DataType.of(common);
  }

  private static DataType getType(char symbol, DataType element) {
    return switch (symbol) {
      case 'A' -> element.getArrayType();
      case 'E' -> element;
      case 'b' -> DataType.BOOLEAN;
      case 'i' -> DataType.INTEGER;
      case 'I' -> DataType.INTEGER.getArrayType();
      case 'j' -> DataType.JSON;
      default -> DataType.TEXT;
    };
  }
}
