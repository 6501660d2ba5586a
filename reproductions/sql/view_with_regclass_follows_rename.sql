-- A regclass constant in a plain view means the same relation after a rename, also if another one takes its name.
CREATE TABLE trips (id integer);
CREATE VIEW trip_columns AS SELECT attname::text FROM pg_attribute WHERE attrelid = 'trips'::regclass AND attnum > 0 AND NOT attisdropped;
CREATE VIEW trip_names AS SELECT relname::text FROM pg_class WHERE oid = 'public.trips'::regclass;
ALTER TABLE trips RENAME TO old_trips;
SELECT * FROM trip_columns;
CREATE TABLE trips (miles integer);
SELECT * FROM trip_columns;
SELECT * FROM trip_names;
DROP TABLE trips;
ALTER TABLE old_trips ADD COLUMN hours integer;
ALTER TABLE old_trips DROP COLUMN id;
SELECT * FROM trip_columns;
ALTER TABLE old_trips RENAME TO "Old.""trips""";
SELECT * FROM trip_names;
SELECT relname::text FROM pg_class WHERE oid = '"Old.""trips"""'::regclass;
