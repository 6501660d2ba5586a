-- Expected failure: WRONG-13
-- Wrong answer, documented: a chain of one set operator resolves the types of all inputs together instead of pair by pair.
CREATE TABLE planned (rate numeric);
CREATE TABLE billed (rate real);
CREATE TABLE waived (rate double precision);
CREATE MATERIALIZED VIEW open_rates AS SELECT rate FROM planned EXCEPT SELECT rate FROM billed EXCEPT SELECT rate FROM waived;
INSERT INTO planned VALUES (0.1);
INSERT INTO billed VALUES (0.1);
FLUSH;
SELECT * FROM open_rates;
