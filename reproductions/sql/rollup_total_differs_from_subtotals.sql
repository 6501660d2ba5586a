-- Expected failure: WRONG-12
-- Wrong answer: each grouping set of a ROLLUP chooses other rows among the ties of DISTINCT ON, so the total is not the sum of the subtotals.
CREATE TABLE scans (parcel_id integer, depot text, weight integer);
CREATE MATERIALIZED VIEW depot_weights AS SELECT sum(CASE WHEN is_total = 1 THEN weight ELSE -weight END) AS total_minus_subtotals FROM (SELECT grouping(depot) AS is_total, sum(weight) AS weight FROM (SELECT DISTINCT ON (parcel_id) * FROM scans ORDER BY parcel_id) one_scan GROUP BY ROLLUP (depot)) report;
INSERT INTO scans VALUES (1, 'north', 30), (1, 'south', 10), (2, 'north', 5), (2, 'south', 700);
FLUSH;
SELECT * FROM depot_weights;
SELECT sum(CASE WHEN is_total = 1 THEN weight ELSE -weight END) FROM (SELECT grouping(depot) AS is_total, sum(weight) AS weight FROM (SELECT DISTINCT ON (parcel_id) * FROM scans ORDER BY parcel_id) one_scan GROUP BY ROLLUP (depot)) report;
