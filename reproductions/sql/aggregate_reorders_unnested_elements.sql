-- Expected failure: WRONG-20
-- Wrong answer: array_agg and string_agg sort the elements of an unnested array by value; PostgreSQL keeps the array's order.
CREATE TABLE tours (id integer PRIMARY KEY, stops text[]);
CREATE MATERIALIZED VIEW itineraries AS SELECT id, string_agg(upper(stop), '>') AS itinerary FROM tours, unnest(stops) stop GROUP BY id;
INSERT INTO tours VALUES (1, '{ulm,aachen,rostock}');
FLUSH;
SELECT * FROM itineraries;
SELECT ARRAY(SELECT unnest(stops) FROM tours WHERE id = 1);
