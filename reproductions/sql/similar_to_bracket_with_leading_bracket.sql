-- Expected failure: WRONG-19
-- Wrong answer: SIMILAR TO ends a bracket expression at a leading ], and then translates % and _ inside it as wildcards.
CREATE TABLE labels (label text);
CREATE MATERIALIZED VIEW clean_labels AS SELECT label FROM labels WHERE label SIMILAR TO '[^]_%]+';
INSERT INTO labels VALUES ('a_b'), ('a.b'), ('5%'), ('ab');
FLUSH;
SELECT * FROM clean_labels;
