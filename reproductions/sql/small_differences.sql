-- Expected failure: WRONG-24
-- Each statement gives another result or SQLSTATE than in PostgreSQL.
SELECT sind('-0'::float8)::text, cotd('-0'::float8);
SELECT to_char(0.5, '.99'), to_char('2020-01-02'::timestamp, 'DDSP');
SELECT ' 1 '::json #>> '{}';
SELECT 'abc'::"char"::text, length(repeat('a', 70)::name), (-1)::oid::text;
SELECT 1 AS x, 1 AS y GROUP BY ROLLUP (x);
SET TIME ZONE INTERVAL '+03:00' HOUR TO MINUTE;
