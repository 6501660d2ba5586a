-- Expected failure: WRONG-13
-- Wrong answer: the statistics of doubles round each input to 15 digits, so the variance of microsecond timestamps is 0 instead of 1.
CREATE TABLE arrivals (epoch_microseconds double precision);
CREATE MATERIALIZED VIEW jitter AS SELECT var_samp(epoch_microseconds) AS variance, stddev_samp(epoch_microseconds) AS deviation FROM arrivals;
INSERT INTO arrivals VALUES (1700000000000001), (1700000000000002), (1700000000000003);
FLUSH;
SELECT * FROM jitter;
SELECT var_samp(epoch_microseconds), stddev_samp(epoch_microseconds) FROM arrivals;
