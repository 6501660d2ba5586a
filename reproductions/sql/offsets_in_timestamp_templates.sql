SELECT to_timestamp('2024-06-12 15:12:02.020.001230', 'YYYY-MM-DD HH24:MI:SS.MS.US');
SELECT to_timestamp('2024-06-12 15:12:02.012.012000', 'YYYY-MM-DD HH24:MI:SS.MS.US');
SELECT to_timestamp('2011-12-18 11:38 20', 'YYYY-MM-DD HH24:MI TZM');
SELECT t, f, to_timestamp('2024-06-12 10:00' || t, 'YYYY-MM-DD HH24:MI' || f)
  FROM (VALUES ('-04:30'), (' -04:30'), ('  -04:30'), ('   -04:30'), ('+04:30'), (' +04:30'), ('  +04:30'), (' 04:30')) a (t),
    (VALUES ('TZH:TZM'), (' TZH:TZM'), ('  TZH:TZM'), ('-TZH:TZM')) b (f) ORDER BY 1, 2;
SELECT to_timestamp('2024-06-12 10:00  -04:00', 'YYYY-MM-DD HH24:MI  TZH:TZM');
SELECT to_timestamp('2024-06-12T10:00:01.5-04:00', 'YYYY-MM-DD"T"HH24:MI:SS.USTZH:TZM');
SELECT s = ANY (ARRAY['a'::char(3), 'b'::char(3)]), s <> ALL (ARRAY['a'::char(3), NULL]) FROM (VALUES ('a '::varchar), ('b'), ('c')) v (s);
SELECT '0250-10-19 BC +00'::date, '0250-10-19 AD -05:30'::date, '0250-10-19 10:00 BC +01'::timestamptz;
