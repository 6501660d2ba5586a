-- One template per line. ShapeGenerator describes the placeholders.

-- Set-returning functions on jsonb
SELECT a.c0, e.* FROM {a} [|LEFT] JOIN [jsonb_each|jsonb_each_text|jsonb_object_keys](CASE WHEN {a.?} THEN jsonb_build_object('k', {a.JSONB}, 'é', a.c1) END) [|WITH ORDINALITY] e ON true
SELECT a.c0, [jsonb_array_elements[|_text](jsonb_build_array({a.JSONB}, a.c1)) FROM {a}|value, e FROM {a}, jsonb_array_elements[|_text]([{a.JSONB}|jsonb_build_array({a.JSONB}, a.c1)]) e]

-- Equal values that are not identical
SELECT c0, (SELECT [max|min](concat(v, '/', b.c0)) FROM {b} [|WHERE {b.?}|WHERE {b.EQUAL} = v|WHERE b.c0 = o.c0]) FROM (SELECT a.c0, {a.EQUAL} AS v FROM {a}) o
SELECT o.c0, r.* FROM (SELECT a.c0, {a.EQUAL} AS v FROM {a}) o [|LEFT] JOIN LATERAL (SELECT concat(v, '/', b.c0) AS label[ FROM {b} ORDER BY 1 LIMIT 2|, count(*) OVER () FROM {b}|, count(DISTINCT b.c1) FROM {b} GROUP BY 1| FROM {b} UNION SELECT concat(v, '.')| FROM {b} FULL JOIN (SELECT v AS w, 1 AS c0) f USING (c0)]) r ON true
SELECT c0, [EXISTS|c0 IN|c0 NOT IN] (SELECT b.c0 FROM {b} GROUP BY 1 HAVING max(length(concat(v, '/')) + b.c0) % 3 = 0) FROM (SELECT a.c0, {a.EQUAL} AS v FROM {a}) o
SELECT concat(v, '/', l.v, '/', r.v, '/'), count(*) FROM (SELECT {a.EQUAL} AS v FROM {a}) l [|LEFT|RIGHT|FULL] JOIN (SELECT {b.EQUAL} AS v FROM {b}) r USING (v) GROUP BY 1
SELECT concat(v, '/') FROM (SELECT {a.EQUAL} AS v FROM {a} WHERE a."Col 2" = [1|2] EXCEPT ALL SELECT {b.EQUAL} FROM {b} WHERE {b.?}) o
-- PostgreSQL can swap the inputs of INTERSECT, so only the values of its result are determined.
SELECT count(*), count(DISTINCT v) FROM (SELECT {a.EQUAL} AS v FROM {a} INTERSECT [|ALL] SELECT {b.EQUAL} FROM {b} WHERE {b.?}) o
SELECT concat([greatest|least|nullif|coalesce]({a.EQUAL}, {b.EQUAL}), '/'), rank() OVER (PARTITION BY {a.EQUAL} ORDER BY {b.EQUAL}) FROM {a} JOIN {b} USING (c0)
SELECT concat(v, '/'), n FROM (SELECT {a.EQUAL} AS v, count(*) OVER (PARTITION BY {a.EQUAL}) AS n FROM {a} OFFSET 0) o WHERE length(concat(v, '/')) % 2 = [0|1]

-- Expressions that fail on the rows which an optimization fence discards
WITH o AS MATERIALIZED (SELECT CASE WHEN a.c0 > 1 THEN a.c0::text ELSE 'n/a' END AS body FROM {a} JOIN {b} ON a.c0 = b.c0 WHERE b.c0 > 1) SELECT [*|count(*)|sum(body::integer)] FROM o WHERE body::integer > 2
WITH o AS (SELECT a.c0, 12 / a.c0 AS ratio FROM {a} JOIN {b} ON a.c0 = b.c0 WHERE b.c0 <> 0) SELECT * FROM o l JOIN o r USING (c0) WHERE [l.ratio|12 / l.c0] > 3
SELECT * FROM (SELECT a.c0 FROM {a} [WHERE a.c0 IN (SELECT b.c0 FROM {b} WHERE b.c0 <> 0) [OFFSET 0|LIMIT ALL]|EXCEPT SELECT 0]) o WHERE 12 / c0 > 3

