package io.termflow.core.batch;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One physical value, for literals, parameters and other code outside the inner loops. */
public sealed interface Value {
  Value NULL = new NullValue();

  static Value of(long value) {
    return new LongValue(value);
  }

  static Value of(boolean value) {
    return new LongValue(value ? 1 : 0);
  }

  static Value of(byte[] value) {
    return new BytesValue(value);
  }

  static Value of(@Nullable String value) {
    return value == null ? NULL : new BytesValue(value.getBytes(StandardCharsets.UTF_8));
  }

  default boolean isNull() {
    return this instanceof NullValue;
  }

  default long getLong() {
    return ((LongValue) this).value();
  }

  default byte[] getBytes() {
    return ((BytesValue) this).value();
  }

  default String getString() {
    return new String(getBytes(), StandardCharsets.UTF_8);
  }

  record NullValue() implements Value {}

  record LongValue(long value) implements Value {}

  record BytesValue(byte[] value) implements Value {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof BytesValue bytes && Arrays.equals(value, bytes.value);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(value);
    }

    @Override
    public String toString() {
      return "'" + getString() + "'";
    }
  }
}
