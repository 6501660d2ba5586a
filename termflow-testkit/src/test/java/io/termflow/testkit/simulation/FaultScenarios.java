package io.termflow.testkit.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.CatalogMessage.HoldChannels;
import io.termflow.protocol.message.CatalogMessage.ResetView;
import io.termflow.protocol.message.CatalogMessage.SetParallelism;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.ChannelRefused;
import io.termflow.protocol.message.ChannelMessage.OpenChannel;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.ReadMessage.RefusalReason;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.timing.CoordinatorTiming;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedConnection;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Sequences of faults for which the promises say more than that every view recovers. */
final class FaultScenarios {
  enum Kind {
    NONE,
    STALE_TERMS,
    UNRELIABLE_LINKS,
    LOST_DISKS,
    LOST_CHECKPOINTS
  }

  private static final long TIMEOUT_MILLIS = 10_000;

  /** Longer than a repair, and than a client keeps an epoch pinned. */
  private static final long REPAIR_MILLIS = 10_000;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Consumer<SimulatedMachine> starter;
  private final SimulatedClient administrator;
  private final History history;
  private final List<History.View> views;
  private final Consumer<String> trace;
  private final List<SimulatedMachine> workers;

  FaultScenarios(
      SimulatedCluster cluster,
      Consumer<SimulatedMachine> starter,
      SimulatedClient administrator,
      History history,
      List<History.View> views,
      Consumer<String> trace) {
    this.history = history;
    this.views = views;
    this.cluster = cluster;
    this.starter = starter;
    this.administrator = administrator;
    this.trace = trace;
    random = cluster.getRandom();
    workers =
        cluster.getMachines().stream()
            .filter(machine -> machine.getConfig().role() == Role.WORKER)
            .toList();
  }

  void runScenario(Kind kind) {
    switch (kind) {
      case NONE -> {}
      case STALE_TERMS -> {
        for (int round = 0; round < 3; round++) {
          releaseStaleTerms();
          delayAcknowledgements();
        }
      }
      case UNRELIABLE_LINKS -> {
        breakWorkerConnections();
        delayWorkerLinks();
      }
      case LOST_DISKS -> {
        for (int round = 0; round < 2; round++) {
          loseTwoDisks();
        }
      }
      case LOST_CHECKPOINTS -> {
        List<SimulatedDisk> oldDisks =
            workers.stream().map(worker -> worker.getDisk().copyDisk()).toList();
        cluster.runFor(random.nextLong(2000));
        for (int round = 0; round < 2; round++) {
          loseAllDisks(oldDisks);
        }
      }
    }
  }

  /**
   * Delivers the messages of terms N and N+1 during N+2, which must cause no further reset. Term N
   * is young, so that its sequence numbers and epochs resemble those of N+2.
   */
  private void releaseStaleTerms() {
    List<ViewStatus> before = listViews();
    ViewStatus view = before.get(random.nextInt(before.size()));
    long finalTerm = view.term() + 3;
    trace.accept("stale terms of view " + view.viewId() + " until term " + finalTerm);
    resetView(view);
    cluster.await(
        administrator.callCoordinator(new HoldChannels(view.viewId(), finalTerm - 1)),
        TIMEOUT_MILLIS);
    cluster.runFor(random.nextLong(600));
    resetView(view);
    resetView(view);
    cluster.await(
        administrator.callCoordinator(new HoldChannels(view.viewId(), 0)), TIMEOUT_MILLIS);
    cluster.runFor(1000);
    for (String nodeId : listViews().get(before.indexOf(view)).taskNodeIds()) {
      for (long term = finalTerm - 2; term < finalTerm; term++) {
        ChannelId channel = new ChannelId(view.viewId(), term, 0, 0);
        assertEquals(
            new ChannelRefused(channel, RefusalReason.STALE_TERM, finalTerm),
            cluster.await(
                administrator.callWorker(
                    cluster.getMachine(nodeId).getConfig().listenAddress(),
                    new OpenChannel(channel)),
                TIMEOUT_MILLIS),
            "P2: a stale request was not refused");
      }
    }
    checkViewsCommit(
        before.stream()
            .map(other -> other.viewId() == view.viewId() ? finalTerm : other.term())
            .toList());
  }

  /** The acknowledgements of term N reach the coordinator when N+1 has opened the same epoch. */
  private void delayAcknowledgements() {
    History.View view = views.get(random.nextInt(views.size()));
    trace.accept("late acknowledgements of view " + view.id());
    List<Long> expectedTerms =
        listViews().stream()
            .map(status -> status.term() + (status.viewId() == view.id() ? 1 : 0))
            .toList();
    for (SimulatedMachine worker : workers) {
      cluster
          .getCoordinators()
          .forEach(address -> cluster.getNetwork().blockLink(worker.getName(), address.host()));
    }
    cluster.runFor(random.nextLong(250));
    cluster.await(administrator.changeCatalog(new ResetView(view.id())), TIMEOUT_MILLIS);
    cluster.runFor(50);
    cluster.getNetwork().healPartitions();
    readEachEpoch(view);
    checkViewsCommit(expectedTerms);
  }

  /** Channels resume on new connections and repeat their unconfirmed data, without a reset. */
  private void breakWorkerConnections() {
    List<Long> terms = listViews().stream().map(ViewStatus::term).toList();
    for (int count = 0; count < 150; count++) {
      workers.get(random.nextInt(workers.size())).getProcess().getConnections().stream()
          .filter(
              connection -> connection.getPeerName().startsWith("worker-") && random.nextBoolean())
          .forEach(this::breakConnection);
      cluster.runFor(random.nextLong(40));
    }
    checkViewsCommit(terms);
  }

