package io.termflow.log.storage;

import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The stores of all partitions on this server, and the queue that orders changes to them. */
public final class SegmentStores {
  private static final String DIRECTORY = "partitions";

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final Disk disk;
  private final long segmentBytes;
  private final DiskQueue queue;
  private final RowFiles rowFiles;
  private final Map<String, SegmentStore> stores = new TreeMap<>();

  public SegmentStores(NodeEnvironment environment, EventLoop loop, long segmentBytes) {
    this.environment = environment;
    this.loop = loop;
    this.segmentBytes = segmentBytes;
    disk = environment.getDisk();
    rowFiles = new RowFiles(disk);
    queue = new DiskQueue(loop, environment::halt);
  }

  public RowFiles getRowFiles() {
    return rowFiles;
  }

  public static boolean hasPartitions(Disk disk) {
    return !disk.listFiles(DIRECTORY).isEmpty();
  }

  /** May be called from any thread. */
  public SegmentStore getStore(PartitionId id, int generation) {
    // A partition that returns has a new directory, which the replay of its release leaves alone.
    String directory =
        DIRECTORY
            + "/"
            + id.tableId()
            + "-"
            + id.partition()
            + (generation == 0 ? "" : "-" + generation);
    synchronized (stores) {
      return stores.computeIfAbsent(
          directory, _ -> new SegmentStore(disk, directory, id, segmentBytes, rowFiles));
    }
  }

  /** Runs {@code change}, which may modify any store, after the changes submitted before it. */
  public CompletableFuture<?> submitChange(Runnable change) {
    return queue.submitOperation(change);
  }

  /** Also runs {@code onDone} on the loop afterwards. */
  public void submitChange(Runnable change, Runnable onDone) {
    loop.observe(submitChange(change), _ -> onDone.run(), environment::halt);
  }

  /** Removes what is left of tables that a durable snapshot records as dropped. */
  public CompletableFuture<?> deleteTables(Set<Long> tableIds) {
    return submitChange(
        () -> {
          for (String name : disk.listFiles(DIRECTORY)) {
            if (name.matches("\\d+-\\d+(-\\d+)?")
                && tableIds.contains(Long.parseLong(name.substring(0, name.indexOf('-'))))) {
              String directory = DIRECTORY + "/" + name;
              disk.listFiles(directory).forEach(file -> disk.deleteFile(directory + "/" + file));
              disk.deleteFile(directory);
            }
          }
        });
  }
}
