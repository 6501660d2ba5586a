-- Expected failure: HANG-11
-- The view is suspended with 22012 for good: the default of lag is evaluated for a row that has a previous row.
CREATE TABLE legs (id integer, distance integer, hours integer, speed integer);
CREATE MATERIALIZED VIEW previous_speeds AS SELECT id, lag(speed, 1, distance / hours) OVER (ORDER BY id) AS previous_speed FROM legs;
INSERT INTO legs VALUES (1, 160, 2, 80), (2, 0, 0, 0);
FLUSH;
SELECT * FROM previous_speeds;
