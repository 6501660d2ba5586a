-- Expected failure: WRONG-19
-- Wrong answer, documented: a pattern with a non-greedy quantifier, or with several splits into groups, matches as in Perl.
CREATE TABLE messages (body text);
CREATE MATERIALIZED VIEW parsed AS SELECT regexp_match(body, '.*?([0-9]+)') AS number, regexp_match(body, '(D|DE)(E?-)') AS prefix FROM messages;
INSERT INTO messages VALUES ('DE-4711');
FLUSH;
SELECT * FROM parsed;
