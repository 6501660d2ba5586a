-- The views of StreamShapesTest.

-- Sealed rows
SELECT e.id, e.code, e.state, e.latitude, i.kind FROM events e LEFT JOIN items i ON i.code = e.code AND e.n > i.bound WHERE e.at > now() - INTERVAL '20 seconds'
SELECT i.kind, e.state, count(*), max(e.n - i.bound) FROM events e JOIN items i USING (code) WHERE e.n > i.bound AND e.at > now() - INTERVAL '15 seconds' GROUP BY 1, 2
SELECT e.code, count(*) FROM events e JOIN items i USING (code) WHERE abs(e.latitude - i.latitude) < 2.5 AND e.at > now() - INTERVAL '30 seconds' GROUP BY 1
SELECT i.kind, e.state, count(*), avg(e.amount), min(e.n) FROM events e JOIN items i USING (code) WHERE e.at > now() - INTERVAL '10 seconds' GROUP BY 1, 2
SELECT a.code, count(*), sum(b.n) FROM events a JOIN events b ON a.code = b.code AND a.n = b.n AND b.at > a.at WHERE a.at > now() - INTERVAL '12 seconds' AND b.at > now() - INTERVAL '8 seconds' GROUP BY 1
SELECT state, percentile_disc(0.5) WITHIN GROUP (ORDER BY latitude), percentile_cont(0.25) WITHIN GROUP (ORDER BY n) FROM events WHERE at > now() - INTERVAL '10 seconds' GROUP BY 1

-- Delayed rows
SELECT state, count(*), sum(n) FROM events WHERE at BETWEEN now() - INTERVAL '20 seconds' AND now() - INTERVAL '5.5 seconds' GROUP BY 1
SELECT code, at FROM (SELECT DISTINCT ON (code) code, at FROM events ORDER BY code, at DESC) s WHERE at < now() - INTERVAL '3 seconds'

-- Neighbouring rows
SELECT id, lag(n) OVER w, lead(state) OVER w, lag(code, 2, state) OVER w, lead(latitude, 3, -1) OVER w FROM events WHERE at > now() - INTERVAL '20 seconds' WINDOW w AS (PARTITION BY code ORDER BY at, id)
SELECT id, lag(amount, -1) OVER w, lead(n, 0) OVER w FROM events WHERE n = 1 WINDOW w AS (ORDER BY at DESC, id)
SELECT code, lag(bound) OVER (PARTITION BY kind ORDER BY bound, code) FROM items
SELECT e.id, (SELECT p.n FROM events p WHERE p.code = e.code AND p.at < e.at AND p.at > now() - INTERVAL '20 seconds' ORDER BY p.at DESC, p.id DESC LIMIT 1) FROM events e WHERE e.n = 2 AND e.at > now() - INTERVAL '10 seconds'

-- Sums whose scale depends on a condition
SELECT code, n, sum(CASE state WHEN 'paid' THEN amount WHEN 'returned' THEN -amount ELSE 0 END)::text, sum(coalesce(amount, 0))::text FROM events WHERE at > now() - INTERVAL '6 seconds' GROUP BY 1, 2
SELECT code, sum(n * CASE state WHEN 'paid' THEN 0.19 WHEN 'new' THEN 0.5 ELSE 2 END)::text, avg(CASE WHEN n > 5 THEN 0.001 WHEN n > 3 THEN n END)::text FROM events WHERE at > now() - INTERVAL '4 seconds' GROUP BY 1
SELECT i.kind, sum(CASE WHEN e.n > i.bound THEN e.amount ELSE 0.000 END)::text, sum(CASE WHEN e.n = 0 THEN 0 ELSE e.amount END) FILTER (WHERE e.state = 'new')::text FROM events e JOIN items i USING (code) WHERE e.at > now() - INTERVAL '9 seconds' GROUP BY 1
SELECT code, sum(CASE WHEN bound > 3 THEN 1.5 ELSE bound END) OVER (PARTITION BY kind ORDER BY code)::text FROM items

-- Grouping sets of keyed tables
SELECT a.kind, b.kind, grouping(a.kind, b.kind), count(*), avg(a.bound), max(b.code) FROM items a JOIN items b USING (bound) GROUP BY CUBE (a.kind, b.kind)
SELECT kind, bound, count(*), sum(bound) FROM items GROUP BY GROUPING SETS ((kind), (bound))

-- Joins with constant rows
SELECT i, count(*), sum(n * i) FROM events, generate_series(1, 5) i WHERE at > now() - INTERVAL '10 seconds' GROUP BY 1
SELECT v.label, v.rate::text, count(*) FROM (VALUES ('new', 'open', 0.5), ('paid', NULL, 1), ('paid', 'done', 1.25), (NULL, 'x', 0)) v (state, label, rate) JOIN events e USING (state) GROUP BY 1, 2
SELECT id, low FROM events JOIN (VALUES (0, 3), (2, 5), (2, 5)) v (low, high) ON n >= low AND n < high WHERE at > now() - INTERVAL '5 seconds'

