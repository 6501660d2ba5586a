-- Expected failure: PROMISE-6
-- XX000 NullPointerException: a regression aggregate with DISTINCT on integer columns.
CREATE TABLE samples (distance integer, fuel integer);
INSERT INTO samples VALUES (1, 2), (1, 2), (2, 5), (3, 6);
FLUSH;
SELECT regr_slope(DISTINCT fuel, distance) FROM samples;
CREATE MATERIALIZED VIEW fit AS SELECT corr(DISTINCT fuel, distance) AS correlation FROM samples;
SELECT * FROM fit;
