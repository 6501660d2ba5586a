# LOSS-8: a first-release view with a literal left of `->>` made backups unrestorable

**Found by** an independent tester of the operator's tools. `restore` failed with "operator is not unique", for backups of both releases.

**Cause.** Release `1c89524` had only `jsonb`, so an untyped literal left of `->`, `->>`, `#>` or `#>>` had one meaning. The type `json` made it
ambiguous, and stored text is bound by the current rules.

**Fix.** In the text of a stored view, such a literal is `jsonb` (`BindContext.resolveCall`). No later release accepts the construct, so
no other meaning is stored. A client's own text still gets PostgreSQL's error. Any other view that a newer binder refuses is
[omitted and named](loss-6-view-bound-during-alter.md), and no longer prevents the restore.

**Cost.** None.

**Test.** `reproductions/operations/first_release_json_operator.py`.
