-- Expected failure: HANG-11
-- The view is suspended with 22023 for good, documented: a subquery is evaluated for a row whose CASE takes another branch.
CREATE TABLE events (id integer, payload jsonb);
CREATE MATERIALIZED VIEW item_counts AS SELECT id, CASE WHEN jsonb_typeof(payload) = 'array' THEN (SELECT count(*) FROM jsonb_array_elements(payload)) END AS item_count FROM events;
INSERT INTO events VALUES (1, '[7, 8]'), (2, 'null');
FLUSH;
SELECT * FROM item_counts;
