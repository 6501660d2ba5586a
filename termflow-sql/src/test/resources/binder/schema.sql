CREATE TABLE t (a integer, b bigint, c text, d numeric(9,2), e double precision, f boolean, g timestamptz, h date, s smallint, v varchar(10));
CREATE TABLE u (a integer NOT NULL, x text DEFAULT 'none', y real);
CREATE TABLE k (id integer PRIMARY KEY, name text NOT NULL, score numeric, "Mixed Case" uuid, j jsonb, ts timestamp, i interval);
CREATE TABLE words (value integer, key text, year integer, position integer, time text, filter integer, rows integer, "select" integer, data text);
CREATE MATERIALIZED VIEW m AS SELECT a, count(*) AS n FROM t GROUP BY a;
