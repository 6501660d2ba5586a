# pgJDBC's type lookup

**Problem.** pgJDBC 42.6 to 42.7.13 failed in `getObject` for `jsonb` and `interval`. The first guess was the missing `current_schemas`. With that
function, the lookup failed on the column `typinput` instead. Only the query of 42.7.15 worked, because a rule recognized its text.

**Options.** A second rule for the older text would fail again at the driver's next change. Instead `pg_type` has `typinput`, a `regproc` constant that names
a type's input or receive function is its text, and the rule is deleted.

**Test.** `tests/clients/test_pgjdbc_types.py` runs five driver versions against both servers. Before the change, the four older ones failed.

**Unfinished.** Any other `regproc` constant fails with `0A000`. `DatabaseMetaData` is not tested with 42.6.