-- Batches whose values are larger than their rows suggest
SELECT [sum(length(body))|count(*) FILTER (WHERE body LIKE '%7')|length(max(body))] FROM (SELECT concat(repeat('a', 40000), a.c0, n) AS body FROM (SELECT max(a.c0) AS c0 FROM {a} WHERE a.c0 = 1) a, generate_series(1, 2000) n) o

-- Sliding aggregates
SELECT count([*|DISTINCT s.c1]) FILTER (WHERE {s.now} [|AND {s.?}]), [sum|sum|max|count](CASE WHEN {s.now} THEN [1|{s.INTEGER}] [|ELSE 0] END) [|, count(*)] FROM {s} [|LEFT JOIN {k} ON k.c0 = s.c0] WHERE [{s.now}|true] [|GROUP BY s.c1|GROUP BY ROLLUP (s.c0)]
SELECT [s.c1|s.c0 % 2|1], count(*), count({s.ANY}), sum([{s.INTEGER}|{s.FLOAT}::float8]), max({s.INTEGER}), min([s.c3|{s.FLOAT}|{s.DATE}|s.c0]), max(s.c3) FROM {s} WHERE {s.now} GROUP BY 1
SELECT sum(sign(s.c0::numeric)::bigint * 9223372036854775807), max(s."Col 2"), count(*) FILTER (WHERE {s.?}), bool_and({s.BOOLEAN}) FROM {s} WHERE {s.now}
SELECT s.c0 % 2, count(DISTINCT {s.INTEGER1}), [min({s.INTEGER1})|count(DISTINCT {s.INTEGER1}) FILTER (WHERE {s.?})|count(*), max(s.c3)] FROM {s} WHERE {s.now} GROUP BY 1

-- Existence
SELECT s.c1, [count(DISTINCT t.c0)|max([t.c0|t.c3|t."Col 2" % 2])|count(DISTINCT s.c0), count(*)] FROM (SELECT * FROM {s} WHERE {s.now}) s [||LEFT|FULL] JOIN (SELECT * FROM {t} WHERE {t.now}) t ON s.c0 = t.c0 [||AND s."Col 2" <> t."Col 2"|AND s.c3 < t.c3] GROUP BY 1
SELECT a.c0, a.c1 FROM {a} WHERE [|NOT|a.c0 = 1 OR] EXISTS (SELECT FROM {s} WHERE [{s.now}|{s.now}|true] [AND s.c0 = a.c0|AND {s.EQUAL} = {a.EQUAL}|] [|AND s.c3 [<|>=] a.c3|AND a."Col 2" [<=|>|<>] {s.INTEGER}])
SELECT a.c0, {a.INTEGER} [|NOT] IN (SELECT {s.INTEGER} FROM {s} WHERE {s.now}) FROM {a}
SELECT a.c0, a.c1, s.c1 FROM {a} LEFT JOIN {s} ON s.c0 = a.c0 AND [{s.now}|{s.?}|{a.?}] WHERE [s.c0|{s.ANY}] IS NULL
SELECT s.c0 FROM {s} WHERE [{s.now}|{s.?}] [EXCEPT|INTERSECT] SELECT {t.INTEGER} FROM {t} WHERE [{t.now}|{t.?}]

-- Aggregation before a join
SELECT [{k.ANY}|s.c1|s.c0 + k."Col 2"|coalesce(s."Col 2", 5)], count(*), count([{s.ANY}|{k.ANY}|DISTINCT s.c1]), [sum|max|min|count]([s."Col 2"|k."Col 2"|s."Col 2" - k."Col 2"|{s.NUMERIC}|{k.NUMERIC}|CASE WHEN {k.?} THEN s."Col 2" ELSE 0 END]) [|FILTER (WHERE [{s.?}|{k.?}|s."Col 2" > k."Col 2"])] FROM [{s}|(SELECT * FROM {s} WHERE {s.now}) s] [||LEFT|RIGHT|FULL] JOIN {k} ON k.c0 = s.c0 [||AND s."Col 2" >= k."Col 2"] [||WHERE {k.?}|WHERE {s.?}] GROUP BY [1|1|ROLLUP (1)]

