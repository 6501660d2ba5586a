package io.termflow.dataflow.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the text kernels and the result cache on many batches against the JDK's strings. */
final class TextExpressionTest {
  private static final Expression TEXT = new Expression.Column(0, DataType.TEXT);

  private final FunctionResolver resolver = new FunctionResolver(ZoneOffset.UTC);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void mapsCase() {
    for (String alphabet : List.of("@AZ[`az{", "aZéÄ")) {
      checkCall(alphabet, text -> text.toLowerCase(Locale.ROOT), "lower");
      checkCall(alphabet, text -> text.toUpperCase(Locale.ROOT), "upper");
    }
  }

  @Test
  void splitsAtDelimiters() {
    for (String delimiter : List.of("/", "//", "é/")) {
      for (int position : List.of(1, 2, 4)) {
        checkCall(
            "/aé",
            text -> {
              String[] parts = text.split(Pattern.quote(delimiter), -1);
              return position <= parts.length ? parts[position - 1] : "";
            },
            "split_part",
            delimiter,
            Integer.toString(position));
      }
    }
  }

  @Test
  void cachesResultsOfFewAndOfManyValues() {
    for (String alphabet : List.of("ab", "abcdefghijklmnopqrstuvwxyz")) {
      checkCall(alphabet, text -> text.replaceFirst("a+", "-"), "regexp_replace", "a+", "-");
    }
  }

  private void checkCall(
      String alphabet, UnaryOperator<String> model, String name, String... constants) {
    List<Expression> arguments = new ArrayList<>(List.of(TEXT));
    for (String constant : constants) {
      arguments.add(new Expression.Literal(Value.of(constant), DataType.UNKNOWN));
    }
    CompiledExpression expression =
        ExpressionCompiler.compile(resolver.resolveCall(name, arguments), ZoneOffset.UTC);
    for (int round = 0; round < 200; round++) {
      List<List<Value>> rows =
          Stream.generate(() -> List.of(createValue(alphabet)))
              .limit(random.nextInt(1, 600))
              .toList();
      Vector results = expression.evaluate(Batch.fromRows(List.of(DataType.TEXT), rows), 0);
      for (int row = 0; row < rows.size(); row++) {
        Value value = rows.get(row).getFirst();
        assertEquals(
            value.isNull() ? value : Value.of(model.apply(value.getString())),
            results.getValue(row),
            name);
      }
    }
  }

  private Value createValue(String alphabet) {
    StringBuilder text = new StringBuilder();
    random
        .ints(random.nextInt(10), 0, alphabet.length())
        .forEach(index -> text.append(alphabet.charAt(index)));
    return random.nextInt(500) == 0 ? Value.NULL : Value.of(text.toString());
  }
}
