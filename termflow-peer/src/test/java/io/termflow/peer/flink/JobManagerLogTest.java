package io.termflow.peer.flink;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class JobManagerLogTest {
  private static final String JOB = "0123456789abcdef0123456789abcdef";

  @Test
  void recoveryEndsWithTheFirstCheckpointThatBeganAfterTheRestart() {
    var log =
        new JobManagerLog(
            List.of(
                formatLine(
                    1,
                    "CheckpointCoordinator - Triggering checkpoint 7 (type=Checkpoint) @ 1 for job "
                        + JOB
                        + "."),
                formatLine(
                    2,
                    "ExecutionGraph - Job speeding_r0 ("
                        + JOB
                        + ") switched from state RUNNING to RESTARTING."),
                formatLine(
                    3,
                    "CheckpointCoordinator - Completed checkpoint 7 for job "
                        + JOB
                        + " (5 bytes)."),
                formatLine(
                    4,
                    "CheckpointCoordinator - Triggering checkpoint 8 (type=Checkpoint) @ 4 for job "
                        + JOB
                        + "."),
                formatLine(
                    5,
                    "CheckpointCoordinator - Completed checkpoint 8 for job "
                        + JOB
                        + " (5 bytes).")));

    assertEquals(
        Map.of(JOB, Instant.ofEpochSecond(2)), log.findRestarts(Instant.EPOCH, Instant.MAX));
    assertEquals(
        Optional.of(Instant.ofEpochSecond(5)),
        log.findFirstCompletion(JOB, Instant.ofEpochSecond(2)));
    assertEquals(2, log.countCompletions(Instant.EPOCH, Instant.MAX));
  }

  private static String formatLine(int second, String message) {
    return Instant.ofEpochSecond(second) + " INFO " + message;
  }
}
