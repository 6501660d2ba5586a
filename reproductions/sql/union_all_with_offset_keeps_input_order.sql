-- OFFSET counts the rows of the inputs of UNION ALL one input after another.
CREATE TABLE events (id integer, kind integer);
CREATE TABLE kinds (id integer PRIMARY KEY);
INSERT INTO events SELECT 100, n % 3 FROM generate_series(1, 5000) n;
INSERT INTO kinds VALUES (2);
SELECT id FROM events UNION ALL SELECT id FROM kinds OFFSET 4998;
SELECT id FROM kinds UNION ALL SELECT id FROM events OFFSET 4998;
SELECT count(*) FROM events UNION ALL SELECT unnest(ARRAY[9, 7, 8]) UNION ALL SELECT id FROM kinds OFFSET 2;
SELECT id + 1 FROM (SELECT e.id FROM events e JOIN kinds k ON k.id = kind UNION ALL SELECT id FROM kinds UNION ALL SELECT 1) s WHERE 100 / id > 0 OFFSET 1666;
SELECT 3 UNION ALL VALUES (2), (1) UNION ALL SELECT id FROM kinds OFFSET 2;
