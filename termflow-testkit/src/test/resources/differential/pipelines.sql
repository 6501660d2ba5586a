-- The grammar of PipelineScenario. Every relation has the columns k, n, v and t, so any operator can read
-- any other. No template depends on the order of ties or on the representation of v.

query: SELECT [*|*|k, v|k, n|n, t|v] FROM ({operator}) a
query: SELECT [*|*|k, v|k, n|n, t|v] FROM ({operator}) a
query: SELECT [*|*|k, v|k, n|n, t|v] FROM ({operator}) a
query: SELECT [*|*|k, v|k, n|n, t|v] FROM ({operator}) a
query: SELECT [*|*|k, v|k, n|n, t|v] FROM ({operator}) a
query: SELECT [*|*|k, v|k, n|n, t|v] FROM ({operator}) a
-- Both systems must evaluate these expressions on exactly the rows of the input.
query: SELECT [k, {failing} FROM {fenced}|* FROM {fenced} WHERE {failing} > 2|k, [sum|max|count]({failing}) FROM {fenced} GROUP BY k|k, 12 / (count(*) - 2), max(t) FROM {fenced} GROUP BY k|DISTINCT {failing} FROM {fenced}|k, sum({failing}) OVER (PARTITION BY k) FROM {fenced}|{failing} FROM {fenced} ORDER BY 1 LIMIT 2]
-- A failing row must be absent from every copy that a rule makes of its input, and must displace no other row.
query: SELECT /* may fail */ [k, [count(*)|count(DISTINCT a.v)|string_agg(a.k::text, '' ORDER BY a.k)], [count(DISTINCT {failing})|percentile_disc(0.5) WITHIN GROUP (ORDER BY {failing})|sum({failing}), count(DISTINCT a.t)|sum({failing}), count(*) FILTER (WHERE {a_window})] FROM {input} a GROUP BY k|k, {failing1}, count(*) FROM {input} a GROUP BY [ROLLUP (k, {failing1})|CUBE (k, {failing1})]|k, n, [sum|max]({failing}) OVER (PARTITION BY k), count(*) OVER ([|PARTITION BY k|PARTITION BY n]) FROM {input} a|k, [first_value|last_value]({failing}) OVER (PARTITION BY k {total_order}), lag(n, 1, {failing}) OVER (PARTITION BY k {total_order}) FROM {input} a]
query: SELECT /* may fail */ [k, n FROM (SELECT k, n, [max|min|count](t) AS m FROM {stream} a GROUP BY k, n) a ORDER BY m {direction}, {failing}, k, n LIMIT [1|3]|DISTINCT ON (a.k, a.t) a.k, a.t, b.t FROM {input} b JOIN {input} a ON a.k = b.k AND b.t <= a.t ORDER BY a.k, a.t, b.t DESC, 12 / (b.n - 2)|a.k, a.t, b.s FROM {stream1} a JOIN (SELECT k, max(t) AS m, sum({failing}) AS s FROM {stream1} a GROUP BY k) b ON a.k = b.k AND a.t = b.m|b.n, a.q FROM {table} b {join_kind} (SELECT k, {failing} AS q FROM {stream} a) a ON a.k = b.k [|ORDER BY 2, 1 LIMIT 2]|b.n, sum(a.q), count(*) FROM {table} b {join_kind} (SELECT k, {failing} AS q FROM {stream} a) a ON a.k = b.k GROUP BY 1]
query: SELECT /* may fail */ [k, CASE WHEN b.n = [-20|7|100] THEN (SELECT [sum|max]({failing}) FROM {leaf} a) END FROM {input} b|k FROM {leaf} b WHERE b.n <> 7 OR k [|NOT] IN (SELECT {failing} FROM {leaf} a)|k, count(*), max(t), sum({failing}) FILTER (WHERE t > now() - INTERVAL '10 seconds'), count(*) FILTER (WHERE {a_window}) FROM events a GROUP BY k]
-- The divisor is never 0, but the planner guards and moves these subqueries as if it could be.
operator: SELECT [a.k, [CASE WHEN {a_filter} THEN a.q ELSE a.n END|coalesce(a.n, a.q)|a.q] AS n, a.v, a.t FROM {guarded} a [||WHERE {a_filter}|WHERE a.k + 1 > 1 AND {a_now}|WHERE {a_filter} OR a.q > 0|WHERE a.k IN (SELECT b.n FROM {table} b)|WHERE NOT EXISTS (SELECT FROM {table} b WHERE {equality})]|b.k, CASE WHEN {b_filter} THEN a.q WHEN {a_filter} THEN a.q + 1 END AS n, a.v, a.t FROM [{guarded} a {join_kind} {table} b|{table} b {join_kind} {guarded} a] ON {equality}|a.k, a.q AS n, a.v, a.t FROM (SELECT * FROM {guarded} a {total_order} LIMIT 3) a]
guarded: (SELECT a.*, [(SELECT max(b.k / (a.n % 5 * 2 + 1)) FROM {table} b [|WHERE {equality}])|(EXISTS (SELECT FROM {table} b WHERE b.k = 9 / (a.n % 5 * 2 + 1)))::integer|(9 / (a.n % 5 * 2 + 1) IN (SELECT b.n FROM {table} b))::integer] AS q FROM {input} a)
-- Each result is the same for every choice among ties, if all copies of the input choose alike.
query: SELECT [sum(CASE WHEN g = 1 THEN n ELSE -n END) = 0 IS NOT FALSE FROM (SELECT grouping(a.v) AS g, sum(a.n) AS n FROM {tied} a GROUP BY ROLLUP (a.v)) a|max(a.n) IS NOT DISTINCT FROM percentile_disc(1) WITHIN GROUP (ORDER BY a.n), count(DISTINCT a.v) <= count(a.v) FROM {tied} a|max(s) IS NOT DISTINCT FROM sum(n), max(c) IS NULL OR max(c) = count(v) FROM (SELECT n, v, sum(n) OVER () AS s, count(v) OVER () AS c FROM {tied} a) a|count(*) FROM {tied} a WHERE a.n IS DISTINCT FROM (SELECT max(a.n + x - x) FROM generate_series(1, 2) x)]
tied: (SELECT [DISTINCT ON (k) * FROM {input} a [|ORDER BY k]|* FROM {input} a [|ORDER BY k] LIMIT 3|* FROM (SELECT *, row_number() OVER (PARTITION BY k) AS r FROM {input} a) a WHERE r <= 2])
fenced: (SELECT * FROM {input} a OFFSET 0) a
failing: [12 / (a.n + a.k - 5)|12 / (a.n - 7)|(a.n * 5000)::smallint|(CASE WHEN a.n = 7 THEN 'x' ELSE '3' END)::integer]

