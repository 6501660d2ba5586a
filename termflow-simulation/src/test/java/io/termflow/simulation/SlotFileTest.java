package io.termflow.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.model.EntryPosition;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.SlotFile;
import org.junit.jupiter.api.Test;

class SlotFileTest {
  private static final DiskFormat FORMAT = DiskFormat.COORDINATOR_POSITION;

  private final SimulatedDisk disk = new SimulatedDisk();

  @Test
  void replacesAPlainRecordAndThenNeedsNoSpace() {
    assertNull(createFile().loadRecord("file"));
    disk.replaceFile("file", FORMAT.encodeRecord(EntryPosition.class, new EntryPosition(1, 0), 8));
    for (int index = 1; index < 5; index++) {
      SlotFile<EntryPosition> file = createFile();
      assertEquals(new EntryPosition(1, index - 1), file.loadRecord("file"));
      file.saveRecord(new EntryPosition(1, index));
      disk.setCapacityBytes(disk.getUsedBytes());
    }
  }

  @Test
  void damagedSlotYieldsThePreviousRecord() {
    SlotFile<EntryPosition> file = createFile();
    for (int index = 1; index <= 3; index++) {
      file.saveRecord(new EntryPosition(1, index));
    }
    damageSlot(1);
    assertEquals(new EntryPosition(1, 2), createFile().loadRecord("file"));
    damageSlot(0);
    assertThrows(TermflowException.class, () -> createFile().loadRecord("file"));
  }

  private void damageSlot(int slotIndex) {
    disk.openFile("file").write(slotIndex * Disk.ALIGNMENT_BYTES + 10L, new byte[] {99}, 0, 1);
  }

  private SlotFile<EntryPosition> createFile() {
    return new SlotFile<>(disk, "file", FORMAT, EntryPosition.class);
  }
}
