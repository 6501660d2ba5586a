-- SUBSTRING with a pattern of SIMILAR TO.
SELECT substring('foobar' SIMILAR '%#"o_b#"%' ESCAPE '#');
SELECT substring('foobar' FROM '%#"o_b#"%' FOR '#');
