-- Expected failure: HANG-11
-- The view is suspended with 22012 for good: a correlated subquery is evaluated for an outer row that the enclosing query's WHERE clause removes.
CREATE TABLE trucks (id integer, capacity integer);
CREATE TABLE loads (weight integer);
CREATE MATERIALIZED VIEW trip_counts AS SELECT * FROM (SELECT id, capacity, (SELECT sum(weight / capacity) FROM loads) AS trip_count FROM trucks) estimates WHERE capacity > 0;
INSERT INTO loads VALUES (10);
INSERT INTO trucks VALUES (1, 0), (2, 5);
FLUSH;
SELECT * FROM trip_counts;
