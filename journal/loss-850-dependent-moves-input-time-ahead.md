# LOSS-850: a new view on views moves a correct input's time ahead

Found by a tester.

**Symptom.** A view ran under clocks that were a day ahead, and retention prevents its replacement. It does not use `now()`, so it stays readable.
After the correction, `CREATE` of a view that joins it with a correct, windowed view gives that view the wrong time too. The window's rows expire, and
its reads fail with `55000`, also after the new view is dropped. If retention has removed those rows, they are lost.

**Cause.** `CutGroup.chooseTime` takes the latest committed time of all sources of the group, also of one that `ViewTimeCheck` knows to be ahead.

**Fix.** A cut takes a time that is over a minute ahead only if all of its sources already have one. A new view whose inputs then have no common time fails with `55000`, which names the view to replace.

**Test.** `reproductions/recovery/new_dependent_moves_input_time_ahead.py`.
