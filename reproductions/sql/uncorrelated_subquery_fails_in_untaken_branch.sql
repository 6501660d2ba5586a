-- Expected failure: HANG-11
-- The view is suspended with 22012, documented: a subquery that names no outer column is computed although no row takes its branch.
CREATE TABLE trips (id integer, hours integer);
CREATE MATERIALIZED VIEW speeds AS SELECT CASE WHEN id > 9 THEN (SELECT sum(100 / hours) FROM trips) END AS total FROM trips;
INSERT INTO trips VALUES (1, 0);
FLUSH;
SELECT * FROM speeds;
