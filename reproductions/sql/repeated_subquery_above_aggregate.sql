-- Expected failure: PROMISE-6
-- XX000 NullPointerException: a subquery is part of a group key, and appears again in the select list.
CREATE TABLE parcels (weight integer);
CREATE TABLE limits (weight integer);
INSERT INTO parcels VALUES (1), (9);
INSERT INTO limits VALUES (5);
FLUSH;
SELECT weight > (SELECT max(weight) FROM limits), (SELECT max(weight) FROM limits), count(*) FROM parcels GROUP BY 1;
CREATE MATERIALIZED VIEW classes AS SELECT weight > (SELECT max(weight) FROM limits) AS is_heavy, (SELECT max(weight) FROM limits) AS weight_limit, count(*) AS parcel_count FROM parcels GROUP BY 1;
SELECT * FROM classes;
