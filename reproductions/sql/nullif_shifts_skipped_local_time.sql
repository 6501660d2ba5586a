-- Expected failure: WRONG-13
-- Wrong answer: nullif converts a timestamp to timestamptz and back, which moves a time that daylight saving time skips.
SET TIME ZONE 'Europe/Berlin';
CREATE TABLE schedules (planned_at timestamp, actual_at timestamptz);
CREATE MATERIALIZED VIEW missed AS SELECT nullif(planned_at, actual_at) AS planned_at FROM schedules;
INSERT INTO schedules VALUES ('2024-03-31 02:30', '2024-04-02 08:00+00');
FLUSH;
SELECT * FROM missed;
