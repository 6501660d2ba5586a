package io.termflow.worker.runtime;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.function.Consumer;

/** Tells the coordinator how much disk space the worker has, whenever that has changed much. */
public final class DiskReporter {

  private final WorkerDisk disk;
  private final Consumer<Message> coordinatorOutput;
  private long reportedBytes;
  private boolean isStarted;

  public DiskReporter(WorkerDisk disk, Consumer<Message> coordinatorOutput) {
    this.disk = disk;
    this.coordinatorOutput = coordinatorOutput;
  }

  /** Called after each registration, because a new leader has no earlier report. */
  public void startSession(EventLoop loop) {
    sendReport();
    if (!isStarted) {
      isStarted = true;
      loop.scheduleRepeating(
          WorkerTiming.DISK_REPORT_INTERVAL.getMillis(),
          () -> {
            if (Math.abs(disk.getAvailableBytes() - reportedBytes) > Math.abs(reportedBytes) / 16) {
              sendReport();
            }
          });
    }
  }

  private void sendReport() {
    reportedBytes = disk.getAvailableBytes();
    coordinatorOutput.accept(new TaskMessage.AvailableDisk(reportedBytes));
  }
}
