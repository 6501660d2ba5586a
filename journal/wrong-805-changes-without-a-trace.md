# WRONG-805: some changes of a Debezium source leave no trace in the topic (open)

An audit of the records listed these remainders of WRONG-91 and WRONG-92. For each, a correct history has the same topic, so a stop would hit that history too.

| Wrong table | Correct history with the same topic |
|---|---|
| A column from `ADD COLUMN` that the source never sends stays NULL | The source has yet to add it, as the manual asks |
| A column is converted with `USING`, or dropped and added with a type that keeps values | Nothing changed, or the type was widened |
| Without schemas, a changed type or an added default | An added column, or rows with other values |
| A repeated snapshot of an empty table deletes nothing | No snapshot ran |

The last three have no test, because its records would be those of a passing one.

**Test.** `test_added_column_that_the_source_never_sends` in `tests/debezium/test_merge_state.py`.
