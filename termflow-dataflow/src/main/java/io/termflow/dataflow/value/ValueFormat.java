package io.termflow.dataflow.value;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import java.time.ZoneId;

/**
 * PostgreSQL's text and binary formats of one type. Instances are immutable. Parsing applies the
 * type's precision and length as an assignment does, and appends nothing if it fails. NULL is the
 * caller's concern in both directions.
 */
public abstract class ValueFormat {
  ValueFormat() {}

  /** Returns the format of {@code type} in a session with the time zone {@code zone}. */
  public static ValueFormat create(DataType type, ZoneId zone) {
    throw TermflowException.createUnsupported("type " + type);
  }

  /** Appends the value of the text {@code source[start..end)} to a builder for this type. */
  public abstract void parseText(byte[] source, int start, int end, VectorBuilder builder);

  public abstract void parseBinary(byte[] source, int start, int end, VectorBuilder builder);

  /** Appends the text of a row that is not NULL, without a length or terminator. */
  public abstract void formatText(Vector vector, int row, ByteWriter output);

  public abstract void formatBinary(Vector vector, int row, ByteWriter output);

  /** Parses one value, outside the inner loops. */
  public final Value parseValue(byte[] source, boolean isBinary) {
    throw TermflowException.createUnsupported("parsing");
  }

  /** Returns the text of one value that is not NULL, outside the inner loops. */
  public final String formatValue(Value value) {
    throw TermflowException.createUnsupported("formatting");
  }
}
