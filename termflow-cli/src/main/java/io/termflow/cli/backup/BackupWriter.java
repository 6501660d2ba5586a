package io.termflow.cli.backup;

import io.termflow.cli.command.CommandException;
import io.termflow.frontend.backup.BackupFormat.MessageType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyOut;

/**
 * Saves the output of termflow.backup as objects that are named by their content, and writes only
 * those that the target lacks. The previous backup stays valid until the new manifest replaces it.
 *
 * <p>Of concurrent backups of one generation, only the first replaces the manifest. It deletes only
 * objects of its own or an earlier generation, and the next generation reuses only those that it
 * keeps, so no backup deletes an object of a later manifest.
 */
public final class BackupWriter {
  /** The mean size of an object. A change costs about twice as much in a repeated backup. */
  private static final int MEAN_OBJECT_BYTES = 2 << 20;

  private static final int MAX_OBJECT_BYTES = 8 << 20;
  private static final int MAX_UPLOAD_COUNT = 8;
  private static final long MAX_UPLOAD_BYTES = 32 << 20;

  /** {@code writtenBytes} omits the objects that the target already had. */
  public record Result(long totalBytes, long writtenBytes) {}

  private record Upload(FutureTask<Manifest.Entry> task, int byteCount) {}

  private final BackupStore store;
  private final String clusterId;
  private final Instant startTime = Instant.now();
  private final BackupStore.@Nullable ManifestVersion previous;
  private final long generation;

  /** By hash. */
  private final Map<String, Manifest.Entry> reusableObjects = new HashMap<>();

  private final List<Manifest.Entry> objects = new ArrayList<>();
  private final Queue<Upload> uploads = new ArrayDeque<>();
  private final AtomicLong writtenBytes = new AtomicLong();
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();

  /** Refuses a target that has anything but a backup of the same cluster. */
  public BackupWriter(BackupStore store, String clusterId) throws IOException {
    this.store = store;
    this.clusterId = clusterId;
    previous = store.findManifest();
    Map<String, Long> sizes = store.listObjects();
    Set<String> keptNames = new HashSet<>();
    if (previous == null) {
      CommandException.check(
          sizes.keySet().stream()
              .allMatch(name -> name.startsWith(Manifest.OBJECT_DIRECTORY + "/")),
          store.getName() + " is not empty and has no backup; choose another target");
      generation = 1;
    } else {
      Manifest manifest = Manifest.parse(previous.content(), store.getName());
      CommandException.check(
          manifest.clusterId().equals(clusterId),
          store.getName()
              + " has a backup of another cluster or of an earlier release, which this one would replace; choose another target");
      manifest.objects().forEach(object -> keptNames.add(object.name()));
      generation = manifest.generation() + 1;
    }
    sizes.forEach(
        (name, size) -> {
          var object = new Manifest.Entry(name, size);
          if (object.findHash() instanceof String hash
              && (keptNames.contains(name) || Manifest.parseGeneration(name) == generation)) {
            reusableObjects.put(hash, object);
          }
        });
  }

  public Result saveBackup(CopyOut copy) throws IOException, SQLException {
    receiveFrames(copy);
    var manifest = new Manifest(generation, clusterId, startTime.toString(), objects);
    CommandException.check(
        store.replaceManifest(manifest.encode(), previous),
        "another backup has completed in "
            + store.getName()
            + " meanwhile, and stays valid; this one was discarded");
    Set<String> usedNames = objects.stream().map(Manifest.Entry::name).collect(Collectors.toSet());
    for (String name : store.listObjects().keySet()) {
      long objectGeneration = Manifest.parseGeneration(name);
      if (objectGeneration > 0 && objectGeneration <= generation && !usedNames.contains(name)) {
        store.deleteObject(name);
      }
    }
    return new Result(manifest.countBytes(), writtenBytes.get());
  }

  private void receiveFrames(CopyOut copy) throws IOException, SQLException {
    var progress = new ProgressPrinter();
    int partitionIndex = 0;
    long receivedBytes = 0;
    for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
      switch (MessageType.fromCode(message[0])) {
        case FRAME -> addFrame(message);
        case BEGIN_PARTITION -> {
          finishObject();
          partitionIndex = objects.size() + uploads.size();
        }
        case RESTART_PARTITION -> {
          buffer.reset();
          awaitUploads(0);
          objects.subList(partitionIndex, objects.size()).clear();
        }
        case PROGRESS ->
            System.out.println(new String(message, 1, message.length - 1, StandardCharsets.UTF_8));
      }
      receivedBytes += message.length;
      progress.printBytes("Saved", receivedBytes);
    }
    finishObject();
    awaitUploads(0);
  }

  /**
   * A frame's own checksum decides whether it ends its object. The boundaries thus stay where they
   * were when retention removes earlier frames.
   */
  private void addFrame(byte[] message) throws IOException {
    buffer.write(message, 1, message.length - 1);
    int checksum = ByteBuffer.wrap(message).getInt(1 + Integer.BYTES);
    if (Math.floorMod(checksum, MEAN_OBJECT_BYTES) < message.length
        || buffer.size() >= MAX_OBJECT_BYTES) {
      finishObject();
    }
  }

  private void finishObject() throws IOException {
    if (buffer.size() > 0) {
      byte[] content = buffer.toByteArray();
      buffer = new ByteArrayOutputStream();
      var task = new FutureTask<>(() -> storeObject(content));
      uploads.add(new Upload(task, content.length));
      Thread.startVirtualThread(task);
      awaitUploads(MAX_UPLOAD_COUNT);
    }
  }

  private Manifest.Entry storeObject(byte[] content) throws IOException {
    String hash = Manifest.computeHash(content);
    Manifest.Entry existing = reusableObjects.get(hash);
    if (existing != null && existing.byteCount() == content.length) {
      return existing;
    }
    String name = Manifest.formatObjectName(generation, hash);
    store.writeObject(name, content);
    writtenBytes.addAndGet(content.length);
    return new Manifest.Entry(name, content.length);
  }

  private void awaitUploads(int maxRemainingCount) throws IOException {
    while (uploads.size() > maxRemainingCount
        || uploads.stream().mapToLong(Upload::byteCount).sum() > MAX_UPLOAD_BYTES) {
      objects.add(Transfers.awaitResult(uploads.remove().task()));
    }
  }
}
