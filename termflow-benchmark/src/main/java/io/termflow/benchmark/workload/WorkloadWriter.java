package io.termflow.benchmark.workload;

import io.termflow.cli.cluster.Directories;
import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Writes a workload directory in the format that {@link InputFiles} replays. */
public final class WorkloadWriter {
  private static final Instant LOAD_START = Instant.parse("2030-01-01T00:00:00Z");

  private WorkloadWriter() {}

  /** Returns the directory with the SQL files of a workload of the checkout or archive. */
  public static Path getSqlDirectory(String workload) {
    return Path.of(System.getProperty("termflow.root", "."), "workloads", workload);
  }

  /**
   * Writes the SQL files of {@code workload}, and the payloads of {@code source}, to a new
   * directory.
   */
  public static void writeWorkload(String workload, StepSource source, Path directory)
      throws IOException {
    CommandException.check(
        !Files.exists(directory) || Directories.listEntries(directory).isEmpty(),
        directory + " is not empty; choose a new directory");
    Files.createDirectories(directory.resolve("input"));
    for (String file : List.of("schema.sql", "views.sql")) {
      Files.copy(getSqlDirectory(workload).resolve(file), directory.resolve(file));
    }
    var payload = new CsvBuffer();
    for (Step step : source.getSteps()) {
      source.writePayload(step, LOAD_START, payload);
      try (OutputStream output = Files.newOutputStream(getInputFile(directory, step))) {
        output.write(payload.getBytes(), 0, payload.getLength());
      }
    }
  }

  public static Path getInputFile(Path directory, Step step) {
    return directory
        .resolve("input")
        .resolve(
            String.format(
                Locale.ROOT,
                "%08d.%s",
                step.index(),
                step.isCopy() ? step.table() + ".csv" : "sql"));
  }
}
