-- 10 ^ -5 must be the double nearest to 0.00001.
CREATE TABLE tolerances (id integer PRIMARY KEY, deviation double precision, exponent integer);
CREATE MATERIALIZED VIEW within_tolerance AS SELECT id FROM tolerances WHERE deviation <= 10 ^ exponent;
INSERT INTO tolerances VALUES (1, 0.00001, -5);
FLUSH;
SELECT * FROM within_tolerance;
