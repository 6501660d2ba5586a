# WRONG-741: a regclass was output as its OID

**Found by** a tester who built an application.

**Cause.** A cast to `regclass` yielded a plain `bigint`.

**Fix.** `CatalogTypes` tracks the type through the query. The result columns, casts to text, concatenation and JSON get the relation's name, qualified unless the search path finds it.

**Cost.** The client is told that the column is `text`. The text of an array of `regclass` fails with `0A000`.

**Test.** `tests/sql/test_regclass.py`.
