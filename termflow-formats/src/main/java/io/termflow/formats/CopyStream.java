package io.termflow.formats;

import java.io.InputStream;

/** Adapts a client's COPY data to an {@link InputStream}. */
public final class CopyStream extends InputStream {
  private final CopyInput input;

  public CopyStream(CopyInput input) {
    this.input = input;
  }

  @Override
  public int read() {
    byte[] next = new byte[1];
    return read(next, 0, 1) < 0 ? -1 : next[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    return length == 0 ? 0 : input.readBytes(target, offset, length);
  }
}
