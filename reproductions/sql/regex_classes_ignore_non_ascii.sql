-- Expected failure: WRONG-19
-- Wrong answer: [[:print:]], [[:graph:]], [\W], \y, \s and [[:punct:]] consider only ASCII. The first three are not documented.
CREATE TABLE addresses (address text);
CREATE MATERIALIZED VIEW cleaned AS SELECT regexp_replace(address, '[^[:print:]]', '', 'g') AS printable, regexp_replace(address, '[\W_]', '', 'g') AS alphanumeric, address ~ '^[[:graph:]]+ ' AS has_first_word FROM addresses;
INSERT INTO addresses VALUES ('Köln €5');
FLUSH;
SELECT * FROM cleaned;
SELECT address ~ '\yln\y', address ~ '[[:punct:]]' FROM addresses;