-- Hash buckets
SELECT i.code, count(*), sum(e.amount) FROM events e JOIN items i ON e.n > i.bound AND e.latitude < i.latitude WHERE e.at > now() - INTERVAL '10 seconds' GROUP BY 1
SELECT e.id, i.code FROM events e LEFT JOIN items i ON e.n < i.bound - 4 AND e.state <> i.kind WHERE e.at > now() - INTERVAL '5 seconds'
SELECT id FROM events e WHERE at > now() - INTERVAL '8 seconds' AND NOT EXISTS (SELECT FROM items i WHERE i.bound BETWEEN e.n AND e.n + 1 AND i.code < e.code)
SELECT code, bound FROM items ORDER BY bound DESC, code LIMIT 4 OFFSET 2
SELECT bound FROM items ORDER BY bound LIMIT 5
SELECT min(bound), max(code), count(bound), count(*) FROM items WHERE kind = 'kind 1' AND bound > 4
SELECT e.id, i.kind FROM events e JOIN items i USING (code) WHERE e.at > now() - INTERVAL '10 seconds' ORDER BY i.bound + e.latitude, e.id LIMIT 7
SELECT max(e.latitude + i.latitude), min(i.kind) FROM events e JOIN items i USING (code) WHERE e.at > now() - INTERVAL '10 seconds'
SELECT id FROM events WHERE at > now() - INTERVAL '10 seconds' AND latitude > (SELECT max(latitude) FROM items WHERE bound = 3)

-- Events that each task drops before a top-N
SELECT id, n FROM events WHERE at > now() - INTERVAL '10 seconds' AND id % 4 = 0 ORDER BY n DESC, id LIMIT 6 OFFSET 1
SELECT id, latitude FROM events WHERE at > now() - INTERVAL '6 seconds' ORDER BY latitude, id LIMIT 2
SELECT amount FROM events WHERE at > now() - INTERVAL '3 seconds' ORDER BY amount DESC NULLS LAST FETCH FIRST 3 ROWS WITH TIES

-- Partial aggregates below a join
SELECT i.kind, count(*), count(e.state), sum(e.n), sum(e.amount)::text, max(e.at), min(e.amount), sum(i.bound) FROM events e JOIN items i USING (code) WHERE e.at > now() - INTERVAL '12 seconds' GROUP BY 1
SELECT i.kind, count(e.id), avg(e.n) FROM events e LEFT JOIN items i ON i.code = 'ITEM-' || (9990 + e.id % 2) WHERE e.at > now() - INTERVAL '5 seconds' GROUP BY 1
SELECT e.code, i.bound, sum(e.amount) FILTER (WHERE e.n > 2) FROM events e JOIN items i USING (code) WHERE e.at BETWEEN now() - INTERVAL '9 seconds' AND now() - INTERVAL '2 seconds' GROUP BY 1, 2
SELECT count(*), sum(e.n) FROM events e JOIN items i ON i.bound = e.id % 2 WHERE e.at > now() - INTERVAL '7 seconds' AND extract(second FROM e.at - now())::integer % 3 <> 0
SELECT e.latitude * 0, count(*), sum(e.id), max(e.latitude) FROM events e JOIN items i USING (code) WHERE e.at > now() - INTERVAL '7 seconds' GROUP BY 1
SELECT i.kind, count(*), sum(e.n), min(e.amount) FROM events e JOIN items i USING (code) WHERE e.at > now() - INTERVAL '35 seconds' GROUP BY 1, e.state, e.id % 16

-- Candidates of a top-N over rows with a unique key
SELECT code, count(*), min(n) FROM events WHERE at > now() - INTERVAL '6 seconds' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
SELECT code, n, sum(amount)::text FROM events WHERE at > now() - INTERVAL '12 seconds' GROUP BY 1, 2 ORDER BY sum(amount) NULLS FIRST, 1, 2 LIMIT 3 OFFSET 1
SELECT id % 40, max(latitude) FROM events WHERE at > now() - INTERVAL '4 seconds' GROUP BY 1 ORDER BY 2 DESC FETCH FIRST 2 ROWS WITH TIES
SELECT code, n, avg(amount)::text FROM events WHERE at > now() - INTERVAL '10 seconds' GROUP BY 1, 2 HAVING count(*) > 1 ORDER BY avg(amount) DESC NULLS LAST, 1, 2 LIMIT 3
SELECT i.kind, s.total FROM (SELECT code, sum(n) AS total FROM events WHERE at > now() - INTERVAL '5 seconds' GROUP BY 1) s JOIN items i USING (code) ORDER BY s.total DESC, i.kind LIMIT 2
SELECT code, id FROM (SELECT DISTINCT ON (code, n) code, n, id FROM events WHERE at > now() - INTERVAL '9 seconds' ORDER BY code, n, at DESC, id) s ORDER BY code DESC, id LIMIT 3
SELECT bound FROM (SELECT bound FROM items UNION ALL SELECT bound + 1 FROM items) s ORDER BY bound LIMIT 5

-- Columns that a result computes when they are read
SELECT code, n, avg(amount), stddev_samp(id::integer), var_pop(amount) FROM events WHERE at > now() - INTERVAL '8 seconds' GROUP BY 1, 2 HAVING count(*) > 1
SELECT code, i.kind, s.mean FROM (SELECT code, avg(n) AS mean FROM events WHERE at > now() - INTERVAL '5 seconds' GROUP BY 1) s JOIN items i USING (code)
SELECT code, kind, bound::numeric(30,2) * 3 FROM items
