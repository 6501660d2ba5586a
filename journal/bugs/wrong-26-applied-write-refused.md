# WRONG-26: an applied write reported 53200

## Symptom

An independent tester of the core killed a log leader after it had committed 50 MB, and before the frontend had the response. The next leader
had less memory. It answered `53200`, which means "not applied", and the table had the rows.

## Cause

The upload was refused before the write id was looked up, and no refusal was recorded for it.

## Fix

`UploadBuffer` discards the rows of an upload that can never fit, and passes the refusal on with the statement. A known write id then
reports its result. Otherwise the refusal is recorded like any other, so that no delayed attempt can succeed.

## Cost

A statement that is too large is sent completely before it is refused.

## Tests

`applied_write_reports_memory_error.py` and `LogStorageTest.repeatsTheResultOfAWriteThatNoLongerFitsInMemory`.