-- Dominated rows
SELECT * FROM (SELECT s.c0, s.c3, s."Col 2", [row_number() OVER ([|PARTITION BY s.c0 % 2] ORDER BY s."Col 2" [|DESC], s.c3, s.c0)|rank() OVER w|dense_rank() OVER w] AS n FROM {s} WHERE [{s.now}|{s.now}|true] WINDOW w AS ([|PARTITION BY s.c0 % 2] ORDER BY [s."Col 2"|s.c0|s.c3] [|DESC])) o WHERE n [= 1|<= 2|< 5]
SELECT s.c0, s.c1, s.c3 FROM t_stream s [|RIGHT] JOIN (SELECT c0, [max|min]("Col 2") AS "Col 2", [max|min](c3) AS c3 FROM t_stream [|WHERE c0 > 0|WHERE c3 > now() - INTERVAL '30 seconds'] GROUP BY 1) m USING (c0, [c3|"Col 2"]) [|WHERE s.c3 > now() - INTERVAL '30 seconds']
SELECT c0, c1 FROM t_events s WHERE "Col 2" = (SELECT [max|min]("Col 2") FROM t_events [|WHERE c0 = s.c0|WHERE c0 = s.c0 AND "Col 2" < 3])
SELECT * FROM (SELECT s.c3, s."Col 2" AS x, k."Col 2" AS y, [row_number() OVER (w ORDER BY s.c3 DESC, k."Col 2", s."Col 2")|[|dense_]rank() OVER (w ORDER BY [|k."Col 2", ]s."Col 2")] AS n FROM [{s}|(SELECT * FROM {s} WHERE {s.now}) s] [|LEFT|RIGHT] JOIN {k} USING (c0) WINDOW w AS ([|PARTITION BY [s.c0|{k.ANY}|s.c1]])) o WHERE n [= 1|<= 3]

-- Grouping sets
SELECT {s.ANY1}, {s.ANY2}, grouping({s.ANY1}, {s.ANY2}), count(*), round(avg({s.INTEGER}), 4), max(s.c3) FILTER (WHERE {s.?}) FROM {s} WHERE [{s.now}|{s.?}] GROUP BY [[ROLLUP|CUBE] ({s.ANY1}, {s.ANY2})|{s.ANY1}, ROLLUP ({s.ANY2})|GROUPING SETS ((), {s.ANY1}, (), {s.ANY2})] [|HAVING {s.ANY1} IS [|NOT] NULL]

-- Packed events
SELECT {s.ANY}, s.c3, {k.ANY} FROM [{s} JOIN {k}|{k} JOIN {s}] ON [s.c0 = k.c0|s.c0 = k."Col 2"|s."Col 2" = k.c0 AND s.c0 < k."Col 2"|s.c0 > k.c0] WHERE {s.now}

