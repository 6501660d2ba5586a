package io.termflow.log;

import io.termflow.core.TermflowException;
import io.termflow.log.state.LogState;
import io.termflow.log.state.Partition;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.SegmentRepair;
import io.termflow.log.storage.SegmentRepair.MissingRows;
import io.termflow.log.storage.SegmentStores;
import io.termflow.protocol.message.LogMessage.CopiedBlocks;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks after each start that this replica has every row of its partitions, and copies the missing
 * ones from its peers. A store's end does not show that, because any of its files can be an older
 * copy. It checks a partition again when a read has found damage. Confined to the main loop.
 */
final class StoreRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRepair.class);
  private static final long START_POLL_MILLIS = 20;
  private static final long DAMAGE_POLL_MILLIS = 2_000;
  private static final long COPY_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_MILLIS = 200;

  /**
   * After this time, a check that has found nothing continues while the replica counts as ready.
   */
  private static final long MAX_CHECK_WAIT_MILLIS = 30_000;

  private final EventLoop loop;
  private final LogState state;
  private final SegmentStores stores;
  private final Supplier<List<Address>> currentPeers;
  private final ConnectionPool connections;
  private final Deque<Partition> unchecked = new ArrayDeque<>();
  private volatile long readyMillis = Long.MAX_VALUE;

  StoreRepair(
      EventLoop loop, LogState state, SegmentStores stores, Supplier<List<Address>> currentPeers) {
    this.loop = loop;
    this.state = state;
    this.stores = stores;
    this.currentPeers = currentPeers;
    connections = new ConnectionPool(loop, Connection.Handler.NONE);
  }

  void startWhen(BooleanSupplier hasCaughtUp) {
    if (hasCaughtUp.getAsBoolean()) {
      readyMillis = loop.getMonotonicMillis() + MAX_CHECK_WAIT_MILLIS;
      unchecked.addAll(state.getPartitions());
      checkNextPartition();
    } else {
      loop.schedule(START_POLL_MILLIS, () -> startWhen(hasCaughtUp));
    }
  }

  /** May be called from any thread. */
  boolean isIncomplete() {
    return loop.getMonotonicMillis() < readyMillis;
  }

  private void checkDamagedPartitions() {
    state.getPartitions().stream()
        .filter(partition -> partition.getStore().hasDamage())
        .forEach(unchecked::add);
    checkNextPartition();
  }

  private void checkNextPartition() {
    Partition partition = unchecked.poll();
    if (partition == null) {
      readyMillis = Long.MIN_VALUE;
      loop.schedule(DAMAGE_POLL_MILLIS, this::checkDamagedPartitions);
      return;
    }
    PartitionBounds bounds = partition.getBounds();
    SegmentRepair files = partition.getStore().createRepair();
    loop.observe(
        loop.runBlocking(() -> files.listMissingRows(bounds.floorOffset())),
        missing -> {
          if (!missing.isEmpty()) {
            readyMillis = Long.MAX_VALUE;
            LOGGER.warn(
                "This replica lacks {} ranges of {} from offset {}, and copies them from its peers",
                missing.size(),
                bounds.id(),
                missing.getFirst().startOffset());
          }
          new PartitionRepair(bounds, files, missing).requestRows();
        },
        failure -> {
          LOGGER.warn("Cannot check the files of {}: {}", bounds.id(), failure.getMessage());
          checkNextPartition();
        });
  }

  private final class PartitionRepair {
    private final PartitionBounds bounds;
    private final SegmentRepair files;
    private final Deque<MissingRows> missing;

    /** The peers that have answered without the first missing rows. */
    private final Set<Address> peersWithoutRows = new HashSet<>();

    private int peerIndex;

    PartitionRepair(PartitionBounds bounds, SegmentRepair files, List<MissingRows> missing) {
      this.bounds = bounds;
      this.files = files;
      this.missing = new ArrayDeque<>(missing);
    }

    void requestRows() {
      List<Address> peers = currentPeers.get();
      if (!missing.isEmpty() && peersWithoutRows.containsAll(peers)) {
        LOGGER.error("No replica has offset {} of {}", missing.remove().startOffset(), bounds.id());
        peersWithoutRows.clear();
        loop.execute(this::requestRows);
        return;
      } else if (missing.isEmpty()) {
        checkNextPartition();
        return;
      }
      Address peer = peers.get(Math.floorMod(peerIndex, peers.size()));
      Connection connection = connections.getConnection(peer);
      loop.observe(
          connection.call(
              new CopyBlocks(
                  bounds.id().tableId(),
                  bounds.id().partition(),
                  bounds.generation(),
                  missing.getFirst().startOffset()),
              COPY_TIMEOUT_MILLIS),
          copied -> storeRows(peer, copied),
          failure -> handleFailure(peer, connection, failure));
    }

    private void handleFailure(Address peer, Connection connection, TermflowException failure) {
      if (failure.getSqlState().isRetryable()) {
        connection.close();
      } else {
        peersWithoutRows.add(peer);
      }
      peerIndex++;
      loop.schedule(RETRY_MILLIS, this::requestRows);
    }

    private void storeRows(Address peer, CopiedBlocks copied) {
      MissingRows first = missing.getFirst();
      stores.submitChange(
          () -> restoreRows(copied),
          () -> {
            if (first.equals(missing.peekFirst())) {
              peersWithoutRows.add(peer);
              peerIndex++;
            } else {
              peersWithoutRows.clear();
            }
            requestRows();
          });
    }

    /** Runs on the disk queue, while the loop leaves {@code missing} alone. */
    private void restoreRows(CopiedBlocks copied) {
      while (!missing.isEmpty()) {
        MissingRows first = missing.getFirst();
        // Retention has removed the rows below a peer's floor from the whole group.
        long offset =
            first.startOffset() < copied.floorOffset()
                ? copied.floorOffset()
                : files.restoreRows(first, copied.blocks());
        missing.removeFirst();
        if (offset < first.endOffset()) {
          missing.addFirst(new MissingRows(offset, first.endOffset(), first.address()));
          return;
        }
      }
    }
  }
}
