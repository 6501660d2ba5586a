-- Expected failure: HANG-11
-- The view is suspended with 22007 for good: a second predicate on now() is evaluated for a row that the first has expired.
CREATE TABLE bookings (id integer, booked_at timestamptz, due_text text);
CREATE MATERIALIZED VIEW open_bookings AS SELECT id FROM bookings WHERE booked_at > now() - INTERVAL '1 hour' AND due_text::timestamptz > now();
INSERT INTO bookings VALUES (1, '2000-01-01', 'n/a'), (2, '2200-01-01', '2200-01-02');
FLUSH;
SELECT * FROM open_bookings;
