package io.termflow.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Role;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeResourcesTest {
  @ParameterizedTest
  @CsvSource({"2, 1, 1", "4, 1, 1", "8, 4, 1", "32, 6, 1", "32, 16, 3", "125, 24, 3"})
  void defaultsUseMostOfTheMachineAndNoMore(long machineGib, int workerCount, int otherCount) {
    ToIntFunction<Role> counts = role -> role == Role.WORKER ? workerCount : otherCount;
    long machineBytes = machineGib << 30;
    long totalBytes =
        Stream.of(Role.values())
            .mapToLong(
                role ->
                    counts.applyAsInt(role)
                        * NodeResources.computeDefaultMemory(role, counts, machineBytes))
            .sum();
    assertTrue(
        totalBytes > machineBytes * 0.65 && totalBytes < machineBytes * 0.9, totalBytes + " bytes");
  }

  @Test
  void eachOfHundredsOfWorkersCanHoldALargeTask() {
    assertEquals(
        2L << 30,
        NodeResources.computeDefaultMemory(
            Role.WORKER, role -> role == Role.WORKER ? 400 : 1, 128L << 30));
  }

  @Test
  void optionsKeepReplaceOrResetASetting() {
    NodeResources resources = NodeResources.DEFAULT.withOptions("2g", "10GB");
    assertEquals(new NodeResources(2L << 30, 0), resources.withOptions(null, "default"));
    assertThrows(TermflowException.class, () -> resources.withOptions("1m", null));
  }
}
