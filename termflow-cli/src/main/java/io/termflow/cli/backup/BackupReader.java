package io.termflow.cli.backup;

import io.termflow.cli.command.CommandException;
import io.termflow.frontend.backup.BackupFormat;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Reads the records of a complete backup, and verifies them. */
public final class BackupReader {
  private static final int MAX_DOWNLOAD_COUNT = 8;
  private static final long MAX_DOWNLOAD_BYTES = 32 << 20;

  /** Receives the content of one object, which is a sequence of whole frames. */
  public interface ObjectConsumer {
    void acceptObject(InputStream content, long byteCount) throws IOException, SQLException;
  }

  private final BackupStore store;
  private final Manifest manifest;

  /** Checks the manifest, and that each of its objects exists with its size. */
  public BackupReader(BackupStore store) throws IOException {
    this.store = store;
    BackupStore.ManifestVersion version = store.findManifest();
    if (version == null) {
      throw new CommandException(
          store.getName() + " has no manifest, so it is not a backup or the backup is incomplete");
    }
    manifest = Manifest.parse(version.content(), store.getName());
    Map<String, Long> sizes = store.listObjects();
    for (Manifest.Entry object : manifest.objects()) {
      Long size = sizes.get(object.name());
      if (size == null || size != object.byteCount()) {
        throw createCorruption(
            object,
            size == null
                ? "is missing"
                : "has " + size + " bytes instead of " + object.byteCount());
      }
    }
  }

  /** Checks every checksum, and returns a description of the backup. */
  String verifyBackup() throws IOException, SQLException {
    var progress = new ProgressPrinter();
    var verifiedBytes = new AtomicLong();
    readObjects(
        (content, byteCount) -> {
          for (long end = verifiedBytes.get() + byteCount; verifiedBytes.get() < end; ) {
            progress.printBytes(
                "Verified",
                verifiedBytes.addAndGet(
                    BackupFormat.HEADER_BYTES + BackupFormat.readPayload(content).length));
          }
        });
    return manifest.countBytes() + " bytes, started at " + manifest.startTime();
  }

  /** Passes the objects to {@code consumer} in order, while it reads and verifies the next ones. */
  public void readObjects(ObjectConsumer consumer) throws IOException, SQLException {
    List<Manifest.Entry> objects = manifest.objects();
    Queue<FutureTask<InputStream>> downloads = new ArrayDeque<>();
    long pendingBytes = 0;
    for (int index = 0; index < objects.size(); index++) {
      while (index + downloads.size() < objects.size()
          && downloads.size() < MAX_DOWNLOAD_COUNT
          && pendingBytes < MAX_DOWNLOAD_BYTES) {
        Manifest.Entry object = objects.get(index + downloads.size());
        var download = new FutureTask<>(() -> openObject(object));
        Thread.startVirtualThread(download);
        downloads.add(download);
        pendingBytes += object.byteCount();
      }
      try (InputStream content = Transfers.awaitResult(downloads.remove())) {
        consumer.acceptObject(content, objects.get(index).byteCount());
      }
      pendingBytes -= objects.get(index).byteCount();
    }
  }

  /**
   * The single file of an earlier release can have any size, and has only its frames' checksums.
   */
  private InputStream openObject(Manifest.Entry object) throws IOException {
    String hash = object.findHash();
    if (hash == null) {
      return new BufferedInputStream(store.openObject(object.name()));
    }
    try (InputStream input = store.openObject(object.name())) {
      byte[] content = new byte[Math.toIntExact(object.byteCount())];
      if (input.readNBytes(content, 0, content.length) < content.length
          || !Manifest.computeHash(content).equals(hash)) {
        throw createCorruption(
            object, "does not match its checksum; delete it before you repeat the backup");
      }
      return new ByteArrayInputStream(content);
    }
  }

  private CommandException createCorruption(Manifest.Entry object, String reason) {
    return new CommandException(
        "the backup is corrupt: " + object.name() + " in " + store.getName() + " " + reason);
  }
}
