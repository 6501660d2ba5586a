SELECT id FROM e WHERE ts > now() - INTERVAL '30 seconds'
SELECT a FROM e WHERE ts >= now() - INTERVAL '30.5 seconds' AND ts <= now()
SELECT id FROM e WHERE ts < now() - INTERVAL '20 seconds'
SELECT id FROM e WHERE date_trunc('second', ts) = now() - INTERVAL '10 seconds'
SELECT id FROM e WHERE now() - ts < INTERVAL '25 seconds' AND ts + b * INTERVAL '3 seconds' > now() - INTERVAL '20 seconds'
SELECT id FROM e WHERE now() - ts >= INTERVAL '25 seconds'
SELECT id FROM e WHERE ts >= date_trunc('minute', now()) - INTERVAL '1 minute'
SELECT id FROM e WHERE ts > date_bin(INTERVAL '7 seconds', now(), TIMESTAMPTZ '2000-01-01 00:00:03+00') - INTERVAL '14 seconds'
SELECT id FROM e WHERE ts >= date_trunc('month', now())
SELECT id FROM e WHERE ts::date = current_date
SELECT id FROM e WHERE ts >= current_date
SELECT id FROM e WHERE ts::date + 1 > current_date - a
SELECT id FROM e WHERE ts::timestamp + INTERVAL '1 day' > localtimestamp + INTERVAL '23:59:30'
SELECT id FROM e WHERE ts - INTERVAL '1 month' > now() - INTERVAL '1 month 30 seconds'
SELECT id FROM e WHERE a = 1 OR ts > now() - INTERVAL '30 seconds'
SELECT id FROM t WHERE now() > TIMESTAMPTZ '2027-02-01 00:00:20+00'
SELECT id, now() - ts, current_date FROM e WHERE ts > now() - INTERVAL '1 minute'
SELECT now()
SELECT count(*), max(b), avg(a), count(DISTINCT s) FROM e WHERE ts >= now() - INTERVAL '30 seconds'
SELECT count(*), count(a), min(s) FROM e WHERE ts > now() - INTERVAL '10 seconds'
SELECT a, count(*) FILTER (WHERE ts > now() - INTERVAL '10 seconds'), count(*) FROM e WHERE ts > now() - INTERVAL '1 minute' GROUP BY a
SELECT ts, count(*) FROM e WHERE ts > now() - INTERVAL '30 seconds' GROUP BY ts
SELECT date_trunc('minute', ts), sum(b) FROM e WHERE ts > now() - INTERVAL '70 seconds' GROUP BY 1
SELECT a, max(ts) FROM e GROUP BY a HAVING max(ts) < now() - INTERVAL '10 seconds'
SELECT count(*) FROM (SELECT a, max(ts) AS latest FROM e GROUP BY a) x WHERE latest > now() - INTERVAL '15 seconds'
SELECT DISTINCT a, s FROM e WHERE ts > now() - INTERVAL '30 seconds'
SELECT DISTINCT ON (a) a, id FROM e WHERE ts > now() - INTERVAL '30 seconds' ORDER BY a, ts DESC, id
SELECT DISTINCT ON (a) a, id FROM e WHERE ts > now() - INTERVAL '30 seconds' ORDER BY a, ts, id
SELECT id FROM e WHERE ts > now() - INTERVAL '30 seconds' ORDER BY ts DESC, id LIMIT 3 OFFSET 1
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY date_trunc('minute', ts) ORDER BY b, id) AS r FROM e WHERE date_trunc('minute', ts) > now() - INTERVAL '2 minutes') x WHERE r < 3
SELECT id, row_number() OVER (PARTITION BY a ORDER BY id) FROM e WHERE ts > now() - INTERVAL '30 seconds'
SELECT t.id, e.id FROM t LEFT JOIN e ON e.a = t.a AND e.ts > now() - INTERVAL '20 seconds'
SELECT t.id, e.id FROM e LEFT JOIN t ON e.a = t.a AND e.ts > now() - INTERVAL '20 seconds'
SELECT t.id, e.id FROM t JOIN e ON e.a = t.a AND e.ts + t.b * INTERVAL '10 seconds' > now()
SELECT x.id, y.id FROM (SELECT * FROM e WHERE ts > now() - INTERVAL '20 seconds') x FULL JOIN (SELECT * FROM e WHERE ts > now() - INTERVAL '40 seconds') y ON x.a = y.b
SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM e WHERE e.a = t.a AND ts > now() - INTERVAL '15 seconds')
SELECT id, (SELECT count(*) FROM e WHERE e.a = t.a AND ts > now() - INTERVAL '15 seconds') FROM t
SELECT a, count(*) FROM (SELECT a, ts FROM e UNION ALL SELECT b, ts FROM e) x WHERE ts > now() - INTERVAL '30 seconds' GROUP BY a
SELECT a FROM e WHERE ts > now() - INTERVAL '30 seconds' UNION ALL SELECT a FROM t
SELECT sum(100 / (CASE WHEN ts < TIMESTAMPTZ '2027-01-31 23:59:00+00' THEN 0 ELSE 1 END)) FROM e WHERE ts > now() - INTERVAL '30 seconds'
SELECT date_trunc('minute', ts) AS minute, t.s, count(*), sum(e.a) FROM e JOIN t ON t.id = e.b WHERE date_trunc('minute', ts) > now() - INTERVAL '1 minute' GROUP BY 1, 2
SELECT date_trunc('minute', ts) AS minute, id % 5 AS member, max(b) FROM e WHERE date_trunc('minute', ts) > now() - INTERVAL '1 minute' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 1
SELECT id % 11 AS member, count(*) FROM e WHERE ts > now() - INTERVAL '30 seconds' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1
