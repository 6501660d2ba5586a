# LOSS-20: damage to the last journal frame was taken for a torn write

A review of the documents listed it. A simulation test that kills the server directly after an
acknowledgement, and changes one byte of that frame, reproduced it.

**Symptom.** A single log server removed an acknowledged frame at its next start.

**Cause.** Only a later frame proved that a frame had been complete, and an idle server wrote one after 200 ms.

**Fix.** The empty successor is written after the frame's sync and before its acknowledgement. The next frame
overwrites it, so it needs no sync of its own. If a power loss takes it, or the file is truncated, the
[coordinator's entry count](loss-14-older-copy-of-single-node.md) refuses the server.

**Cost.** One write of 34 bytes per frame, and one sync per journal file.

**Test.** `LogStorageTest.reportsCorruptionOfAJournalEntryDirectlyAfterItsAcknowledgement`.
