package io.termflow.worker.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SchedulerTest {
  private static final int URGENT_INDEX = 21;
  private static final int BACKGROUND_INDEX = 22;
  private static final int OTHER_INPUT_INDEX = 23;
  private static final int FIRST_READ_INDEX = 100;

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final Scheduler scheduler =
      new Scheduler(cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess());
  private final List<Integer> slices = new ArrayList<>();

  /** Jobs 0 to 19 always have work; job 0 runs in the background. */
  @BeforeEach
  void startHeavyJobs() {
    for (int index = 0; index < 20; index++) {
      scheduler.wakeJob(new TestJob(index, true));
    }
    cluster.runFor(200);
    slices.clear();
  }

  @Test
  void lightJobRunsBeforeAllHeavyOnes() {
    scheduler.wakeJob(new TestJob(20, false));
    cluster.runFor(1);
    assertEquals(20, slices.getFirst());
  }

  @Test
  void heavyJobsShareEquallyWhatTheBackgroundLeaves() {
    cluster.runFor(1000);
    assertEquals(slices.size() / 8.0, Collections.frequency(slices, 0), 1);
    for (int index = 1; index < 20; index++) {
      assertEquals(slices.size() * 7.0 / 8 / 19, Collections.frequency(slices, index), 5);
    }
  }

  @Test
  void urgentJobGetsThreeQuartersAndStarvesNoLightJob() {
    scheduler.wakeJob(new TestJob(URGENT_INDEX, true));
    cluster.runFor(100);
    assertEquals(slices.size() * 0.75, Collections.frequency(slices, URGENT_INDEX), 1);

    slices.clear();
    scheduler.wakeJob(new TestJob(20, false));
    cluster.runFor(1);
    assertTrue(slices.subList(0, 8).contains(20), slices::toString);
  }

  @Test
  void jobOnAnotherInputGetsAQuarter() {
    scheduler.wakeJob(new TestJob(OTHER_INPUT_INDEX, true));
    cluster.runFor(1000);
    // It also takes part in the other slices while its usage is low.
    assertEquals(
        0.26, Collections.frequency(slices, OTHER_INPUT_INDEX) / (double) slices.size(), 0.01);
  }

  @Test
  void allReadsTogetherGetAQuarter() {
    startScans();
    cluster.runFor(1000);
    assertEquals(
        slices.size() / 4.0, slices.stream().filter(index -> index >= FIRST_READ_INDEX).count(), 2);
  }

  @Test
  void lookupRunsBeforeScans() {
    startScans();
    cluster.runFor(2000);
    slices.clear();
    scheduler.startJob(new TestJob(1000, false));
    cluster.runFor(100);
    assertTrue(slices.subList(0, 8).contains(1000), slices::toString);
  }

  @Test
  void readsLeaveBackgroundJobsOnlyTheirEighth() {
    Scheduler idle =
        new Scheduler(cluster.addMachine("worker-1", Role.WORKER, "host-1").startProcess());
    idle.wakeJob(new TestJob(BACKGROUND_INDEX, true));
    idle.startJob(new TestJob(FIRST_READ_INDEX, true));
    cluster.runFor(1000);
    assertEquals(
        Collections.frequency(slices, FIRST_READ_INDEX) / 7.0,
        Collections.frequency(slices, BACKGROUND_INDEX),
        2);
  }

  private void startScans() {
    for (int index = 0; index < 100; index++) {
      scheduler.startJob(new TestJob(FIRST_READ_INDEX + index, true));
    }
  }

  private final class TestJob implements Scheduler.Job {
    private final int index;
    private final boolean hasWork;

    TestJob(int index, boolean hasWork) {
      this.index = index;
      this.hasWork = hasWork;
    }

    @Override
    public boolean runStep() {
      return hasWork;
    }

    @Override
    public Scheduler.Usage getUsage() {
      Scheduler.Usage usage = new Scheduler.Usage();
      usage.setInputKey(index == OTHER_INPUT_INDEX ? 1 : 0);
      return usage;
    }

    @Override
    public boolean isBackground() {
      return index == 0 || index == BACKGROUND_INDEX;
    }

    @Override
    public boolean isRead() {
      return index >= FIRST_READ_INDEX;
    }

    @Override
    public boolean isUrgent() {
      return index == URGENT_INDEX;
    }

    @Override
    public void finishSlice(long busyMicros) {
      slices.add(index);
    }
  }
}
