package io.termflow.testkit;

import io.termflow.cli.cluster.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The files of the checkout under test. */
final class Checkout {
  static final Path ROOT = Path.of(System.getProperty("termflow.root"));

  private Checkout() {}

  static List<Path> listModules() throws IOException {
    return Directories.listEntries(ROOT).stream()
        .filter(path -> Files.exists(path.resolve("pom.xml")))
        .toList();
  }

  static List<Path> listJavaFiles(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.toString().endsWith(".java")).sorted().toList();
    }
  }
}
