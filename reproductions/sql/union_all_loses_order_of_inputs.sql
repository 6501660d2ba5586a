-- UNION ALL keeps the order of its inputs, but sorts the rows of each input by value.
CREATE TABLE routes (id int PRIMARY KEY, stops int[]);
INSERT INTO routes VALUES (1, '{3,1,2}'), (2, '{9,8}'), (3, '{}');
SELECT id, ARRAY(SELECT unnest(stops) UNION ALL SELECT 0) FROM routes;
SELECT id FROM ((SELECT id FROM routes ORDER BY id DESC) UNION ALL SELECT 0) latest LIMIT 1;
CREATE MATERIALIZED VIEW round_trips AS SELECT id, ARRAY(SELECT unnest(stops) UNION ALL SELECT 0) FROM routes;
SELECT * FROM round_trips;
