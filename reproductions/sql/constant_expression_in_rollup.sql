-- A constant expression that is a key of grouping sets is NULL only in the entry of the select list that it denotes.
CREATE TABLE items (id integer PRIMARY KEY, size integer);
CREATE MATERIALIZED VIEW totals AS SELECT upper('all') AS x, upper('all') AS y, upper('all') || size AS z, count(*) FROM items GROUP BY size, ROLLUP (x);
INSERT INTO items VALUES (1, 1), (2, 1), (3, NULL), (4, 2);
FLUSH;
DELETE FROM items WHERE id = 4;
FLUSH;
SELECT * FROM totals;
SELECT 1 + 1 AS x, 1 + 1 AS y, count(*) FROM items GROUP BY ROLLUP (x);
SELECT 1 + 1 AS x, 1 + 1 AS y, count(*) FROM items GROUP BY CUBE (y, x);
SELECT 1 + 1 AS x, 1 + 1 AS y, grouping(1 + 1), size FROM items GROUP BY ROLLUP (1 + 1, size);
SELECT 1 + 1 AS x, (1 + 1) * 2 AS y FROM items GROUP BY ROLLUP (x, y);
SELECT 1 + 1 AS x, count(*) FROM items GROUP BY ROLLUP (x) HAVING 1 + 1 = 2;
SELECT ARRAY[1] AS x, ARRAY[1] AS y, coalesce(1, 2) AS z, coalesce(1, 2) AS w FROM items GROUP BY ROLLUP (y, z);
SELECT 0.25::float8 * 2 AS x, percentile_cont(0.25::float8 * 2) WITHIN GROUP (ORDER BY id) FROM items GROUP BY ROLLUP (x);
SELECT 1 + 1 AS x, count(*) OVER (PARTITION BY 1 + 1), sum(1 + 1) OVER () FROM items GROUP BY ROLLUP (x);
SELECT 1 AS x, count(*) OVER (PARTITION BY 1), rank() OVER (ORDER BY 1) FROM items GROUP BY ROLLUP (x);
SELECT current_date > '2000-01-01' AS x, current_date > '2000-01-01' AS y FROM items GROUP BY ROLLUP (x);
