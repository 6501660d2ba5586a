-- The elements of identical rows still interleave if a LATERAL subquery has a LIMIT of its own.
CREATE TABLE routes (depot integer, stops integer[]);
INSERT INTO routes VALUES (1, '{9,7,8}');
SELECT stop FROM routes, LATERAL (SELECT stop FROM unnest(stops) stop LIMIT 2) s LIMIT 2;
INSERT INTO routes VALUES (1, '{9,7,8}');
SELECT depot, stop FROM routes, LATERAL (SELECT stop FROM unnest(stops) stop LIMIT 2) s LIMIT 2;
SELECT array_agg(stop) FROM routes, LATERAL (SELECT stop FROM unnest(stops) stop LIMIT 2) s;
SELECT stop FROM routes, LATERAL (SELECT stop / 2 AS stop FROM unnest(stops) stop ORDER BY 1 DESC) s LIMIT 4;
CREATE MATERIALIZED VIEW first_stops AS SELECT stop FROM routes, LATERAL (SELECT stop FROM unnest(stops) stop LIMIT 2) s LIMIT 2;
SELECT * FROM first_stops;
