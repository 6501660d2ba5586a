package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.Fault;
import io.termflow.testkit.audit.Event.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says which nodes the injected faults affected, and when. It ignores what the cluster reports. */
final class FaultTimeline {
  /** A node counts as failed for this long after its fault, while it starts and catches up. */
  static final long RECOVERY_MICROS = 10_000_000;

  private static final String DRAIN = "drain";
  private static final String JOIN = "join";

  private final List<Fault> faults;
  private final List<Fault> plannedChanges;
  private final List<Node> nodes;

  FaultTimeline(History history) {
    Map<Boolean, List<Fault>> events =
        history.listEvents(Fault.class).stream()
            .collect(
                Collectors.partitioningBy(event -> List.of(DRAIN, JOIN).contains(event.kind())));
    faults = events.getOrDefault(false, List.of());
    plannedChanges = events.getOrDefault(true, List.of());
    nodes = history.listEvents(Node.class);
  }

  /** Reads lines of the form {@code START END KIND TARGET,...}, with times in Unix seconds. */
  static List<Fault> readFaults(Path path) throws IOException {
    List<Fault> faults = new ArrayList<>();
    for (String line : Files.readAllLines(path)) {
      if (line.isBlank() || line.startsWith("#")) {
        continue;
      } else if (!line.strip().matches("(\\d+(\\.\\d+)?\\s+){2}\\S+\\s+\\S+")) {
        throw new IOException(
            "line \"" + line + "\" of " + path + " is not START END KIND TARGET,...");
      }
      String[] fields = line.strip().split("\\s+", -1);
      faults.add(
          new Fault(
              (long) (Double.parseDouble(fields[0]) * 1e6),
              (long) (Double.parseDouble(fields[1]) * 1e6),
              fields[2],
              fields[3]));
    }
    return faults;
  }

  /**
   * Returns whether a fault affected one of the nodes or views in {@code names} during the
   * interval.
   */
  boolean hasFault(Collection<String> names, long startMicros, long endMicros) {
    return listFaults(startMicros, endMicros).flatMap(this::listTargets).anyMatch(names::contains);
  }

  /** Returns whether {@code cause} names a worker that was being drained during the interval. */
  boolean isDrainCause(String cause, long startMicros, long endMicros) {
    return plannedChanges.stream()
        .filter(change -> change.kind().equals(DRAIN))
        .filter(
            change ->
                change.startMicros() <= endMicros
                    && startMicros <= change.endMicros() + RECOVERY_MICROS)
        .flatMap(this::listTargets)
        .anyMatch(worker -> cause.equals("draining " + worker));
  }

  /** Returns the workers that were added to the cluster before {@code endMicros}. */
  List<String> listJoinedWorkers(long endMicros) {
    return plannedChanges.stream()
        .filter(change -> change.kind().equals(JOIN) && change.startMicros() <= endMicros)
        .flatMap(this::listTargets)
        .toList();
  }

  boolean lacksQuorum(String role, long startMicros, long endMicros) {
    long memberCount = nodes.stream().filter(node -> node.role().equals(role)).count();
    return 2 * countFailures(role, Node::nodeId, startMicros, endMicros)
        >= Math.max(memberCount, 1);
  }

  /** A checkpoint has at least two copies in different failure domains. */
  boolean mayLackCheckpoint(long startMicros, long endMicros) {
    return countFailures("worker", Node::hostId, startMicros, endMicros) >= 2;
  }

  /**
   * Returns the most distinct keys among the role's nodes that were failed at one time in the
   * interval.
   */
  private long countFailures(
      String role, Function<Node, String> key, long startMicros, long endMicros) {
    return listFaults(startMicros, endMicros)
        .mapToLong(fault -> Math.max(fault.startMicros(), startMicros))
        .map(
            micros ->
                nodes.stream()
                    .filter(
                        node ->
                            node.role().equals(role)
                                && hasFault(List.of(node.nodeId()), micros, micros))
                    .map(key)
                    .distinct()
                    .count())
        .max()
        .orElse(0);
  }

  private Stream<Fault> listFaults(long startMicros, long endMicros) {
    return faults.stream()
        .filter(
            fault ->
                fault.startMicros() <= endMicros
                    && startMicros <= fault.endMicros() + RECOVERY_MICROS);
  }

  private Stream<String> listTargets(Fault fault) {
    List<String> names = List.of(fault.targets().split(",", -1));
    return Stream.concat(
        names.stream(),
        nodes.stream().filter(node -> names.contains(node.hostId())).map(Node::nodeId));
  }
}
