package io.termflow.dataflow.paging;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import java.util.Arrays;

/** A spill file in an array, with the memory budget of its pool. */
public final class MemorySpillFile implements SpillFile {
  public final Budget budget = Budget.createMemoryBudget("test", Long.MAX_VALUE);
  byte[] content = {};
  boolean isFull;

  public BufferPool createPool(long limitBytes) {
    return new BufferPool(this, limitBytes, budget.createReservation("state pages"));
  }

  @Override
  public byte[] readBytes(long position, int length) {
    return Arrays.copyOfRange(content, (int) position, (int) position + length);
  }

  @Override
  public void writeBytes(long position, byte[] bytes, int length) {
    if (position + length > content.length) {
      content = Arrays.copyOf(content, Math.toIntExact(2 * (position + length)));
    }
    System.arraycopy(bytes, 0, content, (int) position, isFull ? length / 2 : length);
    if (isFull) {
      throw new TermflowException(SqlState.DISK_FULL, "No space left on device");
    }
  }

  @Override
  public void truncateFile(long size) {
    content = Arrays.copyOf(content, (int) Math.min(size, content.length));
  }
}
