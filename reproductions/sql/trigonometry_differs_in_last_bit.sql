-- The last bit of a logarithm or a trigonometric function differed from PostgreSQL's.
CREATE TABLE angles (x float8);
INSERT INTO angles SELECT n / 4.0 FROM generate_series(-20, 20) n;
SELECT x, sin(x), cos(x), tan(x), cot(x), atan(x), atan2(x, -0.3), asin(x / 5), acos(x / 5), log(x + 5.1) FROM angles;
SELECT sin(pi()), cos(pi() / 2), tan(pi() / 2), sin('-0'::float8), sin(1e9::float8), atan('Infinity'::float8), atan(1e-300::float8), cos('NaN'::float8);
SELECT n, log(('1e' || n)::float8) FROM generate_series(-30, 30) n;
