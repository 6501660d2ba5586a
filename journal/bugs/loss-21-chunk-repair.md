# LOSS-21: checkpoints stayed on too few copies, and a corrupt record hid later chunks

## Symptom

A review of the project's records listed both. Unit tests reproduced them; no run of real processes had
lost data this way.

## Cause

- `ChainRepair` paused for three times the duration of each copy, also while a chunk had only two
  copies. It also stopped at the first holder that was slow or failed, and its own worker comes first, so
  a full local disk kept the chunks from all other holders.
- `SegmentFile.recoverChunks` stopped at the first invalid header, and truncated the last segment at the
  first corrupt payload. Reads and the periodic scan did not check headers.

## Fix

- The repair pauses only while every chunk has all of its copies on live workers, and skips a slow or
  failing holder. Its start is still delayed by 1.5 s, for the resets of the same failure.
- A start searches for the next valid header, and erases only the header of a record with a corrupt
  payload. Reads verify the header too.
- The search passes over payloads, which contain users' rows. A header's checksum covers the segment
  number, and each start now advances that by a random 32-bit amount, so a row cannot imitate a header.

An epoch still commits with two copies when only two domains answer. With three domains, waiting for
the third would let one holder stop every view.

## Cost

After the loss of a machine, the copies again compete with the views that catch up. The pauses and the
delay together had shortened one such recovery from 2.07 to 1.39 s
([failover-on-a-rack.md](../failover-on-a-rack.md)); that was not measured again. A read of a chunk takes
one more system call, and a start reads the unused ends of reused files. The format is unchanged.

## Tests

`ChainRepairTest`, and in `ChunkStoreTest` `corruptRecordHidesNoLaterChunk` and
`findsACorruptHeaderWithoutARestart`.
