# WRONG-650 and WRONG-651: a resumed subscription's query had another meaning

**Found by** running 20 kinds of definitions between a subscription and its resumption, and comparing the subscriber's rows with the query's result.

**Symptom.** With the same text and `FROM EPOCH`, the subscriber got no error and kept wrong rows, if meanwhile:

1. the unqualified name had come to designate a view of another schema on the `search_path`;
2. two columns of the view had exchanged their names;
3. a SQL function in the filter had been replaced (WRONG-651). A row then had the weight -1.

**Cause.** A subscriber resumes with only a text and a number. The fix of [WRONG-16](wrong-16-subscription-resumes-on-other-view.md) covers only the qualified name of the view.

**Fix of 1 and 2.** `FormerViewNames` also moves a view to an unused range of epochs if it takes the local name of a current or former view of another schema, or if
its column is renamed. Older log entries do not do this when they are replayed.

**Cost.** After any rename of a column, all of the view's subscribers need a new snapshot when they next reconnect.

**Fix of 3.** The coordinator does not know which functions a subscriber calls.

| Option | Assessment |
|---|---|
| Move every subscribed view when any function changes | A deployment would end the resumption of unrelated subscribers |
| Refuse SQL functions in a subscription | Chosen. No release had such filters, and a view can call the function |
| Record the called functions' names with the view's history, and move only those views | Not built. The record must be checked against the catalog version that the subscription was bound to |

**Tests.** `tests/subscriptions/test_resume_after_definitions.py`.
