package io.termflow.simulation;

import io.termflow.core.Checks;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.ConsensusGroup.StateMachine;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The guarantees of Raft for one group, without its messages. Entries commit while the leader
 * reaches a majority; a new leader inherits a random prefix of the uncommitted ones, and the old
 * leader learns of its deposition late. Members keep snapshots on their own disks.
 */
final class SimulatedConsensus {
  private static final long TICK_MICROS = 100_000;
  private static final int SNAPSHOT_INTERVAL = 64;
  private static final String SNAPSHOT_PATH = "consensus/snapshot";

  private record Snapshot(long index, byte[] bytes) {}

  private record Proposal(byte[] entry, CompletableFuture<Boolean> future, long syncedMicros) {}

  private final SimulatedCluster cluster;
  private final List<Address> addresses;
  private final Map<String, Member> members = new TreeMap<>();
  private final List<byte[]> committedEntries = new ArrayList<>();
  private final List<Proposal> proposals = new ArrayList<>();
  private @Nullable Snapshot latestSnapshot;
  private @Nullable Member leader;
  private long term;
  private int leaderlessTickCount;

  SimulatedConsensus(SimulatedCluster cluster, List<Address> addresses) {
    this.cluster = cluster;
    this.addresses = new ArrayList<>(addresses);
    cluster.scheduleMicros(TICK_MICROS, this::handleTick);
  }

  ConsensusGroup addMember(
      SimulatedProcess process, EventLoop loop, ConsensusGroup.StateMachine stateMachine) {
    Member member = new Member(process, loop, stateMachine);
    members.put(process.getName(), member);
    loop.execute(member::recover);
    return member;
  }

  /** Returns an action that replaces the group's log with its present content. */
  Runnable copyLog() {
    List<byte[]> entries = List.copyOf(committedEntries);
    Snapshot snapshot = latestSnapshot;
    return () -> {
      proposals.clear();
      committedEntries.clear();
      committedEntries.addAll(entries);
      latestSnapshot = snapshot;
    };
  }

  /** Returns an action that sets the group's term back to its present value. */
  Runnable copyTerm() {
    long copiedTerm = term;
    return () -> term = copiedTerm;
  }

  boolean hasMember(SimulatedProcess process) {
    return addresses.contains(process.getConfig().listenAddress());
  }

  private boolean areConnected(Member first, Member second) {
    SimulatedNetwork network = cluster.getNetwork();
    return hasMember(first.process)
        && hasMember(second.process)
        && first.process.isActive()
        && second.process.isActive()
        && !network.isBlocked(first.process.getName(), second.process.getName())
        && !network.isBlocked(second.process.getName(), first.process.getName());
  }

  private boolean hasQuorum(Member member) {
    return members.values().stream().filter(other -> areConnected(member, other)).count()
        > addresses.size() / 2;
  }

  private void handleTick() {
    cluster.scheduleMicros(TICK_MICROS, this::handleTick);
    if (leader != null && hasQuorum(leader)) {
      leaderlessTickCount = 0;
      commitProposals();
    } else if (++leaderlessTickCount > 3 + cluster.getRandom().nextInt(4) || term == 0) {
      electLeader();
    }
  }

  private void electLeader() {
    proposals
        .subList(0, cluster.getRandom().nextInt(proposals.size() + 1))
        .forEach(proposal -> committedEntries.add(proposal.entry()));
    proposals.clear();
    if (leader != null) {
      Member deposed = leader;
      long deposedTerm = term;
      deposed.loop.schedule(cluster.getRandom().nextInt(800), () -> deposed.stepDown(deposedTerm));
    }
    List<Member> candidates = members.values().stream().filter(this::hasQuorum).toList();
    leader =
        candidates.isEmpty()
            ? null
            : candidates.get(cluster.getRandom().nextInt(candidates.size()));
    if (leader != null) {
      term++;
      leaderlessTickCount = 0;
    }
  }

