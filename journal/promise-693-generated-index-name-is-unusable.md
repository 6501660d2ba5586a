# PROMISE-693: generated index names are too long or collide (open)

**Found** by a tester of `4c728174`.

**Symptom.** A generated index name of over 63 bytes cannot be dropped, and a second unnamed index on the same columns fails with `42P07`.

**Cause**, from the source. `SchemaBinder` neither truncates the name nor appends a number.

No fix has been tried.

**Test.** `reproductions/clients/generated_index_name_is_unusable.py` is an expected failure.
