-- Expected failure: WRONG-13
-- Assigning boolean[] to a varchar(n)[] or char(n)[] column stores t and f, where PostgreSQL stores true and false.
CREATE TABLE flags (settings varchar(5)[]);
INSERT INTO flags VALUES (ARRAY[true, false]);
SELECT settings[1], settings[2] FROM flags;
