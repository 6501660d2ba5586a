-- Expected failure: HANG-11
-- The view is suspended with 22003: a variance below the smallest double is an error instead of 0.
CREATE TABLE probabilities (model integer, probability double precision);
CREATE MATERIALIZED VIEW spread AS SELECT model, stddev(probability) AS deviation FROM probabilities GROUP BY model;
INSERT INTO probabilities VALUES (1, 1e-170), (1, 2e-170);
FLUSH;
SELECT * FROM spread;
