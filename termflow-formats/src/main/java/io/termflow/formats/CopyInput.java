package io.termflow.formats;

/** The data of one COPY FROM STDIN. */
public interface CopyInput {
  /** Reads at least one byte and at most {@code maxLength}; returns -1 from the end onwards. */
  int readBytes(byte[] target, int offset, int maxLength);
}
