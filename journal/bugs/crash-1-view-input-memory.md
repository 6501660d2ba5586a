# CRASH-1: the reset of a view with many dependents ended healthy workers

## Symptom

An independent tester of recovery killed one of four workers of 512 MB. A view of 62 MiB had 32 small
dependents. The other three workers exited with `OutOfMemoryError`.

## Cause

After the input's reset, each task of each dependent read a slice of up to 16 MiB of both epochs. All did
so at once, with `MemoryAccount.UNLIMITED`.

## Fix

`ViewInputMemory` charges these rows to the worker's budget, and admits large parts in order.

- `ChangeReader` divides a slice whose state exceeds 1/64 of the worker's memory, or whose rows turn out
  to exceed twice that. Slices are chosen by the low bits of the row id, so the smaller ones add up to it.
- Changes from the owner's undo log start with a page of 256 KiB, and need admission only for more.
- Admitted parts use 1/16 of the memory. A plain limit could deadlock, because a task may be unable to pass
  its rows on until a task on another worker is admitted. Idle accounts therefore count only towards a
  second limit of 1/6. At that limit, a task that has kept its rows for 10 s fails for capacity and moves.

Admission alone was not enough: one or two workers still exited. Each slow read was repeated on other
workers after 0.4 s, and the abandoned requests filled the senders' buffers and kept finished parts
reachable. Large parts are now repeated only after silence or 5 s, avoid a worker that owes four abandoned
pages, and drop their rows when they hand them over.

## Cost

Dependents catch up in turns after a reset of their input, and changes of over 256 KiB take one more
round trip. Parts of up to 256 KiB never wait. Larger ones can wait for the 3 s timeouts of many
dependents whose input is unavailable.

## Tests

`worker_loss_exhausts_other_workers_heaps.py`, `CreditPoolTest`. `dependents_are_exact_with_divided_parts.py`
checks the results of divided parts; it also passes without the fix.

[Byte credits](../byte-credits.md) have since replaced this admission.
