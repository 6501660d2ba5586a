# LOSS-850: a new view on views moves a correct input's time ahead (open)

Found by a tester.

**Symptom.** A view ran under clocks that were a day ahead, and retention prevents its replacement. It does not use `now()`, so it stays readable.
After the correction, `CREATE` of a view that joins it with a correct, windowed view gives that view the wrong time too. The window's rows expire, and
its reads fail with `55000`, also after the new view is dropped. If retention has removed those rows, they are lost.

**Cause.** `CutGroup.chooseTime` takes the latest committed time of all sources of the group, also of one that `ViewTimeCheck` knows to be ahead.

**Test.** `reproductions/recovery/new_dependent_moves_input_time_ahead.py` is an expected failure.