-- At the depth limit, {input} is a {leaf}.
input: [{leaf}|({operator})|({operator})]
leaf: [{stream}|{stream}|{table}]
events: [events|events|signals]
stream: [{events}|(SELECT * FROM {events} a WHERE {a_now} [|||AND {a_filter}])|(SELECT * FROM {events} a WHERE {a_now})]
stream: [{events}|(SELECT * FROM {events} a WHERE {a_now})|(SELECT * FROM (SELECT * FROM {events} a WHERE {a_now} UNION ALL SELECT * FROM {events} a WHERE [{a_now}|true]) a [|WHERE {a_now}])]
table: [keyed|keyed|pairs|(SELECT * FROM [keyed|pairs] a WHERE [{a_filter}|{a_now}])]
a_now: [{a_window}|{a_window}|{a_window}|a.t [>|>=|<=] now()|coalesce(a.t, '2100-01-01Z') > now() - INTERVAL '20 seconds'|a.t + a.n * INTERVAL '5 seconds' > now() - INTERVAL '10 seconds']
a_filter: [a.n > 1|a.n IS NULL|a.k <> 2|a.k IN (0, 1)|a.v {comparison} {value}|a.v IS NOT NULL|a.n < a.k|coalesce(a.n, 1) = 1]
b_filter: [b.n > 1|b.n IS NULL|b.k IS NULL|b.k <> 2|b.v {comparison} {value}|coalesce(b.n, 1) = 1]
number: [n|v]
scaling: * abs(a.n % 2)
inequality: [<|<=|>|>=]
comparison: [{inequality}|{inequality}|=|<>]
direction: [||DESC|DESC|NULLS FIRST|DESC NULLS LAST]
column: [k|n|v|t]
order: ORDER BY a.[n|v|t|t] {direction}
total_order: {order}, a.t, a.n {direction}, a.v, a.k
partition: [|PARTITION BY a.k|PARTITION BY a.k|PARTITION BY a.v|PARTITION BY a.k, a.n|PARTITION BY {bucket}]
bucket: [date_trunc('minute', a.t)|date_bin('10 seconds', a.t, '1900-01-01Z')]
equality: [a.k = b.k|a.k = b.k|a.k = b.k|a.k = b.k|a.n = b.k|a.v = b.v|a.{number} = b.{number}|a.k = b.k AND a.n = b.n|coalesce(a.k, 0) = b.k]
residual: [a.{number} {comparison} b.{number}|a.{column1} {comparison} b.{column1}|a.t {inequality} b.t|a.t BETWEEN b.t - INTERVAL '10 seconds' AND b.t|{a_filter}|{b_filter}|{a_now}|{b_now}]
condition: [{equality}|{equality}|{equality} AND {residual}|{equality} AND {residual}|a.k IS NOT DISTINCT FROM b.k]
join: [{stream} a {join_kind} {table} b|{table} a {join_kind} {stream} b|{stream} a {join_kind} {stream} b|{input} a {join_kind} {input} b] ON {condition} [|||WHERE {residual}]
join: [{stream} a [|{outer}] JOIN {table} b ON {equality} [|||{join_kind} {table} c ON c.k = [a.n|b.n]]|{input} a [|FULL] JOIN {input} b ON {equality} [|AND {residual}]]
outer: [LEFT|RIGHT|FULL]
join_kind: [||LEFT|RIGHT] JOIN
side: [a|b]
joined: (SELECT {side}.k, {side}.n, {side}.v, {side}.t FROM {join})
extreme: [min|max]
call_filter: [||||FILTER (WHERE {a_filter})|FILTER (WHERE {a_now} [|AND {a_filter}])]
n_call: [count(*)|count(a.v)|count(DISTINCT a.{column})|sum([|DISTINCT] a.n)|{extreme}(a.n)|[sum|count|max](CASE WHEN [{a_now}|{a_filter}] THEN [1|a.n] [|ELSE 0] END)] {call_filter}
v_call: [{sum}(a.v)|{sum}(a.v)|{extreme}(a.v)|{extreme}(a.v)|{sum}(DISTINCT a.v)|{sum}(CASE WHEN {a_now} THEN a.v END)] {call_filter}
t_call: {extreme}(a.t) {call_filter}
frame: [|ROWS [1|3] PRECEDING|ROWS BETWEEN [2 PRECEDING|CURRENT ROW|1 FOLLOWING] AND 2 FOLLOWING|ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING|ROWS UNBOUNDED PRECEDING|ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING|ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW]

