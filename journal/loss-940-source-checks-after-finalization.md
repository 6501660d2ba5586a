# LOSS-940: an upgraded source kept the checks of feature version 1

A tester found it in the fix of LOSS-760.

**Symptom.** After the upgrade was finalized, an idle table missed a key that was rebuilt during the next outage, and a connected one missed exchanged column names.

**Cause.** A position was stored only when the catalog differed from the one in memory, which already had the components that version 1 omits on disk. The decoder kept the stored, incomplete schema.

**Fix.** Positions are stored again when the feature version rises, and a session completes such a schema before it decodes. The stream must also repeat the transaction of a position that has no commit time.

**Test.** `tests/sources/test_finalized_positions.py`.

**Cost.** Until the upgrade is finalized, one query and one write per table and connection.
