-- Expected failure: WRONG-24
-- Each statement gives another result or SQLSTATE than in PostgreSQL.
SELECT ('{abc}'::"char"[])[1]::text;
SELECT (-1)::oid::text, 65::"char"::text;
SET TIME ZONE 'America/New_York';
SELECT t, count(*) OVER (ORDER BY t RANGE INTERVAL '1 day' PRECEDING) FROM generate_series(timestamptz '2024-11-02 00:00', '2024-11-03 04:00', INTERVAL '15 minutes') t;