-- Filters and projections
operator: SELECT * FROM {input} a WHERE [{a_now}|{a_now}|{a_filter}|{a_now} [AND|OR] {a_filter}|{a_now} AND {a_now}]
operator: SELECT [a.k|a.n|coalesce(a.k, 1)] AS k, [a.n|a.k] AS n, [a.v|coalesce(a.v, {value})|a.v {scaling}] AS v, [a.t|{bucket}|a.t + INTERVAL '7 seconds'] AS t FROM {input} a [||, generate_series(1, (a.n % 3)::integer)]
operator: SELECT /* may fail */ [a.k, {failing} AS n, a.v, a.t FROM {input} a [|WHERE {a_now}]|* FROM {input} a WHERE {failing} > 2 [|AND {a_now}]|a.* FROM {input} a {join_kind} {input} b ON a.k = b.k AND 12 / (a.n + b.n - 8) < 0|a.* FROM {input} a WHERE [|NOT] EXISTS (SELECT FROM {input} b WHERE a.k = b.k AND 12 / (a.n + b.n - 8) < 0)|a.k, a.n, (SELECT b.v FROM {input} b WHERE a.k = b.k AND a.n = b.n) AS v, a.t FROM {input} a]

-- Aggregates
operator: SELECT a.[k|k|n] AS k, {n_call} AS n, {v_call} AS v, {t_call} AS t FROM {input} a GROUP BY 1 [|||HAVING count(*) > 1]
operator: SELECT {n_call} AS k, {n_call} AS n, [{v_call} AS v, {t_call} AS t FROM {input} a|a.v, {t_call} AS t FROM {input} a GROUP BY 3|{v_call} AS v, [a.t|{bucket}] AS t FROM {input} a GROUP BY 4 [|, a.k]]
operator: SELECT a.k, {n_call} [|+ grouping(a.k)] AS n, {v_call} AS v, {t_call} AS t FROM [{input}|{stream}|{joined}] a GROUP BY [ROLLUP (a.k)|CUBE (a.k, a.v)|GROUPING SETS (a.k, a.n, (), ())|a.k, ROLLUP ({bucket})]
operator: SELECT a.k, [count(*)|percentile_disc(0.5) WITHIN GROUP (ORDER BY a.n)|(4 * percentile_cont(0.25) WITHIN GROUP (ORDER BY a.n {direction}))::bigint] AS n, [percentile_disc([0|0.5|0.9|1])|mode()] WITHIN GROUP (ORDER BY a.v {direction}) {call_filter} AS v, max(a.t) AS t FROM {input} a GROUP BY 1

