-- Expected failure: WRONG-24
-- Wrong answer, documented: some zones have the rules of another zone before 1970.
CREATE TABLE launches (launched_at timestamptz);
CREATE MATERIALIZED VIEW local_launches AS SELECT launched_at AT TIME ZONE 'Europe/Oslo' AS local_time FROM launches;
INSERT INTO launches VALUES ('1960-07-01 12:00+00');
FLUSH;
SELECT * FROM local_launches;
