package io.termflow.worker.task;

import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.InputCost;
import java.util.Set;

/**
 * The credit for a task's deltas, from their encoding until their holders have stored them. Its
 * release depends on no other credit, so it is the last stage.
 */
final class CheckpointCredit {
  private static final CreditPool.Stage STAGE =
      new CreditPool.Stage(Integer.MAX_VALUE, InputCost.LINEAR);

  private final CreditPool.Account account;
  private final long maxUploadBytes;
  private final Runnable onGranted;

  /** The credit for the largest value of the delta that is being encoded. */
  private long valueBytes;

  private long uploadBytes;

  CheckpointCredit(
      CreditPool credits, long maxUploadBytes, Set<Long> relationIds, Runnable onGranted) {
    account = credits.openAccount(STAGE, CreditPool.EXCLUSIVE_BYTES);
    account.setOrigin(new CreditPool.Origin(relationIds));
    this.maxUploadBytes = maxUploadBytes;
    this.onGranted = onGranted;
  }

  /**
   * Returns whether the task may run a step that can encode a value of {@code maxValueBytes}. If
   * not, it must wait for {@code onGranted} or for one of its uploads.
   */
  boolean admitStep(long maxValueBytes) {
    if (account.isWaiting() || uploadBytes > Math.min(maxUploadBytes, account.getLimitBytes())) {
      return false;
    }
    if (valueBytes == 0 && maxValueBytes > CreditPool.EXCLUSIVE_BYTES) {
      account.acquireBytes(
          maxValueBytes,
          () -> {
            valueBytes = maxValueBytes;
            onGranted.run();
          });
    }
    return !account.isWaiting();
  }

  /** {@code byteCount} is the size of all deltas that are not yet durable. */
  void setUploadBytes(long byteCount) {
    uploadBytes = byteCount;
    account.setHeldBytes(valueBytes + uploadBytes);
  }

  /** Ends the encoding of a delta. {@code byteCount} is as for {@link #setUploadBytes}. */
  void finishDelta(long byteCount) {
    valueBytes = 0;
    setUploadBytes(byteCount);
  }

  boolean isWaiting() {
    return account.isWaiting();
  }

  void close() {
    account.close();
  }
}
