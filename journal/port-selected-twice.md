# A port was selected twice

**Symptom.** All ten tests of `MissingRecordsTest` failed once in CI within milliseconds: "The AdminClient thread has exited".

**Cause.** `Ports.findFreeRange` drew a random range and checked it by binding. The test's broker was still starting, so its ports looked free
to the cluster that started next, about once in 700 runs by the sizes of the ranges. The failed run's logs were not kept, but the same message
appears when an `AdminClient` is pointed at the port of a coordinator or log server: the response does not parse, which ends its thread.

**Wrong guess.** A defect in the client's rebootstrap while the broker starts. Its source has no path that ends the thread there.

**Fix.** One process hands out ports in sequence from a random start. `PortsTest` fails without it.
