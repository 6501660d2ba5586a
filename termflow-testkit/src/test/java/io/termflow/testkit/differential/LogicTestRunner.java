package io.termflow.testkit.differential;

import io.termflow.core.TermflowException;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of bin/termflow-sqllogictest. PostgreSQL executes the statements of a file, and
 * Termflow's tables mirror its rows. Each sampled query runs once as a query and once as a view.
 */
public final class LogicTestRunner {
  private final String fileName;
  private final Report report;
  private final ReferenceDatabase reference;
  private final Random random;
  private final Map<String, String> tableDefinitions = new LinkedHashMap<>();
  private final Map<String, String> viewDefinitions = new LinkedHashMap<>();
  private @Nullable InProcessDatabase database;

  private LogicTestRunner(String fileName, ReferenceDatabase reference, Report report) {
    this.fileName = fileName;
    this.reference = reference;
    this.report = report;
    random = new Random(fileName.hashCode());
  }

  /** The arguments are the corpus's jar, the number of queries per file, and a name pattern. */
  public static void main(String[] arguments) throws IOException {
    try (FileSystem corpus = FileSystems.newFileSystem(Path.of(arguments[0]));
        Stream<Path> paths = Files.walk(corpus.getPath("/test"))) {
      List<Path> files =
          paths
              .filter(
                  path ->
                      path.toString().endsWith(".test")
                          && path.toString().matches(".*(" + arguments[2] + ").*"))
              .sorted()
              .toList();
      DifferentialRunner.runCommand(
          (server, report) ->
              files.parallelStream()
                  .forEach(file -> runFile(file, Integer.parseInt(arguments[1]), server, report)));
    }
  }

  static void runFile(Path file, int sampleSize, PostgresServer server, Report report) {
    try (ReferenceDatabase reference = new ReferenceDatabase(server, ZoneId.of("UTC"))) {
      new LogicTestRunner(file.toString(), reference, report)
          .runEntries(LogicTestFile.parseEntries(Files.readAllLines(file)), sampleSize);
      report.addToCounter("files", 1);
    } catch (IOException | SQLException | RuntimeException failure) {
      throw new IllegalStateException(file + " failed: " + failure, failure);
    }
  }

  private void runEntries(List<LogicTestFile.Entry> entries, int sampleSize) {
    List<LogicTestFile.Entry> queries =
        new Choices(random)
            .shuffleItems(entries.stream().filter(entry -> entry.columnTypes() != null).toList());
    TreeSet<Integer> sampledLines =
        queries.stream()
            .limit(sampleSize)
            .map(LogicTestFile.Entry::lineNumber)
            .collect(Collectors.toCollection(TreeSet::new));
    for (LogicTestFile.Entry entry : entries) {
      if (sampledLines.contains(entry.lineNumber())) {
        checkQuery(entry);
      } else if (entry.columnTypes() == null && sampledLines.higher(entry.lineNumber()) != null) {
        executeStatement(entry.sql());
      }
    }
  }

  private void executeStatement(String sql) {
    List<String> words = List.of(sql.trim().toLowerCase(Locale.ROOT).split("[ (;]+", -1));
    String command = words.get(0) + " " + words.get(1);
    if (words.contains("index") && !command.equals("create table")) {
      return;
    }
    try {
      reference.executeStatement(sql);
    } catch (SQLException failure) {
      report.addToCounter(
          "statements that PostgreSQL rejects with SQLSTATE " + failure.getSQLState(), 1);
      return;
    }
    switch (command) {
      case "create table" -> tableDefinitions.put(words.get(2), sql);
      case "drop table" -> tableDefinitions.keySet().removeAll(words);
      case "create view", "create temp", "create temporary" ->
          viewDefinitions.put(words.get(words.indexOf("view") + 1), sql);
      case "drop view" -> viewDefinitions.keySet().removeAll(words);
      default -> {}
    }
    database = null;
  }

  private void checkQuery(LogicTestFile.Entry entry) {
    Answer expected = reference.runQuery(entry.sql(), Instant.EPOCH);
    List<Answer> answers = List.of(runQuery(entry.sql(), false), runQuery(entry.sql(), true));
    Outcome worstOutcome = Outcome.EQUAL;
    Answer worstAnswer = answers.getFirst();
    for (Answer answer : answers) {
      boolean isOrdered =
          answer == answers.getFirst()
              && entry.sortMode().equals("nosort")
              && entry.sql().contains("ORDER BY");
      Outcome outcome = Outcome.compareAnswers(expected, answer, false);
      if (answer instanceof Answer.Table table && answer == answers.getFirst()) {
        boolean agreesWithCorpus = entry.isExpected(table);
        report.addToCounter(
            (agreesWithCorpus ? "answers equal to" : "answers different from")
                + " the corpus's expectation: "
                + outcome.description
                + " for PostgreSQL",
            1);
        outcome =
            isOrdered && !agreesWithCorpus
                ? Outcome.compareAnswers(expected, answer, true)
                : outcome;
        outcome = outcome == Outcome.POSTGRES_FAILED && !agreesWithCorpus ? Outcome.WRONG : outcome;
      }
      if (outcome.compareTo(worstOutcome) > 0) {
        worstOutcome = outcome;
        worstAnswer = answer;
      }
    }
    report.addOutcome(
        worstOutcome,
        expected,
        worstAnswer,
        fileName + ":" + entry.lineNumber() + ": " + entry.sql());
  }

  private Answer runQuery(String sql, boolean isView) {
    try {
      if (database == null) {
        InProcessDatabase loaded = new InProcessDatabase(ZoneId.of("UTC"));
        tableDefinitions.forEach(
            (name, definition) -> createRelation(name, sql, () -> loaded.createTable(definition)));
        viewDefinitions.forEach(
            (name, definition) ->
                createRelation(name, sql, () -> loaded.createPlainView(definition)));
        loaded.applyChanges(List.of(), reference);
        database =
            Stream.concat(tableDefinitions.keySet().stream(), viewDefinitions.keySet().stream())
                    .allMatch(name -> loaded.findRelation(null, name) != null)
                ? loaded
                : null;
        return readAnswer(loaded, sql, isView);
      }
      return readAnswer(database, sql, isView);
    } catch (TermflowException | SQLException failure) {
      return Answer.Failure.fromException(failure);
    }
  }

  /** The refusal of a relation counts only for the queries that name it. */
  private static void createRelation(String name, String query, Runnable creation) {
    try {
      creation.run();
    } catch (TermflowException refusal) {
      if (query.matches(".*\\b" + name + "\\b.*")) {
        throw refusal;
      }
    }
  }

  private Answer readAnswer(InProcessDatabase target, String sql, boolean isView)
      throws SQLException {
    return (isView ? target.createView(sql, random.nextInt(1, 4), random) : target.createQuery(sql))
        .readAnswer();
  }
}