  /**
   * Frames that are delayed on a closed connection arrive after their repetition on the new one.
   */
  private void breakConnection(SimulatedConnection connection) {
    if (random.nextInt(4) > 0) {
      connection.reset();
    } else {
      connection.delayFrames(random.nextLong(400_000));
      cluster.scheduleMicros(random.nextLong(200_000), connection::close);
    }
  }

  /**
   * While one task awaits a barrier, a third sends it the next epoch, which alignment holds back.
   */
  private void delayWorkerLinks() {
    History.View view = views.getFirst();
    cluster.await(administrator.changeCatalog(new SetParallelism(view.id(), 3)), TIMEOUT_MILLIS);
    cluster.runFor(1000);
    List<ViewStatus> before = listViews();
    List<String> memberIds = new ArrayList<>(before.getFirst().taskNodeIds());
    for (int round = 0; round < 4; round++) {
      delayLink(view, memberIds, 1500);
    }
    checkViewsCommit(before.stream().map(ViewStatus::term).toList());
    // These delays can exceed the link timeout, so the withheld batches arrive during a reset.
    for (int round = 0; round < 4; round++) {
      delayLink(view, memberIds, 2 * CoordinatorTiming.LINK_TIMEOUT.getMillis());
    }
  }

  private void delayLink(History.View view, List<String> memberIds, long maxDelayMillis) {
    Collections.shuffle(memberIds, random);
    trace.accept("delayed link " + memberIds.subList(0, 2));
    cluster.getNetwork().blockLink(memberIds.get(0), memberIds.get(1));
    cluster.runFor(random.nextLong(600, maxDelayMillis));
    cluster.getNetwork().healPartitions();
    readEachEpoch(view);
  }

  /** Reads densely, because the next epoch can hide a wrong one. */
  private void readEachEpoch(History.View view) {
    for (int count = 0; count < 40; count++) {
      administrator.readView(view, 0);
      cluster.runFor(count / 2 + 1);
    }
  }

  /** With five failure domains, three copies exist, and the repair replaces those that are lost. */
  private void loseTwoDisks() {
    List<SimulatedMachine> victims = new ArrayList<>(workers);
    Collections.shuffle(victims, random);
    victims = victims.subList(0, 2);
    for (SimulatedMachine victim : victims) {
      trace.accept("lost disk " + victim.getName());
      victim.losePower();
      if (random.nextBoolean()) {
        victim.replaceDisk(new SimulatedDisk());
      } else {
        FaultInjector.corruptChunks(victim, random);
      }
    }
    cluster.runFor(random.nextLong(3000));
    victims.forEach(starter);
    cluster.runFor(REPAIR_MILLIS);
  }

  /**
   * Each worker returns empty, corrupt or with its entry of {@code oldDisks}. Every view is rebuilt
   * from its inputs, while resets and kills interrupt that.
   */
  private void loseAllDisks(List<SimulatedDisk> oldDisks) {
    int commonKind = random.nextInt(5);
    trace.accept("lost disks of all workers");
    for (SimulatedMachine worker : workers) {
      worker.losePower();
      switch (commonKind < 3 ? commonKind : random.nextInt(3)) {
        case 0 -> worker.replaceDisk(new SimulatedDisk());
        case 1 -> worker.replaceDisk(oldDisks.get(workers.indexOf(worker)).copyDisk());
        default -> FaultInjector.corruptChunks(worker, random);
      }
    }
    // Acknowledgements in transit can still commit an epoch.
    cluster.runFor(1000);
    listViews().forEach(view -> history.addCheckpointLoss(view.viewId(), view.committedEpoch()));
    List<SimulatedMachine> victims = new ArrayList<>(workers);
    Collections.shuffle(victims, random);
    for (SimulatedMachine victim : victims) {
      cluster.runFor(random.nextLong(300));
      starter.accept(victim);
    }
    for (int count = random.nextInt(4); count > 0; count--) {
      cluster.runFor(random.nextLong(300));
      if (random.nextBoolean()) {
        List<ViewStatus> statuses = listViews();
        resetView(statuses.get(random.nextInt(statuses.size())));
      } else {
        SimulatedMachine victim = victims.get(count - 1);
        trace.accept("kill " + victim.getName());
        victim.killProcess();
        starter.accept(victim);
      }
    }
    cluster.runFor(random.nextLong(4000));
  }

  private void resetView(ViewStatus view) {
    cluster.await(administrator.changeCatalog(new ResetView(view.viewId())), TIMEOUT_MILLIS);
    cluster.runFor(random.nextLong(random.nextBoolean() ? 50 : 600));
  }

  private void checkViewsCommit(List<Long> expectedTerms) {
    List<Long> before = listViews().stream().map(history::getProgressEpoch).toList();
    cluster.runFor(2000);
    List<ViewStatus> after = listViews();
    assertEquals(
        expectedTerms, after.stream().map(ViewStatus::term).toList(), "P5: a needless reset");
    for (int index = 0; index < after.size(); index++) {
      assertTrue(
          history.getProgressEpoch(after.get(index)) > before.get(index),
          "P5: a view stopped committing: " + after.get(index));
    }
  }

  private List<ViewStatus> listViews() {
    return cluster
        .await(administrator.callCoordinator(new GetClusterStatus()), TIMEOUT_MILLIS)
        .views();
  }
}
