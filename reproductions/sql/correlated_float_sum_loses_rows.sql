-- Expected failure: WRONG-12
-- Wrong answer: a floating-point sum and its copy in a correlated subquery round differently, so the best driver of a depot is missing.
CREATE TABLE trips (depot integer, driver integer, distance double precision);
CREATE MATERIALIZED VIEW best_drivers AS SELECT depot, driver FROM trips GROUP BY depot, driver HAVING sum(distance) >= ALL (SELECT sum(distance) FROM trips other WHERE other.depot = trips.depot GROUP BY driver);
INSERT INTO trips VALUES (1, 1, 0.1), (1, 1, 0.2), (1, 1, 0.3), (1, 2, 0.05), (2, 1, 0.7), (2, 1, 0.1), (2, 1, 0.3), (2, 3, 0.1);
FLUSH;
SELECT * FROM best_drivers;
SELECT depot, driver FROM trips GROUP BY depot, driver HAVING sum(distance) >= ALL (SELECT sum(distance) FROM trips other WHERE other.depot = trips.depot GROUP BY driver);
