package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Enforces the layers of the modules, and keeps heavy libraries out of the modules that workers
 * load.
 */
final class ModuleDependencyTest {
  /** A module may depend only on modules of earlier layers. */
  private static final List<Set<String>> LAYERS =
      List.of(
          Set.of("core"),
          Set.of("dataflow"),
          Set.of("protocol"),
          Set.of("simulation", "consensus", "sql", "log-client"),
          Set.of("log"),
          Set.of("frontend", "coordinator", "worker"),
          Set.of("cli"),
          Set.of("benchmark"),
          Set.of("kafka-tests", "peer", "testkit"));

  private static final Pattern DEPENDENCY =
      Pattern.compile(
          "<dependency>.*?<artifactId>termflow-([\\w-]+)</artifactId>(.*?)</dependency>",
          Pattern.DOTALL);

  @Test
  void dependenciesPointToEarlierLayers() throws IOException {
    for (Path directory : Checkout.listModules()) {
      String module = directory.getFileName().toString().replace("termflow-", "");
      for (String dependency : readDependencies(module)) {
        assertTrue(
            findLayer(dependency) < findLayer(module),
            module + " must not depend on " + dependency);
      }
    }
  }

  @Test
  void workersLoadNeitherSqlNorRaft() throws IOException {
    Set<String> reachable = new TreeSet<>();
    for (var pending = new ArrayDeque<>(List.of("worker")); !pending.isEmpty(); ) {
      readDependencies(pending.pop()).stream().filter(reachable::add).forEach(pending::add);
    }
    assertEquals(Set.of("core", "dataflow", "protocol", "log-client"), reachable);
  }

  @Test
  void dataflowUsesNoThreadsOrInputOutput() throws IOException {
    Pattern forbidden =
        Pattern.compile(
            "import java\\.(nio\\.file|nio\\.channels|net\\.(Server)?Socket|util\\.concurrent\\.Executor)|new Thread\\(|Thread\\.of");
    for (Path file : Checkout.listJavaFiles(Checkout.ROOT.resolve("termflow-dataflow/src/main"))) {
      assertFalse(forbidden.matcher(Files.readString(file)).find(), file + " uses threads or I/O");
    }
  }

  /** Returns the project modules that the main code of {@code module} depends on. */
  private static List<String> readDependencies(String module) throws IOException {
    return DEPENDENCY
        .matcher(Files.readString(Checkout.ROOT.resolve("termflow-" + module + "/pom.xml")))
        .results()
        .filter(match -> !match.group(2).contains("<scope>test</scope>"))
        .map(match -> match.group(1))
        .toList();
  }

  private static int findLayer(String module) {
    return IntStream.range(0, LAYERS.size())
        .filter(index -> LAYERS.get(index).contains(module))
        .findFirst()
        .orElseThrow(() -> new AssertionError("module " + module + " is in no layer"));
  }
}
