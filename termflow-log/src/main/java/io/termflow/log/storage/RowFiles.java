package io.termflow.log.storage;

import static java.util.Objects.requireNonNullElseGet;

import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongPredicate;

/**
 * The files that hold the blocks of large statements, which entries and segments refer to. The
 * leader chooses each block's address, and never uses one twice. A replica that missed a block has
 * a hole there. All calls block.
 */
public final class RowFiles {
  private static final int MAX_LENGTH_FIELD_BYTES = 5;

  /** Adjacent blocks share a write up to this size, since each write waits in the disk's queue. */
  private static final int MAX_WRITE_BYTES = 2 << 20;

  private final Disk disk;
  private final NumberedFiles files;
  private final Queue<ByteWriter> spareBuffers = new ConcurrentLinkedQueue<>();

  /** A failed sync truncates its file, which must not remove the blocks of another write. */
  private final Map<Long, Object> writeLocks = new ConcurrentHashMap<>();

  /** The files whose directory entries this process has synced. */
  private final Set<Long> durableFileIds = ConcurrentHashMap.newKeySet();

  /** No sync of these files has failed, because that would have ended this process. */
  private final Set<Long> createdFileIds = ConcurrentHashMap.newKeySet();

  RowFiles(Disk disk) {
    this.disk = disk;
    files = new NumberedFiles(disk, "rows", ".rows");
  }

  /** Returns an upper bound of the size of the frame that holds {@code rows}. */
  public static int getFrameBytes(EncodedBatch rows) {
    return Frame.HEADER_BYTES
        + EncodedBatches.countBytes(rows)
        + MAX_LENGTH_FIELD_BYTES * (rows.columns().size() + 4);
  }

  /** Writes {@code blocks} durably, with one sync per file. Calls may overlap. */
  void writeBlocks(List<StoreBlock> blocks) {
    Map<Long, List<StoreBlock>> blocksByFile = new TreeMap<>();
    for (StoreBlock block : blocks) {
      blocksByFile.computeIfAbsent(block.address().fileId(), _ -> new ArrayList<>()).add(block);
    }
    ByteWriter buffer = requireNonNullElseGet(spareBuffers.poll(), () -> new ByteWriter(1024));
    blocksByFile.forEach(
        (fileId, fileBlocks) -> {
          synchronized (writeLocks.computeIfAbsent(fileId, _ -> new Object())) {
            writeFile(fileId, fileBlocks, buffer);
          }
        });
    if (buffer.getBuffer().length <= 2 * MAX_WRITE_BYTES) {
      spareBuffers.add(buffer);
    }
  }

  /** Returns whether the block was written here, without a check of its payload. */
  boolean hasBlock(BlockAddress address) {
    String path = files.getPath(address.fileId());
    if (!disk.exists(path)) {
      return false;
    }
    try (Disk.File file = disk.openFile(path)) {
      Frame frame =
          file.getSize() < address.position() + address.length()
              ? null
              : Frame.parseHeader(file.read(address.position(), Frame.HEADER_BYTES), 0, path);
      return frame != null && frame.first() == address.position();
    }
  }

  /** Fails with {@code DATA_CORRUPTED} unless this server has the intact block. */
  EncodedBatch readBlock(BlockAddress address) {
    return readBlock(address, false);
  }

  /**
   * Also rewrites and syncs the block, because its first sync may have been interrupted, or have
   * failed and left the pages clean.
   */
  public EncodedBatch recoverBlock(BlockAddress address) {
    return readBlock(address, true);
  }

  /** Returns 0 if this server lacks the file. */
  public long getFileBytes(long fileId) {
    if (!disk.exists(files.getPath(fileId))) {
      return 0;
    }
    try (Disk.File file = disk.openFile(files.getPath(fileId))) {
      return file.getSize();
    }
  }

  public void deleteFiles(LongPredicate isUnused) {
    for (long fileId : files.listNumbers()) {
      if (isUnused.test(fileId)) {
        durableFileIds.remove(fileId);
        createdFileIds.remove(fileId);
        writeLocks.remove(fileId);
        disk.deleteFile(files.getPath(fileId));
      }
    }
  }

  private void writeFile(long fileId, List<StoreBlock> blocks, ByteWriter buffer) {
    String path = files.getPath(fileId);
    try (Disk.File file = disk.openFile(path)) {
      long syncedBytes = file.getSize();
      if (syncedBytes == 0) {
        createdFileIds.add(fileId);
      }
      buffer.truncate(0);
      for (int index = 0; index < blocks.size(); index++) {
        BlockAddress address = blocks.get(index).address();
        appendFrame(blocks.get(index), buffer);
        long endPosition = address.position() + address.length();
        if (index + 1 == blocks.size()
            || blocks.get(index + 1).address().position() != endPosition
            || buffer.getLength() + blocks.get(index + 1).address().length() > MAX_WRITE_BYTES) {
          // Recent blocks are read from the heap, so the page cache would only add a copy.
          file.writeUncached(
              endPosition - buffer.getLength(), buffer.getBuffer(), 0, buffer.getLength());
          buffer.truncate(0);
        }
      }
      DiskQueue.syncFile(file, path, syncedBytes);
    }
    syncName(fileId);
  }

  private static void appendFrame(StoreBlock block, ByteWriter buffer) {
    int endPosition = buffer.getLength() + block.address().length();
    Frame.writeFrame(
        buffer,
        block.address().position(),
        block.rows().rowCount(),
        0,
        0,
        writer -> RecordCodec.write(writer, EncodedBatch.class, block.rows()));
    int frameEnd = buffer.reserveBytes(endPosition - buffer.getLength());
    Arrays.fill(buffer.getBuffer(), frameEnd, endPosition, (byte) 0);
  }

  private void syncName(long fileId) {
    if (!durableFileIds.contains(fileId)) {
      disk.syncDirectory(files.directory());
      durableFileIds.add(fileId);
    }
  }

  private EncodedBatch readBlock(BlockAddress address, boolean shouldSync) {
    String path = files.getPath(address.fileId());
    if (!disk.exists(path)) {
      throw Frame.createCorruption(path, "the file is missing");
    }
    try (Disk.File file = disk.openFile(path)) {
      byte[] bytes = file.read(address.position(), address.length());
      Frame frame = Frame.parseFrame(bytes, 0, path);
      if (frame == null || frame.first() != address.position()) {
        throw Frame.createCorruption(path, "checksum mismatch at byte " + address.position());
      }
      if (shouldSync) {
        if (!createdFileIds.contains(address.fileId())) {
          file.writeUncached(address.position(), bytes, 0, bytes.length);
        }
        file.sync();
        syncName(address.fileId());
      }
      return RecordCodec.read(frame.openPayload(bytes, 0), EncodedBatch.class);
    }
  }
}