  private void commitProposals() {
    Member current = leader;
    if (current == null || !hasQuorum(current)) {
      return;
    }
    while (!proposals.isEmpty() && proposals.getFirst().syncedMicros() <= cluster.getTimeMicros()) {
      Proposal proposal = proposals.removeFirst();
      committedEntries.add(proposal.entry());
      current.futuresByIndex.put((long) committedEntries.size(), proposal.future());
    }
    for (Member member : members.values()) {
      if (areConnected(current, member)
          && (member.appliedIndex < committedEntries.size()
              || (member == current && member.ledTerm != term))) {
        int commitIndex = committedEntries.size();
        long delayMicros = member == current ? 0 : cluster.getNetwork().drawDelayMicros();
        cluster.scheduleMicros(
            delayMicros, () -> member.loop.execute(() -> member.applyEntries(commitIndex)));
      }
    }
  }

  private final class Member implements ConsensusGroup {
    private final SimulatedProcess process;
    private final EventLoop loop;
    private final StateMachine stateMachine;
    private final Map<Long, CompletableFuture<Boolean>> futuresByIndex = new HashMap<>();
    private final List<CompletableFuture<Boolean>> openFutures = new ArrayList<>();
    private final long recoveryIndex = committedEntries.size();
    private long appliedIndex;
    private long snapshotIndex;
    private long ledTerm;
    private boolean isRestoring = true;

    Member(SimulatedProcess process, EventLoop loop, StateMachine stateMachine) {
      this.process = process;
      this.loop = loop;
      this.stateMachine = stateMachine;
    }

    @Override
    public CompletableFuture<?> appendEntry(long expectedTerm, byte[] entry) {
      Checks.checkState(
          entry.length <= MAX_ENTRY_BYTES, "entry of " + entry.length + " bytes is too large");
      CompletableFuture<Boolean> future = createFuture(expectedTerm);
      if (isLeading(expectedTerm)) {
        long syncStartMicros =
            proposals.isEmpty()
                ? cluster.getTimeMicros()
                : Math.max(cluster.getTimeMicros(), proposals.getLast().syncedMicros());
        proposals.add(new Proposal(entry, future, syncStartMicros + cluster.getEntrySyncMicros()));
        cluster.scheduleMicros(
            2 * cluster.getNetwork().drawDelayMicros(), SimulatedConsensus.this::commitProposals);
      }
      return future;
    }

    @Override
    public CompletableFuture<?> confirmLeadership(long expectedTerm) {
      // A single member completes the future before the caller sees it.
      if (isLeading(expectedTerm) && hasQuorum(this) && loop.getRandom().nextBoolean()) {
        return CompletableFuture.completedFuture(true);
      }
      CompletableFuture<Boolean> future = createFuture(expectedTerm);
      confirmWithQuorum(expectedTerm, future);
      return future;
    }

    @Override
    public List<Address> getMembers() {
      return List.copyOf(addresses);
    }

    /** The change takes effect at one instant, and a later failure can hide that it has. */
    @Override
    public CompletableFuture<?> setMembership(
        long expectedTerm, Address address, boolean isMember) {
      return loop.createDelay(loop.getRandom().nextInt(300))
          .thenCompose(_ -> confirmLeadership(expectedTerm))
          .thenCompose(
              _ -> {
                if (!isMember) {
                  addresses.remove(address);
                } else if (!addresses.contains(address)) {
                  if (cluster.findProcess(address.host()) == null) {
                    throw new TermflowException(
                        SqlState.CANNOT_CONNECT_NOW, address + " does not catch up");
                  }
                  addresses.add(address);
                }
                return loop.createDelay(loop.getRandom().nextInt(50));
              })
          .thenCompose(_ -> confirmLeadership(expectedTerm));
    }

    @Override
    public CompletableFuture<Boolean> transferLeadership(long expectedTerm, int memberIndex) {
      return transferLeadership(expectedTerm, other -> memberIndex == ANY_MEMBER);
    }

    @Override
    public CompletableFuture<Boolean> transferLeadership(long expectedTerm, Address successor) {
      return transferLeadership(
          expectedTerm, other -> other.process.getName().equals(successor.host()));
    }

    @Override
    public void requestLeadership(List<Address> leaders, boolean isForced) {
      Member current = leader;
      long currentTerm = term;
      if (current != null && leaders.contains(current.process.getConfig().listenAddress())) {
        current.loop.execute(
            () -> {
              var _ = current.transferLeadership(currentTerm, other -> other == this);
            });
      }
    }

