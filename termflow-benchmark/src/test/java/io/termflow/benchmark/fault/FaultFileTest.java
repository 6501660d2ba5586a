package io.termflow.benchmark.fault;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultFileTest {
  @TempDir Path directory;

  private List<FaultFile.Entry> readEntries(String text) throws IOException {
    return FaultFile.readEntries(Files.writeString(directory.resolve("faults.txt"), text));
  }

  @Test
  void readsFaultsAndTheEndsOfPeriods() throws IOException {
    assertEquals(
        List.of(
            new FaultFile.Entry(
                Instant.ofEpochMilli(100_500), Scenario.DEGRADED, "db9", "degraded db9 slow disk"),
            new FaultFile.Entry(Instant.ofEpochSecond(160), null, "", "")),
        readEntries("100.5 degraded db9 slow disk\n\n160 end\n"));
  }

  @Test
  void errorNamesTheInvalidLine() {
    for (String line : List.of("200 storm db9", "200 loss", "99 end")) {
      String message =
          assertThrows(CommandException.class, () -> readEntries("100 loss db1\n" + line))
              .getMessage();
      assertTrue(message.contains(line), message);
    }
  }
}
