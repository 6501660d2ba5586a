-- The queries of PlannerCasesTest. Each gives PostgreSQL's result as a query and as a view.

-- Set-returning functions
SELECT DISTINCT ON (k) k, unnest(a) FROM t ORDER BY k, id DESC
SELECT DISTINCT ON (k) k, generate_series(1, id), count(*) OVER () FROM t ORDER BY k, id DESC LIMIT 3
SELECT DISTINCT ON (k) k, unnest(a) AS e FROM t ORDER BY k, e DESC
SELECT DISTINCT ON (k) k, unnest(array_agg(id ORDER BY id)) FROM t GROUP BY k, d ORDER BY k, d
SELECT id, unnest(a) FROM t ORDER BY id LIMIT 2 OFFSET 1
SELECT id, (SELECT e FROM unnest(a) e WHERE e <> 7 LIMIT 1), (SELECT e FROM unnest(a) e OFFSET 2) FROM t
SELECT * FROM generate_series(5, 1, -1) LIMIT 2
SELECT id, array_agg(e), string_agg(e::text, '>') FROM t, unnest(a) e GROUP BY id
SELECT id, array_agg(e) FROM t LEFT JOIN LATERAL unnest(a) e ON true GROUP BY id
SELECT k, array_agg(e) FROM (SELECT k, unnest(a) AS e FROM t) s GROUP BY k
SELECT id, jsonb_agg(e) FROM t, unnest(ARRAY[3, 1, 2]) e GROUP BY id
WITH c AS (SELECT id, e FROM t, unnest(a) e) SELECT id, array_agg(e), (SELECT count(*) FROM c) FROM c GROUP BY id
SELECT id, e, row_number() OVER (PARTITION BY id), lag(e) OVER (PARTITION BY id) FROM t, unnest(a) e
SELECT ARRAY(SELECT unnest(a) FROM t WHERE id = 1)
SELECT string_agg(x, '') FROM (VALUES ('c'), ('a'), ('b')) v (x)
SELECT array_agg(x) FROM (SELECT 3 AS x UNION ALL SELECT 1 UNION ALL SELECT 2) v
SELECT DISTINCT ON (k) k, id FROM (SELECT * FROM t ORDER BY k, id DESC) s

-- Aggregates
SELECT count(*) FROM (SELECT FROM t WHERE k > 9 UNION SELECT FROM u WHERE k > 9) s
SELECT count(*) FROM (SELECT FROM t UNION SELECT FROM u) s
SELECT (SELECT count(*) FROM (SELECT FROM t WHERE k > u.k UNION SELECT FROM t WHERE id > 9) s) FROM u
SELECT k, d, percentile_disc(k / 2.0) WITHIN GROUP (ORDER BY id), percentile_cont(coalesce(d / 9.0, 1)) WITHIN GROUP (ORDER BY id) FROM t GROUP BY CUBE (k, d)
SELECT count(*) FROM events WHERE n IS NOT DISTINCT FROM (SELECT min(n) FROM events WHERE 1 = 0)
SELECT sum(CASE WHEN g = 1 THEN n ELSE -n END) FROM (SELECT grouping(label) AS g, sum(id) AS n FROM (SELECT DISTINCT ON (k) * FROM t) s GROUP BY ROLLUP (label)) r
SELECT count(*) FROM (SELECT k, sum(x) AS total FROM events GROUP BY k) s WHERE total = (SELECT sum(x) FROM events o WHERE o.k >= s.k AND o.k <= s.k)
SELECT regr_count(DISTINCT k, d), regr_sxx(DISTINCT k, d) FILTER (WHERE id < 3), var_pop(DISTINCT k::float8) FROM t
SELECT count(DISTINCT at - '2000-01-01Z'), max(at - '2000-01-01Z') FROM events WHERE k = 1
SELECT id > (SELECT max(k) FROM u), (SELECT max(k) FROM u), count(*) FROM t GROUP BY 1
SELECT sum(id + (SELECT max(k) FROM u)) FROM t WHERE id > 9 HAVING (SELECT max(k) FROM u) > 0
SELECT id > (SELECT min(k) FROM u), sum((SELECT min(k) FROM u)) OVER (), 1 IN (TABLE u), (SELECT min(k) FROM u) IN (TABLE u) FROM t GROUP BY ROLLUP (1, d > 0 AND (SELECT min(k) FROM u) IN (TABLE u))
SELECT k, (SELECT grouping(k)), (SELECT sum(g) FROM generate_series(0, grouping(k)) g) FROM t GROUP BY ROLLUP (k)
SELECT n FROM (SELECT count(DISTINCT k) AS n, count(DISTINCT d) AS m, sum(1 / d) AS unused FROM t) s
SELECT n FROM (SELECT count(*) OVER () AS n, sum(1 / d) OVER () AS unused FROM t) s
SELECT count(DISTINCT t.k), count(DISTINCT id), sum(10 / d) FROM t JOIN u ON u.k = t.k

