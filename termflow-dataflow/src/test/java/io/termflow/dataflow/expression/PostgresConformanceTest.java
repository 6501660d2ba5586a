package io.termflow.dataflow.expression;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Json.JsonArray;
import io.termflow.dataflow.value.Json.JsonNumber;
import io.termflow.dataflow.value.Json.JsonString;
import io.termflow.dataflow.value.TimeZones;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares with results that generate_expression_cases.py recorded from PostgreSQL 15. Each case
 * runs with its values as literals, as columns and as a mix, between NULL rows that hold garbage.
 * The system property expression.cases names another file of cases.
 */
class PostgresConformanceTest {
  private static final int ROW_COUNT = 12;
  private static final int FIRST_VALUE_ROW = 3;

  @Test
  void matchesRecordedResults() throws IOException {
    List<String> lines =
        Files.readAllLines(
            Path.of(
                System.getProperty(
                    "expression.cases", "src/test/resources/expression-cases.jsonl")));
    List<String> differences = new ArrayList<>();
    for (String line : lines) {
      byte[] bytes = Utf8.encode(line);
      List<Json> fields = ((JsonArray) Json.parse(bytes, 0, bytes.length)).elements();
      String expected =
          fields.get(2) instanceof JsonNumber oid
              ? oid.value()
                  + " "
                  + (fields.get(3) instanceof JsonString text ? "'" + text.value() + "'" : "NULL")
              : getText(fields.get(2));
      for (double columnShare : new double[] {0, 1, 0.5}) {
        String actual =
            new Evaluation(
                    TimeZones.parseZone(getText(fields.get(0))), columnShare, line.hashCode())
                .describeOutcome(fields.get(1));
        // With several errors in one expression, either may be reported.
        boolean isOtherError =
            fields.get(2) instanceof JsonString
                && actual.length() == expected.length()
                && countNodes(fields.get(1)) > 1;
        if (!actual.equals(expected) && !isOtherError) {
          differences.add(line + " => " + actual + " with column share " + columnShare);
          break;
        }
      }
    }
    assertTrue(lines.size() > 1000);
    assertTrue(
        differences.isEmpty(),
        differences.size() + " differences:\n" + String.join("\n", differences));
  }

  private static String getText(Json node) {
    return ((JsonString) node).value();
  }

  private static int countNodes(Json node) {
    return node instanceof JsonArray call
        ? 1 + call.elements().stream().mapToInt(PostgresConformanceTest::countNodes).sum()
        : 0;
  }

  private static DataType parseType(String name) {
    String[] parts = name.split("[(,)]", -1);
    TypeKind kind =
        switch (parts[0]) {
          case "bool" -> TypeKind.BOOLEAN;
          case "int2" -> TypeKind.SMALLINT;
          case "int4" -> TypeKind.INTEGER;
          case "int8" -> TypeKind.BIGINT;
          case "float4" -> TypeKind.REAL;
          case "float8" -> TypeKind.DOUBLE;
          case "?" -> TypeKind.UNKNOWN;
          default -> TypeKind.valueOf(parts[0].toUpperCase(Locale.ROOT));
        };
    return new DataType(
        kind,
        parts.length > 2 ? Integer.parseInt(parts[1]) : -1,
        parts.length > 3 ? Integer.parseInt(parts[2]) : -1);
  }

  private static final class Evaluation {
    private final ZoneId zone;
    private final FunctionResolver resolver;
    private final double columnShare;
    private final SplittableRandom random;
    private final List<Vector> columns = new ArrayList<>();

    Evaluation(ZoneId zone, double columnShare, long seed) {
      this.zone = zone;
      this.columnShare = columnShare;
      resolver = new FunctionResolver(zone);
      random = new SplittableRandom(seed);
    }

