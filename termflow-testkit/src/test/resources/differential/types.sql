-- One statement per line. TypeQueriesTest compares each query with PostgreSQL after each epoch.

-- [tables]
CREATE TABLE t (id int PRIMARY KEY, g int, n numeric(9,2), s text, a int[], ta text[], na numeric[], fa float8[], tm time, j json, ts timestamptz, d date, b bytea)
CREATE TABLE e (id int, ts timestamptz, d date, tags varchar(3)[], prices numeric(5,1)[])

-- [epochs]
INSERT INTO t VALUES (1, 1, 1.5, 'a', '{3,1,2}', '{a,"b c",NULL,"NULL",""}', '{1.0,2.50}', '{0,NaN}', '12:30', ' {"b": 1,  "a": [1, 2.0 ,{"c": "x\ny"}], "b": -2e3} ', 'infinity', 'infinity', '\x00ff'), (2, 1, NULL, 'b', '{}', '{}', '{1,2.5}', '{-0,NaN}', '24:00', '[null, true, "é", {}]', '-infinity', '-infinity', ''), (3, 2, 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL), (4, 2, -7.25, 'a,b,,c', '{1,NULL,4}', '{b,"q\"\\"}', '{NULL}', '{1e100}', '00:00:00.5', '"text"', '2027-01-31 23:59:20Z', '2027-01-31', 'abc'); INSERT INTO e SELECT id, ts, d, '{a,bc}', '{1.26,2}' FROM t
INSERT INTO t (id, g, n, s, a, ta, tm, j, ts, d) VALUES (5, 1, 2, 'a', '{1,2}', '{a}', '23:59:59.999999', '12', '2027-02-01 00:00:05Z', '2027-02-01'), (6, 3, 0, 'é', '{3,1,2}', '{é,a}', '01:02:03', 'null', '1999-01-01', '1999-01-01'); INSERT INTO e SELECT id, ts, d, '{bc}', NULL FROM t
UPDATE t SET a = a || id, g = 3 - g, ts = CASE id WHEN 1 THEN '-infinity' ELSE 'infinity' END::timestamptz WHERE id IN (1, 4)
DELETE FROM t WHERE id IN (2, 4, 5)
DELETE FROM t

