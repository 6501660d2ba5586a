# WRONG-62: a large Avro double changed its last digits in an integer column

An independent tester listed it as a lead.

**Symptom.** The double 2^60 was stored in a `bigint` column as 1152921504606847000. A float was affected from 2^24 on.

**Cause.** The conversion to JSON wrote the shortest decimal that identifies the value.

**Fix.** A value in the range of `bigint` whose shortest decimal is another integer is written with all digits.

**Cost.** A `text`, `numeric` or `jsonb` column gets those digits too.

**Test.** `AvroTranscoderTest`.
