-- A stable function of literals that is a key of grouping sets is NULL in every expression that repeats it.
CREATE TABLE items (id integer PRIMARY KEY);
CREATE MATERIALIZED VIEW totals AS SELECT coalesce(to_char(date '2024-01-15', 'YYYY-MM'), 'total') AS period, count(*) FROM items GROUP BY ROLLUP (to_char(date '2024-01-15', 'YYYY-MM'));
INSERT INTO items VALUES (1), (2);
FLUSH;
SELECT * FROM totals;
SELECT date_trunc('month', date '2024-01-15') IS NULL, count(*) FROM items GROUP BY ROLLUP (date_trunc('month', date '2024-01-15'));
SELECT count(*) FROM items GROUP BY ROLLUP (timestamptz '2024-01-15' + interval '1 day') HAVING timestamptz '2024-01-15' + interval '1 day' IS NOT NULL;
SELECT coalesce(format('%s', 1), 'total'), count(*) FROM items GROUP BY ROLLUP (format('%s', 1));
SELECT concat('a', 'b') AS x, concat('a', 'b') AS y FROM items GROUP BY ROLLUP (x);
-- A window's constant key does not denote these keys.
SELECT 'all' AS x, count('all') OVER (PARTITION BY 'all') FROM items GROUP BY ROLLUP (x);
SELECT 1 AS x, 1 AS y, count(*) OVER (PARTITION BY 1) FROM items GROUP BY ROLLUP (y);
