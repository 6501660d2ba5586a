-- An interval is east of Greenwich if positive, unlike a POSIX offset.
SET TIME ZONE INTERVAL '+03:00';
SELECT '2020-01-01 00:00Z'::timestamptz::text, current_setting('TimeZone');
SET TIME ZONE INTERVAL '-08:30' HOUR TO MINUTE;
SELECT '2020-01-01 00:00Z'::timestamptz::text, current_setting('TimeZone');
SET TIME ZONE INTERVAL '5' HOUR;
SELECT '2020-01-01 00:00Z'::timestamptz::text, current_setting('TimeZone');
SET TIME ZONE INTERVAL '-30 minutes -5 seconds';
SELECT '2020-01-01 00:00Z'::timestamptz::text, current_setting('TimeZone');
SET TIME ZONE INTERVAL '0';
SELECT '2020-01-01 00:00Z'::timestamptz::text, current_setting('TimeZone');
SET TIME ZONE '+03:00';
SELECT '2020-01-01 00:00Z'::timestamptz::text, current_setting('TimeZone');
