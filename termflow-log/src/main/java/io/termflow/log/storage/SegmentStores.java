package io.termflow.log.storage;

import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The stores of all partitions on this server, and the queue that orders changes to them. */
public final class SegmentStores {
  private static final String DIRECTORY = "partitions";

  private static final Pattern STORE_NAME = Pattern.compile("(\\d+)-(\\d+)(?:-(\\d+))?");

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

  /** Runs {@code deletion} before the changes that wait for space. It must not need any itself. */
  public void submitDeletion(Runnable deletion) {
    queue.submitUrgentOperation(deletion);
  }

  /** Returns the stores on this disk of the tables that match {@code isIncluded}. It blocks. */
  public List<SegmentStore> listStores(LongPredicate isIncluded) {
    List<SegmentStore> found = new ArrayList<>();
    for (String name : disk.listFiles(DIRECTORY)) {
      Matcher parts = STORE_NAME.matcher(name);
      if (parts.matches() && isIncluded.test(Long.parseLong(parts.group(1)))) {
        found.add(
            getStore(
                new PartitionId(Long.parseLong(parts.group(1)), Integer.parseInt(parts.group(2))),
                parts.group(3) == null ? 0 : Integer.parseInt(parts.group(3))));
      }
    }
    return found;
  }

  /** Removes what is left of tables that a durable snapshot records as dropped. */
  public CompletableFuture<?> deleteTables(Set<Long> tableIds) {
    return submitChange(
        () -> {
          for (String name : disk.listFiles(DIRECTORY)) {
            if (STORE_NAME.matcher(name).matches()
                && tableIds.contains(Long.parseLong(name.substring(0, name.indexOf('-'))))) {
              String directory = DIRECTORY + "/" + name;
              disk.listFiles(directory).forEach(file -> disk.deleteFile(directory + "/" + file));
              disk.deleteFile(directory);
            }
          }
        });
  }
}
