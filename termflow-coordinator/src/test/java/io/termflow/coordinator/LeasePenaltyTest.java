package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Member;
import io.termflow.protocol.message.CatalogMessage.EpochLease;
import io.termflow.protocol.message.CatalogMessage.RenewEpochLease;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * The lease of a reader that confirms revocations slowly. The test plays the reader and the
 * proposer.
 */
class LeasePenaltyTest {
  private static final long TABLE_ID = 1;
  private static final long IDLE_VIEW_ID = 2;
  private static final long BUSY_VIEW_ID = 3;
  private static final Member WORKER = new Member("worker", 1);
  private static final long CONFIRMATION_DELAY_MILLIS = 150;

  private final SimulatedCluster simulation = new SimulatedCluster(1, 1, 1);
  private final ClusterState state = new ClusterState();
  private final EpochLeases leases =
      new EpochLeases(
          simulation.addMachine("leader", Role.COORDINATOR, "host").startProcess(), state);

  @Test
  void commitWaitsForAPenalizedReaderThatMissesAResponse() {
    createViews();
    simulation.runFor(EpochLeases.EXPIRY_MILLIS);
    EpochLease lease =
        await(
            leases.renewLease(
                new RenewEpochLease(0, List.of(IDLE_VIEW_ID, BUSY_VIEW_ID), List.of())));
    assertEquals(2, lease.grantedViews().size());
    for (long epoch = 2; !lease.grantedViews().isEmpty(); epoch++) {
      assertTrue(epoch < 50, "the reader has no penalty after " + epoch + " slow confirmations");
      lease = commitWithSlowConfirmation(lease, createCommit(BUSY_VIEW_ID, epoch));
    }

    // This renewal lets the reader use its grant of the idle view for another duration.
    lease = await(renewLease(lease));
    long validMillis = EpochLease.DURATION_MILLIS - EpochLease.MAX_RESPONSE_DELAY_MILLIS;
    // A node's death makes the leader grant every view again, in a response that the reader misses.
    CompletableFuture<EpochLease> lostResponse = renewLease(lease);
    leases.handleApplied(new Change.DeclareDead(new Member("other", 1)));
    simulation.runFor(1);
    assertTrue(lostResponse.isDone());

    CompletableFuture<?> prepared =
        leases.prepareChanges(List.of(createCommit(IDLE_VIEW_ID, 2))).getFirst();
    simulation.runFor(validMillis - 1);
    assertFalse(
        prepared.isDone(), "the commit supersedes an epoch that the reader can still serve");
    await(prepared);
  }

  /** Returns the response that follows the commit. */
  private EpochLease commitWithSlowConfirmation(EpochLease lease, Change commit) {
    CompletableFuture<EpochLease> revocation = renewLease(lease);
    CompletableFuture<?> prepared = leases.prepareChanges(List.of(commit)).getFirst();
    simulation.runFor(CONFIRMATION_DELAY_MILLIS);
    CompletableFuture<EpochLease> next = renewLease(await(revocation));
    await(prepared);
    applyChange(commit);
    leases.handleApplied(commit);
    return await(next);
  }

  private CompletableFuture<EpochLease> renewLease(EpochLease lease) {
    return leases.renewLease(new RenewEpochLease(lease.token(), List.of(), List.of()));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, 1000);
  }

  private void createViews() {
    applyChange(TestNodes.createWorkerRegistration(WORKER.nodeId()));
    applyChange(new Change.AlterCatalog(TABLE_ID, TestRelations.createTable("events")));
    for (long viewId : List.of(IDLE_VIEW_ID, BUSY_VIEW_ID)) {
      applyChange(
          new Change.AlterCatalog(viewId, TestRelations.createView("view_" + viewId, TABLE_ID, 1)));
      applyChange(new Change.PlaceView(viewId, 1, List.of(WORKER), 1, "test", null));
      applyChange(createCommit(viewId, 1));
    }
  }

  private static Change createCommit(long viewId, long epoch) {
    return new Change.CommitEpoch(
        viewId, 1, epoch, 0, List.of(), List.of(new Checkpoint(List.of(), 0)));
  }

  private void applyChange(Change change) {
    assertTrue(state.applyChange(change, 1, 0).isApplied(), change.toString());
  }
}
