package io.termflow.worker.store;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.TaskMessage.TaskId;
import org.junit.jupiter.api.Test;

class DeltaPredictorTest {
  @Test
  void onlyTheFirstWriterOfAnEpochWaits() {
    DeltaPredictor deltaPredictor = new DeltaPredictor();
    TaskId first = new TaskId(1, 1, 0);
    TaskId second = new TaskId(1, 1, 1);
    assertFalse(deltaPredictor.recordWrite(first, 0));
    assertFalse(deltaPredictor.recordWrite(second, 5));

    assertTrue(deltaPredictor.recordWrite(second, 300));
    assertFalse(deltaPredictor.recordWrite(new TaskId(2, 1, 0), 301));
    assertFalse(deltaPredictor.recordWrite(new TaskId(1, 2, 0), 302));
    assertFalse(deltaPredictor.recordWrite(first, 305));

    assertFalse(deltaPredictor.recordWrite(first, 1400));
  }
}
