package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.JSONB;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.spatial.ShapeText;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Json.JsonArray;
import io.termflow.dataflow.value.Json.JsonObject;
import io.termflow.dataflow.value.Json.JsonString;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Extraction from, tests on, and construction of jsonb. */
final class JsonFunctions {
  /** The types of a path: an array, or its text as in stored plans. */
  private static final List<TypeKind> PATH_KINDS = List.of(TEXT, TypeKind.TEXT_ARRAY);

  private JsonFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    TypeKind extracted = name.endsWith(">>") || name.endsWith("_text") ? TEXT : JSONB;
    switch (name) {
      case "->", "->>" -> {
        functions
            .define(extracted, JSONB, TEXT)
            .markInfallible()
            .computeObject(
                row ->
                    toResult(
                        row,
                        getDocument(row)
                            .findMember(
                                row.parseString(1, byte[].class, JsonFunctions::quoteKey))));
        functions
            .define(extracted, JSONB, INTEGER)
            .markInfallible()
            .computeObject(
                row -> {
                  // PostgreSQL stores a scalar document as an array of one element.
                  JsonSlice document = getDocument(row);
                  return toResult(
                      row,
                      document.isScalar() && (row.getLong(1) == 0 || row.getLong(1) == -1)
                          ? document
                          : document.findElement(row.getLong(1)));
                });
      }
      case "#>", "#>>" ->
          PATH_KINDS.forEach(
              kind ->
                  functions
                      .define(extracted, JSONB, kind)
                      .computeObject(row -> followPath(row, getPath(row))));
      case "jsonb_extract_path", "jsonb_extract_path_text" ->
          functions
              .define(extracted, JSONB, TEXT)
              .markVariadic()
              .markInfallible()
              .computeObject(row -> followPath(row, getVariadicPath(row)));
      case "?", "jsonb_exists" ->
          functions
              .define(BOOLEAN, JSONB, TEXT)
              .markInfallible()
              .computeBoolean(row -> hasKey(row.getJson(0), row.getString(1)));
      case "?|", "?&" ->
          PATH_KINDS.forEach(
              kind ->
                  functions
                      .define(BOOLEAN, JSONB, kind)
                      .computeBoolean(
                          row -> {
                            Json document = row.getJson(0);
                            Stream<String> keys =
                                getPath(row).stream()
                                    .filter(key -> !key.isNull())
                                    .map(Value::getString);
                            return name.equals("?|")
                                ? keys.anyMatch(key -> hasKey(document, key))
                                : keys.allMatch(key -> hasKey(document, key));
                          }));
      case "@>" ->
          functions
              .define(BOOLEAN, JSONB, JSONB)
              .markInfallible()
              .computeBoolean(row -> containsDocument(row.getJson(0), row.getJson(1)));
      case "<@" ->
          functions
              .define(BOOLEAN, JSONB, JSONB)
              .expandTo(
                  operands -> new Call("@>", List.copyOf(operands.reversed()), DataType.BOOLEAN));
      case "||" ->
          functions
              .define(JSONB, JSONB, JSONB)
              .computeObject(row -> concatenateDocuments(row.getJson(0), row.getJson(1)));
      case "jsonb_typeof" ->
          functions
              .define(TEXT, JSONB)
              .markInfallible()
              .computeObject(row -> row.getJson(0).getTypeName());
      case "jsonb_array_length" ->
          functions
              .define(INTEGER, JSONB)
              .computeLong(
                  row -> {
                    if (row.getJson(0) instanceof JsonArray array) {
                      return array.elements().size();
                    }
                    throw new TermflowException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "cannot get array length of a jsonb " + row.getJson(0).getTypeName());
                  });
      case "to_jsonb" -> functions.define(JSONB, ANY).computeObject(row -> convertArgument(row, 0));
      case "jsonb_build_array", "jsonb_build_object" -> {
        Function<Arguments, @Nullable Object> builder =
            row ->
                name.endsWith("array")
                    ? new JsonArray(
                        IntStream.range(0, row.getCount())
                            .mapToObj(index -> convertArgument(row, index))
                            .toList())
                    : buildObject(row);
        functions.define(JSONB).computeObject(builder);
        functions.define(JSONB, ANY).markVariadic().markNonStrict().computeObject(builder);
      }
      default -> {}
    }
  }

  private static JsonSlice getDocument(Arguments row) {
    return new JsonSlice(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  private static byte[] quoteKey(String key) {
    return Utf8.encode(Json.format(new JsonString(key)));
  }

  private static Value toResult(Arguments row, @Nullable JsonSlice slice) {
    return slice == null
        ? Value.NULL
        : row.getResultType().kind() == TEXT ? slice.toTextValue() : slice.toJsonValue();
  }

  private static Value followPath(Arguments row, List<Value> path) {
    JsonSlice slice = path.contains(Value.NULL) ? null : getDocument(row);
    for (int index = 0; index < path.size() && slice != null; index++) {
      String step = path.get(index).getString();
      slice =
          slice.isArray() && isIndex(step)
              ? slice.findElement(Long.parseLong(step.trim()))
              : slice.findMember(quoteKey(step));
    }
    return toResult(row, slice);
  }

  static boolean isIndex(String step) {
    return step.matches(" *[+-]?\\d{1,10}");
  }

  static List<Value> getPath(Arguments row) {
    return row.getType(1).kind().isArray()
        ? row.getArray(1)
        : row.parseString(
            1,
            ArrayValue.class,
            text ->
                ArrayValue.fromValue(
                    ValueFormat.create(DataType.TEXT_ARRAY, row.getZone())
                        .parseValue(Utf8.encode(text), false)));
  }

  static List<Value> getVariadicPath(Arguments row) {
    return IntStream.range(1, row.getCount()).mapToObj(row::getValue).toList();
  }

  private static List<Json> listElements(Json node) {
    return node instanceof JsonArray array ? array.elements() : List.of(node);
  }

  private static boolean hasKey(Json document, String key) {
    return document instanceof JsonObject object
        ? object.members().containsKey(key)
        : listElements(document).contains(new JsonString(key));
  }

  /** Only at the top level does an array contain a bare scalar. */
  private static boolean containsDocument(Json outer, Json inner) {
    return containsNode(
        outer,
        outer instanceof JsonArray && !(inner instanceof JsonObject)
            ? new JsonArray(listElements(inner))
            : inner);
  }

  private static boolean containsNode(Json outer, Json inner) {
    if (outer instanceof JsonObject container && inner instanceof JsonObject object) {
      return object.members().entrySet().stream()
          .allMatch(
              member -> {
                Json value = container.members().get(member.getKey());
                return value != null && containsNode(value, member.getValue());
              });
    }
    if (outer instanceof JsonArray container && inner instanceof JsonArray array) {
      return array.elements().stream()
          .allMatch(
              element ->
                  container.elements().stream()
                      .anyMatch(candidate -> containsNode(candidate, element)));
    }
    return Json.compareDocuments(outer, inner) == 0;
  }

  private static Json concatenateDocuments(Json left, Json right) {
    if (left instanceof JsonObject first && right instanceof JsonObject second) {
      JsonObject merged = new JsonObject();
      merged.members().putAll(first.members());
      merged.members().putAll(second.members());
      return merged;
    }
    return new JsonArray(
        Stream.concat(listElements(left).stream(), listElements(right).stream()).toList());
  }

  private static Json buildObject(Arguments row) {
    JsonObject object = new JsonObject();
    for (int index = 0; index < row.getCount(); index += 2) {
      object.members().put(getKey(row, index), convertArgument(row, index + 1));
    }
    return object;
  }

  /** Returns argument {@code index} as the key of an object. */
  static String getKey(Arguments row, int index) {
    DataType type = row.getType(index);
    if (index + 1 == row.getCount()
        || row.isNull(index)
        || type.kind() == JSONB
        || type.kind() == TypeKind.JSON
        || type.kind().isArray()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "argument "
              + (index + 1)
              + " of "
              + row.getResultType()
              + "_build_object must be a scalar key that is not NULL and is followed by a value");
    }
    return formatScalar(row.getValue(index), type, row.getZone());
  }

  private static Json convertArgument(Arguments row, int index) {
    return convertValue(row.getValue(index), row.getType(index), row.getZone());
  }

  static Json convertValue(Value value, DataType type, ZoneId zone) {
    if (value.isNull()) {
      return new Json.JsonNull();
    }
    if (type.kind().isArray()) {
      return new JsonArray(
          ArrayValue.fromValue(value).stream()
              .map(element -> convertValue(element, type.getElementType(), zone))
              .toList());
    }
    TypeKind category = TypeRules.getPreferredKind(type.kind());
    if (category == JSONB || category == TypeKind.JSON) {
      return Json.parse(value.getBytes(), 0, value.getBytes().length);
    }
    if (category == TypeKind.GEOMETRY) {
      byte[] document = Utf8.encode(ShapeText.formatJson(value.getBytes()));
      return Json.parse(document, 0, document.length);
    }
    String text = formatScalar(value, type, zone);
    return category == BOOLEAN
        ? new Json.JsonBoolean(value.getLong() != 0)
        : category == DOUBLE && !text.matches("NaN|-?Infinity")
            ? new Json.JsonNumber(Numerics.parseDecimal(text))
            : new JsonString(text);
  }

  /** Timestamps are in ISO 8601 form, with a T and a full offset. */
  static String formatScalar(Value value, DataType type, ZoneId zone) {
    return switch (type.kind()) {
      case TEXT -> value.getString();
      case BOOLEAN -> Boolean.toString(value.getLong() != 0);
      case TIMESTAMP, TIMESTAMPTZ ->
          ValueFormat.create(type, zone)
              .formatValue(value)
              .replaceFirst(" ", "T")
              .replaceFirst("([+-]\\d\\d)( BC)?$", "$1:00$2");
      default -> ValueFormat.create(type, zone).formatValue(value);
    };
  }
}
