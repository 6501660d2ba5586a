package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.JSONB;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TEXT_ARRAY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.value.Json;
import io.termflow.dataflow.value.Json.JsonArray;
import io.termflow.dataflow.value.Json.JsonObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The functions that return a changed copy of a jsonb document. */
final class JsonModifications {
  /** What happens at the last step of a path. */
  private enum Action {
    DELETE,
    REPLACE,
    REPLACE_OR_CREATE,
    INSERT_BEFORE,
    INSERT_AFTER
  }

  /** {@code value} is null for {@link Action#DELETE}. */
  private record PathChange(List<Value> path, Action action, @Nullable Json value) {
    Json applyTo(Json node, int level) {
      if (path.get(level).isNull()) {
        throw new TermflowException(
            SqlState.NULL_VALUE_NOT_ALLOWED,
            "path element at position " + (level + 1) + " is null");
      }
      return switch (node) {
        case JsonObject object -> changeObject(object, level);
        case JsonArray array -> changeArray(array, level);
        default -> node;
      };
    }

    private Json changeObject(JsonObject object, int level) {
      String key = path.get(level).getString();
      Json member = object.members().get(key);
      JsonObject changed = new JsonObject();
      changed.members().putAll(object.members());
      if (level < path.size() - 1) {
        changed.members().computeIfPresent(key, (_, child) -> applyTo(child, level + 1));
      } else if (value == null) {
        changed.members().remove(key);
      } else if (member != null && isInsertion()) {
        throw createError("cannot replace existing key \"" + key + "\"; use jsonb_set");
      } else if (member != null || action != Action.REPLACE) {
        changed.members().put(key, value);
      }
      return changed;
    }

    private Json changeArray(JsonArray array, int level) {
      List<Json> elements = new ArrayList<>(array.elements());
      long index = parseIndex(level);
      index += index < 0 ? elements.size() : 0;
      boolean isLast = level == path.size() - 1;
      if (index < 0 || index >= elements.size()) {
        if (isLast && value != null && action != Action.REPLACE) {
          elements.add(index < 0 ? 0 : elements.size(), value);
        }
      } else if (!isLast) {
        elements.set((int) index, applyTo(elements.get((int) index), level + 1));
      } else if (value == null) {
        elements.remove((int) index);
      } else if (isInsertion()) {
        elements.add((int) index + (action == Action.INSERT_AFTER ? 1 : 0), value);
      } else {
        elements.set((int) index, value);
      }
      return new JsonArray(elements);
    }

    private boolean isInsertion() {
      return action == Action.INSERT_BEFORE || action == Action.INSERT_AFTER;
    }

