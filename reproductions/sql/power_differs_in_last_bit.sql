-- Expected failure: WRONG-24
-- Wrong answer, documented: 10 ^ -5 is 9.999999999999999e-06, so a comparison with it selects other rows.
CREATE TABLE tolerances (id integer PRIMARY KEY, deviation double precision, exponent integer);
CREATE MATERIALIZED VIEW within_tolerance AS SELECT id FROM tolerances WHERE deviation <= 10 ^ exponent;
INSERT INTO tolerances VALUES (1, 0.00001, -5);
FLUSH;
SELECT * FROM within_tolerance;
