# WRONG-29: a JSON member left its column NULL

Found by an independent tester of the connectors.

The member `Überführung` did not fill the column `überführung`, and a member of over 63 bytes missed the column whose name
`CREATE TABLE` had truncated. Nothing was reported.

The scanner folded only ASCII and compared whole names, and the Debezium decoder had a rule of its own.
`JsonRecordSplitter.findColumn` is now the one rule. The scanner calls it only for an unmatched name that is long or not
ASCII.

Test: `reproductions/clients/kafka_member_misses_lower_case_column.py`.
