# LOSS-806: a position from before 9ed61b1f is trusted if its row has expired (open)

An audit of the records found this remainder of LOSS-16.

**Symptom.** A broker loses its tail and reuses the offsets during an upgrade from `1c89524` or `6d0b823e`. If the table's retention can have removed the last record's row, the new records are skipped.

**Why it is open.** Those releases stored only an offset, and the row was the only other evidence. Stopping without it would stop every idle table with a retention at its upgrade, once its broker has ever restarted;
`test_intact_position_of_an_earlier_release_continues` requires that those continue. No other fix was tried.

**Test.** `test_earlier_release_finds_reused_offsets_whose_rows_expired` in `tests/kafka/test_stops.py`.
