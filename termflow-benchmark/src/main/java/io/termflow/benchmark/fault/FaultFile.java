package io.termflow.benchmark.fault;

import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The list of the faults that an operator caused; docs/benchmark.md has its format. */
final class FaultFile {
  private static final Pattern LINE =
      Pattern.compile(
          "(\\d{1,12}(?:\\.\\d+)?) +(?:end|((?:log-|coordinator-)?(?:kill|freeze)|loss|degraded|planned) +(\\S+).*)");

  /**
   * The start of a period that lasts until the next entry; without a fault if {@code scenario} is
   * null.
   */
  record Entry(Instant time, @Nullable Scenario scenario, String target, String description) {}

  private FaultFile() {}

  static List<Entry> readEntries(Path file) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      if (line.isBlank()) {
        continue;
      }
      Matcher fields = LINE.matcher(line.strip());
      CommandException.check(
          fields.matches(),
          "line \""
              + line
              + "\" of "
              + file
              + " is neither \"UNIX_SECONDS [log-|coordinator-]kill|freeze|loss|degraded|planned TARGET\" nor \"UNIX_SECONDS end\"");
      Instant time = Instant.ofEpochMilli((long) (1000 * Double.parseDouble(fields.group(1))));
      CommandException.check(
          entries.isEmpty() || !time.isBefore(entries.getLast().time()),
          "line \"" + line + "\" of " + file + " has an earlier time than the previous line");
      entries.add(
          fields.group(2) == null
              ? new Entry(time, null, "", "")
              : new Entry(
                  time,
                  Scenario.valueOf(fields.group(2).toUpperCase(Locale.ROOT).replace('-', '_')),
                  fields.group(3),
                  fields.group().substring(fields.start(2))));
    }
    return entries;
  }
}
