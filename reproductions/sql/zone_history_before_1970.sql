-- A zone has its own rules before 1970, not those of a zone that has agreed with it since.
CREATE TABLE launches (launched_at timestamptz);
CREATE MATERIALIZED VIEW local_launches AS SELECT launched_at AT TIME ZONE 'Europe/Oslo' AS local_time FROM launches;
INSERT INTO launches VALUES ('1960-07-01 12:00+00');
FLUSH;
SELECT * FROM local_launches;
