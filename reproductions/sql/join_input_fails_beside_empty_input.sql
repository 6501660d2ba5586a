-- Expected failure: HANG-11
-- The view is suspended with 22012, documented: a join input is computed although the other one is empty.
CREATE TABLE trips (truck integer, hours integer);
CREATE TABLE trucks (id integer PRIMARY KEY);
CREATE MATERIALIZED VIEW speeds AS SELECT id, total FROM trucks LEFT JOIN (SELECT truck, sum(100 / hours) AS total FROM trips GROUP BY 1) s ON truck = id;
INSERT INTO trips VALUES (1, 0);
FLUSH;
SELECT * FROM speeds;
