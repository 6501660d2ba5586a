package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.SystemEnvironment;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Real Ratis members in one JVM, with a relay on every link. The state is a list of integers. */
final class TestGroup implements AutoCloseable {
  private static final String HOST = "127.0.0.1";
  private static final long TIMEOUT_SECONDS = 60;
  private static final long SNAPSHOT_INTERVAL_BYTES = 256 << 10;

  /** One run of a member's process. */
  static final class Replica implements ConsensusGroup.StateMachine {
    final int index;
    final List<Integer> values = new CopyOnWriteArrayList<>();
    final SystemEnvironment environment;
    final EventLoop loop;
    final AtomicLong freeBytes = new AtomicLong(Long.MAX_VALUE);
    final RatisConsensus consensus =
        new RatisConsensus(SNAPSHOT_INTERVAL_BYTES, _ -> freeBytes.get());
    volatile ConsensusGroup group;
    volatile long leaderTerm;
    volatile boolean hasRestoredSnapshot;
    volatile boolean isBacklogFull;

    private final boolean hasIndependentWitness;

    Replica(int index, NodeConfig config, boolean hasIndependentWitness) {
      this.hasIndependentWitness = hasIndependentWitness;
      this.index = index;
      environment = SystemEnvironment.open(config);
      loop = environment.createEventLoop("replica");
    }

    CompletableFuture<?> appendValue(long term, int value, int byteCount) {
      byte[] entry = ByteBuffer.allocate(byteCount).putInt(value).array();
      return CompletableFuture.supplyAsync(() -> group.appendEntry(term, entry), loop)
          .thenCompose(future -> future);
    }

    CompletableFuture<Boolean> transferLeadership(long term, int memberIndex) {
      return CompletableFuture.supplyAsync(() -> group.transferLeadership(term, memberIndex), loop)
          .thenCompose(future -> future);
    }

    CompletableFuture<Boolean> forceLeadershipTransfer(int memberIndex) {
      return CompletableFuture.supplyAsync(
              () -> group.forceLeadershipTransfer(leaderTerm, group.getMembers().get(memberIndex)),
              loop)
          .thenCompose(future -> future);
    }

    CompletableFuture<?> confirmLeadership(long term) {
      return CompletableFuture.supplyAsync(() -> group.confirmLeadership(term), loop)
          .thenCompose(future -> future);
    }

    @Override
    public void applyEntry(long logIndex, byte[] entry) {
      values.add(ByteBuffer.wrap(entry).getInt());
    }

    @Override
    public boolean hasIndependentWitness() {
      return hasIndependentWitness;
    }

    @Override
    public boolean isBacklogFull() {
      return isBacklogFull;
    }

    @Override
    public CompletableFuture<byte[]> takeSnapshot() {
      ByteBuffer snapshot = ByteBuffer.allocate(Integer.BYTES * values.size());
      values.forEach(snapshot::putInt);
      return CompletableFuture.completedFuture(snapshot.array());
    }

    @Override
    public CompletableFuture<?> restoreSnapshot(long logIndex, byte[] snapshot) {
      CompletableFuture<Boolean> restored = new CompletableFuture<>();
      loop.schedule(
          50,
          () -> {
            values.clear();
            for (ByteBuffer input = ByteBuffer.wrap(snapshot); input.hasRemaining(); ) {
              values.add(input.getInt());
            }
            hasRestoredSnapshot = true;
            restored.complete(true);
          });
      return restored;
    }

    @Override
    public void handleLeadership(long term) {
      leaderTerm = term;
    }

    @Override
    public void handleStepDown() {
      leaderTerm = 0;
    }
  }

  private final Path directory;
  private final TcpRelay[][] relays;
  private final Replica[] replicas;
  private final List<Integer> acknowledgedValues = new ArrayList<>();
  private final List<Address> fixedAddresses = new ArrayList<>();
  private int nextValue;

  /** Applies to the members that start afterwards. */
  boolean hasIndependentWitness = true;

  TestGroup(Path directory, int memberCount) throws IOException {
    this.directory = directory;
    replicas = new Replica[memberCount];
    relays = new TcpRelay[memberCount][memberCount];
    for (int source = 0; source < memberCount; source++) {
      for (int target = 0; target < memberCount; target++) {
        relays[source][target] = new TcpRelay();
      }
    }
  }

  Path getDirectory(int index) {
    return directory.resolve("member-" + index);
  }

  Path findLogDirectory(int index) throws IOException {
    return findEntry(findEntry(getDirectory(index).resolve("raft"), "*"), "current");
  }

  Path findOpenSegment(int index) throws IOException {
    return findEntry(findLogDirectory(index), "log_inprogress_*");
  }

  private static Path findEntry(Path parent, String glob) throws IOException {
    try (var entries = Files.newDirectoryStream(parent, glob)) {
      return entries.iterator().next();
    }
  }

