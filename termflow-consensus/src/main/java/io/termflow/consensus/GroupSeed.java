package io.termflow.consensus;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.protocol.runtime.ConsensusGroup.StateMachine;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The final state of a single server, from which a replicated group starts. The server stores it as
 * the group's first snapshot. The other members are empty, so {@link VoteGuard} lets them elect
 * only that server. The file is deleted once the group has committed an entry.
 */
public final class GroupSeed {
  private static final String PATH = "raft-seed";

  final LogPosition position;
  final byte[] state;

  private GroupSeed(LogPosition position, byte[] state) {
    this.position = position;
    this.state = state;
  }

  public static boolean isStored(Disk disk) {
    return disk.exists(PATH);
  }

  /**
   * Stores the state that {@code target} has after the single server's recovery. {@code
   * singleServer} starts that recovery into the state machine that it receives, and {@code
   * stateCheck} can refuse the result. Call it on {@code loop}.
   */
  public static CompletableFuture<?> createSeed(
      Disk disk,
      EventLoop loop,
      StateMachine target,
      Supplier<CompletableFuture<?>> stateCheck,
      Consumer<StateMachine> singleServer) {
    Recorder recorder = new Recorder(target);
    singleServer.accept(recorder);
    return recorder.recovered.thenCompose(
        position ->
            target
                .takeSnapshot()
                .thenCompose(state -> stateCheck.get().thenApply(_ -> state))
                .thenCompose(
                    state ->
                        loop.runBlocking(() -> new GroupSeed(position, state).writeSeed(disk))));
  }

  static GroupSeed readSeed(Disk disk) {
    ByteReader input = new ByteReader(SnapshotFiles.decodeContent(disk.readFile(PATH), PATH));
    return new GroupSeed(new LogPosition(input.readLong(), input.readLong()), input.readBytes());
  }

  static void deleteSeed(Disk disk) {
    disk.deleteFile(PATH);
    disk.syncDirectory("");
  }

  private GroupSeed writeSeed(Disk disk) {
    ByteWriter output = new ByteWriter(state.length + 32);
    output.writeLong(position.term());
    output.writeLong(position.index());
    output.writeBytes(state);
    disk.replaceFile(PATH, SnapshotFiles.encodeContent(output.toByteArray()));
    return this;
  }

  /** Passes on the recovery, and withholds the leadership, so that no new entry follows. */
  private static final class Recorder implements StateMachine {
    final CompletableFuture<LogPosition> recovered = new CompletableFuture<>();
    private final StateMachine target;
    private long appliedIndex;

    Recorder(StateMachine target) {
      this.target = target;
    }

    @Override
    public void applyEntry(long index, byte[] entry) {
      appliedIndex = index;
      target.applyEntry(index, entry);
    }

    @Override
    public boolean isBacklogFull() {
      return target.isBacklogFull();
    }

    @Override
    public CompletableFuture<byte[]> takeSnapshot() {
      return target.takeSnapshot();
    }

    @Override
    public CompletableFuture<?> restoreSnapshot(long index, byte[] snapshot) {
      appliedIndex = index;
      return target.restoreSnapshot(index, snapshot);
    }

    @Override
    public void handleLeadership(long term) {
      recovered.complete(new LogPosition(term, appliedIndex + 1));
    }

    @Override
    public void handleStepDown() {}
  }
}
