-- Expected failure: WRONG-24
-- Each statement gives another result or SQLSTATE than in PostgreSQL.
SELECT to_char(0.5, '.99'), to_char('2020-01-02'::timestamp, 'DDSP');
SELECT ' 1 '::json #>> '{}';
SELECT 'abc'::"char"::text, length(repeat('a', 70)::name), (-1)::oid::text;
SELECT 1 AS x, 1 AS y GROUP BY ROLLUP (x);
SET TIME ZONE 'America/New_York';
SELECT t, count(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING) FROM generate_series(timestamptz '2024-11-02 00:00', '2024-11-03 04:00', INTERVAL '15 minutes') t;