    private int parseIndex(int level) {
      String step = path.get(level).getString();
      try {
        if (step.matches("\\s*[+-]?\\d+")) {
          return Integer.parseInt(step.strip());
        }
      } catch (NumberFormatException _) {
        // It is out of range.
      }
      throw new TermflowException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "path element at position " + (level + 1) + " is not an integer: \"" + step + "\"");
    }
  }

  private JsonModifications() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "-" -> {
        functions
            .define(JSONB, JSONB, TEXT)
            .computeObject(row -> deleteKeys(row.getJson(0), List.of(row.getValue(1))));
        functions
            .define(JSONB, JSONB, TEXT_ARRAY)
            .computeObject(row -> deleteKeys(row.getJson(0), row.getArray(1)));
        functions
            .define(JSONB, JSONB, INTEGER)
            .computeObject(row -> deleteElement(row.getJson(0), row.getLong(1)));
      }
      case "#-" ->
          functions
              .define(JSONB, JSONB, TEXT_ARRAY)
              .computeObject(row -> changePath(row, Action.DELETE));
      case "jsonb_set" ->
          definePathChange(
              functions, Action.REPLACE_OR_CREATE, Action.REPLACE_OR_CREATE, Action.REPLACE);
      case "jsonb_insert" ->
          definePathChange(
              functions, Action.INSERT_BEFORE, Action.INSERT_AFTER, Action.INSERT_BEFORE);
      case "jsonb_strip_nulls" ->
          functions
              .define(JSONB, JSONB)
              .markInfallible()
              .computeObject(row -> stripNulls(row.getJson(0)));
      case Expressions.CHECK_JSON_RECORDS ->
          functions.define(JSONB, JSONB).computeObject(row -> checkRecords(row.getJson(0)));
      default -> {}
    }
  }

  private static Json checkRecords(Json document) {
    if (!(document instanceof JsonArray(List<Json> elements)
        && elements.stream().allMatch(JsonObject.class::isInstance))) {
      throw createError(
          "jsonb_to_recordset needs an array of objects, and jsonb_to_record an object");
    }
    return document;
  }

  /** Defines a function whose optional fourth argument selects the action. */
  private static void definePathChange(
      Functions functions, Action defaultAction, Action trueAction, Action falseAction) {
    functions
        .define(JSONB, JSONB, TEXT_ARRAY, JSONB)
        .computeObject(row -> changePath(row, defaultAction));
    functions
        .define(JSONB, JSONB, TEXT_ARRAY, JSONB, BOOLEAN)
        .computeObject(row -> changePath(row, row.getLong(3) != 0 ? trueAction : falseAction));
  }

  private static Json changePath(Arguments row, Action action) {
    Json document = row.getJson(0);
    List<Value> path = row.getArray(1);
    if (isScalar(document)) {
      throw createError(
          "cannot " + (action == Action.DELETE ? "delete" : "set") + " path in scalar");
    }
    boolean canAdd = action != Action.DELETE && action != Action.REPLACE;
    if (path.isEmpty() || (!canAdd && isEmpty(document))) {
      return document;
    }
    Json value = action == Action.DELETE ? null : row.getJson(2);
    Json changed = new PathChange(path, action, value).applyTo(document, 0);
    if (value != null && computeDepth(changed) > Json.MAX_DEPTH) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the jsonb value would be nested more than " + Json.MAX_DEPTH + " levels deep");
    }
    return changed;
  }

  private static Json deleteKeys(Json document, List<Value> values) {
    Set<String> keys =
        values.stream()
            .filter(key -> !key.isNull())
            .map(Value::getString)
            .collect(Collectors.toSet());
    return switch (document) {
      case JsonObject object -> {
        JsonObject changed = new JsonObject();
        changed.members().putAll(object.members());
        keys.forEach(changed.members()::remove);
        yield changed;
      }
      case JsonArray(List<Json> elements) ->
          new JsonArray(
              elements.stream()
                  .filter(
                      element ->
                          !(element instanceof Json.JsonString(String text) && keys.contains(text)))
                  .toList());
      default -> throw createError("cannot delete from scalar");
    };
  }

  private static Json deleteElement(Json document, long index) {
    if (!(document instanceof JsonArray)) {
      throw createError(
          isScalar(document)
              ? "cannot delete from scalar"
              : "cannot delete from object using integer index");
    }
    return new PathChange(List.of(Value.of(Long.toString(index))), Action.DELETE, null)
        .applyTo(document, 0);
  }

  private static Json stripNulls(Json node) {
    return switch (node) {
      case JsonObject object -> {
        JsonObject stripped = new JsonObject();
        object
            .members()
            .forEach(
                (key, member) -> {
                  if (!(member instanceof Json.JsonNull)) {
                    stripped.members().put(key, stripNulls(member));
                  }
                });
        yield stripped;
      }
      case JsonArray(List<Json> elements) ->
          new JsonArray(elements.stream().map(JsonModifications::stripNulls).toList());
      default -> node;
    };
  }

  private static int computeDepth(Json node) {
    return isScalar(node)
        ? 0
        : 1 + listChildren(node).stream().mapToInt(JsonModifications::computeDepth).max().orElse(0);
  }

  private static boolean isEmpty(Json node) {
    return listChildren(node).isEmpty();
  }

  private static Collection<Json> listChildren(Json node) {
    return node instanceof JsonObject object
        ? object.members().values()
        : ((JsonArray) node).elements();
  }

  private static boolean isScalar(Json node) {
    return !(node instanceof JsonObject || node instanceof JsonArray);
  }

  private static TermflowException createError(String message) {
    return new TermflowException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
