# SECURITY-738: an earlier role took the place of a predefined role

**Found by** a tester of the operator's tools.

**Symptom.** If `9ed61b1f` had a login `pg_monitor`, each new member of `pg_monitor` could read every table. A read-only `pg_write_all_data` could write. A restore lost the login.

**Cause.** Memberships and the predefined privileges were both resolved by name, with the stored role first.

**Fix.** A membership always means the predefined role, and only a membership confers its privileges. Logins, owners, grants and `SET ROLE` mean the stored role.
Renaming the role was rejected: it ends a working login, and changes replicated state during an upgrade.

**Cost.** The coordinators still see a cycle in a role that is a member of its own name, so a restore omits that membership, with a warning.

**Test.** `tests/privileges/test_earlier_roles.py`.
