-- Expected failure: WRONG-13
-- Wrong data is stored: a cast of a constant in a DEFAULT is evaluated in the time zone of CREATE TABLE instead of that of the INSERT.
SET TIME ZONE 'Asia/Tokyo';
CREATE TABLE permits (id integer PRIMARY KEY, expires_at timestamptz DEFAULT DATE '2030-01-01');
SET TIME ZONE 'America/New_York';
INSERT INTO permits (id) VALUES (1);
FLUSH;
SELECT * FROM permits;
