-- Expected failure: WRONG-13
-- Wrong answer: to_char formats a real as a double, with 15 digits instead of 6.
CREATE TABLE weights (id integer PRIMARY KEY, kilograms real);
CREATE MATERIALIZED VIEW labels AS SELECT id, to_char(kilograms, 'FM999990.999') AS label FROM weights;
INSERT INTO weights VALUES (1, 24000.1), (2, 1234.567);
FLUSH;
SELECT * FROM labels;
