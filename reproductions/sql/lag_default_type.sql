-- Expected failure: WRONG-13
-- Wrong answer: a quoted default of lag is rounded to the column's scale, 0.25 to 0.3.
CREATE TABLE prices (id integer PRIMARY KEY, price numeric(5, 1));
CREATE MATERIALIZED VIEW previous_prices AS SELECT id, lag(price, 1, '0.25') OVER (ORDER BY id) AS previous_price FROM prices;
INSERT INTO prices VALUES (1, 1.5), (2, 2.5);
FLUSH;
SELECT * FROM previous_prices;
SELECT id, lag(price, 1, '0.25') OVER (ORDER BY id) FROM prices;
