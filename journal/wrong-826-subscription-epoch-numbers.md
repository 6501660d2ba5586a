# WRONG-826 to WRONG-829: subscribers got the epochs of another query, or other numbers

**Found by** testers; the last two by reading the code and the specification of server-sent events.

| Id | Symptom | Fix |
|---|---|---|
| WRONG-826 | A subscription resumed after its unqualified name had come to mean a view of another schema, or two columns had exchanged names | No two views with one local name share a range of epoch numbers, and a rename of a column moves its view to an unused one |
| WRONG-827 | Two subscribers shared encoded rows, but only one of them had the view's new range | The range is part of the key of shared encodings |
| WRONG-828 | An epoch on which the query fails got the status 200 at each reconnection, so a browser retried it forever | The headers wait for the first output |
| WRONG-829 | A `failure` event at the start of a connection had no `id`, which by the specification clears the client's last id; the next snapshot would be applied twice | It repeats `Last-Event-ID` |

A subscriber resumes with only a text and a number, so the number must tell the views apart. A range for every view would exhaust the 100,000 ranges that a double can hold.

Views of feature version 1 can share a local name and a range. Moving them at the upgrade would refuse every one of their subscribers once. They move when
one of them is dropped or renamed, or a role or schema changes. Until then, a client that changes its own `search_path` between two connections is not detected.

**Cost.** After a rename of a column, the view's subscribers need a new snapshot when they reconnect. Each definition takes time linear in the number of views, as before.

**Tests.** `tests/subscriptions/test_resume_after_definitions.py`, `test_events.py`.
