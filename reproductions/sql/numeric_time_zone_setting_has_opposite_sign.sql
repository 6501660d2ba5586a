-- PostgreSQL stores a numeric TimeZone under its POSIX name. AT TIME ZONE reads the bare number with the opposite sign.
SET TIME ZONE INTERVAL '+03:00';
SELECT timestamptz '2020-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone') AS control;
SET TIME ZONE 3;
SELECT timestamptz '2020-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone');
SET TIME ZONE -7;
SELECT timestamptz '2020-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone');
SET TIME ZONE 5.5;
SELECT timestamptz '2020-01-01 00:00Z' AT TIME ZONE current_setting('TimeZone');
