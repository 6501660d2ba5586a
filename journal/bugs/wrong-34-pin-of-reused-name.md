# WRONG-34: a block lost its pin when another relation took the name

An independent tester of the core found it in a recorded history.

**Symptom.** A block read `v`. Another connection swapped two views by renaming them, or dropped and created `v`.
The block's next read returned the other relation's rows, without an error.

**Cause.** Each statement resolves its names again, and pins are kept by id.

**Fix.** The block records the relation behind each name that a query resolves, plain views too, and fails with
`40001` if it changes. PostgreSQL makes the definition wait instead, which would need locks across frontends.

**Test.** `reproductions/clients/pin_is_lost_when_view_name_is_reused.py`.
