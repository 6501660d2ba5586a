package io.termflow.coordinator;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.message.MembershipMessage.GetSavedLogPosition;
import io.termflow.protocol.message.MembershipMessage.SaveLogPosition;
import io.termflow.protocol.message.MembershipMessage.SavedLogPosition;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.RequestBatcher;
import io.termflow.protocol.runtime.SlotFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The position of a single log server, which each coordinator syncs outside Raft. A write is
 * acknowledged once all coordinators have it, so a majority of them knows of every such write even
 * if a minority has lost its disks. See journal/log-position-beside-raft.md.
 */
final class LogPositionStore {
  private static final String PATH = "log-position";
  private static final long READ_TIMEOUT_MILLIS = 2000;

  private final EventLoop loop;
  private final SlotFile<SavedLogPosition> file;
  private final RequestBatcher<Done> batcher;
  private SavedLogPosition receivedPosition;
  private SavedLogPosition savedPosition;

  /** Reads the file, so it blocks. */
  LogPositionStore(EventLoop loop, Disk disk) {
    this.loop = loop;
    file = new SlotFile<>(disk, PATH, DiskFormat.COORDINATOR_STATE, SavedLogPosition.class);
    savedPosition =
        Objects.requireNonNullElse(
            file.loadRecord("the coordinator's file " + PATH), new SavedLogPosition(0, 0));
    receivedPosition = savedPosition;
    batcher = new RequestBatcher<>(loop, () -> 0, this::writeFile);
  }

  SavedLogPosition getSavedPosition() {
    return savedPosition;
  }

  /** {@code admissionId} and {@code coordinators} are those of this coordinator's state. */
  CompletableFuture<Done> savePosition(
      SaveLogPosition request, long admissionId, List<Address> coordinators) {
    SavedLogPosition position = request.position();
    if (position.admissionId() != admissionId
        || !Set.copyOf(request.coordinators()).equals(Set.copyOf(coordinators))) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "the log server's admission or its list of coordinators is not that of this coordinator");
    }
    if (receivedPosition.admissionId() != admissionId
        || position.entryCount() > receivedPosition.entryCount()) {
      receivedPosition = position;
    }
    return batcher.submitCall();
  }

  private CompletableFuture<Done> writeFile() {
    SavedLogPosition position = receivedPosition;
    return loop.runBlocking(
            () -> {
              file.saveRecord(position);
              return Message.DONE;
            })
        .thenApply(
            done -> {
              savedPosition = position;
              return done;
            });
  }

  /** Returns the positions of a majority of {@code coordinators}, or fails with {@code 57P03}. */
  CompletableFuture<List<SavedLogPosition>> readMajority(List<Address> coordinators) {
    if (coordinators.size() <= 1) {
      return CompletableFuture.completedFuture(List.of(savedPosition));
    }
    CompletableFuture<List<SavedLogPosition>> result = new CompletableFuture<>();
    List<SavedLogPosition> positions = new ArrayList<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Address coordinator : coordinators) {
      Connection connection = loop.connect(coordinator, Connection.Handler.NONE);
      calls.add(
          connection
              .call(new GetSavedLogPosition(), READ_TIMEOUT_MILLIS)
              .whenComplete((_, _) -> connection.close())
              .thenAccept(
                  position -> {
                    positions.add(position);
                    if (2 * positions.size() > coordinators.size()) {
                      result.complete(List.copyOf(positions));
                    }
                  }));
    }
    var _ =
        CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) ->
                    result.completeExceptionally(
                        new TermflowException(
                            SqlState.CANNOT_CONNECT_NOW,
                            "only %d of %d coordinators have reported the log's position"
                                .formatted(positions.size(), coordinators.size()))));
    return result;
  }
}
