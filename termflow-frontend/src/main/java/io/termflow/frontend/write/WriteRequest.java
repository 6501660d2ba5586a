package io.termflow.frontend.write;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.frontend.statement.RequestDigest;
import io.termflow.protocol.model.WriteDigest;
import java.util.List;
import java.util.Set;

/**
 * What one statement adds to a {@link WriteDigest}. The sum of the statements' {@code typeValue} is
 * stored, and so is that of their {@code inputValue}.
 *
 * @param value its {@link RequestDigest}
 */
public record WriteRequest(long value, long typeValue, long inputValue) {
  private static final Set<TypeKind> INTEGER_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT);

  /**
   * Covers the types that give one parameter value different meanings, such as 1 and true. Drivers
   * choose among the integer types freely.
   */
  public static long computeTypeValue(List<Value> parameters, List<DataType> types) {
    long typeValue = 1;
    for (int index = 0; index < parameters.size(); index++) {
      if (parameters.get(index) instanceof Value.LongValue
          && !INTEGER_KINDS.contains(types.get(index).kind())) {
        typeValue =
            RequestDigest.combineValues(typeValue + index, types.get(index).kind().getOid());
      }
    }
    return typeValue;
  }
}
