# WRONG-58: a CSV record from Kafka kept its byte order mark

An independent tester listed it as a lead.

**Symptom.** `COPY` skips a leading byte order mark. In a Kafka record it became part of the first text column, or made the record `MALFORMED`.

**Cause.** The splitter started each record as the second line of its input.

**Fix.** Each record is the first line.

**Cost.** None.

**Test.** `RecordDecoderTest.byteOrderMarkOfEachCsvRecordIsSkipped`.
