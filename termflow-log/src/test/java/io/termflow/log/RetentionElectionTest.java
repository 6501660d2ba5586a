package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.protocol.model.Relation;
import io.termflow.simulation.SimulatedMachine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Retention continues while each term of a log group is shorter than a table's retention. */
final class RetentionElectionTest {
  private static final long RETENTION_MILLIS = 120_000;
  private static final Relation.Table TABLE =
      SimulatedLog.createTable(1, 1, false, RETENTION_MILLIS);

  @ParameterizedTest
  @CsvSource({"1, 10000", "1, 55000", "3, 10000", "3, 55000"})
  void rowsExpireDespiteFrequentElections(int serverCount, long termMillis) {
    SimulatedLog log = new SimulatedLog(1, serverCount);
    log.setRetention(TABLE, Long.MAX_VALUE, Long.MAX_VALUE);
    log.insertRows(TABLE, 0, 10);
    long writeMicros = log.cluster.getWallMicros();

    long ageMillis = 0;
    while (ageMillis < RETENTION_MILLIS * 3 / 2) {
      SimulatedMachine leader = log.findLeader();
      leader.killProcess();
      log.startServer(leader);
      log.cluster.runFor(termMillis);
      long startOffset = log.getRange(TABLE, 0).startOffset();
      ageMillis = (log.cluster.getWallMicros() - writeMicros) / 1000;
      if (ageMillis < RETENTION_MILLIS) {
        assertEquals(0, startOffset);
      }
    }
    assertEquals(10, log.getRange(TABLE, 0).startOffset());
  }
}
