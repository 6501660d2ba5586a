-- A subquery that names no outer column must not fail while no row takes its branch.
CREATE TABLE trips (id integer, hours integer);
CREATE MATERIALIZED VIEW speeds AS SELECT CASE WHEN id > 9 THEN (SELECT sum(100 / hours) FROM trips) END AS total FROM trips;
INSERT INTO trips VALUES (1, 0);
FLUSH;
SELECT * FROM speeds;
