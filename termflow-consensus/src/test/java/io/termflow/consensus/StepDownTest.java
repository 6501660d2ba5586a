package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.consensus.TestGroup.Replica;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StepDownTest {
  /** Several heartbeats, each of which a follower answers with its higher term. */
  private static final long OBSERVATION_MILLIS = 2000;

  @TempDir Path directory;

  /** The test holds the server's lock, as Ratis does while it waits for its appenders to end. */
  @Test
  void appendersOfADeposedLeaderDoNotWaitForTheServerLock() throws Exception {
    try (TestGroup group = new TestGroup(directory, 3)) {
      group.startAll();
      group.appendValues(1, 4);
      group.waitUntilConverged();
      Replica deposed = group.appendValues(1, 4);
      Object server = readField(readField(deposed.group, "member"), "division");
      synchronized (server) {
        group.setIsolated(deposed.index, true);
        TestGroup.waitUntil(() -> group.findLeader() != deposed);
        group.setIsolated(deposed.index, false);
        Thread.sleep(OBSERVATION_MILLIS);
        assertEquals(List.of(), listBlockedAppenders(server));
      }
      group.appendValues(1, 4);
      group.waitUntilConverged();
    }
  }

  private static List<String> listBlockedAppenders(Object lock) {
    return Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
        .filter(
            thread ->
                thread.getLockInfo() != null
                    && thread.getLockInfo().getIdentityHashCode() == System.identityHashCode(lock))
        .map(ThreadInfo::getThreadName)
        .filter(name -> name.contains("LogAppender"))
        .toList();
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}
