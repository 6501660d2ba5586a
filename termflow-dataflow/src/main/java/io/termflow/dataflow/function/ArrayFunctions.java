package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TEXT_ARRAY;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.ValueFormat;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The kernels of the array functions, most of whose calls {@link ArrayResolver} types. */
final class ArrayFunctions {
  private ArrayFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    Supplier<Overload> strict = () -> functions.define(ANY, ANY).markVariadic();
    Supplier<Overload> nonStrict = () -> strict.get().markNonStrict();
    switch (name) {
      case Expressions.ARRAY -> nonStrict.get().computeObject(ArrayFunctions::buildArray);
      case Expressions.SUBSCRIPT ->
          strict.get().markInfallible().computeObject(ArrayFunctions::applySubscript);
      case "array_append" ->
          nonStrict
              .get()
              .computeObject(
                  row -> concatenateLists(row, getElements(row, 0), List.of(row.getValue(1))));
      case "array_prepend" ->
          nonStrict
              .get()
              .computeObject(
                  row -> concatenateLists(row, List.of(row.getValue(0)), getElements(row, 1)));
      case "array_cat" ->
          nonStrict
              .get()
              .computeObject(
                  row ->
                      row.isNull(0) && row.isNull(1)
                          ? null
                          : concatenateLists(row, getElements(row, 0), getElements(row, 1)));
      case "array_remove", "array_replace" ->
          nonStrict.get().computeObject(row -> row.isNull(0) ? null : replaceElements(row));
      case "array_position" ->
          nonStrict
              .get()
              .markInfallibleIf(call -> call.arguments().size() == 2)
              .computeObject(ArrayFunctions::findPosition);
      case "array_positions" ->
          nonStrict
              .get()
              .computeObject(
                  row ->
                      row.isNull(0)
                          ? null
                          : toArray(row, findPositions(row).mapToObj(Value::of).toList()));
      case "array_fill" -> nonStrict.get().computeObject(ArrayFunctions::fillArray);
      case "trim_array" -> strict.get().computeObject(ArrayFunctions::trimArray);
      case "arraycontains" ->
          strict
              .get()
              .markInfallible()
              .computeBoolean(
                  row -> row.getArray(1).stream().allMatch(createMembershipTest(row, 0)));
      case "arraycontained" ->
          strict
              .get()
              .markInfallible()
              .computeBoolean(
                  row -> row.getArray(0).stream().allMatch(createMembershipTest(row, 1)));
      case "arrayoverlap" ->
          strict
              .get()
              .markInfallible()
              .computeBoolean(
                  row -> row.getArray(0).stream().anyMatch(createMembershipTest(row, 1)));
      case "cardinality" ->
          strict.get().markInfallible().computeLong(row -> row.getArray(0).size());
      case "array_ndims", "array_dims", "array_length", "array_lower", "array_upper" ->
          strict.get().markInfallible().computeObject(row -> describeDimension(name, row));
      case "array_to_string" ->
          nonStrict
              .get()
              .computeObject(row -> row.isNull(0) || row.isNull(1) ? null : joinElements(row));
      case "string_to_array" -> {
        functions
            .define(TEXT_ARRAY, TEXT, TEXT)
            .markNonStrict()
            .computeObject(ArrayFunctions::splitText);
        functions
            .define(TEXT_ARRAY, TEXT, TEXT, TEXT)
            .markNonStrict()
            .computeObject(ArrayFunctions::splitText);
      }
      default -> {}
    }
  }

  /** Replaces each element of the first argument by {@code mapping}, in which it is column 0. */
  static Vector mapElements(Arguments arguments, Expression mapping) {
    CompiledExpression compiled = ExpressionCompiler.compile(mapping, arguments.getZone());
    DataType elementType = arguments.getType(0).getElementType();
    return RowKernels.computeObjects(
        arguments,
        row -> {
          ArrayValue array = row.getArray(0);
          ArrayValue.Builder result = new ArrayValue.Builder(mapping.type());
          if (!array.isEmpty()) {
            Vector mapped =
                compiled.evaluate(
                    new Batch(array.size(), List.of(array.toVector(elementType)), null), 0);
            IntStream.range(0, array.size()).mapToObj(mapped::getValue).forEach(result::addElement);
          }
          return result.build();
        });
  }

  private static Value toArray(Arguments row, List<Value> elements) {
    return ArrayValue.toValue(elements, row.getResultType());
  }

  /** Returns no elements for NULL. */
  private static List<Value> getElements(Arguments row, int index) {
    return row.isNull(index) ? List.of() : row.getArray(index);
  }

  private static Value buildArray(Arguments row) {
    ArrayValue.Builder array = new ArrayValue.Builder(row.getType(0));
    IntStream.range(0, row.getCount()).mapToObj(row::getValue).forEach(array::addElement);
    return array.build();
  }

  private static Value applySubscript(Arguments row) {
    ArrayValue array = row.getArray(0);
    long index = row.getLong(1) - 1;
    if (row.getCount() == 2) {
      return index >= 0 && index < array.size() ? array.get((int) index) : Value.NULL;
    }
    int start = Math.clamp(index, 0, array.size());
    return toArray(row, array.subList(start, Math.clamp(row.getLong(2), start, array.size())));
  }

  private static Value concatenateLists(Arguments row, List<Value> first, List<Value> second) {
    return toArray(row, Stream.concat(first.stream(), second.stream()).toList());
  }

  /** Replaces the elements that equal the second argument by the third, if there is one. */
  private static Value replaceElements(Arguments row) {
    ArrayValue array = row.getArray(0);
    Value replaced = row.getValue(1);
    ArrayValue.Builder result = new ArrayValue.Builder(row.getType(1));
    for (Value element : array) {
      if (array.compareElements(element, replaced) != 0) {
        result.addElement(element);
      } else if (row.getCount() > 2) {
        result.addElement(row.getValue(2));
      }
    }
    return result.build();
  }

  private static IntStream findPositions(Arguments row) {
    ArrayValue array = row.getArray(0);
    Value value = row.getValue(1);
    return IntStream.rangeClosed(1, array.size())
        .filter(position -> array.compareElements(array.get(position - 1), value) == 0);
  }

  private static Value findPosition(Arguments row) {
    if (getElements(row, 0).isEmpty()) {
      return Value.NULL;
    }
    if (row.getCount() > 2 && row.isNull(2)) {
      throw new TermflowException(
          SqlState.NULL_VALUE_NOT_ALLOWED,
          "the initial position of array_position must not be null");
    }
    long first = row.getCount() > 2 ? row.getLong(2) : 1;
    return findPositions(row)
        .filter(position -> position >= first)
        .mapToObj(Value::of)
        .findFirst()
        .orElse(Value.NULL);
  }

  private static Value fillArray(Arguments row) {
    if (row.isNull(1) || row.getArray(1).contains(Value.NULL)) {
      throw new TermflowException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "the dimensions of array_fill must not be null");
    }
    ArrayValue lengths = row.getArray(1);
    if (lengths.size() > 1) {
      throw TermflowException.createUnsupported("a multidimensional array");
    }
    int length = lengths.isEmpty() ? 0 : (int) lengths.getFirst().getLong();
    Limits.checkValueLength(Integer.toUnsignedLong(length));
    return toArray(row, Collections.nCopies(length, row.getValue(0)));
  }

  private static Value trimArray(Arguments row) {
    ArrayValue array = row.getArray(0);
    int count = row.getInt(1);
    if (count < 0 || count > array.size()) {
      throw new TermflowException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "number of elements to trim is " + count + ", but must be between 0 and " + array.size());
    }
    return toArray(row, array.subList(0, array.size() - count));
  }

  /** NULL is a member of no array. */
  private static Predicate<Value> createMembershipTest(Arguments row, int index) {
    TreeSet<?> members =
        row.decodeArgument(
            index,
            TreeSet.class,
            () -> {
              ArrayValue array = row.getArray(index);
              return array.stream()
                  .collect(Collectors.toCollection(() -> new TreeSet<>(array::compareElements)));
            });
    return value -> !value.isNull() && members.contains(value);
  }

  /** An empty array has no dimension. */
  private static Value describeDimension(String name, Arguments row) {
    int length = row.getArray(0).size();
    if (length == 0 || (row.getCount() > 1 && row.getLong(1) != 1)) {
      return Value.NULL;
    }
    return switch (name) {
      case "array_dims" -> Value.of("[1:" + length + "]");
      case "array_ndims", "array_lower" -> Value.of(1);
      default -> Value.of(length);
    };
  }

  private static String joinElements(Arguments row) {
    ValueFormat format = ValueFormat.create(row.getType(0).getElementType(), row.getZone());
    StringJoiner text = new StringJoiner(row.getString(1));
    for (Value element : row.getArray(0)) {
      if (!element.isNull()) {
        text.add(format.formatValue(element));
      } else if (row.getCount() > 2 && !row.isNull(2)) {
        text.add(row.getString(2));
      }
      Limits.checkValueLength(text.length());
    }
    return text.toString();
  }

  /** A NULL delimiter separates all characters, and an empty one separates none. */
  private static Value splitText(Arguments row) {
    if (row.isNull(0)) {
      return Value.NULL;
    }
    String text = row.getString(0);
    String delimiter = row.isNull(1) ? null : row.getString(1);
    String nullText = row.getCount() > 2 && !row.isNull(2) ? row.getString(2) : null;
    ArrayValue.Builder array = new ArrayValue.Builder(DataType.TEXT);
    Consumer<String> addField =
        field -> array.addElement(field.equals(nullText) ? Value.NULL : Value.of(field));
    if (delimiter == null) {
      text.codePoints().mapToObj(Character::toString).forEach(addField);
    } else if (!text.isEmpty()) {
      int start = 0;
      for (int end = TextOperations.findText(text, delimiter, 0);
          end >= 0 && !delimiter.isEmpty();
          end = TextOperations.findText(text, delimiter, start)) {
        addField.accept(text.substring(start, end));
        start = end + delimiter.length();
      }
      addField.accept(text.substring(start));
    }
    return array.build();
  }
}
