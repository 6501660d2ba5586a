-- Expected failure: HANG-11
-- The view is suspended with 22008 for good: the expiry time of a valid timestamp at the end of the range overflows.
CREATE TABLE permits (id integer, valid_until timestamptz);
CREATE MATERIALIZED VIEW recent_permits AS SELECT id FROM permits WHERE valid_until > now() - INTERVAL '30 days';
INSERT INTO permits VALUES (1, '99999-12-31');
FLUSH;
SELECT * FROM recent_permits;
