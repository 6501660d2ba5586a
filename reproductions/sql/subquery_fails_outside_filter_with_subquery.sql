-- An aggregate's subquery is evaluated for the rows that its FILTER excludes, if the FILTER has a subquery too.
CREATE TABLE routes (id int PRIMARY KEY, depot int, hours int);
CREATE TABLE loads (depot int, weight int);
INSERT INTO routes VALUES (1, 1, 0), (2, 1, 2);
INSERT INTO loads VALUES (1, 4);
SELECT sum((SELECT sum(weight / hours) FROM loads l WHERE l.depot = r.depot)) FILTER (WHERE hours <> 0) FROM routes r;
SELECT sum((SELECT sum(weight / hours) FROM loads l WHERE l.depot = r.depot)) FILTER (WHERE hours <> 0 AND depot IN (SELECT depot FROM loads)) FROM routes r;
