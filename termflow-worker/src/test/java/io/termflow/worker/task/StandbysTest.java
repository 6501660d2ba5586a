package io.termflow.worker.task;

import static io.termflow.worker.task.WorkerFixture.VIEW_ID;
import static io.termflow.worker.task.WorkerFixture.countRows;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.PrepareRescale;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.worker.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StandbysTest {
  private final WorkerFixture worker = new WorkerFixture();
  private final Standbys standbys = new Standbys(worker.services, () -> {});

  @Test
  void followsCommitsAndIgnoresALateAnnouncement() {
    assertTrue(announceEpoch(worker.runEpoch(), Long.MAX_VALUE));
    CommittedEpoch second = worker.runEpoch();
    assertTrue(announceEpoch(worker.runEpoch(), 0));
    announceEpoch(second, 0);
    assertEquals(3, countRows(standbys.findState(VIEW_ID, 0), 1, 3));
  }

  @Test
  void isRefusedOrDroppedWithoutMemory() {
    assertFalse(announceEpoch(worker.runEpoch(), 0));
    assertTrue(announceEpoch(worker.runEpoch(), Long.MAX_VALUE));
    standbys.limitBytes(standbys.countBytes());
    assertNotNull(standbys.findState(VIEW_ID, 0));
    standbys.limitBytes(standbys.countBytes() - 1);
    checkStandbyIsReleased();
  }

  @Test
  void expiresWithoutAnnouncements() {
    announceEpoch(worker.runEpoch(), Long.MAX_VALUE);
    worker.cluster.runFor(59_000);
    standbys.dropExpiredStandbys();
    assertNotNull(standbys.findState(VIEW_ID, 0));
    worker.cluster.runFor(1000);
    standbys.dropExpiredStandbys();
    checkStandbyIsReleased();
  }

  @Test
  void isDroppedIfNoWorkerHasItsChunks() {
    Checkpoint missing =
        new Checkpoint(List.of(new Checkpoint.ChunkRange(1, 0, 1, List.of())), 1000);
    assertTrue(
        announceEpoch(
            new CommittedEpoch(1, 1, 0, List.of(), List.of(missing), List.of("worker-1")),
            Long.MAX_VALUE));
    checkStandbyIsReleased();
  }

  @Test
  void smallStandbysAreAdmittedOnlyWhileNothingWouldSpill() {
    Checkpoint checkpoint = new Checkpoint(List.of(), 20 << 20);
    CommittedEpoch epoch =
        new CommittedEpoch(1, 1, 0, List.of(), List.of(checkpoint), List.of("worker-1"));
    long acceptedCount =
        LongStream.range(0, 100)
            .filter(
                viewId ->
                    standbys
                        .advanceStandby(new AdvanceStandby(viewId, 0, epoch, false), Long.MAX_VALUE)
                        .isAccepted())
            .count();
    // Three quarters of a buffer pool of 624 MiB; each standby also has 512 KiB of work arrays.
    assertEquals(22, acceptedCount);
  }

  @Test
  void rescaleDoesNotWaitBehindASaturatedTask() {
    List<String> slices = new ArrayList<>();
    worker
        .services
        .scheduler()
        .wakeJob(
            new Scheduler.Job() {
              @Override
              public boolean runStep() {
                return slices.size() < 20;
              }

              @Override
              public void finishSlice(long busyMicros) {
                slices.add("task");
              }
            });
    CommittedEpoch epoch =
        new CommittedEpoch(
            1, 1, 0, List.of(), List.of(new Checkpoint(List.of(), 0)), List.of("worker-0"));
    new Standbys(worker.services, () -> slices.add("rescale"))
        .prepareRescale(
            new PrepareRescale(
                worker.createDeployment(2, epoch, 2), Checkpoint.getPreparedSequence(1)),
            Long.MAX_VALUE);
    worker.cluster.runFor(100);
    assertEquals(List.of("task", "rescale"), slices.subList(0, 2));
  }

  private boolean announceEpoch(CommittedEpoch epoch, long freeBytes) {
    boolean isAccepted =
        standbys
            .advanceStandby(new AdvanceStandby(VIEW_ID, 0, epoch, false), freeBytes)
            .isAccepted();
    worker.cluster.runFor(100);
    return isAccepted;
  }

  private void checkStandbyIsReleased() {
    assertNull(standbys.findState(VIEW_ID, 0));
    worker.owner.close();
    assertEquals(0, worker.services.memory().getBudget().getUsedBytes());
  }
}
