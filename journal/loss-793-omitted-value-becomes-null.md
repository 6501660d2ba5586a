# LOSS-793: an omitted value of Debezium became NULL

A tester found it with a real connector.

**Symptom.** An `UPDATE` of another column made a geometry, a domain over `integer[]`, an `inet[]` or a `varbit` NULL. So it did with a small array in a wide row.

**Cause.** `NullArrayCheck` listed harmful types of the table, and looked at the size of the value. The source's type decides, and the size of the row.

**Fix.** The reader names the columns whose source type is not known to have a placeholder. NULL in one of them stops the table if the stored or the new row has 1,000 bytes, unless the event has the old value.
Arrays with several dimensions, which arrive as NULLs or as Java class names, stop the table too.

**Cost.** Without `column.propagate.source.type`, a domain looks like its base type, so a real NULL in any array of a wide row stops the table.

**Tests.** `test_omitted_value_that_arrives_as_null`, `test_small_omitted_array_of_a_wide_row`, `test_array_with_several_dimensions` and `test_real_nulls_do_not_stop` in `tests/debezium/test_source_evidence.py`.
