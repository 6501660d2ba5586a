# WRONG-62: a large Avro double changed its last digits in an integer column

An independent tester listed it as a lead.

**Symptom.** The double 2^60 was stored in a `bigint` column as 1152921504606847000. A float was affected from 2^24 on.

**Cause.** The conversion to JSON wrote the shortest decimal that identifies the value.

**Fix.** A value in the range of `bigint` whose shortest decimal is another integer is written with all digits, if it fills an integer column or an array of integers.

**Failed attempt.** Every column got all digits. A review found that this changed `numeric` and `text` keys, so an update would have missed the row of an earlier release.

**Cost.** A row that an earlier release stored keeps its wrong integer, also as its key.

**Test.** `AvroTranscoderTest`, `reproductions/clients/avro_key_values_match_stored_rows.py`.
