-- Expected failure: WRONG-13
-- Wrong answer: = ANY (ARRAY[...]) is typed like an IN list, which converts the elements to real; PostgreSQL compares in double precision.
CREATE TABLE discounts (id integer PRIMARY KEY, rate real);
CREATE MATERIALIZED VIEW listed AS SELECT id FROM discounts WHERE rate = ANY (ARRAY[0.1, 0.5]);
INSERT INTO discounts VALUES (1, 0.1), (2, 0.5);
FLUSH;
SELECT * FROM listed;
SELECT id FROM discounts WHERE rate <> ALL ('{0.1,0.5}'::numeric[]);
