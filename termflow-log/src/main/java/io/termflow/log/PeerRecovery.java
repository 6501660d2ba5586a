package io.termflow.log;

import io.termflow.log.leader.DiskSpace;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.CopiedBlocks;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the rows that a snapshot describes, and that this replica lacks, from the other replicas.
 */
final class PeerRecovery implements LogState.StoreRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerRecovery.class);
  private static final long COPY_BYTES = 4 << 20;
  private static final long COPY_TIMEOUT_MILLIS = 5_000;
  private static final long PING_TIMEOUT_MILLIS = 100;
  private static final long RETRY_MILLIS = 200;
  private static final long FULL_DISK_RETRY_MILLIS = 1_000;

  private final EventLoop loop;
  private final SegmentStores stores;
  private final DiskSpace diskSpace;
  private final Supplier<List<Address>> currentPeers;
  private final ConnectionPool connections;
  private final ConnectionPool pingConnections;
  private int peerIndex;

  PeerRecovery(
      EventLoop loop,
      SegmentStores stores,
      DiskSpace diskSpace,
      Supplier<List<Address>> currentPeers) {
    this.diskSpace = diskSpace;
    this.loop = loop;
    this.stores = stores;
    this.currentPeers = currentPeers;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
    pingConnections = new ConnectionPool(loop, Connection.Handler.NONE);
  }

  /** Answers a peer from whatever this server has stored. It blocks. */
  static CopiedBlocks readBlocks(SegmentStores stores, CopyBlocks request) {
    SegmentStore store =
        stores.getStore(
            new PartitionId(request.tableId(), request.partition()), request.generation());
    long floorOffset = store.getFloorOffset();
    long fromOffset = Math.max(floorOffset, request.fromOffset());
    return new CopiedBlocks(
        floorOffset,
        fromOffset < store.getEndOffset()
            ? store.readBlocks(fromOffset, Long.MAX_VALUE, COPY_BYTES)
            : List.of());
  }

  @Override
  public CompletableFuture<?> recoverStore(PartitionBounds bounds) {
    CompletableFuture<Done> recovered = new CompletableFuture<>();
    storeBlocks(bounds, new CopiedBlocks(bounds.floorOffset(), List.of()), recovered);
    return recovered;
  }

  /** A disk that is nearly full takes only the peer's floor, until rows are removed. */
  private void storeIfSpace(
      PartitionBounds bounds, CopiedBlocks copied, CompletableFuture<Done> recovered) {
    long byteCount =
        EncodedBatches.countBytes(copied.blocks().stream().map(StoredBlock::rows).toList());
    if (byteCount == 0 || diskSpace.tryConsumeBytes(DiskSpace.Use.REPLICATION, byteCount)) {
      storeBlocks(bounds, copied, recovered);
    } else {
      LOGGER.warn("The log disk is too full to copy the rows of {}", bounds.id());
      loop.schedule(
          FULL_DISK_RETRY_MILLIS,
          () -> storeBlocks(bounds, new CopiedBlocks(copied.floorOffset(), List.of()), recovered));
    }
  }

  private void storeBlocks(
      PartitionBounds bounds, CopiedBlocks copied, CompletableFuture<Done> recovered) {
    SegmentStore store = stores.getStore(bounds.id(), bounds.generation());
    AtomicLong endOffset = new AtomicLong();
    stores.submitChange(
        () -> {
          store.raiseFloor(copied.floorOffset());
          copied.blocks().forEach(store::appendBlock);
          endOffset.set(store.getEndOffset());
          if (endOffset.get() >= bounds.endOffset()) {
            store.syncFiles();
          }
        },
        () -> {
          if (endOffset.get() >= bounds.endOffset()) {
            recovered.complete(Message.DONE);
          } else {
            requestBlocks(bounds, endOffset.get(), recovered, 0);
          }
        });
  }

  private void requestBlocks(
      PartitionBounds bounds,
      long fromOffset,
      CompletableFuture<Done> recovered,
      int failureCount) {
    List<Address> peers = currentPeers.get();
    // Concurrent partitions each try every peer in turn, from the one that last supplied rows.
    int index = (peerIndex + failureCount) % peers.size();
    Connection connection = connections.getConnection(peers.get(index));
    CompletableFuture<CopiedBlocks> response =
        connection
            .call(
                new CopyBlocks(
                    bounds.id().tableId(),
                    bounds.id().partition(),
                    bounds.generation(),
                    fromOffset),
                COPY_TIMEOUT_MILLIS)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    connection.close();
                  }
                })
            .copy();
    // The last peer gets the whole timeout, so that a copy over slow links finishes.
    if (failureCount < peers.size() - 1) {
      cancelIfSilent(response, peers.get(index), peers);
    }
    var _ =
        response.whenComplete(
            (copied, failure) -> {
              if (failure == null
                  && (!copied.blocks().isEmpty() || copied.floorOffset() > fromOffset)) {
                peerIndex = index;
                storeIfSpace(bounds, copied, recovered);
                return;
              }
              if (failureCount % 100 == 10) {
                LOGGER.warn(
                    "Waiting for one of {} to supply offset {} of {}",
                    peers,
                    fromOffset,
                    bounds.id());
              }
              loop.schedule(
                  response.isCancelled() ? 0 : RETRY_MILLIS,
                  () -> requestBlocks(bounds, fromOffset, recovered, failureCount + 1));
            });
  }

  /**
   * Cancels a late {@code response} if {@code source} misses a ping that another peer answers. The
   * source may be the lost leader, whose successor commits nothing until it has the rows.
   */
  private void cancelIfSilent(CompletableFuture<?> response, Address source, List<Address> peers) {
    loop.schedule(
        PING_TIMEOUT_MILLIS,
        () -> {
          if (response.isDone()) {
            return;
          }
          Set<Address> responsivePeers = new HashSet<>();
          for (Address peer : peers) {
            loop.observe(
                pingConnections.getConnection(peer).call(new Message.Ping(), COPY_TIMEOUT_MILLIS),
                _ -> responsivePeers.add(peer),
                _ -> {});
          }
          loop.schedule(
              PING_TIMEOUT_MILLIS,
              () -> {
                if (responsivePeers.isEmpty() || responsivePeers.contains(source)) {
                  cancelIfSilent(response, source, peers);
                } else {
                  response.cancel(false);
                }
              });
        });
  }
}