    String describeOutcome(Json tree) {
      Expression expression = null;
      try {
        expression = resolveNode(tree);
        DataType type = expression.type();
        Batch batch = new Batch(ROW_COUNT, columns, null);
        Vector result = evaluateGuarded(expression, batch);
        Value value = result.getValue(ROW_COUNT - 1);
        assertEquals(
            value,
            evaluateGuarded(Expressions.foldConstants(expression, zone), batch)
                .getValue(FIRST_VALUE_ROW));
        Batch valueRows = batch.slice(FIRST_VALUE_ROW, ROW_COUNT);
        if (type.kind() == TypeKind.BOOLEAN) {
          assertEquals(
              value.equals(Value.of(true)) ? valueRows.rowCount() : 0,
              ExpressionCompiler.compilePredicate(expression, zone)
                  .filterBatch(valueRows, 0)
                  .rowCount());
        }
        if (value.isNull()) {
          return type.kind().getOid() + " NULL";
        }
        ValueFormat format = ValueFormat.create(type, zone);
        ByteWriter binary = new ByteWriter(1);
        format.formatBinary(result, ROW_COUNT - 1, binary);
        String text = format.formatValue(value);
        assertEquals(text, format.formatValue(format.parseValue(binary.toByteArray(), true)));
        assertEquals(text, format.formatValue(format.parseValue(Utf8.encode(text), false)));
        return type.kind().getOid() + " '" + text + "'";
      } catch (TermflowException e) {
        return expression == null || Expressions.canFail(expression)
            ? e.getSqlState().getCode()
            : "canFail is false, but: " + e;
      } catch (RuntimeException | AssertionError e) {
        return e + " at " + e.getStackTrace()[0];
      }
    }

    /** Leaves out the NULL rows if a call could compute something else from them, and fail. */
    private Vector evaluateGuarded(Expression expression, Batch batch) {
      boolean seesNulls =
          Expressions.containsNode(
              expression, node -> node instanceof Call call && !Expressions.isStrict(call));
      int[] rows =
          IntStream.range(0, ROW_COUNT).map(row -> Math.max(row, FIRST_VALUE_ROW)).toArray();
      return ExpressionCompiler.compile(expression, zone)
          .evaluate(seesNulls ? batch.gather(rows, ROW_COUNT) : batch, 0);
    }

    private Expression resolveNode(Json node) {
      if (!(node instanceof JsonArray(List<Json> elements))) {
        return resolveValue(getText(node).split(":", 2));
      }
      String name = getText(elements.getFirst());
      if (name.equals("cast")) {
        return resolver.resolveCast(
            resolveNode(elements.get(1)), parseType(getText(elements.get(2))));
      }
      List<Expression> arguments = elements.stream().skip(1).map(this::resolveNode).toList();
      if (name.equals("similar")) {
        return resolver.resolveCall(
            "~", arguments.get(0), resolver.resolveCall("similar_to_escape", arguments.get(1)));
      }
      if (name.equals("in")) {
        // Items that read columns are typed by another rule, so the list keeps its literals.
        Evaluation literals = new Evaluation(zone, 0, 0);
        arguments =
            Stream.concat(
                    Stream.of(arguments.getFirst()),
                    elements.stream().skip(2).map(literals::resolveNode))
                .toList();
      }
      return resolver.resolveCall(name, arguments);
    }

    private Expression resolveValue(String[] parts) {
      if (parts[0].equals("#")) {
        return Expressions.createNumber(parts[1]);
      }
      Expression literal =
          resolver.coerceTo(
              new Literal(Value.of(parts.length > 1 ? parts[1] : null), DataType.UNKNOWN),
              parseType(parts[0]),
              CastContext.EXPLICIT);
      if (parts[0].equals("?") || random.nextDouble() >= columnShare) {
        return literal;
      }
      VectorBuilder builder = VectorBuilder.create(literal.type(), ROW_COUNT);
      for (int row = 0; row < ROW_COUNT; row++) {
        builder.appendValue(row < FIRST_VALUE_ROW ? Value.NULL : ((Literal) literal).value());
      }
      Vector column = builder.build();
      if (column instanceof LongVector longs) {
        System.arraycopy(
            new long[] {Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()},
            0,
            longs.values(),
            0,
            FIRST_VALUE_ROW);
      } else if (column
              instanceof BytesVector(int[] codes, BytesDictionary entries, boolean[] nulls)
          && random.nextBoolean()) {
        // Unreferenced empty entries make the dictionary too large to be evaluated by entry.
        int[] offsets = new int[2 * ROW_COUNT + 1];
        Arrays.setAll(offsets, code -> entries.offsets()[Math.min(code, entries.entryCount())]);
        column =
            new BytesVector(
                codes, new BytesDictionary(entries.data(), offsets, 2 * ROW_COUNT), nulls);
      }
      columns.add(column);
      return new Column(columns.size() - 1, literal.type());
    }
  }
}
