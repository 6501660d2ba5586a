# HANG-51: a silent schema registry delayed unrelated Kafka tables

An independent tester found it in the fix of CRASH-16. No release has it.

**Symptom.** While 80 Avro readers waited for a registry, the large records of a JSON table took 47 s.

**Cause.** A reader with a backlog kept its `FetchPermit` while it decoded its first response, however small that was.

**Fix.** The response is measured, and an unneeded permit released, directly after the poll.

**Cost.** A reader with oversized responses holds their memory, and so its permit, while it waits. Many of them still delay the readers that need one.

**Test.** `reproductions/clients/kafka_silent_registry_holds_permits.py`.
