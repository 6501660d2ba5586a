package io.termflow.dataflow.function;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the rounded quotient of LONG operands with a division followed by a rounding. */
final class RoundedQuotientTest {
  private final FunctionResolver resolver = new FunctionResolver(ZoneOffset.UTC);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void matchesSeparateOperations() {
    for (DataType type : List.of(DataType.BIGINT, DataType.ofNumeric(18, 2))) {
      for (int scale = 0; scale < 17; scale++) {
        Expression quotient =
            resolver.resolveCall(
                "/",
                List.of(
                    resolver.resolveCast(new Expression.Column(0, type), DataType.NUMERIC),
                    new Expression.Column(1, DataType.BIGINT)));
        Expression rounded =
            resolver.resolveCall(
                "round",
                List.of(quotient, new Expression.Literal(Value.of(scale), DataType.INTEGER)));
        CompiledExpression expression = ExpressionCompiler.compile(rounded, ZoneOffset.UTC);
        for (int round = 0; round < 3000; round++) {
          long divisor = 1 + random.nextLong(1L << random.nextInt(52));
          long nearHalf =
              random.nextLong(1L << random.nextInt(58)) / divisor * divisor + divisor / 2;
          long dividend =
              (nearHalf / Numerics.getPowerOfTen(random.nextInt(scale + 1)) + random.nextInt(2))
                  * (random.nextBoolean() ? 1 : -1);
          Batch batch =
              Batch.fromRows(
                  List.of(type, DataType.BIGINT),
                  List.of(List.of(Value.of(dividend), Value.of(divisor))));
          assertEquals(
              DecimalMath.divide(
                      Numerics.fromValue(Value.of(dividend), type), BigDecimal.valueOf(divisor))
                  .setScale(scale, RoundingMode.HALF_UP),
              Numerics.fromValue(expression.evaluate(batch, 0).getValue(0), rounded.type()),
              dividend + " / " + divisor);
        }
      }
    }
  }
}
