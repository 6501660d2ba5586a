package io.termflow.benchmark.workload;

import io.termflow.cli.cluster.Directories;
import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Replays a directory in name order: NNNNNNNN.TABLE.csv is one COPY, and NNNNNNNN.sql is one
 * statement. Leading COPYs into tables with a primary key are reference data, and precede the load.
 */
public final class InputFiles implements StepSource {
  private static final Pattern FILE_NAME = Pattern.compile("\\d+\\.(?:(.+)\\.csv|sql)");

  private final List<Path> files;
  private final List<Step> steps = new ArrayList<>();

  /**
   * Schedules the files at {@code rowsPerSecond}, and leaves out those due after {@code seconds}.
   */
  public InputFiles(Path directory, Schema schema, int rowsPerSecond, int seconds)
      throws IOException {
    CommandException.check(
        Files.isDirectory(directory),
        directory + " does not exist; a workload directory needs schema.sql, views.sql and input/");
    files = Directories.listEntries(directory);
    boolean isReferenceData = schema.tables().stream().anyMatch(table -> !table.hasPrimaryKey());
    long scheduledRowCount = 0;
    for (Path file : files) {
      if (scheduledRowCount >= (long) rowsPerSecond * seconds) {
        break;
      }
      Matcher name = FILE_NAME.matcher(file.getFileName().toString());
      CommandException.check(
          name.matches(), file + " must be named NNNNNNNN.TABLE.csv or NNNNNNNN.sql");
      boolean isCopy = name.group(1) != null;
      String table = isCopy ? resolveTable(name.group(1), schema) : parseTargetTable(file);
      CommandException.check(
          schema.findTable(table).isPresent(),
          file + " writes to table \"" + table + "\", which is not in schema.sql");
      int rowCount = isCopy ? CsvRecords.countRecords(Files.readAllBytes(file)) : 1;
      isReferenceData &= isCopy && schema.hasPrimaryKey(table);
      steps.add(
          new Step(
              steps.size(),
              table,
              isCopy,
              rowCount,
              isReferenceData
                  ? Step.BEFORE_LOAD
                  : Math.round(1e9 * scheduledRowCount / rowsPerSecond)));
      scheduledRowCount += isReferenceData ? 0 : rowCount;
    }
    CommandException.check(scheduledRowCount > 0, directory + " contains no events to replay");
  }

  @Override
  public List<Step> getSteps() {
    return steps;
  }

  @Override
  public void writePayload(Step step, Instant loadStart, CsvBuffer output) throws IOException {
    output.clear();
    output.appendRaw(Files.readAllBytes(files.get(step.index())));
  }

  private static String resolveTable(String text, Schema schema) {
    return schema.findTable(text).isPresent() ? text : SqlText.parseIdentifier(text);
  }

  private static String parseTargetTable(Path file) throws IOException {
    String statement = String.join(";", SqlText.splitStatements(Files.readString(file)));
    return SqlText.parseIdentifier(
        SqlText.matchStatement(
                "(?:INSERT\\s+INTO|UPDATE|DELETE\\s+FROM)\\s+" + SqlText.NAME + ".*",
                statement,
                file,
                "one INSERT, UPDATE or DELETE")
            .group(1));
  }
}
