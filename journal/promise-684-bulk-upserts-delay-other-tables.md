# PROMISE-684: bulk upserts delay writes to other tables (open)

**Found** by a tester of `4c728174`.

**Symptom.** Dozens of concurrent bulk upserts into one table delay one-row writes to others by 10 to 20 s.

**Cause**, from the source. `WriteWindow` is one queue for all tables of a log group.

No fix has been tried.

**Test.** `reproductions/guards/bulk_upserts_delay_other_tables.py` is an expected failure.