-- [queries]
TABLE t
TABLE e
-- Array values
SELECT ARRAY[id, g, NULL], ARRAY[n, id], ARRAY[n], ARRAY[s, 'x'], ARRAY[]::date[], ARRAY[d, ts], ARRAY['1', 2]::bigint[], ARRAY[tm], ARRAY[j], ARRAY[j::jsonb], ARRAY[b], ARRAY[id > 1], ARRAY[NULL] FROM t
SELECT ' { a b , "c" ,\NULL, nUlL, d\  } '::text[], '[1:2]={1,2}'::int[], '{ }'::int[], '{1 day,"2 mons"}'::interval[], '{a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11}'::uuid[], '{t,no}'::bool ARRAY
SELECT a::bigint[], a::text[], a::text, a::text::numeric(4,1)[], na::int[], na::numeric(5,1)[], na::float4[], ta::varchar(1)[], ta::char(3)[], ta::char(3)[]::text[], ARRAY[ts]::date[] FROM t
SELECT a[1], a[id], a[0], a[NULL], a[1.6], a['2'], a[2:], a[:g], a[:], a[3:1], a[-5:2], a[1:NULL], (a[2:3])[1], ta[2] || 'x', na[1] * 2, (ARRAY[n, n * 2])[g] FROM t
SELECT tags[1], prices[1] + 1, tags || 'long'::text, prices || 0.123, prices = '{1.30,2}', 'bc' = ANY (tags), tags @> '{bc}' FROM e
SELECT (j::jsonb)['a'][2]['c'], (j::jsonb)[1], (j::jsonb)[-1] FROM t
SELECT format_type(1231, 589830), format_type(1015, 9), format_type(1083, 3), format_type(23, NULL), format_type(1, 1)
-- Array comparison
SELECT x.id, y.id, x.a = y.a, x.a < y.a, x.ta >= y.ta, x.na = y.na, x.fa = y.fa, x.a IS DISTINCT FROM y.a, x.a @> y.a, x.a <@ y.a, x.ta && y.ta, x.na @> y.na, greatest(x.a, y.a) FROM t x, t y
SELECT a, count(*) FROM t GROUP BY a
SELECT count(*), min(id) FROM t GROUP BY na, fa
SELECT count(DISTINCT na), count(DISTINCT fa), count(DISTINCT a), min(a), max(ta) FROM t
SELECT x.id, y.id FROM t x JOIN t y ON x.na = y.na
SELECT id, rank() OVER (ORDER BY a), count(*) OVER (PARTITION BY na) FROM t
SELECT id FROM t ORDER BY ta DESC, id LIMIT 3
SELECT a FROM t UNION SELECT ARRAY[1::bigint, 2] EXCEPT SELECT '{}'
SELECT coalesce(a, '{}'), coalesce(a, na), nullif(a, '{}'), a IN ('{}', '{1,2}'), CASE WHEN g = 1 THEN a ELSE ARRAY[n] END, lag(a) OVER (ORDER BY id) FROM t
SELECT id = ANY (a), id <> ALL (a), n < ANY (a), id >= ALL (na), '1' = ANY (a), NULL = ANY (a), s = ANY (ta), 'b c' LIKE ANY (ARRAY[s || '%', 'x']), s ~ ANY (ta[1:1]), id = ANY (NULL::int[]), n = ALL ('{}'), id = ANY ('{1,NULL}'), n = ANY ('{1.5,2}') FROM t
SELECT x.id, y.id FROM t x LEFT JOIN t y ON y.id = ANY (x.a)
SELECT id FROM t WHERE id = ANY (ARRAY(SELECT g FROM t)) OR id = ANY ((SELECT max(a) FROM t)::int[])
-- Array functions
SELECT a || a, a || id, id || a, a || NULL, a || '{9}', a || n, ta || s, s || ta, a || na, array_cat(a, NULL), array_append(a, NULL), array_prepend('x', ta), array_append(NULL, g) FROM t
SELECT cardinality(a), array_length(a, 1), array_length(a, 2), array_lower(a, 1), array_upper(ta, 1), array_ndims(a), array_dims(a), array_fill(n, ARRAY[id]), trim_array(a || 1, 1) FROM t
SELECT array_position(a, 1), array_position(a, NULL), array_position(a || a, 1, 3), array_positions(a || a, 1), array_position(na, 2.5), array_remove(a, NULL), array_remove(ta, 'a'), array_remove(na, 1), array_replace(a, NULL, 0), array_replace(a, 1, n) FROM t
SELECT array_to_string(a, ','), array_to_string(ta, s, '*'), array_to_string(ARRAY[ts], ''), array_to_string(ARRAY[true], ''), string_to_array(s, ','), string_to_array(s, NULL), string_to_array(s, '', 'a'), string_to_array(s, ',', ''), string_to_array('', ','), concat(a, ta), format('%s', a) FROM t
SELECT regexp_split_to_array(s, ',+'), regexp_split_to_array(s, ',*'), regexp_split_to_array('', 'x'), regexp_split_to_array(s, 'A', 'i'), regexp_match(s, '(a)(,b)?'), regexp_match(s, 'B', 'i'), (regexp_match(s, '(.),'))[1] FROM t
SELECT id, unnest(a) FROM t
SELECT * FROM unnest(ARRAY[1.25]::numeric(3,1)[]) x, unnest('{abc}'::varchar(2)[]) y
SELECT id, u.* FROM t LEFT JOIN LATERAL unnest(ta) WITH ORDINALITY u ON true
SELECT id, u.* FROM t, unnest(a, ta, ARRAY[n]) WITH ORDINALITY AS u (x, y, z)
SELECT tag, count(*), sum(price) FROM e, unnest(tags) tag, unnest(prices) price GROUP BY tag
SELECT id, i, a[i] FROM t, generate_subscripts(a, 1) i
SELECT id, x, y FROM t, string_to_table(s, ',') x, regexp_split_to_table(s, ',+') y
-- Aggregates that return arrays
SELECT g, array_agg(n ORDER BY id DESC), array_agg(DISTINCT s), array_agg(DISTINCT s ORDER BY s DESC), array_agg(s ORDER BY id) FILTER (WHERE id > 2), array_agg(DISTINCT n) FILTER (WHERE id <> 2), count(*) FROM t GROUP BY g
SELECT array_agg(g ORDER BY g), array_agg(ts ORDER BY ts), array_agg(j ORDER BY id), (array_agg(s ORDER BY id DESC))[1], array_agg(1), array_agg(NULL::int), array_agg(DISTINCT true) FROM t
SELECT g, array_agg(id ORDER BY id) FROM t GROUP BY ROLLUP (g)
SELECT id, array_agg(s) OVER (ORDER BY id ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), array_agg(n) FILTER (WHERE g = 1) OVER (ORDER BY id) FROM t
SELECT array_agg(id) FROM (SELECT id FROM t ORDER BY n, id DESC) sorted
SELECT array_agg(id ORDER BY id) FILTER (WHERE ts > now()), array_agg(CASE WHEN ts > now() THEN id END ORDER BY id) FROM e
SELECT id, ARRAY(SELECT y.s FROM t y WHERE y.g = x.g AND y.id > x.id ORDER BY y.id DESC), ARRAY(SELECT id FROM t ORDER BY id DESC LIMIT 2) FROM t x
SELECT id, ARRAY(SELECT x * 2 FROM unnest(a) x WHERE x <> 4), ARRAY(SELECT unnest(ta)), ARRAY(SELECT DISTINCT unnest(a || a) ORDER BY 1), (SELECT sum(x) FROM unnest(a) x), (SELECT string_agg(x::text, '') FROM unnest(a) x) FROM t
SELECT x, row_number() OVER () FROM unnest('{3,1,2}'::int[]) x
SELECT g, percentile_cont(ARRAY[0.5, 0.25, NULL, 1]) WITHIN GROUP (ORDER BY n), percentile_disc(ARRAY[0.9, 0]) WITHIN GROUP (ORDER BY n), percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY s DESC), percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY tm::interval) FROM t GROUP BY g
-- time
SELECT '4:05 PM'::time, '040506'::time, '04:05:06.789-8'::time, '2003-04-12 04:05:06 America/New_York'::time, 'allballs'::time, TIME '23:59:60', '12:00 am'::time without time zone, '1:2:3.456'::time(2), make_time(8, sec => 23.5, min := 15)
SELECT tm + INTERVAL '1 day 13 hours', tm - INTERVAL '1 hour', INTERVAL '1 s' + tm, tm - TIME '01:00', tm - '01:00', d + tm, tm + d, tm * 2, ts - tm, tm::interval, tm::text, tm::time(0), ts::time, ts::timestamp::time(0), INTERVAL '-25 hours'::time FROM t
SELECT tm > '12:00', tm BETWEEN '00:00' AND '13:00', tm = INTERVAL '12:30', extract(hour FROM tm), extract(second FROM tm), extract(epoch FROM tm), date_part('milliseconds', tm), to_char(tm, 'HH12:MI'), date_trunc('hour', tm), to_jsonb(tm) FROM t
SELECT min(tm), max(tm), sum(tm), avg(tm::time(0)), count(DISTINCT tm), mode() WITHIN GROUP (ORDER BY tm) FROM t
SELECT id FROM t WHERE tm < now()::time
-- json
SELECT j -> 'a', j ->> 'b', j -> 0, j ->> 0, j ->> -2, j -> 'a' -> 1, j #> '{a,2}', j #>> ARRAY['a', '-1', 'c'], j #> '{}', j #>> '{}', j #> '{NULL}', json_extract_path_text(j, 'a', '0'), json_typeof(j), j::jsonb, j::jsonb::json, j::text, j IS NULL, coalesce(j, '{}') FROM t
SELECT json_array_length(j), json_array_elements_text(j) FROM t WHERE json_typeof(j) = 'array'
SELECT id, m.* FROM t, json_each(j) m WHERE json_typeof(j) = 'object'
SELECT id, m.* FROM t, json_each_text(j -> 'a' -> 2) m
SELECT id, value, ARRAY(SELECT json_object_keys('{"z": 1, "a": 2}')) FROM t, json_array_elements(j -> 'a')
SELECT to_json(s), to_json(ta), to_json(fa), to_json(ts), to_json(j), to_jsonb(a), to_jsonb(j), to_jsonb(ARRAY[ts]), array_to_json(na), json_build_object('a', a, id, j), json_build_array(n, NULL, tm, j::jsonb), json_build_array(), json_build_object() FROM t
SELECT g, json_agg(s ORDER BY id), json_agg(a ORDER BY id), json_agg(j ORDER BY id) FILTER (WHERE id > 1), json_object_agg(id, n ORDER BY id), jsonb_agg(a ORDER BY id), json_agg(DISTINCT s), count(j) FROM t GROUP BY g
SELECT j FROM t UNION ALL SELECT '"\u0000"'
SELECT j::jsonb ?| ta, j::jsonb ?& ARRAY['a', NULL], j::jsonb #> ta[1:1], j::jsonb #>> '{a,"2",c}', ARRAY(SELECT jsonb_array_elements_text(j::jsonb -> 'a')) FROM t
SELECT id, m.*, element FROM t, jsonb_each_text(j::jsonb #> '{a,2}') m, jsonb_array_elements(j::jsonb -> 'a') element
-- Infinite dates and timestamps
SELECT isfinite(ts), isfinite(d), ts + INTERVAL '1 hour', ts - INTERVAL '1 month', d + 1, d - id, d + INTERVAL '1 day', ts::date, ts::timestamp, ts::timestamptz(0), d::timestamptz, d::timestamp, ts::text, ts = d, ts AT TIME ZONE 'Asia/Tokyo', d::timestamp AT TIME ZONE 'UTC' FROM t
SELECT date_trunc('hour', ts), date_trunc('year', d), date_trunc('day', ts, 'Asia/Tokyo'), date_bin('7 s', ts, '1990-01-01Z'), to_char(ts, 'YYYY'), extract(hour FROM ts), extract(month FROM d), date_part('epoch', ts), date_part('year', d), date_part('dow', ts), to_jsonb(ts), to_jsonb(d) FROM t
SELECT 'Infinity'::timestamp, ' -infinity '::date, to_timestamp('-Infinity'::float8), TIMESTAMPTZ 'infinity' > now(), '{infinity}'::date[]
SELECT ts - '2027-01-01Z', d - '2027-01-01', extract(epoch FROM ts), extract(year FROM d) FROM t WHERE isfinite(ts) AND isfinite(d)
SELECT id FROM t WHERE isfinite(ts) AND ts - '2027-01-01Z' > '1 day'
SELECT max(e.ts - '2027-01-01Z') FROM e JOIN t USING (id) WHERE t.s = 'é'
SELECT g, min(ts), max(ts), max(d), count(DISTINCT ts) FROM t GROUP BY g
SELECT id, count(*) OVER (ORDER BY ts RANGE BETWEEN INTERVAL '1 minute' PRECEDING AND INTERVAL '1 day' FOLLOWING) FROM t
SELECT id, ts FROM t WHERE ts > now() - INTERVAL '30 seconds'
SELECT id, ts FROM t WHERE ts <= now()
SELECT id FROM t WHERE now() BETWEEN d AND ts
SELECT id FROM t WHERE d >= current_date
SELECT id FROM e WHERE ts >= date_trunc('minute', now()) AND now() < 'infinity'
SELECT id, count(*), sum(id), max(ts), min(d) FROM e WHERE ts > now() - INTERVAL '30 seconds' GROUP BY id
SELECT date_bin('10 s', ts, '1990-01-01Z'), count(*), count(DISTINCT id) FROM e WHERE ts > now() - INTERVAL '1 minute' GROUP BY 1
SELECT e.id, e.ts, t.s FROM e JOIN t USING (id) WHERE e.ts > now() - INTERVAL '20 seconds'
SELECT DISTINCT ON (id) id, ts FROM e WHERE ts > now() - INTERVAL '20 seconds' ORDER BY id, ts DESC
SELECT id FROM t WHERE NOT EXISTS (SELECT FROM e WHERE e.id = t.id AND e.ts > now() - INTERVAL '20 seconds')
SELECT x.id, y.id FROM e x JOIN e y ON y.ts BETWEEN x.ts - INTERVAL '1 minute' AND x.ts
SELECT t.s, max(e.ts - '2027-01-01Z'), min(e.ts - '2027-01-01Z') FROM e JOIN t USING (id) WHERE t.n = 2 AND e.ts > now() - INTERVAL '5 minutes' GROUP BY t.s
SELECT id, lag(ts) OVER (PARTITION BY id ORDER BY ts), sum(id) OVER (ORDER BY ts), rank() OVER (ORDER BY ts DESC) FROM e
-- bytea
SELECT length(b), octet_length(b), b || '\x01', substring(b FROM 2 FOR 1), substr(b, 0), get_byte(b || 'x', 0), md5(b), sha256(b), encode(b, 'hex'), encode(sha512(b), 'base64'), decode(encode(b, 'base64'), 'base64'), decode('0a FF', 'hex'), convert_from(convert_to(s, 'UTF8'), 'utf8'), b < 'b', encode(repeat('x', 57)::bytea, 'base64') FROM t
-- Types of defaults, array elements and chains of set operations
SELECT id, lag(n, 1, '0.125') OVER w, lead(s::varchar(1), 1, 'long') OVER w, lag(d, 1, TIMESTAMP '2020-01-01 10:00') OVER w, lag(n, 1, 0.125) OVER w, lag(n::real, 1, 0.1) OVER w, lead(NULL, 1, id) OVER w FROM t WINDOW w AS (ORDER BY id)
SELECT id, (n / 10)::real = ANY (ARRAY[0.15, 0.2, 0]), (g + 16777215)::real <> ALL (ARRAY[16777217, 5]), s::char(3) = ANY (ARRAY['a ', 'b']), s::char(3) = ANY (ARRAY['a ', 'b']::varchar[]) FROM t
SELECT n / 10 FROM t EXCEPT SELECT (n / 10)::real FROM t EXCEPT SELECT 5::float8
SELECT n / 10 FROM t UNION ALL SELECT 0.1::real UNION ALL SELECT 0.1::float8 UNION ALL SELECT NULL
SELECT 16777216 + id FROM t INTERSECT SELECT 16777217 INTERSECT SELECT 16777216::real
SELECT id, to_char((id * 1234.567)::real, 'FM99990.9999'), nullif(d, ts), nullif(d::timestamp, ts) FROM t
-- Statistics of doubles
SELECT var_samp(x), stddev_pop(y), regr_slope(x, x), round(corr(x, x)::numeric, 9) FROM (SELECT 1700000000000000::float8 + id AS x, id * 1e-170::float8 AS y FROM t WHERE id <= 3) AS s
SELECT x, y, var_samp(x), variance(x), stddev(x), var_pop(x), covar_samp(y, x), covar_pop(y, x), regr_sxx(y, x), regr_syy(y, x), regr_slope(y, x), regr_intercept(y, x), regr_r2(y, x), corr(y, x) FROM unnest('{1,NaN,Infinity}'::float8[]) AS x, unnest('{2,-Infinity}'::float8[]) AS y, t WHERE id = 1 GROUP BY x, y
SELECT regr_r2(2, x), regr_r2(x, 2), regr_slope(x, 2), regr_slope(2, x), corr(x, 2), corr(x, x), covar_samp(x, 2), var_samp(x) FROM unnest('{1,NaN,3}'::float8[]) AS x, t WHERE id = 1
-- Patterns
SELECT x, x SIMILAR TO '[^]_%]+', x SIMILAR TO '[]_]%', x SIMILAR TO '[[:alpha:]_]_%', x SIMILAR TO '[^^]_', initcap(x), regexp_replace(x, '(.*?)(\w+)', '<\1|\2>', 'g'), regexp_split_to_array(x, '\y') FROM unnest(ARRAY['a_b', '5%', ']x', 'Köln €5', 'किa']) AS x

-- [errors]
SELECT '{1,}'::int[]
SELECT '{1'::int[]
SELECT '{1}x'::int[]
SELECT '{"a"b}'::text[]
SELECT '1'::int[]
SELECT '{x}'::int[]
SELECT '[1:3]={1}'::int[]
SELECT '{100}'::numeric(2,0)[]
SELECT ARRAY[100000]::smallint[]
SELECT ARRAY[]
SELECT ARRAY[1, 'a'::text]
SELECT a::date[] FROM t
SELECT a::int FROM t
SELECT id[1] FROM t
SELECT a[s] FROM t
SELECT a = ta FROM t
SELECT a = na FROM t
SELECT a = 1 FROM t
SELECT a @> na FROM t
SELECT a || ta FROM t
SELECT ta || 'x' FROM t
SELECT a + 1 FROM t
SELECT sum(a) FROM t
SELECT s = ANY (a) FROM t
SELECT id = ANY (g) FROM t
SELECT cardinality(id) FROM t
SELECT cardinality()
SELECT cardinality('{}')
SELECT array_length(a) FROM t
SELECT unnest(id) FROM t
SELECT trim_array(a, 1) FROM t
SELECT percentile_cont(ARRAY[2]) WITHIN GROUP (ORDER BY id) FROM t
SELECT ARRAY(SELECT id, g FROM t)
SELECT '25:00'::time
SELECT '24:00:01'::time
SELECT 'noon'::time
SELECT 'infinity'::time
SELECT d::time FROM t
SELECT tm = ts FROM t
SELECT extract(day FROM tm) FROM t
SELECT make_time(1, 60, 0)
SELECT '{"a": }'::json
SELECT '"\x"'::json
SELECT ''::json
SELECT j = j FROM t
SELECT j FROM t ORDER BY j
SELECT DISTINCT j FROM t
SELECT count(*) FROM t GROUP BY j
SELECT count(DISTINCT j) FROM t
SELECT max(j) FROM t
SELECT greatest(j, j) FROM t
SELECT rank() OVER (PARTITION BY j) FROM t
SELECT j FROM t UNION SELECT j FROM t
SELECT j @> j FROM t
SELECT json_array_length(j) FROM t
SELECT json_array_elements(j) FROM t
SELECT json_build_object(a, 1) FROM t WHERE id = 1
SELECT ts - now() FROM t
SELECT max(ts - '2027-01-01Z') FROM t
SELECT d - d FROM t
SELECT date_bin('1 s', now(), ts) FROM t
SELECT decode('0', 'hex')
SELECT get_byte(b, 0) FROM t
SELECT convert_from(b, 'UTF8') FROM t

-- [refused]
SELECT '{{1},{2}}'::int[]
SELECT '[0:1]={1,2}'::int[]
SELECT ARRAY[[1], [2]]
SELECT ARRAY[a] FROM t
SELECT array_agg(a) FROM t
SELECT a[1][1] FROM t
SELECT concat(VARIADIC a) FROM t
SELECT '12:00'::timetz
SELECT extract(epoch FROM TIMESTAMP 'infinity')
SELECT json_strip_nulls(j) FROM t
