package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.CoordinatorNode;
import io.termflow.core.SqlState;
import io.termflow.log.LogNode;
import io.termflow.log.limits.LogLimits;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.GetEpochs;
import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ResetOutcome;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.runtime.SteadyClock;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.WorkerNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seeded run of the production coordinator, log server, worker and operators, under faults.
 *
 * <p>A third of the seeds fail one node at a time and check isolation (P4), a quarter run one of
 * the {@link FaultScenarios}, and the others overlap all kinds of faults. Every run checks its
 * {@link History}, and that every view commits all writes once the faults end (P5). Every
 * thousandth seed has 400 workers and 300 views. Up to two seeds in five have views on views and a
 * subscriber. From {@link #FIRST_FRESHNESS_SEED} on, the views have random freshness options. From
 * {@link #FIRST_IDLE_SEED} on, they are idle when the faults begin instead. From {@link
 * #FIRST_SELECTIVE_SEED} on, the writes continue, and the views have selective filters.
 */
final class Simulation {
  static final long FIRST_FRESHNESS_SEED = 1_000_000;
  static final long FIRST_IDLE_SEED = 2_000_000;
  static final long FIRST_SELECTIVE_SEED = 3_000_000;

  /** The first three keep a view within {@link #MAX_COMMIT_GAP_MILLIS}. */
  private static final long[] FRESHNESS_MILLIS = {0, 500, 1000, 1000, 4000, 60_000};

  private static final long MAX_COMMIT_GAP_MILLIS = 250 + 2000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 90_000;

  /** Sends most statements through row files. */
  private static final int SMALL_INLINE_BYTES = 48;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final boolean isLarge;
  private final boolean isContained;
  private final boolean hasLargeStatements;
  private final boolean usesRowFiles;
  private final boolean hasMixedFreshness;
  private final boolean hasIdlePeriod;
  private final boolean hasSelectiveViews;
  private final boolean checksRetention;
  private final FaultScenarios.Kind scenario;
  private final Map<String, WorkerNode> workers = new TreeMap<>();
  private final boolean hasDependentViews;
  private final CommitObserver commitObserver;
  private final Consumer<String> trace;
  private final History history = new History();
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final List<SimulatedClient> clients = new ArrayList<>();
  private final List<History.View> views = new ArrayList<>();
  private final SimulatedClient administrator;

  private Simulation(long seed, Consumer<String> output) {
    RandomGenerator layout = new SplittableRandom(~seed);
    isLarge = seed % 1000 == 0;
    isContained = seed % 3 == 0;
    usesRowFiles = seed % 11 < 4;
    hasIdlePeriod = seed >= FIRST_IDLE_SEED;
    hasSelectiveViews = seed >= FIRST_SELECTIVE_SEED;
    hasMixedFreshness = seed >= FIRST_FRESHNESS_SEED && !hasIdlePeriod;
    int coordinatorCount = layout.nextInt(4) == 0 ? 1 : 3;
    int logServerCount = layout.nextInt(3) == 0 ? 1 : seed % 7 == 1 ? 6 : 3;
    hasLargeStatements = !isLarge && layout.nextInt(25) == 0;
    checksRetention = !isLarge && layout.nextInt(12) == 0;
    // The scenarios expect the default's epoch interval and tolerance of stalls.
    scenario =
        isLarge || isContained || hasMixedFreshness || layout.nextInt(10) >= 4
            ? FaultScenarios.Kind.NONE
            : List.of(FaultScenarios.Kind.values()).get(1 + layout.nextInt(4));
    int minHostCount = scenario == FaultScenarios.Kind.LOST_DISKS ? 5 : 3;
    int workerCount = isLarge ? 400 : layout.nextInt(minHostCount, 9);
    int hostCount = isLarge ? 25 : Math.min(workerCount, layout.nextInt(minHostCount, 9));
    SimulatedCluster world = new SimulatedCluster(seed, coordinatorCount, logServerCount);
    cluster = world;
    hasDependentViews = seed % 5 >= 3 && !hasSelectiveViews;
    commitObserver = new CommitObserver(world.getConsensus(), history);
    random = cluster.getRandom();
    trace = line -> output.accept(world.getTimeMicros() / 1000 + " ms: " + line);
    cluster.getNetwork().setMaxDelayMicros(layout.nextBoolean() ? 500 : 20_000);
    // With the middle threshold, only some of the tasks have a standby.
    cluster.setMaxBufferPoolBytes(seed % 4 == 3 ? 512 << 10 : Long.MAX_VALUE);
    cluster.setStandbyThresholdBytes(new long[] {0, 0, 100_000, Long.MAX_VALUE}[layout.nextInt(4)]);
    addMachines("coordinator-", Role.COORDINATOR, coordinatorCount, hostCount);
    addMachines("log-", Role.LOG, logServerCount, hostCount);
    addMachines("worker-", Role.WORKER, workerCount, hostCount);
    for (int index = 0; index < 2; index++) {
      clients.add(
          new SimulatedClient(
              cluster.addMachine("client-" + index, Role.FRONTEND, "clients").startProcess(),
              history));
    }
    administrator = clients.getFirst();
  }

  /** Throws an AssertionError if a promise is broken. {@code output} receives the faults. */
  static History runSeed(long seed, Consumer<String> output) {
    Simulation simulation = new Simulation(seed, output);
    simulation.createRelations();
    simulation.runFaults();
    simulation.checkRecovery();
    if (simulation.checksRetention) {
      new RetentionCheck(simulation.cluster, simulation.administrator, simulation.views)
          .checkRetention(simulation.workers);
    }
    simulation.history.checkHistory();
    return simulation.history;
  }

  private void addMachines(String prefix, Role role, int count, int hostCount) {
    for (int index = 0; index < count; index++) {
      machines.add(cluster.addMachine(prefix + index, role, "host-" + index % hostCount));
      startNode(machines.getLast());
    }
  }

  private void startNode(SimulatedMachine machine) {
    SimulatedProcess process = machine.startProcess();
    switch (machine.getConfig().role()) {
      case COORDINATOR -> CoordinatorNode.start(process, commitObserver);
      case LOG ->
          LogNode.start(
              process,
              cluster.getConsensus(),
              usesRowFiles
                  ? LogLimits.createDefault(process.getMemoryBytes(), SMALL_INLINE_BYTES)
                  : LogLimits.createDefault(process.getMemoryBytes()));
      case WORKER -> workers.put(machine.getName(), WorkerNode.start(process));
      case FRONTEND -> throw new AssertionError("clients are not restarted");
    }
  }

  private ClusterStatus getStatus() {
    return cluster.await(
        administrator.callCoordinator(new GetClusterStatus()), RECOVERY_TIMEOUT_MILLIS);
  }

  private void waitUntil(String description, Predicate<ClusterStatus> condition) {
    long deadlineMicros = cluster.getTimeMicros() + RECOVERY_TIMEOUT_MILLIS * 1000;
    for (ClusterStatus status = getStatus(); !condition.test(status); status = getStatus()) {
      if (cluster.getTimeMicros() > deadlineMicros) {
        throw new AssertionError(description + ": " + status.views());
      }
      cluster.runFor(300);
    }
  }

  private long createRelation(Relation template, int parallelism) {
    Relation relation =
        hasMixedFreshness && template instanceof Relation.View view
            ? view.withFreshness(
                FRESHNESS_MILLIS[random.nextInt(isContained ? 3 : FRESHNESS_MILLIS.length)])
            : template;
    return cluster
        .await(administrator.changeCatalog(new CreateRelation(relation, parallelism)), 10_000)
        .relationId();
  }

  private void createRelations() {
    waitUntil("nodes do not register", status -> status.nodes().size() == machines.size());
    assertEquals(Workload.EVENTS.id(), createRelation(Workload.EVENTS, 0));
    assertEquals(Workload.LABELS.id(), createRelation(Workload.LABELS, 0));
    for (Workload.Shape shape :
        hasDependentViews ? Workload.UPSTREAM_SHAPES : List.<Workload.Shape>of()) {
      history.addUpstreamView(shape.view().id());
      views.add(
          new History.View(createRelation(shape.view(), random.nextInt(4)), shape.view(), shape));
      assertEquals(shape.view().id(), views.getLast().id());
    }
    List<Workload.Shape> shapes =
        hasDependentViews
            ? Workload.DEPENDENT_SHAPES
            : hasSelectiveViews ? Workload.SELECTIVE_SHAPES : Workload.SHAPES;
    for (int index = isLarge ? 300 : 2 + random.nextInt(3); index > 0; index--) {
      Workload.Shape shape =
          hasLargeStatements && index == 1
              ? Workload.PADDED_SHAPE
              : shapes.get(random.nextInt(shapes.size()));
      Relation.View view =
          new Relation.View(
              0,
              "view_" + index,
              shape.view().columns(),
              shape.view().query(),
              shape.view().plan());
      views.add(new History.View(createRelation(view, random.nextInt(4)), view, shape));
    }
    waitUntil(
        "views do not start",
        status -> status.views().stream().allMatch(view -> view.state() == ViewState.RUNNING));
  }

  private void runFaults() {
    int keyCount = random.nextBoolean() && !hasSelectiveViews ? 10 : 200;
    for (int index = 0; index < 3; index++) {
      clients
          .get(index % 2)
          .writeEvents(
              "producer-" + index,
              1,
              keyCount,
              !isContained && scenario == FaultScenarios.Kind.NONE);
    }
    administrator.setLargeStatementCount(hasLargeStatements ? 1 : 0);
    clients.getLast().writeLabels(1, keyCount);
    clients.forEach(client -> client.readViews(views));
    if ((hasDependentViews || hasSelectiveViews)
        && scenario != FaultScenarios.Kind.LOST_DISKS
        && scenario != FaultScenarios.Kind.LOST_CHECKPOINTS) {
      clients.getLast().subscribe(views.get(random.nextInt(views.size())));
    }
    cluster.runFor(random.nextLong(1500));
    if (hasSelectiveViews) {
      cluster.runFor(7000 + random.nextLong(5000));
    } else if (hasIdlePeriod) {
      long pauseMillis = 7000 + random.nextLong(15_000);
      clients.forEach(client -> client.pauseWrites(pauseMillis));
      cluster.runFor(7000);
    }
    FaultInjector faults =
        new FaultInjector(cluster, machines, this::startNode, administrator, views, trace);
    cluster.runFor(random.nextLong(1500));
    if (isContained) {
      checkIsolation(faults);
    } else if (scenario != FaultScenarios.Kind.NONE) {
      trace.accept(scenario.name());
      new FaultScenarios(cluster, this::startNode, administrator, history, views, trace)
          .runScenario(scenario);
    } else {
      if (hasDependentViews && random.nextInt(6) == 0) {
        stallDependentView();
      }
      // At 3 MB/s, an epoch becomes overdue between two fetches of one large statement.
      cluster.getNetwork().setBytesPerMicrosecond(hasLargeStatements ? 3 : Long.MAX_VALUE);
      long maxGapMillis =
          checksRetention || hasLargeStatements ? 12_000 : random.nextBoolean() ? 300 : 2000;
      for (int count = 2 + random.nextInt(isLarge ? 30 : 8); count > 0; count--) {
        faults.injectAnyFault();
        cluster.runFor(random.nextLong(isLarge ? 500 : maxGapMillis));
      }
      cluster.runFor(random.nextLong(4000));
    }
    cluster.getNetwork().setBytesPerMicrosecond(Long.MAX_VALUE);
    faults.repairAllFaults();
    cluster.runFor(500);
    clients.forEach(SimulatedClient::stop);
    cluster.runUntil(
        () -> clients.stream().allMatch(SimulatedClient::isIdle), RECOVERY_TIMEOUT_MILLIS);
  }

  /** Lets a view lag behind its inputs for longer than the workers keep unused chunks. */
  private void stallDependentView() {
    long viewId = views.getLast().id();
    cluster.await(administrator.changeCatalog(new SetParallelism(viewId, 2)), 10_000);
    cluster.await(administrator.callCoordinator(new HoldChannels(viewId, Long.MAX_VALUE)), 10_000);
    cluster.runFor(45_000);
    cluster.scheduleMicros(
        random.nextLong(3_000_000),
        () ->
            administrator.runOperation(
                () -> administrator.callCoordinator(new HoldChannels(viewId, 0)), _ -> {}));
  }

  private void checkIsolation(FaultInjector faults) {
    List<ViewStatus> before = getStatus().views();
    long[] epochs = before.stream().mapToLong(history::getProgressEpoch).toArray();
    faults.injectContainedFault();

    long[] commitTimesMillis = new long[before.size()];
    Arrays.fill(commitTimesMillis, cluster.getTimeMicros() / 1000);
    for (long endMicros = cluster.getTimeMicros() + 8_000_000;
        cluster.getTimeMicros() < endMicros;
        cluster.runFor(50)) {
      List<ViewStatus> current = getStatus().views();
      long nowMillis = cluster.getTimeMicros() / 1000;
      for (int index = 0; index < before.size(); index++) {
        ViewStatus view = current.get(index);
        if (Collections.disjoint(before.get(index).taskNodeIds(), faults.getFailedNodeIds())) {
          assertEquals(
              before.get(index).term(),
              view.term(),
              "P4: a view without a failed member was reset");
          assertTrue(
              nowMillis - commitTimesMillis[index] <= MAX_COMMIT_GAP_MILLIS,
              () ->
                  "P4: a view without a failed member stopped committing at "
                      + nowMillis
                      + " ms: "
                      + view);
        }
        if (history.getProgressEpoch(view) > epochs[index]) {
          epochs[index] = history.getProgressEpoch(view);
          commitTimesMillis[index] = nowMillis;
        }
      }
    }
  }

  private void checkRecovery() {
    GetEpochs request = new GetEpochs(views.stream().map(History.View::id).toList());
    List<ViewEpoch> before =
        cluster.await(administrator.callCoordinator(request), RECOVERY_TIMEOUT_MILLIS).views();
    waitUntil(
        "P5: views do not recover",
        status -> {
          List<ViewEpoch> current =
              cluster
                  .await(administrator.callCoordinator(request), RECOVERY_TIMEOUT_MILLIS)
                  .views();
          return status.resets().stream()
                  .noneMatch(reset -> reset.outcome() == ResetOutcome.IN_PROGRESS)
              && IntStream.range(0, views.size())
                  .allMatch(
                      index ->
                          hasRecovered(views.get(index), before.get(index), current.get(index)));
        });
    views.forEach(view -> administrator.readView(view, 0));
    cluster.runUntil(administrator::isIdle, RECOVERY_TIMEOUT_MILLIS);
  }

  private boolean hasRecovered(History.View view, ViewEpoch before, ViewEpoch current) {
    assertTrue(
        current.committed() == null
            || current.committed().timeMicros()
                <= cluster.getWallMicros()
                    + FaultInjector.MAX_SKEW_MICROS
                    + SteadyClock.TOLERANCE_MICROS,
        "one host's clock moved the time of view " + view.id());
    if (current.errorState() == SqlState.DISK_FULL) {
      // The disks have space again, so it must resume by itself.
      return false;
    }
    if (current.state() == ViewState.SUSPENDED) {
      assertTrue(
          view.shape().canFail() && current.lastError().contains("division by zero"),
          () -> "view " + view.id() + " was suspended: " + current.lastError());
      return true;
    }
    return current.state() == ViewState.RUNNING
        && current.committed().epoch()
            >= (before.committed() == null ? 0 : before.committed().epoch()) + 3
        && history.containsAllWrites(current.committed());
  }
}
