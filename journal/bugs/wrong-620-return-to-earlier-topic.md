# WRONG-620: a table that returned from a mirror repeated records

Found by an independent tester of `ALTER TABLE ... SET (bootstrap_servers = ...)`.

## How it showed

A table read records 1 and 2 from its topic, was resumed on a mirror, and read 3 and 4 there. After the return to the first
brokers it had 3 and 4 twice, without a stop or an error. A change of the connection file needs no `ALTER`, so the check of that statement was not the root.

## Cause

Positions are stored by topic id, and any stored one counted as valid. Nothing recorded which topic the table had read last.

## Fix

A position has a `topicGeneration` above those of the same partition in other topics. A lower one stops its partition with
`TOPIC_REPLACED`, and `ALTER TABLE` refuses a topic whose positions are all lower. A stopped partition stores no position, so a
connection file that names the wrong brokers for a while leaves the old positions valid.

Two other orders were rejected. A restore does not keep the log offsets of a producer's write. A separate producer for the current
topic would not commit atomically with the position.

The positions of earlier releases all have generation 0. The first reader after the upgrade raises that of its topic.

## Test

`test_return_from_a_mirror_repeats_no_record` in `tests/kafka/test_alter_readers.py`.
