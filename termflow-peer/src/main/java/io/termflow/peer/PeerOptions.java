package io.termflow.peer;

import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.termflow.benchmark.report.ReportWriter;
import io.termflow.cli.cluster.Directories;
import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that all comparisons have, and their temporary directory and output. */
final class PeerOptions {
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  @Option(
      names = "--views",
      paramLabel = "REGEX",
      description = "Run only the views whose whole name matches.")
  Pattern viewPattern = Pattern.compile(".*");

  @Option(names = "--seed", paramLabel = "N", description = "Selects the events.")
  long seed = 1;

  @Option(
      names = "--heap",
      paramLabel = "MIB",
      description = "The heap of all TaskManagers together; by default a quarter of the memory.")
  int heapMib =
      (int)
          (ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
              >> 22);

  @Option(names = "-D", paramLabel = "KEY=VALUE", description = "Overrides a Flink setting.")
  Map<String, String> overrides = new TreeMap<>();

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  @Nullable Path reportFile;

  @Option(
      names = "--temporary-dir",
      paramLabel = "DIRECTORY",
      description =
          "The parent of the directory with Flink's input (56 bytes per event) and checkpoints.")
  Path temporaryParent =
      Files.isDirectory(MEMORY_DIRECTORY)
          ? MEMORY_DIRECTORY
          : Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep-logs", description = "Keep the logs of Flink's processes.")
  boolean keepsLogs;

  private final long startNanos = System.nanoTime();

  /** Creates a directory that is deleted when this process exits. */
  Path createTemporaryDirectory() throws IOException {
    CommandException.check(
        reportFile == null
            || Files.isDirectory(requireNonNull(reportFile.toAbsolutePath().getParent())),
        "the directory of " + reportFile + " does not exist; create it first");
    Path directory = Files.createTempDirectory(temporaryParent.toAbsolutePath(), "termflow-peer-");
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(directory)));
    return directory;
  }

  void printProgress(String line) {
    System.err.printf(Locale.ROOT, "[%6.1f s] %s%n", (System.nanoTime() - startNanos) / 1e9, line);
  }

  void writeReport(Object report) throws IOException {
    if (reportFile != null) {
      Files.writeString(reportFile, ReportWriter.formatJson(report));
    }
  }

  /**
   * Kills the processes that this one started, which may still write to {@code directory}, and
   * deletes it.
   */
  private void cleanUp(Path directory) {
    List<ProcessHandle> children = ProcessHandle.current().descendants().toList();
    children.forEach(ProcessHandle::destroyForcibly);
    children.forEach(child -> child.onExit().join());
    try {
      for (Path entry : keepsLogs ? Directories.listEntries(directory) : List.of(directory)) {
        if (!entry.toString().endsWith(".log")) {
          Directories.deleteTree(entry);
        }
      }
      if (keepsLogs) {
        System.err.println("Flink's logs are in " + directory);
      }
    } catch (IOException failure) {
      System.err.println(
          "termflow: cannot delete " + directory + " (" + failure + "); delete it by hand");
    }
  }
}
