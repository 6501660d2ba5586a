# WRONG-46: a tombstone missed its row if the key was a jsonb object

An independent tester suspected it, and a unit test reproduced it.

**Symptom.** The record key was the document of the only key column, with other spacing or member order than in the value. Its tombstone
was `MALFORMED`, or deleted another row if the document had a member with the column's name.

**Cause.** The reader compared bytes to learn whether keys are documents, or objects that contain the key column.

**Fix.** It compares them as documents. That costs a second parse of such keys.

**Test.** `ChangeDecoderTest.tombstoneHasTheKeyOfItsRowInEachType`.
