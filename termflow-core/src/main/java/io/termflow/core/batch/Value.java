package io.termflow.core.batch;

import io.termflow.core.schema.StoredName;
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

  // A default method would make the records initialize this interface, which can deadlock with
  // NULL.
  boolean isNull();

  long getLong();

  byte[] getBytes();

  String getString();

  @StoredName("NullValue")
  record NullValue() implements Value {
    @Override
    public boolean isNull() {
      return true;
    }

    @Override
    public long getLong() {
      throw new IllegalStateException("NULL is not a long");
    }

    @Override
    public byte[] getBytes() {
      throw new IllegalStateException("NULL has no bytes");
    }

    @Override
    public String getString() {
      throw new IllegalStateException("NULL is not a string");
    }
  }

  @StoredName("LongValue")
  record LongValue(long value) implements Value {
    @Override
    public boolean isNull() {
      return false;
    }

    @Override
    public long getLong() {
      return value;
    }

    @Override
    public byte[] getBytes() {
      throw new IllegalStateException("long " + value + " has no bytes");
    }

    @Override
    public String getString() {
      throw new IllegalStateException("long " + value + " is not a string");
    }
  }

  @StoredName("BytesValue")
  record BytesValue(byte[] value) implements Value {
    @Override
    public boolean isNull() {
      return false;
    }

    @Override
    public long getLong() {
      throw new IllegalStateException("bytes are not a long");
    }

    @Override
    public byte[] getBytes() {
      return value;
    }

    @Override
    public String getString() {
      return new String(value, StandardCharsets.UTF_8);
    }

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
