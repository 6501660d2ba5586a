-- Expected failure: WRONG-20
-- Wrong answer: LIMIT over unnest takes the smallest element; PostgreSQL takes the first.
CREATE TABLE tours (id integer PRIMARY KEY, stops text[]);
CREATE MATERIALIZED VIEW next_stops AS SELECT id, (SELECT stop FROM unnest(stops) stop WHERE stop <> 'depot' LIMIT 1) AS next_stop FROM tours;
INSERT INTO tours VALUES (1, '{depot,ulm,aachen}');
FLUSH;
SELECT * FROM next_stops;
SELECT * FROM generate_series(5, 1, -1) LIMIT 2;
