-- PostgreSQL scales the functions in degrees so that they are exact at 30, 45 and 60 degrees, which decides their last bits.
SELECT n, sind(n), cosd(n), tand(n), cotd(n) FROM generate_series(-400, 400, 5) n;
SELECT n, asind(n / 20.0), acosd(n / 20.0), atand(n / 5.0), atan2d(n, 7), atan2d(3, n) FROM generate_series(-20, 20) n;
SELECT sind(x), cosd(x), tand(x), cotd(x), asind(x), acosd(x), atand(x), atan2d(x, -1) FROM (VALUES ('-0'::float8), ('NaN')) v (x);
