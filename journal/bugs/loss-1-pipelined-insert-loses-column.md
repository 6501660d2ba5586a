# LOSS-1: a pipelined INSERT lost the value of an added column

An independent tester of the log found it.

**Symptom.** Another session added a column during a pipeline. A later `INSERT` of the pipeline named that
column and was acknowledged, and the column held NULL.

**Cause.** Consecutive `INSERT`s shared a write if their table ids were equal. The write carried the first
statement's definition, and merging the batches cut the wider rows to it.

**Fix.** Buffered writes adopt the newest definition, and their earlier rows get the added column's value for existing rows.

**Cost.** None measured.

**Test.** `reproductions/log/pipelined_insert_loses_added_column.py`.
