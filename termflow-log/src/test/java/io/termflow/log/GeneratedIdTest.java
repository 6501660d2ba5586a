package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.SqlState;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResponse;
import io.termflow.protocol.message.LogMessage.WriteStatement;
import io.termflow.protocol.model.Relation;
import io.termflow.simulation.SimulatedMachine;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The retries of writes whose ids the log client generates, and which the log can evict. */
class GeneratedIdTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);
  private static final int REMEMBERED_COUNT = 32_768;
  private static final int CONCURRENT_COUNT = 512;

  private final SimulatedLog log = new SimulatedLog(1, 1);

  @Test
  void retryAfterAnEvictionHasAnUnknownOutcome() {
    assertEquals(0, log.getRange(TABLE, 0).endOffset());
    SimulatedMachine leader = log.findLeader();
    WriteResponse original = log.await(sendWrite(leader, "first", false, 0));
    assertEquals(original, log.await(sendWrite(leader, "first", true, 100)));
    for (int start = 0; start < REMEMBERED_COUNT; start += CONCURRENT_COUNT) {
      log.await(
          CompletableFuture.allOf(
              IntStream.range(start, start + CONCURRENT_COUNT)
                  .mapToObj(index -> sendWrite(leader, "other-" + index, false, 0))
                  .toArray(CompletableFuture<?>[]::new)));
    }
    log.cluster.runFor(60_000);

    assertEquals(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        log.awaitError(sendWrite(leader, "first", true, 90_000)));
    // Nothing that was recorded since this write's first attempt has been evicted.
    log.await(sendWrite(leader, "later", true, 100));
    assertEquals(REMEMBERED_COUNT + 2, log.getRange(TABLE, 0).endOffset());
  }

  private CompletableFuture<WriteResponse> sendWrite(
      SimulatedMachine leader, String producer, boolean isRetry, long unansweredMillis) {
    return log.callServer(
        leader,
        new WriteStatement(
            TABLE,
            0,
            new WriteId(producer, 0),
            /* isGeneratedId= */ true,
            isRetry,
            unansweredMillis,
            new InsertRows(List.of(), null, "UTC"),
            0,
            EncodedBatches.encodeRows(
                SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(0, 1)).rows()),
            null));
  }
}
