package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Tells which values are binary. No code means text, and a single code applies to all values. */
record FormatCodes(boolean[] isBinary) implements IntPredicate {
  static final FormatCodes TEXT = new FormatCodes(new boolean[0]);

  static FormatCodes readFrom(MessageBody body) {
    boolean[] isBinary = new boolean[body.readUnsignedShort()];
    for (int index = 0; index < isBinary.length; index++) {
      int code = body.readUnsignedShort();
      if (code > 1) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
      }
      isBinary[index] = code == 1;
    }
    return new FormatCodes(isBinary);
  }

  void checkCount(int valueCount, String description) {
    if (isBinary.length > 1 && isBinary.length != valueCount) {
      throw new TermflowException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has " + isBinary.length + " formats for " + valueCount + " " + description);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FormatCodes codes && Arrays.equals(isBinary, codes.isBinary);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(isBinary);
  }

  @Override
  public boolean test(int index) {
    return isBinary.length > 0 && isBinary[isBinary.length == 1 ? 0 : index];
  }
}