-- Joins, and aggregates of joins
operator: SELECT * FROM {joined} a
operator: SELECT a.k, b.n, a.v, b.t FROM {input} a {join_kind} {input} b ON [|{equality} AND] abs(a.{number}::float8 - b.{number}::float8) [<|<=] [0|1|2.5|'Infinity'|'NaN']::float8
operator: SELECT [a.k, c.n, b.v, a.t {chain}|c.n AS k, [count(*)|sum(a.n * [b|c].n)] AS n, {sum}([a|b|c].v) AS v, max(a.t) AS t {chain} GROUP BY 1]
chain: FROM {stream} a [||LEFT] JOIN {table} b ON a.k = b.k [||LEFT] JOIN keyed c ON c.k = [b.n|b.n|a.n] [|AND c.n {comparison} a.n]
operator: SELECT {side}.[k|n] AS k, [count(*)|count({side}.v)|sum({side}.n)|sum(a.n * b.n)|count(DISTINCT {side}.n)|[sum|count](CASE WHEN {residual} THEN {side}.n [|ELSE 1|ELSE {side}.k] END)] AS n, [{sum}|{extreme}]([{side}.v|{side}.v|coalesce(a.v, b.v)|CASE WHEN {residual} THEN {side}.v ELSE [{value}|{side}.v] END|{side}.v {scaling}]) [|||FILTER (WHERE {residual})] AS v, {extreme}({side}.t) AS t FROM {join} GROUP BY 1
operator: SELECT [b.n AS k, [count(*)|sum(a.n)|count(a.v)] AS n, {value} AS v, NULL::timestamptz AS t FROM {stream} a JOIN {table} b ON {equality} GROUP BY 1|count(*) AS k, count({side}.n) AS n, {sum}({side}.v) AS v, max({side}.t) AS t FROM {join}]
operator: SELECT DISTINCT {side}.k, {side}.n, [{side}.v|{value}] AS v, [NULL::timestamptz|{side}.t] AS t FROM {join}
operator: SELECT {side}.k, {side}.n, {side}.v, a.t FROM {events} a JOIN [keyed|pairs] b ON {condition} WHERE {a_now}

