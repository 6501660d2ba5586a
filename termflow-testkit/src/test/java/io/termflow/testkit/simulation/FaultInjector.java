package io.termflow.testkit.simulation;

import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.ChangeParallelism;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Disk;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedConnection;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Random faults. Each is undone after a while, and none destroys the last copy of anything. */
final class FaultInjector {
  static final long MAX_SKEW_MICROS = 3_000_000;

  private enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATE,
    EMPTY_DISK,
    OLD_DISK,
    ONE_WAY_PARTITION,
    BROKEN_CONNECTIONS,
    SLOW_DISK,
    FULL_DISK,
    CLOCK_SKEW,
    HELD_CHANNELS,
    RESET,
    RESCALE,
    CORRUPT_CHUNKS,
    TEMPORARY_VIEW,
    HOST_LOSS,
    TOTAL_POWER_LOSS
  }

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final List<SimulatedMachine> machines;
  private final Consumer<SimulatedMachine> starter;
  private final SimulatedClient administrator;
  private final List<History.View> views;
  private final Consumer<String> trace;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();
  private final Map<String, SimulatedDisk> oldDisks = new HashMap<>();
  private final Set<Role> rolesWithLostDisk = EnumSet.noneOf(Role.class);
  private final Set<String> failedNodeIds = new TreeSet<>();

  FaultInjector(
      SimulatedCluster cluster,
      List<SimulatedMachine> machines,
      Consumer<SimulatedMachine> starter,
      SimulatedClient administrator,
      List<History.View> views,
      Consumer<String> trace) {
    this.cluster = cluster;
    this.machines = machines;
    this.starter = starter;
    this.administrator = administrator;
    this.views = views;
    this.trace = trace;
    random = cluster.getRandom();
    machines.forEach(machine -> oldDisks.put(machine.getName(), machine.getDisk().copyDisk()));
  }

  Set<String> getFailedNodeIds() {
    return failedNodeIds;
  }

  /** Fails one node of a kind that promise P4 covers: a worker, or one of three replicas. */
  void injectContainedFault() {
    SimulatedMachine machine = chooseMachine();
    if (isReplicated(machine)) {
      injectFault(
          List.of(Fault.values())
              .get(random.nextInt(List.of(Fault.values()).indexOf(Fault.OLD_DISK) + 1)),
          machine);
    }
  }

  void injectAnyFault() {
    Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
    injectFault(
        fault == Fault.TOTAL_POWER_LOSS && random.nextInt(3) > 0 ? Fault.KILL : fault,
        chooseMachine());
  }

  void repairAllFaults() {
    List.copyOf(pendingRepairs).forEach(this::runRepair);
  }

  private SimulatedMachine chooseMachine() {
    Role role =
        List.of(Role.WORKER, Role.WORKER, Role.WORKER, Role.COORDINATOR, Role.LOG)
            .get(random.nextInt(5));
    List<SimulatedMachine> candidates = listMachines(role);
    return candidates.get(random.nextInt(candidates.size()));
  }

  private List<SimulatedMachine> listMachines(Role role) {
    return machines.stream().filter(machine -> machine.getConfig().role() == role).toList();
  }

  private boolean isReplicated(SimulatedMachine machine) {
    return listMachines(machine.getConfig().role()).size() >= 3;
  }

  private void injectFault(Fault fault, SimulatedMachine machine) {
    String name = machine.getName();
    long viewId = views.get(random.nextInt(views.size())).id();
    trace.accept(fault + " " + name + " view " + viewId);
    failedNodeIds.add(name);
    switch (fault) {
      case KILL -> stopMachine(machine, SimulatedMachine::killProcess);
      case POWER_LOSS -> stopMachine(machine, SimulatedMachine::losePower);
      case EMPTY_DISK, OLD_DISK -> {
        stopMachine(machine, SimulatedMachine::losePower);
        if (isReplicated(machine) && rolesWithLostDisk.add(machine.getConfig().role())) {
          machine.replaceDisk(fault == Fault.OLD_DISK ? oldDisks.get(name) : new SimulatedDisk());
        }
      }
      case HOST_LOSS ->
          machines.stream()
              .filter(other -> other.getConfig().hostId().equals(machine.getConfig().hostId()))
              .forEach(other -> stopMachine(other, SimulatedMachine::losePower));
      case TOTAL_POWER_LOSS ->
          machines.forEach(other -> stopMachine(other, SimulatedMachine::losePower));
      case PAUSE -> {
        if (machine.getProcess() != null) {
          ProcessState[] states = ProcessState.values();
          machine.getProcess().setPausedState(states[cluster.getRandom().nextInt(states.length)]);
        }
        machine.setPaused(true);
        scheduleRepair("resume " + name, () -> machine.setPaused(false));
      }
      case ISOLATE -> {
        cluster.getNetwork().isolateMachine(name);
        scheduleRepair("heal", cluster.getNetwork()::healPartitions);
      }
      case ONE_WAY_PARTITION -> {
        cluster.getNetwork().blockLink(name, chooseMachine().getName());
        scheduleRepair("heal", cluster.getNetwork()::healPartitions);
      }
      case BROKEN_CONNECTIONS -> {
        if (machine.isRunning()) {
          machine.getProcess().getConnections().stream()
              .filter(_ -> random.nextBoolean())
              .forEach(SimulatedConnection::reset);
        }
      }
      case SLOW_DISK -> {
        machine.setMaxDiskDelayMicros(800_000);
        scheduleRepair("fast disk " + name, () -> machine.setMaxDiskDelayMicros(2000));
      }
      case FULL_DISK -> {
        SimulatedDisk disk = machine.getDisk();
        if (machine.getConfig().role() == Role.WORKER) {
          disk.setCapacityBytes(disk.getUsedBytes() + 200);
          scheduleRepair("free disk " + name, () -> disk.setCapacityBytes(1L << 40));
        }
      }
      case CLOCK_SKEW -> {
        long offsetMicros = random.nextLong(-MAX_SKEW_MICROS, MAX_SKEW_MICROS);
        // The clocks of one host step by up to a day.
        machine.setClockOffsetMicros(
            offsetMicros * (machine.getConfig().hostId().equals("host-0") ? 28_800 : 1));
      }
      case HELD_CHANNELS -> {
        long maxTerm = 1L + random.nextInt(4);
        administrator.runOperation(
            () -> administrator.callCoordinator(new HoldChannels(viewId, maxTerm)),
            _ ->
                scheduleRepair(
                    "release " + viewId,
                    () ->
                        administrator.runOperation(
                            () -> administrator.callCoordinator(new HoldChannels(viewId, 0)),
                            _ -> {})));
        for (int count = random.nextInt(3); count > 0; count--) {
          cluster.scheduleMicros(
              random.nextLong(1_000_000), () -> changeCatalog(new ResetView(viewId)));
        }
      }
      case CORRUPT_CHUNKS -> {
        if (machine.getConfig().role() == Role.WORKER && rolesWithLostDisk.add(Role.WORKER)) {
          corruptChunks(machine, random);
        }
      }
      case TEMPORARY_VIEW ->
          administrator.createView(
              Workload.SHAPES.get(random.nextInt(Workload.SHAPES.size())),
              random.nextInt(4),
              view -> {
                views.add(view);
                if (random.nextInt(4) > 0) {
                  scheduleRepair(
                      "drop " + view.id(),
                      () -> {
                        views.remove(view);
                        administrator.dropView(view);
                      });
                }
              });
      case RESET -> changeCatalog(new ResetView(viewId));
      case RESCALE -> {
        int parallelism = 1 + random.nextInt(4);
        if (random.nextInt(3) == 0) {
          changeCatalog(new SetParallelism(viewId, parallelism));
        } else {
          administrator.runOperation(
              () -> administrator.callCoordinator(new ChangeParallelism(viewId, parallelism)),
              _ -> {});
        }
      }
    }
  }

  /** Inverts the last byte of each checkpoint file, and random ones after its 8-byte header. */
  static void corruptChunks(SimulatedMachine worker, RandomGenerator random) {
    for (String name : worker.getDisk().listFiles("checkpoints")) {
      Disk.File file = worker.getDisk().openFile("checkpoints/" + name);
      for (int count = 0; count < 20 && file.getSize() > 8; count++) {
        long position = count == 0 ? file.getSize() - 1 : random.nextLong(8, file.getSize());
        file.write(position, new byte[] {(byte) ~file.read(position, 1)[0]}, 0, 1);
      }
      file.sync();
    }
  }

  private void changeCatalog(CatalogChange change) {
    administrator.runOperation(() -> administrator.changeCatalog(change), _ -> {});
  }

  private void stopMachine(SimulatedMachine machine, Consumer<SimulatedMachine> stop) {
    stop.accept(machine);
    scheduleRepair(
        "start " + machine.getName(),
        () -> {
          if (!machine.isRunning()) {
            machine.getDisk().setCapacityBytes(1L << 40);
            starter.accept(machine);
          }
        });
  }

  private void scheduleRepair(String description, Runnable action) {
    Runnable repair =
        () -> {
          trace.accept(description);
          action.run();
        };
    pendingRepairs.add(repair);
    cluster.scheduleMicros(
        random.nextLong(random.nextBoolean() ? 1_500_000 : 6_000_000), () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }
}
