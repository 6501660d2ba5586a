package io.termflow.coordinator.reconfiguration;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.LogLayout;
import io.termflow.coordinator.state.PartitionMove;
import io.termflow.coordinator.state.Proposer;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.MembershipMessage.CheckPartitionCopy;
import io.termflow.protocol.message.ReconfigurationMessage.AdoptPartition;
import io.termflow.protocol.message.ReconfigurationMessage.CopyPartition;
import io.termflow.protocol.message.ReconfigurationMessage.DescribePartition;
import io.termflow.protocol.message.ReconfigurationMessage.ExpectPartition;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionCopied;
import io.termflow.protocol.message.ReconfigurationMessage.PartitionGeneration;
import io.termflow.protocol.message.ReconfigurationMessage.PreloadIndex;
import io.termflow.protocol.message.ReconfigurationMessage.ReleasePartition;
import io.termflow.protocol.message.ReconfigurationMessage.SealPartition;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Moves partitions between log groups during one leadership, copying one at a time.
 *
 * <p>The target copies the rows while the source serves, which leaves no record here. The move is
 * then recorded, and any leader finishes it: seal at the source, copy the rest, adopt at the
 * target, switch the layout, release at the source. Each step can be repeated.
 */
final class PartitionMover {
  private static final Logger LOGGER = LeaderLoggers.getLogger(PartitionMover.class);

  /** Longer than a log replica's read lease, so every replica that serves has applied a seal. */
  private static final long LEASE_EXPIRY_MILLIS = 1_000;

  /** A round this short predicts that the sealed partition is copied as quickly. */
  private static final long SHORT_ROUND_MILLIS = 50;

  private static final int MAX_ROUND_COUNT = 20;
  private static final long RETRY_MILLIS = 200;

  private final EventLoop loop;
  private final LogLayout layout;
  private final RelationCatalog catalog;
  private final Proposer proposer;
  private final LogServerClient log;
  private final Set<PartitionMove> runningMoves = new HashSet<>();
  private @Nullable String lastError;
  private boolean isFinishing;
  private boolean isStopped;

  PartitionMover(
      EventLoop loop,
      LogLayout layout,
      RelationCatalog catalog,
      Proposer proposer,
      LogServerClient log) {
    this.loop = loop;
    this.layout = layout;
    this.catalog = catalog;
    this.proposer = proposer;
    this.log = log;
  }

  void stop() {
    isStopped = true;
  }

  /** Describes the move that is copying, and the failure that makes it repeat. */
  String describeProgress() {
    return runningMoves.stream()
            .filter(layout::isAtSource)
            .findFirst()
            .map(move -> "moving " + move)
            .orElse("")
        + (lastError == null ? "" : "; retrying after: " + lastError);
  }

  /** Returns whether the partition is in another group, and no move may bring it to the copy's. */
  boolean isAbandoned(CheckPartitionCopy copy) {
    LogLayout.TableLayout table = layout.getTables().get(copy.tableId());
    return table != null
        && layout.findGroup(copy.server()) instanceof Integer group
        && table.partitions().get(copy.partition()).group() != group
        && Stream.concat(layout.listMoves().stream(), runningMoves.stream())
            .noneMatch(
                move -> move.tableId() == copy.tableId() && move.partition() == copy.partition());
  }

  /** Resumes the recorded moves, and starts the next one. */
  void advanceMoves() {
    if (layout.isSettled()) {
      return;
    }
    layout.listMoves().forEach(move -> runMove(move, () -> finishMove(move)));
    if (runningMoves.stream()
        .anyMatch(
            move ->
                layout.canStart(move)
                    || (layout.isAtSource(move) && layout.listMoves().contains(move)))) {
      return;
    }
    PartitionMove move = PartitionBalancer.planMove(layout);
    if (move != null && layout.canStart(move)) {
      runMove(move, () -> startMove(move));
    } else if (move == null && layout.isBalancing() && !isFinishing) {
      isFinishing = true;
      proposer.proposeChange(
          new Change.FinishLogBalancing(layout.getVersion()), _ -> isFinishing = false);
    }
  }

  private void runMove(PartitionMove move, Supplier<CompletableFuture<?>> steps) {
    if (runningMoves.add(move)) {
      loop.observe(
          steps.get(),
          _ -> {
            lastError = null;
            runningMoves.remove(move);
          },
          failure -> {
            if (!isStopped && !Objects.equals(lastError, failure.getMessage())) {
              LOGGER.warn("cannot move {} yet: {}", move, failure.getMessage());
            }
            lastError = failure.getMessage();
            loop.schedule(RETRY_MILLIS, () -> runningMoves.remove(move));
          });
    }
  }

