-- Expected failure: HANG-11
-- The view is suspended with 22012 for good: a window of one month becomes a join with the clock, and the later condition is evaluated below it, for an expired row.
CREATE TABLE trips (id integer, ended_at timestamptz, distance integer, hours integer);
CREATE MATERIALIZED VIEW fast_trips AS SELECT id FROM trips WHERE ended_at > now() - INTERVAL '1 month' AND distance * 1000 / hours / 3600 > 20;
INSERT INTO trips VALUES (1, '2000-01-01', 100, 0), (2, '2200-01-01', 100, 1);
FLUSH;
SELECT * FROM fast_trips;
