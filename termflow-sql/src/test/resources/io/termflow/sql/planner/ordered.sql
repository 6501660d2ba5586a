SELECT id, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM t WINDOW w AS (PARTITION BY s ORDER BY a DESC)
SELECT id, ntile(3) OVER w, lag(s) OVER w, lead(a, 2, -1) OVER w, lag(b, a) OVER w FROM t WINDOW w AS (ORDER BY id)
SELECT id, first_value(s) OVER w, last_value(s) OVER w, nth_value(b, 2) OVER w FROM e WINDOW w AS (PARTITION BY a ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW)
SELECT a, b, sum(b) OVER (ORDER BY a), count(*) OVER (), avg(n) OVER (PARTITION BY s), max(s) OVER (ORDER BY b GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES) FROM t
SELECT id, sum(f) OVER (ORDER BY b DESC RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING), count(a) FILTER (WHERE b > 1) OVER (ORDER BY f NULLS FIRST RANGE 0.5 PRECEDING EXCLUDE GROUP) FROM u
SELECT id, count(*) OVER (PARTITION BY a ORDER BY ts RANGE INTERVAL '10 seconds' PRECEDING) FROM e WHERE ts > now() - INTERVAL '1 minute'
SELECT id, min(b) OVER (ORDER BY id ROWS BETWEEN 3 FOLLOWING AND UNBOUNDED FOLLOWING), string_agg(s, '-') OVER (ORDER BY id ROWS 2 PRECEDING), bool_or(a = 1) OVER (ORDER BY id ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM t
SELECT a, row_number() OVER (PARTITION BY a) FROM e
SELECT * FROM (SELECT id, rank() OVER (PARTITION BY s ORDER BY a) AS r FROM t) x WHERE r <= 2
SELECT a FROM t ORDER BY a OFFSET 1 FETCH FIRST 2 ROWS WITH TIES
SELECT a, string_agg(s, ',' ORDER BY id DESC), string_agg(DISTINCT s, ';' ORDER BY s), count(*) FROM t GROUP BY a
SELECT string_agg(s, ',' ORDER BY id) FILTER (WHERE a > 1), bit_and(b), bit_or(b), bit_xor(a) FROM t
SELECT s, percentile_cont(0.25) WITHIN GROUP (ORDER BY b), percentile_disc(0.5) WITHIN GROUP (ORDER BY a DESC), mode() WITHIN GROUP (ORDER BY b) FROM e WHERE ts > now() - INTERVAL '1 minute' GROUP BY s
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY b * INTERVAL '7 seconds') FILTER (WHERE a > 0) FROM t
SELECT f, string_agg(s, ',' ORDER BY s) FROM u GROUP BY f
SELECT a, round(var_samp(b), 8), round(var_pop(n), 8), round(stddev(n), 8), round(stddev_pop(b), 8) FROM t GROUP BY a
SELECT round(stddev(f)::numeric, 8), round(corr(f, b)::numeric, 8), round(covar_samp(f, a)::numeric, 8), round(covar_pop(f, a)::numeric, 8), regr_count(f, a), round(regr_slope(f, a)::numeric, 8), round(regr_intercept(f, a)::numeric, 8), round(regr_r2(f, a)::numeric, 8), round(regr_avgx(f, a)::numeric, 8), round(regr_sxy(f, a)::numeric, 8) FROM u
SELECT a, avg(b * INTERVAL '1 minute'), sum(f), avg(f) FROM u GROUP BY a
SELECT t.id, g FROM t, generate_series(t.a, t.b) g
SELECT w, count(*) FROM e, generate_series(date_bin(INTERVAL '10 seconds', ts, TIMESTAMPTZ '2000-01-01 00:00:00+00') - INTERVAL '20 seconds', ts, INTERVAL '10 seconds') w WHERE w > now() - INTERVAL '1 minute' GROUP BY w
SELECT * FROM generate_series(1.5, -1, -0.75) WITH ORDINALITY
SELECT id, (SELECT string_agg(u.s, ',' ORDER BY u.id) FROM u WHERE u.a <= t.a) FROM t
SELECT id FROM (SELECT id, a FROM t ORDER BY b DESC, id DESC) x WHERE a > 0 LIMIT 2
SELECT string_agg(s, ',') FROM (SELECT s FROM t ORDER BY id DESC) x
SELECT id, row_number() OVER () FROM (SELECT id FROM t ORDER BY a, id DESC) x
SELECT a, b, lag(b) OVER w, lead(s, 2) OVER w, sum(a) OVER (w ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) FROM e WINDOW w AS (ORDER BY b, a, s)
SELECT id, lag(id) OVER w, sum(b / 10::float8) OVER (w ROWS 1 PRECEDING) FROM e WHERE ts > now() - INTERVAL '2 minutes' WINDOW w AS (ORDER BY ts, id)
SELECT id, rank() OVER (ORDER BY b ROWS 1 PRECEDING), count(*) OVER (ORDER BY b ROWS CURRENT ROW) FROM e
SELECT a, min(ts), max(ts), count(*) FROM (SELECT a, ts, count(*) FILTER (WHERE is_start) OVER (PARTITION BY a ORDER BY ts) AS session_number FROM (SELECT a, ts, coalesce(ts - lag(ts) OVER (PARTITION BY a ORDER BY ts) > INTERVAL '5 seconds', true) AS is_start FROM e WHERE ts > now() - INTERVAL '1 minute') x) y GROUP BY a, session_number
SELECT id, g FROM t, generate_series(t.id, 4, t.b * 2 - 5) g
SELECT id, count(*) FROM t, generate_series(TIMESTAMP '2027-01-01', TIMESTAMP '2027-01-02', (t.b * 2 + 1) * INTERVAL '1 hour') g GROUP BY id