-- The ordered index. Orders include every selected column, so that ties do not matter.
SELECT a.c0, a.c3, [count(*)|sum(a.c0)|max(a.c3)] OVER (w RANGE BETWEEN [INTERVAL '[0|3|10] seconds' PRECEDING|CURRENT ROW] AND [CURRENT ROW|INTERVAL '2 seconds' FOLLOWING]), [sum|min]([a."Col 2"|{a.NUMERIC}]) OVER (w RANGE BETWEEN INTERVAL '5 seconds' PRECEDING AND INTERVAL '[1|6] seconds' [PRECEDING|FOLLOWING]), count(*) OVER (ORDER BY a."Col 2" [|DESC] RANGE BETWEEN 1 [PRECEDING|FOLLOWING] AND 2 FOLLOWING) FROM {a} WHERE [{a.now}|true] WINDOW w AS ([|PARTITION BY a.c0 % 2] ORDER BY a.c3 [|DESC|NULLS FIRST])
SELECT a.c0, a.c3, n, [rank()|dense_rank()|count(a.c1)|first_value(n + a.c0)] OVER w, [sum|sum|min|max]([a."Col 2"|{a.NUMERIC}|n * 0.5|n::bigint << 57]) OVER w FROM {a}, generate_series(1, 12) n WHERE [{a.now}|true] WINDOW w AS ([|PARTITION BY a.c0 % 2] ORDER BY a.c3 [||DESC], a.c0, n)
SELECT a.c0, a.c3, a."Col 2", [lag|lead]([a.c0|a.c3|a."Col 2"][|, 2|, 0|, -1]) OVER w, [sum|min|max|count|first_value|last_value](a."Col 2") OVER (w ROWS BETWEEN [3|1|0] PRECEDING AND [CURRENT ROW|2 FOLLOWING] [||EXCLUDE CURRENT ROW|EXCLUDE TIES]) FROM {a} WHERE [{a.now}|{a.now}|true] WINDOW w AS ([|PARTITION BY a.c0 % 2|PARTITION BY a.c1] ORDER BY [a.c3 [|DESC], a."Col 2"|a."Col 2" [|DESC|NULLS FIRST], a.c3], a.c0)
SELECT c0, count(*), sum(v - p) FROM (SELECT a.c0, a."Col 2" AS v, [lag|lead](a."Col 2"[||, 2|, 1, a.c0]) OVER ([|PARTITION BY a.c0 % 2|PARTITION BY a.c1] ORDER BY [a.c3, |a.c3 DESC, |]a.c0, a."Col 2") AS p FROM {a} WHERE [{a.now}|{a.now}|true]) o WHERE [v > p|p IS NULL|true] GROUP BY 1
SELECT a.c0, a."Col 2", [rank()|dense_rank()|cume_dist()|count(*)|sum(a.c0)|max(a.c3)|avg(a.c0)] OVER ([|PARTITION BY a.c0 % 2|PARTITION BY a.c1] [|ORDER BY [a.c3|a."Col 2"] [|DESC]|ORDER BY a.c3 RANGE INTERVAL '10 seconds' PRECEDING]) FROM {a} WHERE [{a.now}|{a.now}|true]
SELECT [a.c1|a.c0 % 2|1], percentile_disc([0|0.3|0.5|1]) WITHIN GROUP (ORDER BY [a.c3|a.c1|a."Col 2"] [|DESC]), percentile_cont([0.25|0.5|1]) WITHIN GROUP (ORDER BY a."Col 2" [|DESC|NULLS FIRST]) [|, count(*)|, mode() WITHIN GROUP (ORDER BY a."Col 2")] FROM {a} WHERE [{a.now}|{a.now}|true] GROUP BY 1
SELECT a.c0, a.c3, p.* FROM {a} [|LEFT] JOIN LATERAL (SELECT b.c3, b."Col 2" FROM {b} WHERE [b.c0 = a.c0|b.c0 % 2 = a.c0 % 2|true] AND [{b.now}|{b.now}|true] AND [b.c3 [<|<=] a.c3 ORDER BY 1 DESC, 2|b.c3 [>|>=] a.c3 ORDER BY 1, 2 DESC|b."Col 2" [<|<=] a."Col 2" ORDER BY 2 DESC, 1] LIMIT 1) p ON true WHERE [{a.now}|true]
SELECT DISTINCT ON (1, 2) a.c0, a.c3, b.c3, b.c0 FROM {a} JOIN {b} ON [b."Col 2" [=|IS NOT DISTINCT FROM] a.c0|true] AND [{b.now}|true] AND [{a.now}|true] AND [b.c3 [<|<=] a.c3 ORDER BY 1, 2, 3 DESC|b.c3 [>|>=] a.c3 ORDER BY 1, 2, 3], 4

