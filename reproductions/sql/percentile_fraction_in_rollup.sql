-- Expected failure: WRONG-12
-- Wrong answer: in the total of a ROLLUP, a percentile takes its fraction from an input row, although that group key is NULL there.
CREATE TABLE delays (service_level double precision, minutes integer);
CREATE MATERIALIZED VIEW delay_percentiles AS SELECT service_level, percentile_cont(service_level) WITHIN GROUP (ORDER BY minutes) AS minutes FROM delays GROUP BY ROLLUP (service_level);
INSERT INTO delays VALUES (0.5, 1), (0.5, 3), (0.9, 10), (0.9, 20);
FLUSH;
SELECT * FROM delay_percentiles;
SELECT service_level, percentile_cont(service_level) WITHIN GROUP (ORDER BY minutes) FROM delays GROUP BY ROLLUP (service_level);
