# Plain views are expanded by the binder

**Problem.** `CREATE VIEW` was the main cause of refusals in the sqllogictest sample, and users expect
to share a query between materialized views without paying for its state.

**Options.** None was benchmarked.

- *Treat it as a materialized view.* A read would lag behind a write, and the state costs memory.
- *Store the logical plan.* That adds a disk format with every logical node in it.
- *Store the text, and bind it again at each use.* Chosen. The optimizer sees an ordinary subquery.

**Details.**

- PostgreSQL reads a `timestamptz` literal at `CREATE`, but evaluates casts in the reader's time zone.
  Binding the text in either one zone gives wrong answers, so the resolver has both.
- Tables have no `ALTER` that changes columns, so `*` expands as it did at `CREATE`.
- A materialized view records every relation that its text names. Its plan may not scan them all, but a
  restore plans the text again.
- Cascading drops and backups rely on ids that rise along dependencies. `OR REPLACE` therefore assigns a
  new id. With dependents, it takes the path of a [SQL function](sql-functions.md), which copies them.
