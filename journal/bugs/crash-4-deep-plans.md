# CRASH-4: a deep plan ended a frontend or a coordinator

An independent tester of the guards found it.

**Symptom.** A view with 700 ordered aggregates overflowed the stack of an event loop, which halts the node. 20,000 `AND`s failed with `XX000`.

**Cause.** Each such aggregate adds a join after the binder has counted the joins. The frontend planned on a stack of 8 MiB, and every other
thread traversed the plan on 1 MiB. The log server recursed once for each conjunct.

**Fix.** The finished plan of a view may be 3,000 operators deep, and nodes run with stacks of 16 MiB. `CompiledFilter` iterates.

With that alone, two coordinators ran out of heap while they decoded the plan of 900 aggregates, in order to refuse it. The frontend
now refuses a definition that cannot fit a Raft entry, and stops encoding it at that size.

**Cost.** Address space only; a stack's pages are allocated on use.

**Tests.** `deep_plan_ends_frontend_or_coordinator.py` and `many_conjuncts_overflow_log_stack.py` in `reproductions/guards`, `ScanTest`.
