package io.termflow.formats;

import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Converts the records of a binary format to JSON, with temporal types in SQL's text formats. */
public interface JsonConverter extends UnaryOperator<byte[]> {
  /**
   * See {@link TemporalNumbers#formatNumber} for {@code name}. Only a decimal has a {@code scale}.
   */
  record FieldType(String name, @Nullable Integer scale) {}

  /** Converts a record's key, whose schema can be in another context than those of the values. */
  byte[] convertKey(byte[] key);

  /** Returns whether {@code key} is in this format, and not JSON or text. */
  boolean isEncoded(ByteBuffer key);

  /** Returns, by field, the types of the row in {@code member} of {@code record}. */
  Map<String, FieldType> mapFieldTypes(byte[] record, String member);

  /**
   * Returns whether a row's member fills a column of {@code table} with an integer or an array of
   * them.
   */
  static Predicate<String> createIntegerMemberPredicate(Relation.Table table) {
    Map<String, Integer> columnsByName = new HashMap<>();
    table
        .listVisiblePositions()
        .forEach(column -> columnsByName.put(table.columns().get(column).name(), column));
    return member -> {
      int column = JsonRecordSplitter.findColumn(columnsByName, member);
      if (column < 0) {
        return false;
      }
      var type = table.columns().get(column).type();
      return JsonNumbers.isInteger(type.kind().isArray() ? type.getElementType() : type);
    };
  }
}
