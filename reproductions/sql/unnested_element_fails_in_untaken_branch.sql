-- A condition on the elements of an outer row's array is not guarded by the enclosing CASE.
CREATE TABLE attributes (id int PRIMARY KEY, kind int, value text);
INSERT INTO attributes VALUES (1, 1, '5,7'), (2, 2, 'x');
SELECT id, CASE WHEN kind = 1 THEN (SELECT sum(x::int) FROM unnest(string_to_array(value, ',')) x) END FROM attributes;
SELECT id, CASE WHEN kind = 1 THEN (SELECT count(*) FROM unnest(string_to_array(value, ',')) x WHERE x::int > 5) END FROM attributes;
