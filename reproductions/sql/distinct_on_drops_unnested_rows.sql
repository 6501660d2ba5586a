-- Expected failure: WRONG-12
-- Wrong answer: DISTINCT ON is applied after unnest instead of before it, so it keeps one element, and can take it from an older row.
CREATE TABLE manifests (truck integer, revision integer, parcels integer[]);
CREATE MATERIALIZED VIEW current_parcels AS SELECT DISTINCT ON (truck) truck, unnest(parcels) AS parcel FROM manifests ORDER BY truck, revision DESC;
INSERT INTO manifests VALUES (1, 1, '{10}'), (1, 2, '{20,21,22}'), (2, 1, '{30}'), (2, 2, '{}');
FLUSH;
SELECT * FROM current_parcels;
SELECT DISTINCT ON (truck) truck, unnest(parcels) FROM manifests ORDER BY truck, revision DESC;