-- Lookup joins, aggregates over whole partitions, and the mode
SELECT [a.c1|a.c0, a.c3|{a.ANY}][|, g.v|, g.n + a.c0|, g.c0, g.w] FROM {a} [||LEFT] JOIN (SELECT b.c0, [avg|max|sum](b."Col 2") AS v, count(*) AS n, coalesce(min(b.c1::text), 'x') AS w FROM {b} WHERE [{b.now}|true] GROUP BY 1 [||HAVING count(*) > 1]) g ON g.c0 [=|=|IS NOT DISTINCT FROM] a.c0 [|AND a."Col 2" * 1.5 [>|<=] g.v|AND g.n > 1 AND {a.?}] WHERE [{a.now}|true]
SELECT [l.c0, l.n|l.n|l.c0 % 2], [r.v|{k.ANY}|r.c0] FROM (SELECT a.c0, count(*) AS n FROM {a} WHERE [{a.now}|true] GROUP BY a.c0[|, a.c1]) l [|LEFT|RIGHT] JOIN (SELECT DISTINCT ON (s.c0) s.c0, s."Col 2" AS v FROM {s} WHERE [{s.now}|true] ORDER BY s.c0, s.c3 DESC, 2) r ON r.c0 = l.c0 [||AND r.v [=|<] l.n] [|LEFT] JOIN {k} ON k.c0 = [l.c0|r.v]
SELECT a.c1, a."Col 2" FROM {a} WHERE [{a.now}|true] AND [a."Col 2" [>|<] (SELECT [avg(b."Col 2")|avg(b.c0) + 0.77 * stddev_pop(b.c0)|max(b.c0)]|a."Col 2" [>|>=|<|<=] [ALL|ANY] (SELECT b.c0] FROM {b} WHERE [{b.now}|true] [|AND b.c0 = a.c0])
SELECT [c0, v|*] FROM (SELECT c0, c3, v, [avg|max|sum|count](v) [|FILTER (WHERE c0 > 0)] OVER (PARTITION BY [c0 % 2|c0|c3|1]) AS total, [min(v)|rank()] OVER ([|ORDER BY v]) FROM (SELECT a.c0, a.c3, [a."Col 2" AS v FROM {a} WHERE [{a.now}|true]|sum(a."Col 2") AS v FROM {a} GROUP BY 1, 2]) i) o WHERE [v >= total|v < total|true|c3 > now() - INTERVAL '20 seconds']
SELECT mode() WITHIN GROUP (ORDER BY [a.c1|a."Col 2"|a.c0 % 3] [|DESC]) [|FILTER (WHERE {a.?})] [|, count(*)] FROM {a} WHERE [{a.now}|true] [|GROUP BY a.c0 % 2]
SELECT s.c0, s.c1, m.* FROM t_stream s JOIN (SELECT c0, [max|min]("Col 2") AS "Col 2" FROM t_stream WHERE [c0 > 0|true|c3 > now() - INTERVAL '30 seconds'] GROUP BY 1) m ON s.c0 = m.c0 AND s."Col 2" [=|IS NOT DISTINCT FROM] m."Col 2" WHERE [s.c0 > 0|true|s.c3 > now() - INTERVAL '30 seconds']
SELECT [s.c1, t.c1, t.c3|{s.ANY}, {t.ANY}] FROM (SELECT * FROM {s} WHERE [{s.now}|{s.now}|true]) s [||LEFT|RIGHT] JOIN (SELECT * FROM {t} WHERE {t.now}) t ON [s.c0 = t.c0|s.c0 % 2 IS NOT DISTINCT FROM t.c0 % 2|true] [|AND t.c3 BETWEEN s.c3 - INTERVAL '10 seconds' AND s.c3|AND t."Col 2" [<|>=] s."Col 2"|AND t.c1::text < s.c1::text|AND {t.FLOAT} <= {s.FLOAT}|AND {t.NUMERIC} > {s.NUMERIC}]
SELECT {s.ANY}, {s.ANY} [|, k.c1] FROM {s} [|LEFT] JOIN (SELECT k.c0 % 2 AS c0, max(k.c1::text) AS c1, max({k.NUMERIC}) AS n, min({k.FLOAT}) AS f, max(k.c3) AS c3, max({k.DATE}) AS d FROM {k} GROUP BY 1) k ON s.c0 % 2 = k.c0 AND [s.c1::text [<|>=] k.c1|[{s.NUMERIC}|s.c0] [<=|>] k.n|{s.FLOAT} [<|>] k.f|s.c3 [<|>] [k.c3|k.d]] WHERE [{s.now}|true]

-- Thresholds inside expressions, limits beside partition aggregates, and rounded keys
SELECT CASE WHEN [a.c3 [>|<=] now() - INTERVAL '10 seconds'|now() - a.c3 [<|>=|=] INTERVAL '[7 seconds|1 day]'] THEN 1 WHEN [{a.now}|a.c3 < now()] THEN 2 END, count(*), avg(CASE WHEN NOT a.c3 > now() - INTERVAL '20 seconds' THEN a.c0 ELSE 0.5 END) FROM {a} WHERE [{a.now}|true|(a.c0 > 1 AND {a.now}) OR a.c3 > now() - INTERVAL '15 seconds'] GROUP BY 1
SELECT a.c1, a."Col 2" [<|>=] g.m, a.c3 > g.t OR a.c0 <= g.m [|, g.m IS NULL] FROM {a} [|LEFT] JOIN (SELECT b.c0 % 2 AS c0, max(b."Col 2") AS m, min(b.c3) AS t FROM {b} WHERE [{b.now}|true] GROUP BY 1) g ON g.c0 = a.c0 % 2 [|AND a.c3 >= g.t|AND (a.c0 < g.m OR {a.?})] WHERE [{a.now}|true]
SELECT * FROM (SELECT a.c0, a."Col 2", [|[sum|avg](a.c0) OVER (PARTITION BY a.c1) AS x,] [row_number|rank]() OVER (PARTITION BY a.c1 ORDER BY a."Col 2" DESC, a.c0) AS n [|, [count|avg](a."Col 2") OVER ([|PARTITION BY a.c1])] FROM {a} WHERE [{a.now}|true]) o WHERE n [= 1|= 2|<= 3]
SELECT [round({a.NUMERIC}::numeric, [1|-1|3])|floor({a.NUMERIC}::numeric)|trunc({a.NUMERIC}::numeric[|, 2])], count(DISTINCT a.c1), bit_[or|and](a."Col 2") [|FILTER (WHERE {a.?})] [|, max(a.c1::text)] FROM {a} WHERE [{a.now}|true] GROUP BY 1

-- Operand domains, chains and stars of tables, bands, and extremes of text
SELECT s.c1, s.c3 [|, g.mean] FROM [{s}|(SELECT * FROM {s} WHERE {s.now}) s] [||LEFT] JOIN (SELECT b.c0 % 2 AS c0, round(avg(b."Col 2"), 3) AS mean, count(*) AS n FROM {b} WHERE [{b.now}|true] GROUP BY 1) g ON s.c0 % 2 = g.c0 AND [abs(s."Col 2" - g.mean) > 0.7|(s."Col 2" - g.mean) / nullif(g.n - 2, 0) < 0.21|coalesce(s."Col 2", 9) > g.mean]
SELECT [s.c1, l.c1|l.c0 % 2, k.c1, count(*) FILTER (WHERE s."Col 2" > l."Col 2"), sum(s.c0)] FROM {s} [||LEFT] JOIN {k} ON k.c0 = s.c0 [|AND s.c0 > k."Col 2"] [||LEFT] JOIN t_keyed l ON l.c0 = [k."Col 2"|s."Col 2"] [|AND l."Col 2" <= s.c0] WHERE [{s.now}|true] GROUP BY 1, 2
SELECT s.c1, a.c0 FROM (SELECT s.c1, s.c3, {s.FLOAT}::float8 AS x FROM {s} WHERE [{s.now}|true]) s [|LEFT] JOIN (SELECT a.c0, [{a.FLOAT}|a.c0]::float8 AS y FROM {a}) a ON [abs([x - y|y - x]) [<|<=] [0.1|0.5|1]|x BETWEEN y - 1 AND y + 0.25]
SELECT s.c0 % 3, max({s.TEXT1}) [|, min({s.TEXT1})] [|, count(*), sum(s."Col 2"), min(s.c3)] FROM {s} WHERE {s.now} GROUP BY 1 [|HAVING count(*) > 2]
SELECT s.c0, s.c3, s."Col 2" FROM {s} LEFT JOIN {k} ON k.c0 [=|<] s.c0 WHERE [{s.now}|true] ORDER BY [2|3] [|DESC], 1, 2, 3 LIMIT 3 [|OFFSET 2]
SELECT [*|c0, l.n < r.n|l.n, r.w] FROM (SELECT a."Col 2" AS c0, count(*) AS n FROM {a} WHERE [{a.now}|true] GROUP BY 1 [|HAVING count(*) > 1]) l FULL JOIN (SELECT b."Col 2" AS c0, [avg|max](b.c0) AS n, [1|count(*)] AS w FROM {b} WHERE [{b.now}|true] GROUP BY 1) r USING (c0)

-- Repeated subtrees
WITH g AS (SELECT a.c0, [a.c1|1] AS c1, [count(*)|sum(a."Col 2")] AS n FROM {a} WHERE [{a.now}|{a.?}|true] GROUP BY a.c0, 2) SELECT l.* FROM g l [WHERE n > (SELECT avg(n) FROM g [|WHERE c0 = l.c0])|JOIN g r ON [l.c0 = r.c0|l.c1 = r.c1 AND l.c0 = r.c0|l.c0 = r.n] AND l.n >= r.n|UNION ALL SELECT * FROM g WHERE n > 1]
