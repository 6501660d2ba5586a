# HANG-38: frequent elections of a log leader stopped retention

**Symptom.** A review of the fix of LOSS-33 found it. While each term of a log group was shorter than a minute, rows aged by only
about 2 s per term, so expired rows stayed and the disk could fill.

**Cause.** A new leader does not count the time since the last recorded confirmation of the clocks, because they may have been
corrected meanwhile. A leader recorded one in its first round, and the next a minute later.

**Fix.** The interval is a sixteenth of the term's age, at least one round and at most a minute. A round that records only a
confirmation also removes rows. No unmeasured time counts towards a row's age, as before.

**Cost.** About 50 more entries in the first 16 minutes of a term. A term still removes rows only from its second round on, after 4 s.

**Test.** `RetentionElectionTest`.
