package io.termflow.frontend.changelog;

import io.termflow.client.read.PartMemory;
import io.termflow.core.batch.Batch;
import io.termflow.core.budget.Reservation;
import io.termflow.frontend.cluster.Cancellation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The memory of one recorder. Its thread and the loop that reads its parts both call it. */
final class RecorderMemory implements PartMemory, AutoCloseable {
  private final ChangeLogMemory shared;
  private final Executor readLoop;
  private final Reservation part;
  private final Reservation changes;
  private @Nullable CompletableFuture<Boolean> permit;

  /** Whether the net changes need the permit, and not only the current part. */
  private boolean hasLargeChanges;

  private boolean isClosed;

  RecorderMemory(ChangeLogMemory shared, Executor readLoop) {
    this.shared = shared;
    this.readLoop = readLoop;
    part = shared.createReservation();
    changes = shared.createReservation();
  }

  /** Fails with 53200 if {@code versionCount} versions of a row of {@code batch} are too large. */
  void checkRowSizes(Batch batch, int versionCount) {
    if (batch.rowCount() == 1) {
      shared.checkFrameBytes(versionCount * batch.estimateBytes());
    } else if (batch.estimateBytes() > shared.getMaxShareBytes()) {
      checkRowSizes(batch.slice(0, batch.rowCount() / 2), versionCount);
      checkRowSizes(batch.slice(batch.rowCount() / 2, batch.rowCount()), versionCount);
    }
  }

  long getMaxShareBytes() {
    return shared.getMaxShareBytes();
  }

  @Override
  public long getMaxPartBytes() {
    return shared.getMaxPartBytes();
  }

  @Override
  public synchronized CompletableFuture<?> awaitBytes(long byteCount) {
    if (isClosed) {
      return new CompletableFuture<>();
    }
    permit = permit == null ? shared.requestPermit() : permit;
    return permit.isDone()
        ? permit.copy()
        : permit.thenApplyAsync(isGranted -> isGranted, readLoop);
  }

  /** An abandoned read can release its rows after {@link #finishPart}. */
  @Override
  public synchronized void reserveBytes(long byteCount) {
    part.reserveBytes(Math.max(byteCount, -part.getReservedBytes()));
  }

  synchronized void finishPart() {
    part.setReservedBytes(0);
    if (!hasLargeChanges && permit != null) {
      shared.releasePermit(permit);
      permit = null;
    }
  }

  /** Waits for a permit if that size needs one. Returns false if the frontend lacks the memory. */
  boolean tryReserveChanges(long byteCount, Cancellation cancellation) {
    if (byteCount > 4 * shared.getWriteBytes()) {
      cancellation.await(retainPermit());
    } else {
      yieldPermit();
    }
    return changes.tryReserveBytes(byteCount - changes.getReservedBytes());
  }

  private synchronized CompletableFuture<?> retainPermit() {
    hasLargeChanges = true;
    return awaitBytes(0);
  }

  /** Lets other recorders run between the shares of a large epoch. */
  private synchronized void yieldPermit() {
    hasLargeChanges = false;
    if (part.getReservedBytes() == 0) {
      finishPart();
    }
  }

  synchronized void finishChanges() {
    changes.setReservedBytes(0);
    hasLargeChanges = false;
    finishPart();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    finishChanges();
    part.close();
    changes.close();
  }
}
