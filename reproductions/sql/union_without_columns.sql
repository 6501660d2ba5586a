-- Expected failure: WRONG-12
-- Wrong answer: a UNION without columns has one row although both inputs are empty.
CREATE TABLE alarms (id integer);
CREATE TABLE faults (id integer);
CREATE MATERIALIZED VIEW incident_count AS SELECT count(*) AS row_count FROM (SELECT FROM alarms UNION SELECT FROM faults) incidents;
SELECT * FROM incident_count;
SELECT EXISTS (SELECT FROM alarms UNION SELECT FROM faults);
