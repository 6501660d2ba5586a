# Schemas and privileges

## Problem

A role had one of three levels for the whole cluster. A carrier's login read every customer's credit limit, and whoever
could create a view could drop everything. `search_path` had to contain `public`, and no log showed who had changed what.

## Design, and the options that lost

Only the chosen options were built; the others were rejected by reading the code that they would have touched.

| Question | Chosen | Rejected |
|---|---|---|
| Where a relation's grants are | In the relation (`RelationAccess`). Staging, publication, replacement and backup already carry whole relations. Writes strip it, because each one sends its table's definition to the log | A table by relation id: a transaction's ids are provisional, and a replacement changes them |
| Its name | `schema.name`, or the bare name in `public`, as the catalog's one key. Coordinators, metrics and old data need no change | A key of two parts, in every message and report. The price of ours: `"a.b"` in `public` collides with `a.b` |
| What the coordinator applies | `AlterAccess`: old and new values, which it compares and swaps, and then checks the references | Replaying GRANT itself. PostgreSQL's rules would be frozen into the replicated state machine, and a transaction's steps would have to be replayed in order with its relations |
| How grants name roles | By name. A role with grants cannot be dropped, so a name is safe | By id, which a staged role does not have yet. The price: no `ALTER ROLE ... RENAME` |
| Owner of old relations | None stored; the oldest administrator | The name `termflow`. That role can have been dropped or demoted, and would have owned everything |
| Old levels | Memberships in `pg_read_all_data` and `pg_write_all_data` | A grant on each relation, which would not cover later ones |
| Names in a stored query | The search path of its creation, and bindings of all its inputs if that path has several schemas | The path alone: a rename can move a name into an earlier schema |
| Security barrier | Automatic, by the existing `OFFSET 0` fence, and only for a reader who cannot read the inputs | PostgreSQL's option, which is unsafe by default; always, which changes the plans of existing views |
| A materialized view whose owner loses `SELECT` | It runs on, and its reads fail | PostgreSQL's rule that it stays readable. There, the next refresh fails; here, new rows would flow for good |

Plans are shared between roles. `PlanScope` records what a plan has assumed (search path, schemas, barriers, and the role
if it used `current_user`). The privileges themselves are checked at each execution, from masks cached per catalog version.

## Cost

Prepared reads by key of a view with 100,000 rows and 2,000 grantees, 8 connections, on a shared machine. Frontend CPU per
read in microseconds, in three alternating rounds after one of warm-up:

| Reader | Before | After |
|---|---|---|
| Read-only role, now a member of a group with a grant | 89, 68, 58 | 69, 64, 56 |
| Administrator | not measured | 56, 68, 57 |
| Through a plain view on `current_user` | 385, 248, 248 | 70, 60, 68 |

The check is below the noise. The last row gains because a plan with `current_user` was bound again for each execution,
and is now kept for its role.

A query that creates 2,000 roles took 9.5 s while each statement rebuilt the maps of roles and checked every reference, and
2.5 s with copied maps and a check of only the new entries (one run each, under different load). A statement's cost still grows
with the number of roles.

## Wrong guesses

- A view's owner may see its errors. A failing row has the scanned table's columns, also those that a plain view masks.
  The owner now gets only the message. A subscription had a second path to the same text, from the coordinator.
- The barrier of a materialized view can follow the privileges at its creation. The plan outlives a revocation, so only
  ownership omits the barrier. `SELECT` without `USAGE` also counted as being able to read.
- A staged definition is authorized once. PostgreSQL's lock keeps the owner from changing; without one, a former owner's
  `CREATE OR REPLACE VIEW` committed with the new owner's privileges. A changed owner is now a conflict.
- `REVOKE ...; INSERT ...` in one query is atomic for readers. Writes commit before definitions, so a subscriber received the
  row. `Revocations` publishes the loss of read access first. Other restrictions in such a batch still follow its writes.
- `DROP OWNED` had listed all dependents itself, so its drop could cascade. That also removed sinks.
- A write without `SELECT` reveals nothing. The error of a duplicate key quoted the stored part of the key.

## The comparison with PostgreSQL

`tests/privileges/test_random_grants.py` runs 400 random statements per seed as random roles, and compares each outcome and,
every 10 statements, all lists and `has_*` results. In 30 seeds it found two differences in the choice of an error, and one
in empty default privileges, which were corrected. It skips two side effects of PostgreSQL's implementation: a primary key needs `USAGE` on the schema, and a
`REVOKE` on a table fails for a role that has only `DELETE`, because it also revokes the columns' privileges.
