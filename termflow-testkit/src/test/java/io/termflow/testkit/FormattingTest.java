package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.googlejavaformat.java.Formatter;
import com.google.googlejavaformat.java.FormatterException;
import com.google.googlejavaformat.java.ImportOrderer;
import com.google.googlejavaformat.java.JavaFormatterOptions.Style;
import com.google.googlejavaformat.java.RemoveUnusedImports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Checks the layout of every Java file. With {@code -Dformat.rewrite=true} it rewrites them
 * instead.
 */
final class FormattingTest {
  @Test
  void everyJavaFileIsFormatted() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path module : Checkout.listModules()) {
      files.addAll(Checkout.listJavaFiles(module.resolve("src")));
    }
    assertFalse(files.isEmpty());
    assertEquals(
        List.of(),
        files.parallelStream()
            .filter(file -> !checkFormat(file))
            .map(Checkout.ROOT::relativize)
            .toList(),
        "to format these files, run: mvn test -pl termflow-testkit -am -Dtest=FormattingTest -Dformat.rewrite=true");
  }

  private static boolean checkFormat(Path file) {
    try {
      String source = Files.readString(file);
      String formatted = formatSource(source);
      if (!formatted.equals(source) && Boolean.getBoolean("format.rewrite")) {
        // A first pass can leave blank lines or Javadoc that a second one changes.
        Files.writeString(file, formatSource(formatted));
        return true;
      }
      return formatted.equals(source);
    } catch (IOException | FormatterException failure) {
      throw new AssertionError("cannot format " + file, failure);
    }
  }

  /** Formats as the command-line tool does with --skip-reflowing-long-strings. */
  private static String formatSource(String source) throws FormatterException {
    return ImportOrderer.reorderImports(
        RemoveUnusedImports.removeUnusedImports(new Formatter().formatSource(source)),
        Style.GOOGLE);
  }
}
