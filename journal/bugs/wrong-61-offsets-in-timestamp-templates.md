# WRONG-61: `to_timestamp` misread some offsets, and `ANY` ignored the padding of `char`

Found by an independent tester of clients, by comparison with PostgreSQL.

**Symptom.** `to_timestamp('… 10:00  -04:00', '… HH24:MI  TZH:TZM')` lost the sign, and was 8 hours off. A lone `TZM` was ignored, and `MS.US` was refused or
counted once. `'a '::varchar = ANY (ARRAY['a'::char(3), …])` was false.

**Cause.** Only the last separator before `TZH` left a sign alone. `MS` and `US` shared a field. `= ANY` was bound as `IN`, which compares as `varchar`.

**Fix.** As in PostgreSQL, a separator can consume the sign, which still counts if the input had more separators than the template. Such calls get the
name `revised_to_timestamp`, so stored plans retract what they added until they are replaced. That `ANY` compares element by element.

**Unchanged.** Input functions skip control characters around a number, where PostgreSQL refuses the value. Stored views can depend on that.

**Tests.** `reproductions/sql/offsets_in_timestamp_templates.sql`, and `PlanDefectTest`.