-- Times. The test's now() is 2027-01-31 23:59:30.
SELECT count(*) FROM ticks WHERE at > (now() - INTERVAL '400 ms')::timestamptz(0)
SELECT count(*) FROM ticks WHERE at <= (now() + INTERVAL '500 ms')::timestamptz(0)
SELECT count(*) FROM ticks WHERE at >= (now() - INTERVAL '1449 ms')::timestamp(1)::timestamptz
SELECT count(*) FROM ticks WHERE at - INTERVAL '10000 days' > (now() - INTERVAL '10000 days 500 ms')::timestamptz(0)
SELECT count(*) FROM ticks WHERE at::timestamp > now()::timestamptz(0)::timestamp
SELECT count(*), max(at) FROM events WHERE at > now() - INTERVAL '30 days'
SELECT count(*) FROM events WHERE at::date >= current_date - 30 AND at >= date_trunc('year', now())
SELECT count(*) FROM events WHERE at < now() + INTERVAL '30 days'
SELECT id FROM t WHERE at > now() - INTERVAL '1 hour' AND due::timestamptz > now()
SELECT count(*) FROM t WHERE at > now() - INTERVAL '1 hour' AND at > now() - INTERVAL '1 second' * (10 / d)
SELECT id FROM t WHERE at > now() - INTERVAL '1 month' AND id * 100 / d / 2 > 1
SELECT id FROM t WHERE (at > now() OR at IS NULL) AND due::timestamptz > now()
SELECT count(*) FROM events WHERE at > now() - INTERVAL '1 month' AND 100 / (k + 1) / 2 > 1

