-- Joins
SELECT t.id, u.id, u.s FROM t JOIN u ON t.a = u.a
SELECT t.s, u.s FROM t LEFT JOIN u ON t.a = u.a AND t.b < u.b
SELECT t.id, u.id FROM t RIGHT JOIN u ON t.b = u.b AND u.a > 1 AND t.a > 0
SELECT t.a, u.a, t.s FROM t FULL JOIN u ON t.a = u.a AND t.s = u.s
SELECT t.id, u.id FROM t FULL JOIN u ON t.a = u.a AND t.b <> u.b WHERE u.s IS NOT NULL
SELECT t.id, x.one FROM t LEFT JOIN (SELECT a, 1 AS one, coalesce(b, 7) AS c FROM u) x ON x.a = t.a WHERE x.c IS NULL OR x.c = 7
SELECT t.id, u.id FROM t JOIN u ON t.a IS NOT DISTINCT FROM u.a
SELECT t.id, u.id FROM t JOIN u ON t.n = u.f
SELECT t.id, u.id FROM t LEFT JOIN u ON t.a < u.a
SELECT x.id, y.id FROM t x, e, t y WHERE x.a = y.b AND y.id = e.a AND x.a = 2
SELECT t.id, u.id FROM t, u WHERE (t.a = u.a AND t.b = 1) OR (t.a = u.a AND u.b = 2)
SELECT t.id, u.id FROM t JOIN u ON t.a = u.a AND t.a = u.b AND t.b = u.a
SELECT a, count(*) FROM t FULL JOIN u USING (a) GROUP BY a
SELECT 1 FROM t, u
SELECT t.id FROM t LEFT JOIN u ON false
SELECT t.id, u.id FROM t LEFT JOIN u ON t.a = u.a WHERE t.a = 1
SELECT t.id, v.y FROM t JOIN (VALUES (1, 'one'), (2, 'two'), (1 + 2, 'three')) v(x, y) ON v.x = t.a
-- Aggregates
SELECT count(*), count(a), sum(b), avg(b), min(s), max(n), sum(n), avg(n) FROM t
SELECT a, count(DISTINCT b), sum(b), max(s) FROM t GROUP BY a HAVING count(*) > 1
SELECT count(DISTINCT a), count(DISTINCT b), avg(DISTINCT b), count(*) FROM e
SELECT s, count(DISTINCT a) FILTER (WHERE b > 1), sum(DISTINCT b), count(*) FILTER (WHERE a = 1) FROM t GROUP BY s
SELECT a, bool_and(b > 1), bool_or(s = 's1') FROM t GROUP BY a
SELECT f, count(*) FROM u GROUP BY f
SELECT a, s, count(*), grouping(a, s) FROM t GROUP BY CUBE (a, s)
SELECT t.s, count(*), sum(e.b), max(t.b), min(e.s) FROM e JOIN t ON t.id = e.a GROUP BY t.s
SELECT count(*), sum(e.b) FROM e LEFT JOIN t ON t.id = e.a
SELECT t.s, u.s, count(e.s) FROM e JOIN t ON t.id = e.a JOIN u ON u.id = e.b GROUP BY 1, 2
SELECT t.s, sum(t.b), count(*) FROM e JOIN t ON t.id = e.a GROUP BY 1
SELECT t.id, t.s, count(e.id) FROM t LEFT JOIN e ON e.a = t.id GROUP BY t.id
SELECT DISTINCT id, a FROM t
SELECT a, a, count(*) FROM t GROUP BY 1, 2
SELECT 1 FROM t HAVING count(*) > 3
SELECT c FROM (SELECT count(*) AS c FROM t) x WHERE 1 = 0
SELECT max(c) FROM (SELECT a, count(*) AS c FROM e GROUP BY a) x
-- Limits
SELECT id, a FROM t ORDER BY a DESC, id LIMIT 3 OFFSET 1
SELECT id FROM e ORDER BY b, id DESC OFFSET 2
SELECT DISTINCT ON (a) a, id FROM t ORDER BY a, b DESC NULLS LAST, id
SELECT * FROM (SELECT id, a, row_number() OVER (PARTITION BY a ORDER BY b, id) AS r FROM t) x WHERE r <= 2 AND a > 0
SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY s ORDER BY id DESC) AS r FROM e) x WHERE r = 2
SELECT id FROM (SELECT id, a FROM t ORDER BY id LIMIT 4) x WHERE a > 1
SELECT id FROM t ORDER BY id LIMIT 0
-- Set operations
SELECT a, s FROM t UNION SELECT a, s FROM u UNION ALL SELECT a, s FROM e
SELECT a, a FROM t UNION ALL SELECT a, b FROM e
SELECT a FROM t INTERSECT SELECT a FROM u
SELECT a FROM e INTERSECT ALL SELECT a FROM u
SELECT a, s FROM t EXCEPT SELECT a, s FROM u
SELECT count(*) FROM (SELECT a FROM e EXCEPT ALL SELECT a FROM t) x WHERE a > 0
WITH c AS (SELECT a, count(*) AS k FROM t GROUP BY a) SELECT x.a, y.a FROM c x JOIN c y ON x.k = y.k + 1
-- Subqueries
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.a AND u.b <> t.b)
SELECT id FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE u.a = t.a AND t.b > 1)
SELECT id, EXISTS (SELECT 1 FROM u WHERE u.s = t.s) FROM t
SELECT id FROM t WHERE a = 1 OR EXISTS (SELECT 1 FROM u WHERE u.b > 3)
SELECT id FROM t WHERE a IN (SELECT a FROM u WHERE b > 1)
SELECT id FROM t WHERE a NOT IN (SELECT a FROM u WHERE b > 2)
SELECT id FROM t WHERE id NOT IN (SELECT id FROM u)
SELECT id, a IN (SELECT a FROM u WHERE u.s = t.s), b > ALL (SELECT b FROM u WHERE a = 1) FROM t
SELECT id, (a, s) IN (SELECT a, s FROM u) FROM t
SELECT id, (SELECT count(*) FROM u WHERE u.b = t.b), (SELECT max(b) + t.a FROM e WHERE e.a < t.a) FROM t
SELECT id, (SELECT s FROM u WHERE u.id = t.a), (SELECT coalesce(u.a, 9) + t.b FROM u WHERE u.id = t.b) FROM t
SELECT id, (SELECT t.a FROM u WHERE u.id = t.b), (SELECT t.b) FROM t
SELECT id, (SELECT id FROM u WHERE u.a = t.a ORDER BY b, id LIMIT 1) FROM t
SELECT id, (SELECT DISTINCT u.a FROM u WHERE u.a + 0 = t.a) FROM t
SELECT id, (SELECT count(*) FROM u WHERE u.a = t.a HAVING count(*) <> 1) FROM t
SELECT id, (SELECT count(DISTINCT b) + count(DISTINCT s) FROM u WHERE u.a = t.a) FROM t
SELECT id FROM t WHERE b > (SELECT avg(b) FROM t x WHERE x.a = t.a)
SELECT id FROM t WHERE b >= (SELECT max(b) FROM u)
SELECT a, count(*) FROM t GROUP BY a HAVING count(*) > (SELECT count(*) FROM u WHERE u.a = t.a)
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.a AND NOT EXISTS (SELECT 1 FROM e WHERE e.a = u.b AND e.b = t.b))
SELECT id FROM t WHERE EXISTS (SELECT a FROM u WHERE u.b = t.b UNION SELECT a FROM e WHERE e.b = t.a AND e.s = t.s)
SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE u.a = t.a GROUP BY s HAVING count(*) > 1)
SELECT t.id, x.* FROM t, LATERAL (SELECT id, b FROM u WHERE u.a >= t.a ORDER BY b DESC, id LIMIT 2) x
SELECT t.id, x.* FROM t LEFT JOIN LATERAL (SELECT s, count(*) + t.b AS c FROM u WHERE u.a = t.a GROUP BY s) x ON x.c > 1
SELECT t.id, x.* FROM t, LATERAL (SELECT u.id, e.id AS eid FROM (SELECT * FROM u WHERE u.a = t.a) u FULL JOIN (SELECT * FROM e WHERE e.b < t.b) e ON e.a = u.b) x
SELECT t.id, x.* FROM t, LATERAL (SELECT u.id, e.id AS eid FROM u RIGHT JOIN e ON e.a = u.a AND u.b = t.b) x
SELECT t.id, v.x FROM t, LATERAL (VALUES (t.a), (t.b), (7)) v(x)
SELECT t.id, x.* FROM t, LATERAL (SELECT id, row_number() OVER (ORDER BY id) FROM u WHERE u.a = t.a) x
-- Only rows that no epoch contains could divide by zero
SELECT 10 / (x.c - y.c + 1) FROM (SELECT count(*) AS c FROM e) x, (SELECT count(id + a - a) + count(*) - count(a) AS c FROM e) y
SELECT x.id, 10 / coalesce(y.b + 1, CASE WHEN x.b IS NULL THEN 1 ELSE 0 END) FROM t x LEFT JOIN t y ON y.id = x.id
SELECT 10 / a FROM (SELECT a FROM t WHERE a <> 0) x WHERE 10 / a > 3
SELECT id % 9 AS member, max(b) AS best FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
SELECT id % 9 AS member, max(a) AS best FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
SELECT id % 13 AS member, max(a) AS best FROM e GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 1 OFFSET 1
SELECT DISTINCT ON (s) s, member, best FROM (SELECT s, id % 7 AS member, min(a - id) AS best FROM e GROUP BY 1, 2) x ORDER BY s, best, member
SELECT id % 29 AS member, sum(b - 2) AS total FROM e GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1
SELECT id / 2 AS member, sum(a::bigint - 1) AS total FROM e GROUP BY 1 ORDER BY 2, 1 LIMIT 2
SELECT id % 8 AS member, sum(n) AS total, max(s) AS last FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1
SELECT a, b, max(s) AS last FROM t GROUP BY 1, 2 ORDER BY 3, 1, 2 LIMIT 1
SELECT t.s, count(*), count(e.a), sum(e.a), avg(e.b) FROM e JOIN t ON t.id = e.b GROUP BY 1
SELECT count(*), sum(e.a) FROM e JOIN t ON t.id = e.a
SELECT t.s, x.s AS kind, sum(x.total), sum(x.row_count) FROM (SELECT b, s, sum(a) AS total, count(*) AS row_count FROM e GROUP BY 1, 2) x JOIN t ON t.b = x.b GROUP BY 1, 2
SELECT x.a, min(x.ts - y.ts), max(x.ts - y.ts) FROM e x JOIN e y ON y.id = x.b GROUP BY 1
