package io.termflow.testkit.format;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.benchmark.client.SqlClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The optional objects.sql of a fixture, which covers the stored features other than operators. It
 * has the sections "create", "check" and "drop", with one statement per line. A comment after each
 * query of "check" lists the expected rows.
 */
final class CatalogObjects {
  private final List<String> lines;

  CatalogObjects(Path releaseDirectory) throws IOException {
    Path file = releaseDirectory.resolve("objects.sql");
    lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
  }

  void createObjects(SqlClient client) {
    listStatements("create").forEach(client::execute);
    checkObjects(client);
  }

  void checkObjects(SqlClient client) {
    for (String line : listStatements("check")) {
      String[] parts = line.split("; -- ", 2);
      assertEquals(parts[1], String.join("; ", Fixture.queryLines(client, parts[0])), parts[0]);
    }
  }

  void dropObjects(SqlClient client) {
    listStatements("drop").forEach(client::execute);
  }

  private List<String> listStatements(String section) {
    return lines.stream()
        .dropWhile(line -> !line.equals("-- " + section))
        .skip(1)
        .takeWhile(line -> !line.startsWith("-- "))
        .toList();
  }
}
