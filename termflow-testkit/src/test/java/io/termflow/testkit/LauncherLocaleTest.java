package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A node recognizes a full disk by the C library's message, so the launcher must disable its
 * translation.
 */
class LauncherLocaleTest {
  @TempDir Path directory;

  /** The JVM is a script that prints LC_ALL, LC_MESSAGES and LC_CTYPE. */
  @ParameterizedTest
  @CsvSource({"LANG, :C:", "LC_MESSAGES, :C:", "LC_ALL, :C:de_DE.UTF-8"})
  void javaStartsWithUntranslatedMessagesAndTheSameEncoding(String variable, String expectedOutput)
      throws Exception {
    Path binDirectory = Files.createDirectory(directory.resolve("bin"));
    for (String name : List.of("termflow", "common.sh")) {
      Files.copy(Checkout.ROOT.resolve("bin").resolve(name), binDirectory.resolve(name));
    }
    Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"\n");
    Path java =
        Files.writeString(
            binDirectory.resolve("java"), "#!/bin/sh\necho \"$LC_ALL:$LC_MESSAGES:$LC_CTYPE\"\n");
    assertTrue(java.toFile().setExecutable(true));

    ProcessBuilder builder =
        new ProcessBuilder("bash", binDirectory.resolve("termflow").toString(), "--help")
            .redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().keySet().removeIf(name -> name.startsWith("LC_"));
    builder.environment().put(variable, "de_DE.UTF-8");
    builder.environment().put("TERMFLOW_JAVA_HOME", directory.toString());
    Process process = builder.start();
    assertEquals(
        expectedOutput,
        new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip());
    assertEquals(0, process.waitFor());
  }
}
