# PROMISE-41: asyncpg's first array parameter aborted a transaction block

An independent tester of the clients found it.

**Symptom.** In a block, the first statement of a connection with an array parameter failed with `25P02`.

**Cause.** Before it looks up a type, asyncpg reads and clears the setting `jit`, and ignores `42704`. That error aborted the block.

**Fix.** `PythonClientQueries` answers that query with `off`, so asyncpg restores nothing afterwards.

**Test.** `reproductions/clients/asyncpg_array_aborts_block.py`.
