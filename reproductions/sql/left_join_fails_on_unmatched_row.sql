-- Expected failure: HANG-11
-- The view is suspended with 22012 for good: the select list of a left join's right input is evaluated for a row that matches nothing.
CREATE TABLE trucks (id integer PRIMARY KEY);
CREATE TABLE trips (truck_id integer, distance integer, hours integer);
CREATE MATERIALIZED VIEW truck_speeds AS SELECT id, speed FROM trucks LEFT JOIN (SELECT truck_id, distance / hours AS speed FROM trips) speeds ON truck_id = id;
INSERT INTO trucks VALUES (1), (2);
INSERT INTO trips VALUES (1, 160, 2), (99, 0, 0);
FLUSH;
SELECT * FROM truck_speeds;
