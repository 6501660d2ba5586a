package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
          Set.of("transport", "client"),
          Set.of("simulation", "consensus", "sql", "log-client"),
          Set.of("log", "connector", "formats"),
          Set.of("connector-http", "connector-kafka", "connector-postgres"),
          Set.of("frontend", "coordinator", "worker"),
          Set.of("cli"),
          Set.of("benchmark"),
          Set.of("kafka-tests", "peer", "testkit"));

  private static final Pattern IMPORTED_PACKAGE =
      Pattern.compile("import (?:static )?(io\\.termflow[a-z.]*)\\.[A-Z]");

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
    Map<String, Set<String>> dependencies = new TreeMap<>();
    for (Set<String> layer : LAYERS) {
      for (String module : layer) {
        dependencies.put(module, Set.copyOf(readDependencies(module)));
      }
    }
    Set<String> reachable = findReachable(dependencies, "worker");
    assertEquals(Set.of("core", "dataflow", "protocol", "client", "log-client"), reachable);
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

  /** Expressions and functions are recursive: a call can be rewritten to an expression. */
  @Test
  void onlyExpressionsAndFunctionsFormPackageCycle() throws IOException {
    Map<String, Set<String>> imports = new TreeMap<>();
    for (Path module : Checkout.listModules()) {
      Path root = module.resolve("src/main/java");
      for (Path file : Checkout.listJavaFiles(module.resolve("src"))) {
        if (file.startsWith(root)) {
          String name = root.relativize(file.getParent()).toString().replace('/', '.');
          IMPORTED_PACKAGE
              .matcher(Files.readString(file))
              .results()
              .map(match -> match.group(1))
              .filter(imported -> !imported.equals(name))
              .forEach(imports.computeIfAbsent(name, _ -> new TreeSet<>())::add);
        }
      }
    }
    assertEquals(
        List.of("io.termflow.dataflow.expression", "io.termflow.dataflow.function"),
        imports.keySet().stream()
            .filter(name -> findReachable(imports, name).contains(name))
            .toList());
  }

  @Test
  void everyPackageHasSummary() throws IOException {
    Set<Path> undocumentedPackages = new TreeSet<>();
    for (Path module : Checkout.listModules()) {
      for (Path file : Checkout.listJavaFiles(module.resolve("src"))) {
        if (file.startsWith(module.resolve("src/main/java"))
            && !Files.exists(file.resolveSibling("package-info.java"))) {
          undocumentedPackages.add(file.getParent());
        }
      }
    }
    assertEquals(Set.of(), undocumentedPackages, "these packages need a package-info.java");
  }

  private static Set<String> findReachable(Map<String, Set<String>> edges, String start) {
    Set<String> reachable = new TreeSet<>();
    for (var pending = new ArrayDeque<>(List.of(start)); !pending.isEmpty(); ) {
      edges.getOrDefault(pending.pop(), Set.of()).stream()
          .filter(reachable::add)
          .forEach(pending::add);
    }
    return reachable;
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