  private CompletableFuture<Boolean> startMove(PartitionMove move) {
    return log.callLeader(move.target(), new ExpectPartition(toGeneration(move)))
        .thenCompose(
            _ ->
                CompletableFuture.allOf(
                    loop.createDelay(LEASE_EXPIRY_MILLIS), copyInRounds(move, 1)))
        .thenCompose(_ -> copyInRounds(move, MAX_ROUND_COUNT))
        .thenCompose(_ -> proposer.commitChange(new Change.StartPartitionMove(move)))
        .thenCompose(
            isStarted -> isStarted ? finishMove(move) : CompletableFuture.completedFuture(false));
  }

  private CompletableFuture<Boolean> copyInRounds(PartitionMove move, int maxRoundCount) {
    long startMillis = loop.getMonotonicMillis();
    return log.callLeader(move.source(), new DescribePartition(toGeneration(move)))
        .thenCompose(
            current ->
                copyToQuorum(move, current.endOffset())
                    .thenCompose(_ -> preloadIndex(move, current.handover())))
        .thenCompose(
            _ ->
                maxRoundCount == 1 || loop.getMonotonicMillis() - startMillis <= SHORT_ROUND_MILLIS
                    ? CompletableFuture.completedFuture(true)
                    : copyInRounds(move, maxRoundCount - 1));
  }

  private CompletableFuture<Boolean> preloadIndex(PartitionMove move, byte[] handover) {
    return isCurrent(move)
            && catalog.findRelationById(move.tableId()) instanceof Relation.Table table
            && !table.primaryKey().isEmpty()
        ? repeatCopy(move, () -> log.callLeader(move.target(), new PreloadIndex(table, handover)))
        : CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<Boolean> finishMove(PartitionMove move) {
    return (layout.isAtSource(move) ? switchGroup(move) : CompletableFuture.completedFuture(true))
        .thenCompose(_ -> loop.createDelay(LEASE_EXPIRY_MILLIS))
        .thenCompose(_ -> log.callLeader(move.source(), new ReleasePartition(toGeneration(move))))
        .thenCompose(_ -> proposer.commitChange(new Change.FinishPartitionMove(move)));
  }

  private CompletableFuture<?> switchGroup(PartitionMove move) {
    long startMillis = loop.getMonotonicMillis();
    return log.callLeader(move.source(), new SealPartition(toGeneration(move)))
        .thenCompose(
            seal ->
                copyToQuorum(move, seal.endOffset())
                    .thenCompose(
                        _ -> log.callLeader(move.target(), new AdoptPartition(seal.handover()))))
        .thenCompose(_ -> proposer.commitChange(new Change.SwitchPartitionGroup(move)))
        .thenRun(
            () ->
                LOGGER.info(
                    "moved {}; it was sealed for {} ms",
                    move,
                    loop.getMonotonicMillis() - startMillis));
  }

  /** Completes when the target's leader and a majority have the rows. The others continue. */
  private CompletableFuture<?> copyToQuorum(PartitionMove move, long endOffset) {
    if (!isCurrent(move)) {
      return CompletableFuture.failedFuture(createCancellation(move));
    }
    var request =
        new CopyPartition(toGeneration(move), layout.getMembers(move.source()), endOffset);
    List<Address> replicas = layout.getMembers(move.target());
    List<CompletableFuture<Boolean>> copies =
        replicas.stream()
            .map(replica -> repeatCopy(move, () -> log.callServer(replica, request)))
            .toList();
    CompletableFuture<Boolean> majority = new CompletableFuture<>();
    AtomicInteger successCount = new AtomicInteger();
    AtomicInteger failureCount = new AtomicInteger();
    for (CompletableFuture<Boolean> copy : copies) {
      loop.observe(
          copy,
          _ -> {
            if (2 * successCount.incrementAndGet() > replicas.size()) {
              majority.complete(true);
            }
          },
          failure -> {
            if (2 * failureCount.incrementAndGet() >= replicas.size()) {
              majority.completeExceptionally(failure);
            }
          });
    }
    return majority.thenCompose(
        _ -> repeatCopy(move, () -> log.callLeader(move.target(), request)));
  }

  private CompletableFuture<Boolean> repeatCopy(
      PartitionMove move, Supplier<CompletableFuture<PartitionCopied>> step) {
    return step.get()
        .thenCompose(
            copied -> {
              if (copied.isComplete()) {
                return CompletableFuture.completedFuture(true);
              }
              return isCurrent(move)
                  ? repeatCopy(move, step)
                  : CompletableFuture.failedFuture(createCancellation(move));
            });
  }

  private boolean isCurrent(PartitionMove move) {
    return !isStopped && (layout.listMoves().contains(move) || layout.canStart(move));
  }

  private static TermflowException createCancellation(PartitionMove move) {
    return new TermflowException(SqlState.QUERY_CANCELED, "the move of " + move + " was canceled");
  }

  private static PartitionGeneration toGeneration(PartitionMove move) {
    return new PartitionGeneration(move.tableId(), move.partition(), move.generation());
  }
}
