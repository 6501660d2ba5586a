# Stored views keep their input rules

**Problem.** The fix of [WRONG-24](bugs/wrong-24-last-bits-and-zones.md) refuses text that earlier releases accepted. Stored plans kept their lenient calls, but a
plain view, a backup and a restore bind the stored text again. A tester showed the results with `9ed61b1f`: a plain view that always failed, a backup of
the whole cluster that failed for one constant, and a restored view that was suspended by a row that it had accepted. The zone parser had no lenient form,
so a stored plan could not retract a row with `utc+5:61`, and a default with that zone failed every insert.

| Option | Result |
|---|---|
| Bind all stored text leniently | New plain views would accept invalid input, and a restore would change the rows of a new view that skips errors |
| Bind strictly, and leniently after an error | It helps only constants. The view is still suspended by its rows |
| Derive the rules from the planner version | Plain views have none, and a restore or an automatic replacement raises it |
| **Store the rules with the view** (`hasStrictInput`, false in older data) | Chosen. It follows the text through backups and automatic replacements |

The defect `INVALID_INPUT` is deleted. It rebuilt every view with a cast to `jsonb` only to add an error, and its rebuild failed on the rows that mattered.

A zone's strict form is a check around the argument (`strict_zone`), because analyses recognize `timezone` and `date_trunc` by name. A valid constant needs none.

**The sign of an offset.** A restore gave a view of `6d0b823e` a new plan, and so served the rows that an upgrade refuses. Failing the restore would also
have hit correct views of zones such as `Etc/GMT-3`, with no remedy but omitting them. The restored plan gets that release's planner version instead, so
the same refusal and acceptance apply.

**Tests.** `tests/sql/test_earlier_input.py`.