  Replica getReplica(int index) {
    return replicas[index];
  }

  void startAll() throws IOException {
    for (int index = 0; index < replicas.length; index++) {
      startMember(index);
    }
  }

  void stopAll() {
    IntStream.range(0, replicas.length).forEach(this::stopMember);
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return probe.getLocalPort();
    }
  }

  /** Returns the addresses, by index, of the members that are started without relays. */
  List<Address> listFixedAddresses() {
    // Outgoing connections cannot take a port below the ephemeral range while its member is down.
    for (int port = ThreadLocalRandom.current().nextInt(9_000, 9_990);
        fixedAddresses.size() < replicas.length;
        port++) {
      try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        fixedAddresses.add(new Address(HOST, probe.getLocalPort() - 1));
      } catch (IOException _) {
        // The port is in use.
      }
    }
    return fixedAddresses;
  }

  /** Without {@code founders}, the member waits to be added. */
  Replica startMember(int index, List<Address> founders) {
    return startMember(index, fixedAddresses.get(index), founders);
  }

  Replica startMember(int index) throws IOException {
    int raftPort = findFreePort();
    List<Address> members =
        IntStream.range(0, replicas.length)
            .mapToObj(
                target ->
                    new Address(
                        HOST, (target == index ? raftPort : relays[index][target].getPort()) - 1))
            .toList();
    Replica replica = startMember(index, members.get(index), members);
    Arrays.stream(relays).forEach(row -> row[index].setTargetPort(raftPort));
    return replica;
  }

  private Replica startMember(int index, Address address, List<Address> members) {
    Replica replica =
        new Replica(
            index,
            new NodeConfig(
                "test",
                "member-" + index,
                Role.LOG,
                "host",
                getDirectory(index),
                address,
                HOST,
                null,
                List.of(),
                members,
                false),
            hasIndependentWitness);
    replicas[index] = replica;
    replica.group =
        replica.consensus.joinGroup(replica.environment, replica.loop, members, replica);
    return replica;
  }

  void stopMember(int index) {
    Replica replica = replicas[index];
    if (replica != null) {
      Arrays.stream(relays).forEach(row -> row[index].setTargetPort(0));
      replicas[index] = null;
      replica.consensus.close();
      replica.environment.close();
    }
  }

  void setIsolated(int index, boolean isIsolated) {
    for (int other = 0; other < replicas.length; other++) {
      relays[index][other].setBlocked(isIsolated);
      relays[other][index].setBlocked(isIsolated);
    }
  }

  void setRequestsBlocked(int index, boolean isBlocked) {
    Arrays.stream(relays[index]).forEach(relay -> relay.setBlocked(isBlocked));
  }

  /** Returns the leader of the highest term, or null. */
  Replica findLeader() {
    return Arrays.stream(replicas)
        .filter(replica -> replica != null && replica.leaderTerm > 0)
        .max(Comparator.comparingLong(replica -> replica.leaderTerm))
        .orElse(null);
  }

  /** Appends until {@code valueCount} more values are acknowledged, and returns the leader. */
  Replica appendValues(int valueCount, int byteCount) throws Exception {
    Replica leader = null;
    for (int expectedCount = acknowledgedValues.size() + valueCount;
        acknowledgedValues.size() < expectedCount; ) {
      waitUntil(() -> findLeader() != null);
      leader = findLeader();
      int value = nextValue++;
      if (leader != null
          && leader
              .appendValue(leader.leaderTerm, value, byteCount)
              .handle((_, failure) -> failure == null)
              .get(TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        acknowledgedValues.add(value);
      }
    }
    return leader;
  }

  /** Waits until all running members have the same values, which include the acknowledged ones. */
  void waitUntilConverged() throws InterruptedException {
    List<Replica> running = Arrays.stream(replicas).filter(Objects::nonNull).toList();
    waitUntil(
        () ->
            running.stream()
                .allMatch(
                    replica ->
                        replica.values.equals(running.getFirst().values)
                            && replica.values.containsAll(acknowledgedValues)));
    List<Integer> values = running.getFirst().values;
    assertEquals(values.stream().sorted().distinct().toList(), values);
    waitUntil(
        () ->
            running.size() == 1
                || running.stream()
                    .allMatch(
                        replica ->
                            Files.exists(getDirectory(replica.index).resolve("raft-recovered"))));
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertTrue(
          System.nanoTime() < deadlineNanos,
          "the condition does not hold after " + TIMEOUT_SECONDS + " s");
      Thread.sleep(5);
    }
  }

  @Override
  public void close() throws IOException {
    stopAll();
    for (TcpRelay[] row : relays) {
      for (TcpRelay relay : row) {
        relay.close();
      }
    }
  }
}
