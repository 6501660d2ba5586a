package io.termflow.benchmark.workload;

import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The tables of a schema.sql file, and the selected views of a views.sql file. */
public record Schema(List<Table> tables, List<View> views) {
  /**
   * A table. {@code definition} is its CREATE statement without {@code options}, the WITH clause.
   */
  public record Table(String name, String definition, String options, boolean hasPrimaryKey) {}

  /** A view. {@code columnList} is empty, or the column names in parentheses. */
  public record View(String name, String statement, String columnList, String query) {}

  /** Reads the schema.sql and views.sql of {@code directory}. */
  public static Schema read(Path directory, Pattern viewPattern, int viewStride)
      throws IOException {
    return read(
        directory.resolve("schema.sql"), directory.resolve("views.sql"), viewPattern, viewStride);
  }

  /**
   * Reads the views whose name matches {@code viewPattern}, and keeps every {@code viewStride}-th
   * of them, with the views that those read.
   */
  public static Schema read(Path schemaFile, Path viewsFile, Pattern viewPattern, int viewStride)
      throws IOException {
    List<Table> tables = new ArrayList<>();
    for (String statement : readStatements(schemaFile)) {
      Matcher parts =
          SqlText.matchStatement(
              "(CREATE\\s+TABLE\\s+(?:IF\\s+NOT\\s+EXISTS\\s+)?"
                  + SqlText.NAME
                  + ".*?\\))\\s*(WITH\\s*\\([^()]*\\))?",
              statement,
              schemaFile,
              "CREATE TABLE statements");
      tables.add(
          new Table(
              SqlText.parseIdentifier(parts.group(2)),
              parts.group(1),
              Objects.toString(parts.group(3), ""),
              statement.matches("(?is).*\\bPRIMARY\\s+KEY\\b.*")));
    }
    List<View> views = new ArrayList<>();
    for (String statement : readStatements(viewsFile)) {
      Matcher parts =
          SqlText.matchStatement(
              "CREATE\\s+MATERIALIZED\\s+VIEW\\s+(?:IF\\s+NOT\\s+EXISTS\\s+)?"
                  + SqlText.NAME
                  + "\\s*(\\([^()]*\\))?\\s*(?:WITH\\s*\\([^()]*\\)\\s*)?AS\\b(.*)",
              statement,
              viewsFile,
              "CREATE MATERIALIZED VIEW statements");
      views.add(
          new View(
              SqlText.parseIdentifier(parts.group(1)),
              statement,
              Objects.toString(parts.group(2), ""),
              parts.group(3)));
    }
    List<View> matches =
        views.stream().filter(view -> viewPattern.matcher(view.name()).matches()).toList();
    CommandException.check(
        !matches.isEmpty(), "no view in " + viewsFile + " matches --views " + viewPattern);
    Set<String> selectedNames = new HashSet<>();
    for (int index = 0; index < matches.size(); index += viewStride) {
      selectedNames.add(matches.get(index).name());
    }
    for (View view : views.reversed()) {
      if (selectedNames.contains(view.name())) {
        selectedNames.addAll(findInputViews(List.of(view), views));
      }
    }
    return new Schema(
        tables, views.stream().filter(view -> selectedNames.contains(view.name())).toList());
  }

  /**
   * Returns the names of the {@code candidates} that the query of another of {@code readers}
   * contains.
   */
  public static List<String> findInputViews(List<View> readers, List<View> candidates) {
    return candidates.stream()
        .map(View::name)
        .filter(
            name -> {
              Pattern word = Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(name) + "(?!\\w)");
              return readers.stream()
                  .anyMatch(
                      reader -> !reader.name().equals(name) && word.matcher(reader.query()).find());
            })
        .toList();
  }

  /** Returns this schema with its views repeated {@code copyCount} times, under new names. */
  public Schema copyViews(int copyCount) {
    List<View> copies = new ArrayList<>(views);
    for (int copy = 2; copy <= copyCount; copy++) {
      for (View view : views) {
        String name = view.name() + "_copy_" + copy;
        copies.add(
            new View(
                name,
                "CREATE MATERIALIZED VIEW "
                    + SqlText.quoteIdentifier(name)
                    + view.columnList()
                    + " AS "
                    + view.query(),
                view.columnList(),
                view.query()));
      }
    }
    return new Schema(tables, copies);
  }

  public Optional<Table> findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  public boolean hasPrimaryKey(String tableName) {
    return findTable(tableName).filter(Table::hasPrimaryKey).isPresent();
  }

  private static List<String> readStatements(Path file) throws IOException {
    CommandException.check(
        Files.isRegularFile(file),
        file + " does not exist; a workload directory needs schema.sql, views.sql and input/");
    return SqlText.splitStatements(Files.readString(file));
  }
}
