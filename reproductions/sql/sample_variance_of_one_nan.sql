-- Expected failure: WRONG-13
-- Wrong answer: a sample statistic of one row is NaN instead of NULL if that row is not finite.
CREATE TABLE readings (sensor integer, level double precision);
CREATE MATERIALIZED VIEW noise AS SELECT sensor, stddev_samp(level) AS deviation, var_samp(level) AS variance FROM readings GROUP BY sensor;
INSERT INTO readings VALUES (1, 'NaN'), (2, 'Infinity'), (3, 5);
FLUSH;
SELECT * FROM noise;
