package io.termflow.worker.store;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.TaskMessage.TaskId;
import org.junit.jupiter.api.Test;

class WriterPartnersTest {
  @Test
  void onlyTheFirstWriterOfAnEpochWaits() {
    WriterPartners partners = new WriterPartners();
    TaskId first = new TaskId(1, 1, 0);
    TaskId second = new TaskId(1, 1, 1);
    assertFalse(partners.recordWrite(first, 0));
    assertFalse(partners.recordWrite(second, 5));

    assertTrue(partners.recordWrite(second, 300));
    assertFalse(partners.recordWrite(new TaskId(2, 1, 0), 301));
    assertFalse(partners.recordWrite(new TaskId(1, 2, 0), 302));
    assertFalse(partners.recordWrite(first, 305));

    assertFalse(partners.recordWrite(first, 1400));
  }
}
