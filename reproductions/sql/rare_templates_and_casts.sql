-- Rare templates of to_char, an empty json path, casts to catalog types, and equal constants beside grouping sets.
CREATE TABLE items (id integer PRIMARY KEY, n numeric, template text, document json, label text);
CREATE MATERIALIZED VIEW formats AS SELECT id, to_char(n, template) AS a, to_char(n::float8, '.99') AS b, document #>> '{}' AS c, (document #> '{}')::text AS d FROM items;
CREATE MATERIALIZED VIEW casts AS SELECT label::name::text AS a, label::"char"::text AS b, id::oid::int AS c, id::oid = id AS d, id::"char"::int AS e FROM items WHERE id < 128;
CREATE MATERIALIZED VIEW totals AS SELECT 'all' AS x, 'all' AS y, 'all' AS z, count(*) FROM items GROUP BY ROLLUP (y, 3);
INSERT INTO items VALUES (-1, 0.5, '.99', ' 1 ', 'abc'), (0, 0, 'FM.00', ' "a" ', ''), (65, -0.5, 'S.99', ' null ', '\101'), (66, 0.5, 'FMS.90', ' [1] ', repeat('é', 40)),
  (67, -0.5, '$D9%', ' {"a": 1} ', repeat('a', 70)), (68, 0.5, '0.99', ' true', '\1011'), (69, NULL, NULL, NULL, NULL), (70, 1.5, '.9', '2', 'x'), (1000, 0.5, '9.9', '3', 'y');
FLUSH;
DELETE FROM items WHERE id = 70;
FLUSH;
SELECT * FROM formats;
SELECT * FROM casts;
SELECT * FROM totals;
SELECT to_char(0.5, '.99'), to_char('2020-01-02'::timestamp, 'DDSP DDthSP DDSPth DDsp "DDSP" SP'), to_char(INTERVAL '3 hours', 'HH24SP');
SELECT ' 1 '::json #>> '{}', ' 1 '::json #>> ARRAY[]::text[], ' 1 '::jsonb #>> '{}';
SELECT 'abc'::"char"::text, length(repeat('a', 70)::name), length(name(repeat('a', 70))), (-1)::oid::int;
SELECT 1 AS x, 1 AS y GROUP BY ROLLUP (x);
SELECT 1 AS x, 1 AS y GROUP BY CUBE (y, x);
SELECT 1 AS x, 1 AS y, 1 + 0 AS z GROUP BY ROLLUP (x) ORDER BY y;
SELECT 'a'::text AS x, 'a'::text AS y, grouping('a'::text) GROUP BY ROLLUP ('a'::text);
SELECT NULL AS x, NULL AS y, 2 AS z, 2 AS w, id FROM items GROUP BY z, ROLLUP (x, id);
