-- An infinite offset of a RANGE frame is valid. Its frames separate NaN and NULL from the other keys.
CREATE TABLE readings (id integer PRIMARY KEY, x float8);
CREATE MATERIALIZED VIEW totals AS SELECT id, sum(id) OVER (ORDER BY x RANGE 'Infinity' PRECEDING) FROM readings;
INSERT INTO readings VALUES (1, '-Infinity'), (2, -1), (4, 0), (8, 2), (16, 'Infinity'), (32, 'NaN'), (64, NULL), (128, 5);
FLUSH;
DELETE FROM readings WHERE id = 128;
FLUSH;
SELECT * FROM totals;
SELECT id, sum(id) OVER (ORDER BY x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM readings;
SELECT id, sum(id) OVER (ORDER BY x::real DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' FOLLOWING) FROM readings;
SELECT id, sum(id) OVER (ORDER BY x RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM readings;
SELECT id, sum(id) OVER (ORDER BY x::real DESC RANGE BETWEEN 'Infinity' PRECEDING AND 'Infinity' PRECEDING) FROM readings;
SELECT id, sum(id) OVER (ORDER BY x RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM readings;
SELECT id, sum(id) OVER (ORDER BY x::real DESC RANGE BETWEEN 'Infinity' FOLLOWING AND 'Infinity' FOLLOWING) FROM readings;
