-- Expected failure: WRONG-12
-- Wrong answer: a cast of now() to timestamptz(0) is solved as if it did not round, so rows expire one second late. COALESCE hides the same predicate from the planner.
CREATE TABLE pings (sent_at timestamptz);
CREATE MATERIALIZED VIEW count_difference AS SELECT (SELECT count(*) FROM pings WHERE sent_at > (now() - INTERVAL '400 milliseconds')::timestamptz(0)) - (SELECT count(*) FROM pings WHERE coalesce(sent_at > (now() - INTERVAL '400 milliseconds')::timestamptz(0), false)) AS difference;
INSERT INTO pings SELECT date_trunc('second', now()) + second_offset * INTERVAL '1 second' FROM generate_series(-300, 300) second_offset;
FLUSH;
SELECT * FROM count_difference;