-- Rows that PostgreSQL does not evaluate. In table t, d is 0 only for the key 2, which table u lacks.
SELECT * FROM (SELECT d, (SELECT sum(k / d) FROM u) FROM t) s WHERE d > 0
SELECT (SELECT sum(k / d) FROM u) FROM t WHERE d * 2 > 0
SELECT s.* FROM (SELECT k, (SELECT sum(k / d) FROM u) FROM t) s JOIN u USING (k)
SELECT s.* FROM u, (SELECT k, (SELECT sum(k / d) FROM u) AS q FROM t) s WHERE s.k = u.k
SELECT * FROM (SELECT d, q FROM t, LATERAL (SELECT sum(k / d) AS q FROM u) l) s WHERE d + 1 > 1
SELECT id FROM (SELECT id, (SELECT sum(k / d) FROM u) FROM t) s
SELECT CASE WHEN jsonb_typeof(j) = 'array' THEN (SELECT count(*) FROM jsonb_array_elements(j)) END FROM t
SELECT CASE WHEN d = 0 THEN 0 WHEN EXISTS (SELECT FROM u WHERE k > 1 / d) THEN 1 ELSE (SELECT max(k / coalesce(d, 0)) FROM u) END FROM t
SELECT id FROM t WHERE label = 'x' OR label::integer IN (TABLE u)
SELECT label <> 'x' AND label::integer NOT IN (SELECT nullif(k, 3) FROM u) FROM t
SELECT coalesce(nullif(d = 0, false)::integer, (SELECT k / d FROM u ORDER BY 1 LIMIT 1)) FROM t
SELECT sum((SELECT sum(k / d) FROM u)) FILTER (WHERE d > 0) FROM t
SELECT u.k, q, r FROM u LEFT JOIN (SELECT k, id / d AS q, label::integer AS r FROM t) s USING (k)
SELECT u.k, q FROM u FULL JOIN (SELECT k, 10 / coalesce(d, 0) AS q FROM t WHERE d > 0) s USING (k)
SELECT id, lag(id, 1, 10 / d) OVER (ORDER BY id), lag(10 / d) OVER (ORDER BY d DESC), lead(id, nullif(d, 0), 10 / d) OVER (ORDER BY id) FROM t
SELECT id, first_value(10 / d) OVER (ORDER BY id), nth_value(label::integer + d, 2) OVER (ORDER BY id) FROM t
SELECT q FROM (SELECT q, count(*) OVER (ORDER BY id) AS n FROM (SELECT id, 10 / d AS q FROM t) s) w WHERE n % 2 = 1 AND n < 0
SELECT u.k, sum(q) FROM u JOIN (SELECT k, 10 / (k + 1) AS q FROM events) s USING (k) GROUP BY 1
SELECT u.k, sum(q) FROM u LEFT JOIN (SELECT k, 10 / (k - 2) AS q FROM events WHERE at > now()) s USING (k) GROUP BY 1
SELECT q FROM u JOIN (SELECT k, 10 / (k - 2) AS q FROM events WHERE at > now()) s USING (k) ORDER BY q LIMIT 1
SELECT * FROM (SELECT d, (SELECT sum(k / d) FROM u) FROM t UNION ALL SELECT k, 1 FROM u) s WHERE d > 0
SELECT * FROM (SELECT d, count(*) OVER (PARTITION BY d), (SELECT sum(k / d) FROM u) FROM t) s WHERE d > 0
SELECT * FROM (SELECT DISTINCT d, (SELECT sum(k / d) FROM u) FROM t) s WHERE d > 0
SELECT * FROM (SELECT DISTINCT ON (d) d, (SELECT sum(k / d) FROM u) FROM t) s WHERE d > 0
SELECT * FROM (SELECT d, unnest(a), (SELECT sum(k / d) FROM u) FROM t) s WHERE d > 0
WITH c AS (SELECT d, (SELECT sum(k / d) FROM u) AS q FROM t) SELECT sum(q) FROM c WHERE abs(d) > 0
SELECT CASE WHEN d > 0 THEN q END FROM (SELECT d, (SELECT sum(k / d) FROM u) AS q FROM t) s
SELECT sum(q) FROM (SELECT id, (SELECT sum(k / d) FROM u) AS q FROM t ORDER BY id LIMIT 2) s
SELECT (SELECT sum(k / d) FROM u) FROM t WHERE k IN (TABLE u)
SELECT * FROM (SELECT k, (SELECT sum(k / d) FROM u) FROM t) s WHERE k IN (TABLE u)
SELECT * FROM (SELECT k, (SELECT sum(k / d) FROM u) FROM t) s WHERE EXISTS (SELECT FROM u WHERE u.k = s.k)
SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE k > 1 / d) AND d + 1 > 1
SELECT CASE WHEN k = 1 THEN (SELECT o.id FROM t o WHERE o.k = t.k + 1 AND o.d > 0) END FROM t
SELECT CASE WHEN d > 0 THEN ARRAY(SELECT generate_series(1, 3, d)) END FROM t
SELECT CASE WHEN jsonb_typeof(j) = 'object' THEN (SELECT count(*) FROM jsonb_each(j)) END FROM t
SELECT CASE WHEN jsonb_typeof(j) = 'array' THEN (SELECT count(*) FROM json_array_elements(j::json)) END FROM t
SELECT id FROM t WHERE jsonb_typeof(j) = 'array' AND EXISTS (SELECT FROM jsonb_array_elements_text(j) e WHERE e = '1')
SELECT k, CASE WHEN min(d) > 0 THEN (SELECT sum(u.k / min(t.d)) FROM u) END FROM t GROUP BY k
SELECT (SELECT CASE WHEN d > 0 THEN (SELECT sum(k / d) FROM u) END) FROM t
SELECT CASE WHEN id > 9 THEN (SELECT 1 / min(d) FROM t) END FROM t
SELECT id FROM t WHERE at > now() - INTERVAL '1 month' AND due::timestamptz > now() - INTERVAL '1 month'
SELECT id FROM t WHERE at > now() - INTERVAL '1 month' AND due::timestamptz > now()
SELECT sum(id / d) FROM t WHERE at > now() - INTERVAL '1 month'
SELECT id FROM (SELECT * FROM t WHERE at > now() - INTERVAL '1 hour') s WHERE due::timestamptz <= now()
SELECT id FROM t WHERE at > now() - INTERVAL '1 hour' AND due::date = current_date
SELECT t.id FROM t JOIN u ON u.k = t.id + 1 WHERE at > now() - INTERVAL '1 month' AND 10 / d > 1
SELECT u.k, q FROM u LEFT JOIN (SELECT k, 2147483647 - d + 1 AS q FROM t) s USING (k) WHERE q IS NULL OR q > 0
SELECT id, last_value(10 / d) OVER (ORDER BY id DESC ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM t

-- Other forms of the cases above
SELECT count(*) FROM events WHERE at <= now() - INTERVAL '30 days' OR at > now() + INTERVAL '1 day'
SELECT count(*) FROM events WHERE now() - at < INTERVAL '30 days' AND k = 0 AND at > '2000-01-01Z'
SELECT date_trunc('day', at), count(*) FROM events WHERE date_trunc('day', at) > now() - INTERVAL '30 days' GROUP BY 1
SELECT count(*) FROM events WHERE at >= date_bin('1000 days', now(), '2000-01-01Z') AND at::timestamp > localtimestamp - INTERVAL '1 day'
SELECT count(*) FROM (SELECT FROM t WHERE k > 9 INTERSECT SELECT FROM u) s
SELECT count(*) FROM (SELECT FROM t EXCEPT SELECT FROM u WHERE k > 9) s
SELECT count(*) FROM (SELECT 1 / d FROM t GROUP BY d LIMIT 0) s
SELECT generate_series(1, 10 / d) FROM t WHERE k IN (TABLE u)
SELECT id, string_agg(e, '') FROM t, jsonb_array_elements_text(j) e WHERE id = 1 GROUP BY id
SELECT id, array_agg(e) FROM t CROSS JOIN unnest(a) e LEFT JOIN u ON u.k = e GROUP BY id
SELECT id, array_agg(e) FROM t JOIN u USING (k), unnest(a) e GROUP BY id
SELECT id, array_agg(e) FROM t, unnest(a) e, u WHERE u.k = t.k GROUP BY id
SELECT (SELECT e FROM regexp_split_to_table('c b a', ' ') e LIMIT 1), (SELECT unnest(a) LIMIT 1) FROM t
SELECT unnest(a) FROM t WHERE id = 2 LIMIT 1
SELECT id, e FROM t, LATERAL (SELECT e FROM unnest(a) e LIMIT 2) s
SELECT q FROM t, LATERAL (SELECT CASE WHEN d > 0 THEN (SELECT sum(k / d) FROM u) END AS q) l
SELECT CASE WHEN e THEN q END, CASE WHEN d = 5 THEN q END FROM (SELECT d, d = 1 AS e, (SELECT sum(k / d) FROM u) AS q FROM t) s
SELECT u.k, CASE WHEN d IS NULL OR d > 0 THEN q END FROM u FULL JOIN (SELECT k, d, (SELECT sum(k / d) FROM u) AS q FROM t WHERE d > 0) s USING (k)
SELECT CASE WHEN e THEN q END FROM u LEFT JOIN (SELECT k, true AS e, (SELECT sum(k / d) FROM u) AS q FROM t WHERE d > 0) s USING (k)
SELECT q FROM (SELECT (SELECT sum(k / d) FROM u) AS q FROM t WHERE d > 0 UNION SELECT 7) s
SELECT CASE WHEN d > 1 THEN (SELECT q + 1) END, (SELECT q + k FROM u WHERE k = 1) FROM (SELECT d, (SELECT sum(k / d) FROM u) AS q FROM t WHERE d > 0) s
SELECT (SELECT (SELECT sum(k / d) FROM u)), EXISTS (SELECT FROM u WHERE k < (SELECT sum(k / d) FROM u)), 4 IN (SELECT (SELECT sum(k / d) FROM u)) FROM t WHERE d > 0
SELECT CASE WHEN e IS NULL THEN q END FROM (SELECT k, (SELECT sum(k / d) FROM u) AS q FROM t WHERE d > 0) s LEFT JOIN (SELECT k, true AS e FROM u) v USING (k)
SELECT count(*) OVER (PARTITION BY k), max(id) OVER (PARTITION BY d) FROM (SELECT *, 1 / d AS unused FROM t) s

-- Uncorrelated subqueries that no row uses
SELECT CASE WHEN id > 9 THEN (SELECT sum(100 / d) FROM t) END FROM t
SELECT id, coalesce(k, (SELECT max(id) FROM t WHERE label::integer > 0)), CASE WHEN d * 2 = 3 THEN (SELECT 1 / d FROM t WHERE id = 4) END FROM t
SELECT k FROM u WHERE k > 0 OR k IN (SELECT 100 / n FROM events WHERE at > now() - INTERVAL '1 hour')
SELECT id FROM t, u WHERE t.k = u.k AND (u.k < 5 OR EXISTS (SELECT FROM t WHERE 100 / d = 7))
SELECT CASE WHEN d = 0 THEN (SELECT id FROM t ORDER BY 100 / d LIMIT 1) END FROM t WHERE at > now()
SELECT CASE WHEN id > 2 THEN (SELECT sum(100 / d) FROM t WHERE d > 0) END, id = 1 OR id NOT IN (SELECT 10 / d FROM t WHERE id < 4) FROM t
SELECT * FROM (SELECT sum(100 / d) FROM t LIMIT 0) s
SELECT count(*) FROM t WHERE 100 / d > 1 LIMIT 0

-- Identical outer rows of a set-returning function
SELECT k, array_agg(e) FROM events, unnest(ARRAY[9, k]) e WHERE n = 0 GROUP BY k
SELECT string_agg(e::text, '') FROM (SELECT generate_series(3, 1, -1) AS e FROM ticks) s

-- Nested calls whose first argument must not be copied
SELECT nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif((at + id % 2 * INTERVAL '1 hour')::timestamp, at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(nullif(at::date + id % 2, at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at), at) FROM t

-- Orders through unions and windows
SELECT ARRAY(SELECT 5 UNION ALL SELECT unnest(a) UNION ALL (SELECT id FROM t ORDER BY label DESC) UNION ALL (VALUES (2), (1))) FROM t
SELECT e, count(*) OVER (), row_number() OVER () FROM t, unnest(a) e LIMIT 4
SELECT substring('foobar' || label SIMILAR '%#"o+_#"%' ESCAPE '#'), substring(label || 'ab' FROM '_#"%' FOR '#'), substring(label, '_', '#') FROM t
SELECT regexp_match('abc' || label, '(a|ab)(c|bc)?'), substring('abc', '(a|ab)(c|bc)?'), regexp_replace('abc', '(a|ab)(c|bc)?', '\1-\2') FROM t

-- Last bits, zone history and extreme offsets
SELECT n, 10 ^ n, (-1.5::float8) ^ n, exp(n / 7::float8), ln(abs(n) + 0.1::float8), (abs(n) + 1) ^ 0.3::float8 FROM generate_series(-20, 20) n
SELECT z, m AT TIME ZONE z, m::timestamp AT TIME ZONE z FROM unnest(ARRAY['Europe/Oslo', 'Europe/Amsterdam', 'Iceland', 'America/New_York']) z, generate_series('1880-01-01Z'::timestamptz, '1971-01-01Z', '5 months') m
SELECT (d + n * INTERVAL '30 minutes') AT TIME ZONE 'Europe/Oslo' FROM (VALUES ('1960-03-20'::timestamp), ('1960-09-18')) v (d), generate_series(0, 9) n
SELECT sum(d) OVER (ORDER BY d RANGE BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775807 FOLLOWING) FROM t