-- Subqueries and set operations
operator: SELECT [a.* {above_mean}|a.k, count(*) AS n, {extreme}(a.v) AS v, max(a.t) AS t {above_mean} GROUP BY 1]
above_mean: FROM {stream1} a WHERE a.n {inequality} [1.8 *|1.5 *|] (SELECT avg(b.n) FROM {stream1} b [|WHERE b.k = a.k|WHERE b.k = a.k])
operator: WITH c AS (SELECT * FROM {input} a) SELECT a.* FROM c a WHERE [[|NOT] EXISTS (SELECT FROM c b WHERE {equality} AND b.{column1} {comparison} a.{column1})|(SELECT count(*) FROM c b WHERE b.v > a.v) < 2]
operator: SELECT * FROM {input} a WHERE [|NOT|{a_filter} OR] EXISTS (SELECT FROM [{input}|{stream}] b WHERE [{condition}|{residual}|{condition} AND {residual}])
operator: SELECT a.* FROM {input} a [WHERE a.{column1} [IN|NOT IN|{comparison} [ANY|ALL]] (SELECT b.{column1} FROM {input} b [|WHERE {equality}])|LEFT JOIN {input} b ON {condition} WHERE b.{column} IS NULL]
operator: SELECT b.k, c.* FROM {input} b, LATERAL (SELECT {n_call} AS n, {v_call} AS v, {t_call} AS t FROM {input} a WHERE {condition} [|||GROUP BY ROLLUP (a.n)]) c
operator: SELECT * FROM {input} a [UNION|UNION ALL] SELECT * FROM {input} b
operator: SELECT k, n, v, NULL::timestamptz AS t FROM (SELECT k, 1 AS n, v FROM {input} a [EXCEPT|INTERSECT] [||ALL] SELECT k, 1, v FROM {input} b) a

-- Top-N
operator: SELECT * FROM events a WHERE [true|a.k IS NOT NULL|a.k IS NOT NULL AND a.{column1} IS NOT NULL|a.k IS NOT NULL AND a.{column1} IS NOT NULL] [|AND a.t > now() - INTERVAL '20 seconds'] AND NOT EXISTS (SELECT FROM events b WHERE [a.k = b.k AND|a.k = b.k AND|] [a.{column1} [<|>|<=] b.{column1}|b.{column1} [<|>] a.{column1}] [||AND b.t > now() - INTERVAL '20 seconds'|AND {b_filter}])
operator: SELECT k, [n|r] AS n, v, t FROM (SELECT *, [row_number() OVER ({partition} {total_order})|[|dense_]rank() OVER ({partition} {order} [|, a.n])] AS r FROM [{input}|{stream}|{joined}] a) a WHERE r [= 1|= 2|<= 2|<= 3|< 6|< 1|<= 2.5|BETWEEN 2 AND 3]
operator: SELECT [DISTINCT ON (a.k) * FROM [{input}|{joined}] a ORDER BY a.k, a.[t|v|n] {direction}, a.t, a.n, a.v|* FROM [{input}|{joined}] a [{total_order} [LIMIT 1|LIMIT 4|LIMIT 2 OFFSET 2|OFFSET 3]|{order} FETCH FIRST 2 ROWS WITH TIES]]
operator: SELECT a.* FROM [{stream1} a [||LEFT|RIGHT] JOIN (SELECT k, {extreme}({column1}) AS m FROM [{stream1}|{stream1}|{stream}] a GROUP BY k) b ON a.k = b.k AND a.{column1} [=|=|IS NOT DISTINCT FROM] b.m|{stream1} a WHERE a.{column1} = (SELECT {extreme}(b.{column1}) FROM {stream1} b [|WHERE {condition}])]
operator: SELECT k, n, v, NULL::timestamptz AS t FROM (SELECT *, row_number() OVER ([|PARTITION BY k] ORDER BY v {direction}, k, n) AS r FROM (SELECT k, n, [{extreme}|{extreme}|{sum}](v) AS v FROM [{events}|{input}] a GROUP BY k, n) a) a WHERE r <= [1|3]

