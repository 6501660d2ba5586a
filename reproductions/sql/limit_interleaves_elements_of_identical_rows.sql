-- Expected failure: WRONG-20
-- SQL leaves the order open, but PostgreSQL returns the elements of one row before those of an identical one.
CREATE TABLE routes (stops integer[]);
INSERT INTO routes VALUES ('{9,8}'), ('{9,8}');
SELECT unnest(stops) FROM routes LIMIT 2;
