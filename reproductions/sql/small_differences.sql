-- Each statement had another result or SQLSTATE than in PostgreSQL.
SELECT ('{abc}'::"char"[])[1]::text;
SELECT (-1)::oid::text, 65::"char"::text;
SELECT n AS x, n AS y FROM generate_series(1, 2) n GROUP BY ROLLUP (x, y);
SELECT 'a'::text AS x, 'a'::text AS y GROUP BY ROLLUP (y, 'a'::text);
SELECT (SELECT 1) AS x, (SELECT 1) AS y GROUP BY ROLLUP (x);
SELECT time '01:00' IN (INTERVAL '1 hour', INTERVAL '2 hours');
CREATE TABLE items (n int);
SET default_transaction_read_only = on; INSERT INTO items VALUES (1);
