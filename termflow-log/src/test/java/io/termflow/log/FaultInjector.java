package io.termflow.log;

import static java.util.Objects.requireNonNull;

import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Applies one random fault at a time to the log servers. */
final class FaultInjector {
  private final SimulatedLog log;
  private final RandomGenerator random;
  private final Map<String, SimulatedDisk> oldDisks = new HashMap<>();

  FaultInjector(SimulatedLog log, RandomGenerator random) {
    this.log = log;
    this.random = random;
  }

  /** Runs the simulation through a fault and its end. */
  void runFault() {
    SimulatedMachine server = log.servers.get(random.nextInt(log.servers.size()));
    int kind = random.nextInt(log.servers.size() > 1 ? 8 : 6);
    long durationMillis = random.nextInt(1_500);
    switch (kind) {
      case 0 -> {
        server.setPaused(true);
        log.cluster.runFor(durationMillis);
        server.setPaused(false);
      }
      case 1 -> {
        log.cluster.getNetwork().isolateMachine(server.getName());
        log.cluster.runFor(durationMillis);
        log.cluster.getNetwork().healPartitions();
      }
      case 2 -> requireNonNull(server.getProcess()).breakConnections();
      case 3 -> {
        log.servers.forEach(SimulatedMachine::losePower);
        log.cluster.runFor(durationMillis / 10);
        log.servers.forEach(log::startServer);
      }
      default -> {
        if (kind == 4) {
          server.killProcess();
        } else {
          server.losePower();
        }
        oldDisks.computeIfAbsent(server.getName(), _ -> server.getDisk().copyDisk());
        if (kind >= 6) {
          server.replaceDisk(
              kind == 6 ? new SimulatedDisk() : requireNonNull(oldDisks.remove(server.getName())));
        }
        log.cluster.runFor(durationMillis);
        log.startServer(server);
      }
    }
    // Copying rows back after the loss of a disk takes time, and a second loss must not overlap it.
    log.cluster.runFor(kind >= 6 ? 4_000 : random.nextInt(700));
  }
}
