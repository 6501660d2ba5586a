package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.SqlState;
import io.termflow.core.batch.Value;
import io.termflow.log.state.LogCommand.ProducerKey;
import io.termflow.log.state.ProducerTable.LastWrite;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.PackedOutcomes;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The stored outcomes of producers, which a log server cannot evict, and the keys of branches. */
class RetainedMemoryTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);

  @Test
  void storesOutcomesPacked() {
    SimulatedLog log = new SimulatedLog(1, 1);
    var outcomes = new ArrayList<>(Collections.nCopies(40_000, new StatementOutcome(1, null)));
    outcomes.set(3, new StatementOutcome(128, null));
    outcomes.set(5, new StatementOutcome(2, SqlState.UNIQUE_VIOLATION));
    outcomes.set(7, new StatementOutcome(-1, null));
    var largeWrite = new RecordWriteId(1, outcomes);
    log.await(log.client.write(TABLE, largeWrite, new WriteId("a", 1)));
    log.restartAfterPowerLoss();

    var stored =
        log.await(log.client.getPositions(List.of(TABLE))).producers().getFirst().outcomes();
    assertEquals(outcomes, stored);
    assertEquals(PackedOutcomes.class, stored.getClass());
  }

  /** A response packs its outcomes itself, so it does not show how the server holds them. */
  @Test
  void packsTheOutcomesOfALastWrite() {
    var outcomes = Collections.nCopies(40_000, new StatementOutcome(1, null));
    var write = new LastWrite(new ProducerKey(1, "a"), 1, null, null, outcomes, null, null, null);
    assertEquals(PackedOutcomes.class, write.outcomes().getClass());
  }

  @Test
  void refusesOnlyTheBatchesOfATableWhoseOutcomesFillTheirShare() {
    SimulatedLog log = new SimulatedLog(1, 1);
    log.servers.getFirst().setMemoryBytes(4 << 20);
    log.restartAfterPowerLoss();
    var largeWrite =
        new RecordWriteId(1, Collections.nCopies(40_000, new StatementOutcome(300, null)));
    for (int sequence = 1; sequence <= 20; sequence++) {
      log.await(log.client.write(TABLE, largeWrite, new WriteId("reused", sequence)));
    }
    log.insertRows(TABLE, 0, 1);
    for (int producer = 0; producer < 20; producer++) {
      log.await(
          log.client
              .write(TABLE, largeWrite, new WriteId("p" + producer, 1))
              .handle((_, _) -> true));
    }
    Relation.Table other = SimulatedLog.createTable(2, 1, false, -1);
    var insert = SimulatedLog.createInsert(other, SimulatedLog.createRows(0, 1));
    assertEquals(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        log.awaitError(log.client.write(TABLE, largeWrite, new WriteId("new", 1))));
    log.await(log.client.write(TABLE, largeWrite, new WriteId("reused", 21)));
    log.insertRows(TABLE, 1, 1);
    log.await(log.client.write(other, insert, null));
    log.await(log.client.write(other, largeWrite, new WriteId("new", 1)));
  }

  @Test
  void findsCompositeKeysThroughTruncatedSeparators() {
    SimulatedLog log = new SimulatedLog(1, 1);
    var table = new Relation.Table(1, "pairs", TABLE.columns(), List.of(1, 0), 1, -1);
    List<List<Value>> rows = new ArrayList<>();
    for (int index = 0; index < 3_000; index++) {
      String label = Integer.toBinaryString(1 + index / 3).substring(1).replace('1', 'é');
      rows.add(List.of(Value.of(index % 3 - 1), Value.of(label), Value.NULL));
    }
    Collections.shuffle(rows, new Random(1));
    var insert =
        new InsertRows(
            SimulatedLog.createInsert(table, rows).rows(),
            new ConflictAction(List.of(), null),
            "UTC");

    assertEquals(3_000, log.await(log.client.write(table, insert, null)).rowCount());
    assertEquals(0, log.await(log.client.write(table, insert, null)).rowCount());
    assertEquals(
        3_000, log.await(log.client.write(table, new DeleteRows(null, "UTC"), null)).rowCount());
  }
}
