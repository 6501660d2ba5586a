-- Expected failure: WRONG-12
-- Wrong answer: if a condition without columns empties the subquery, its max is NULL, but the outer rows are still reduced to those with the greatest value.
CREATE TABLE loads (id integer, weight integer);
CREATE MATERIALIZED VIEW matching AS SELECT id FROM loads WHERE weight IS NOT DISTINCT FROM (SELECT max(weight) FROM loads WHERE now() < '2000-01-01');
INSERT INTO loads VALUES (1, 5), (2, NULL), (3, 7);
FLUSH;
SELECT * FROM matching;
SELECT id FROM loads WHERE weight IS NOT DISTINCT FROM (SELECT max(weight) FROM loads WHERE 1 = 0);
