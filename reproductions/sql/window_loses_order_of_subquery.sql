-- A window function between a sorted subquery and LIMIT discards the order, so the page has other rows.
CREATE TABLE orders (id int PRIMARY KEY);
INSERT INTO orders VALUES (1), (2), (3), (4);
SELECT id, count(*) OVER () FROM (SELECT id FROM orders ORDER BY id DESC) latest LIMIT 2;
SELECT x, row_number() OVER () FROM unnest(ARRAY[3, 1, 2]) x LIMIT 1;
CREATE MATERIALIZED VIEW first_page AS SELECT id, count(*) OVER () FROM (SELECT id FROM orders ORDER BY id DESC) latest LIMIT 2;
SELECT * FROM first_page;
