-- The view was suspended with 22003: a subquery in an untaken branch, or an unused argument of lag, overflowed.
CREATE TABLE trips (id integer, miles integer, total bigint);
CREATE TABLE rates (cents integer);
CREATE MATERIALIZED VIEW prices AS SELECT id, CASE WHEN miles < 1000 THEN (SELECT max(cents * miles) FROM rates) END AS price FROM trips;
CREATE MATERIALIZED VIEW narrowed AS SELECT id, CASE WHEN total < 1000 THEN (SELECT count(*) FROM rates WHERE cents > total::integer) END AS rate_count FROM trips;
CREATE MATERIALIZED VIEW squares AS SELECT id, lag(miles * miles) OVER (ORDER BY id), first_value(total::integer) OVER (ORDER BY id) FROM trips;
INSERT INTO rates VALUES (5000);
INSERT INTO trips VALUES (1, 10, 10), (2, 2000000, 5000000000);
FLUSH;
SELECT * FROM prices;
SELECT * FROM narrowed;
SELECT * FROM squares;