-- The nearest match
operator: SELECT a.k, b.n, b.v, {side}.t FROM {input} a [|LEFT] JOIN LATERAL (SELECT * FROM {input} b WHERE [{equality} AND|{equality} AND|] b.{column1} [[<|<=] a.{column1} ORDER BY b.{column1} DESC|[>|>=] a.{column1} ORDER BY b.{column1}|{inequality} a.{column1} ORDER BY b.{column1} {direction}], b.n, b.v, b.t LIMIT [1|1|1|2]) b ON true
operator: SELECT k, n, v, t FROM (SELECT a.k, b.n, b.v, {side}.t, [|dense_]rank() OVER (PARTITION BY [a.k, a.t|a.n|b.k|b.n] ORDER BY b.{column1} {direction} [|, b.n]) AS r FROM {input} a JOIN {input} b ON {equality} AND b.{column1} {inequality} a.{column1}) a WHERE r = 1
operator: SELECT DISTINCT ON (a.k, a.t) a.k, b.n, b.v, a.t FROM {input} a JOIN {input} b ON {equality} AND [b.{number1} {inequality} [a.{number}|a.n + 0.5] ORDER BY a.k, a.t, b.{number1}|b.t {inequality} [a.t::date|a.t - INTERVAL '3 seconds'] ORDER BY a.k, a.t, b.t] {direction}, b.n, b.v

-- Window functions. PostgreSQL 15 misapplies an outer bound on a count as the run condition of its window.
operator: SELECT DISTINCT a.k, [first_value(a.n)|count(*)] OVER w AS n, [first_value|last_value|{extreme}|{sum}](a.v) OVER w AS v, [last_value(a.t) OVER w|a.t] AS t FROM {input} a WINDOW w AS ({partition} {total_order} [|ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING]) OFFSET 0
operator: SELECT a.k, [a.n|[lag|lead](a.n [|, 2|, 0|, -1]) OVER w|[sum|count|max](a.n) OVER w|row_number() OVER w] AS n, [[lag|lead](a.v [|, 3|, 1, a.v])|[{sum}|{extreme}|first_value|last_value](a.v)|nth_value(a.v, 2)] OVER w AS v, [a.t|a.t|lag(a.t) OVER w] AS t FROM {input} a WINDOW w AS ({partition} {total_order} {frame}) OFFSET 0
operator: SELECT a.k, [rank()|dense_rank()|count(*)|sum(a.n)] OVER w AS n, [a.v|[{sum}|{extreme}](a.v) OVER w] AS v, a.t FROM {input} a WINDOW w AS ({partition} [|{order}|{order}|{order} GROUPS 1 PRECEDING|ORDER BY a.t {direction} RANGE INTERVAL '10 seconds' PRECEDING]) OFFSET 0
-- Window functions
operator: SELECT [|DISTINCT|DISTINCT] a.k, [a.n|[count|first_value|last_value](a.n) OVER w] AS n, [first_value|last_value|{extreme}](a.v) OVER w AS v, [first_value|last_value](a.t) OVER w AS t FROM {input} a WINDOW w AS ({partition} {total_order} [|ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING|ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING])
operator: SELECT a.k, [a.n|[lag|lead](a.n [|, 2|, 0|, -1]) OVER w|[sum|count|max](a.n) OVER w|row_number() OVER w] AS n, [[lag|lead](a.v [|, 3|, 1, a.v])|[{sum}|{extreme}|first_value|last_value](a.v)|nth_value(a.v, 2)] OVER w AS v, [a.t|a.t|lag(a.t) OVER w] AS t FROM {input} a WINDOW w AS ({partition} {total_order} {frame})
operator: SELECT a.k, [rank()|dense_rank()|count(*)|sum(a.n)] OVER w AS n, [a.v|[{sum}|{extreme}](a.v) OVER w] AS v, a.t FROM {input} a WINDOW w AS ({partition} [|{order}|{order}|{order} GROUPS 1 PRECEDING|ORDER BY a.t {direction} RANGE INTERVAL '10 seconds' PRECEDING])
