-- The guard of a subquery evaluates its CASE condition below a filter that has a scalar subquery.
CREATE TABLE attributes (id int PRIMARY KEY, kind int, value text);
CREATE TABLE kinds (kind int PRIMARY KEY, name text);
CREATE TABLE readings (id int, amount int);
INSERT INTO attributes VALUES (1, 1, '5'), (2, 2, 'x'), (3, 1, '7');
INSERT INTO kinds VALUES (1, 'number'), (2, 'text');
INSERT INTO readings VALUES (1, 10), (3, 30);
CREATE VIEW ratios AS SELECT *, CASE WHEN value::int > 5 THEN (SELECT max(amount / a.id) FROM readings r WHERE r.id = a.id) END AS ratio FROM attributes a;
SELECT id, ratio FROM ratios WHERE kind = 1;
SELECT id, ratio FROM ratios WHERE kind = (SELECT kind FROM kinds WHERE name = 'number');
CREATE MATERIALIZED VIEW number_ratios AS SELECT id, ratio FROM ratios WHERE kind = (SELECT kind FROM kinds WHERE name = 'number');
