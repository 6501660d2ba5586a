# PROMISE-739: an administrator that became READONLY could still write and drop its tables

**Found by** a tester of the operator's tools.

**Cause.** It remained their owner. `9ed61b1f` had no owners, so the statement took all write access there.

**Fix.** `READONLY` and `WRITER` pass an administrator's objects to the oldest remaining administrator. They do not for another role, whose views would gain that administrator's privileges.

**Test.** `test_demoted_administrator_loses_its_objects` in `tests/privileges/`.
