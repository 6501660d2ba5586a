package io.termflow.worker.task;

import io.termflow.dataflow.result.ResultStore;
import io.termflow.worker.runtime.Scheduler;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds the ordered indexes of a task or standby beside its epochs, which do not wait for it. */
final class IndexBuilder implements Scheduler.Job {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexBuilder.class);

  private final long viewId;
  private final Supplier<@Nullable ResultStore> resultSupplier;
  private final Scheduler.Usage usage = new Scheduler.Usage();

  /** {@code resultSupplier} returns null once the state is closed. */
  IndexBuilder(long viewId, Supplier<@Nullable ResultStore> resultSupplier) {
    this.viewId = viewId;
    this.resultSupplier = resultSupplier;
  }

  @Override
  public Scheduler.Usage getUsage() {
    return usage;
  }

  @Override
  public boolean runStep() {
    ResultStore result = resultSupplier.get();
    try {
      return result != null && result.runIndexStep();
    } catch (RuntimeException | OutOfMemoryError failure) {
      // The task's own steps report a full disk or heap. Reads scan the view meanwhile.
      LOGGER.warn("view {}: cannot build an index: {}", viewId, failure.toString());
      return false;
    }
  }
}