    private CompletableFuture<Boolean> transferLeadership(
        long expectedTerm, Predicate<Member> isCandidate) {
      Member successor =
          members.values().stream()
              .filter(
                  other ->
                      other != this
                          && isCandidate.test(other)
                          && areConnected(this, other)
                          && hasQuorum(other)
                          && !other.isRecovering()
                          && getMembers().contains(other.process.getConfig().listenAddress()))
              .findFirst()
              .orElse(null);
      if (successor == null || !isLeading(expectedTerm)) {
        return CompletableFuture.completedFuture(false);
      }
      electLeader();
      leader = successor;
      loop.execute(() -> stepDown(expectedTerm));
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public boolean isRecovering() {
      return appliedIndex < recoveryIndex;
    }

    private void confirmWithQuorum(long expectedTerm, CompletableFuture<Boolean> future) {
      if (isLeading(expectedTerm) && hasQuorum(this)) {
        loop.schedule(0, () -> future.complete(true));
      } else if (!future.isDone()) {
        loop.schedule(50, () -> confirmWithQuorum(expectedTerm, future));
      }
    }

    private boolean isLeading(long expectedTerm) {
      return leader == this && term == expectedTerm && ledTerm == expectedTerm;
    }

    private CompletableFuture<Boolean> createFuture(long expectedTerm) {
      if (ledTerm != expectedTerm) {
        return CompletableFuture.failedFuture(createRefusal());
      }
      CompletableFuture<Boolean> future = new CompletableFuture<>();
      openFutures.add(future);
      future.whenComplete((_, _) -> openFutures.removeIf(open -> open == future));
      return future;
    }

    private TermflowException createRefusal() {
      return new TermflowException(
          SqlState.CANNOT_CONNECT_NOW, process.getName() + " is not the leader");
    }

    private void stepDown(long deposedTerm) {
      if (ledTerm == deposedTerm) {
        ledTerm = 0;
        futuresByIndex.clear();
        List.copyOf(openFutures).forEach(future -> future.completeExceptionally(createRefusal()));
        stateMachine.handleStepDown();
      }
    }

    private void recover() {
      isRestoring = false;
      if (process.getDisk().exists(SNAPSHOT_PATH)) {
        restoreSnapshot(
            RecordCodec.decode(Snapshot.class, process.getDisk().readFile(SNAPSHOT_PATH)));
      }
    }

    private void restoreSnapshot(Snapshot snapshot) {
      isRestoring = true;
      loop.observe(
          stateMachine.restoreSnapshot(snapshot.index(), snapshot.bytes()),
          _ -> {
            isRestoring = false;
            appliedIndex = snapshot.index();
            snapshotIndex = snapshot.index();
            saveSnapshot(snapshot);
          },
          process::halt);
    }

    private void saveSnapshot(Snapshot snapshot) {
      if (process.getDisk().getFreeBytes() > 2L * snapshot.bytes().length + 1024) {
        process.getDisk().replaceFile(SNAPSHOT_PATH, RecordCodec.encode(Snapshot.class, snapshot));
      }
      if (latestSnapshot == null || latestSnapshot.index() < snapshot.index()) {
        latestSnapshot = snapshot;
      }
    }

    private void applyEntries(long commitIndex) {
      if (ledTerm != 0 && ledTerm != term) {
        stepDown(ledTerm);
      }
      if (!isRestoring
          && leader != this
          && addresses.size() > 1
          && latestSnapshot != null
          && latestSnapshot.index() > appliedIndex + 2 * SNAPSHOT_INTERVAL) {
        restoreSnapshot(latestSnapshot);
      }
      while (!isRestoring && appliedIndex < commitIndex && process.isAlive()) {
        appliedIndex++;
        stateMachine.applyEntry(appliedIndex, committedEntries.get((int) appliedIndex - 1));
        CompletableFuture<Boolean> future = futuresByIndex.remove(appliedIndex);
        if (future != null) {
          future.complete(true);
        }
      }
      if (isRestoring) {
        return;
      }
      if (appliedIndex >= snapshotIndex + SNAPSHOT_INTERVAL) {
        long index = appliedIndex;
        snapshotIndex = index;
        loop.observe(
            stateMachine.takeSnapshot(),
            bytes -> saveSnapshot(new Snapshot(index, bytes)),
            _ -> {});
      }
      if (leader == this && ledTerm != term && appliedIndex == committedEntries.size()) {
        ledTerm = term;
        stateMachine.handleLeadership(term);
      }
    }
  }
}
