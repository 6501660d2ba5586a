package io.termflow.log.storage;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.runtime.Disk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The committed rows of one partition on this server's disk: the offsets from the floor to the end,
 * as blocks in segment files. Every segment but the last is synced, so a crash leaves a prefix, and
 * replayed entries fill in the rest.
 *
 * <p>All calls block. Those that change the files must not overlap each other; reads may run on any
 * thread at any time.
 */
public final class SegmentStore {
  /** The floor of a dropped table's partition. */
  public static final long DROPPED = Long.MAX_VALUE;

  private static final int MAX_CACHED_INDEX_COUNT = 8;

  /** A committed block that is synced in a row file, and waits for its frame in a segment. */
  private record Reference(
      long startOffset, BlockAddress address, boolean isStatementEnd, long timeMicros) {
    long getEndOffset() {
      return startOffset + address.rowCount();
    }
  }

  private final Disk disk;
  private final PartitionId id;
  private final long segmentBytes;
  private final NumberedFiles files;
  private final String floorPath;
  private final RowFiles rowFiles;
  private final Map<Long, SegmentIndex> closedIndexes = new LinkedHashMap<>(16, 0.75f, true);
  private final NavigableMap<Long, Reference> pendingReferences = new ConcurrentSkipListMap<>();
  private final NavigableSet<Long> damagedOffsets = new ConcurrentSkipListSet<>();
  private NavigableSet<Long> segmentStarts = new TreeSet<>();
  private @Nullable SegmentIndex active;
  private long floorOffset;
  private boolean isOpen;
  private volatile boolean isDirty;
  private volatile long knownEndOffset;
  private final AtomicInteger pendingDiscardCount = new AtomicInteger();

  /** The size of the active segment when it was last synced or opened. */
  private volatile long syncedBytes;

  SegmentStore(Disk disk, String directory, PartitionId id, long segmentBytes, RowFiles rowFiles) {
    this.rowFiles = rowFiles;
    this.disk = disk;
    this.id = id;
    this.segmentBytes = segmentBytes;
    files = new NumberedFiles(disk, directory, ".segment");
    floorPath = directory + "/floor";
  }

  /**
   * Finds the end, reading only the last segment, and removes a torn tail. Other calls do this
   * implicitly. If the rows end before {@code requiredEndOffset}, it fails and changes nothing.
   */
  public synchronized void openFiles(long requiredEndOffset) {
    if (isOpen) {
      return;
    }
    floorOffset =
        disk.exists(floorPath) ? Frame.parseFile(disk.readFile(floorPath), floorPath).first() : 0;
    segmentStarts = files.listNumbers();
    long lastStart = segmentStarts.isEmpty() ? floorOffset : segmentStarts.last();
    String path = files.getPath(lastStart);
    SegmentIndex last = null;
    if (!segmentStarts.isEmpty()) {
      try (Disk.File file = disk.openFile(path)) {
        last = SegmentIndex.verifyBlocks(file, lastStart, path);
      }
    }
    long endOffset = Math.max(floorOffset, last == null ? 0 : last.getEndOffset());
    if (endOffset < requiredEndOffset) {
      throw Frame.createCorruption(
          path,
          "the intact rows of "
              + id
              + " end at offset "
              + endOffset
              + ", expected "
              + requiredEndOffset);
    }
    if (last != null) {
      try (Disk.File file = disk.openFile(path)) {
        file.truncate(last.getByteCount());
      }
      isDirty = true;
      syncedBytes = last.getByteCount();
    }
    active = last;
    deleteSegmentsBelowFloor();
    isOpen = true;
  }

  public synchronized long getFloorOffset() {
    openFiles(0);
    return floorOffset;
  }

  public synchronized long getEndOffset() {
    openFiles(0);
    long endOffset = active == null ? floorOffset : active.getEndOffset();
    knownEndOffset = endOffset;
    return endOffset;
  }

  /** Returns the last result of {@link #getEndOffset}, and does not block. */
  public long getKnownEndOffset() {
    return pendingDiscardCount.get() > 0 ? 0 : knownEndOffset;
  }

  /**
   * Returns the change that deletes all rows, so that they can be appended again. From this call
   * on, {@link #getKnownEndOffset} does not count them.
   */
  public Runnable prepareDiscard() {
    pendingDiscardCount.incrementAndGet();
    return this::discardRows;
  }

  /** Deletes the last segment first, so that a crash leaves a prefix. */
  private synchronized void discardRows() {
    for (long start : files.listNumbers().descendingSet()) {
      disk.deleteFile(files.getPath(start));
      disk.syncDirectory(files.directory());
    }
    segmentStarts.clear();
    closedIndexes.clear();
    active = null;
    knownEndOffset = floorOffset;
    pendingDiscardCount.decrementAndGet();
  }

  /** Appends the rows of {@code block} that are not stored yet. */
  public void appendBlock(StoredBlock block) {
    appendBlock(block, null);
  }

  /** With an {@code address}, at which the block is synced, only a reference is appended. */
  public void appendBlock(StoredBlock block, @Nullable BlockAddress address) {
    long endOffset = getEndOffset();
    if (block.getEndOffset() <= endOffset) {
      return;
    }
    if (address != null && block.startOffset() >= endOffset) {
      appendReference(
          new Reference(block.startOffset(), address, block.isStatementEnd(), block.timeMicros()));
      return;
    }
    EncodedBatch rows =
        block.startOffset() >= endOffset
            ? block.rows()
            : MixedBatches.sliceBatch(
                block.rows(), (int) (endOffset - block.startOffset()), block.rows().rowCount());
    ByteWriter output = new ByteWriter(RowFiles.getFrameBytes(rows));
    appendFrame(
        Frame.writeFrame(
            output,
            Math.max(endOffset, block.startOffset()),
            rows.rowCount(),
            block.isStatementEnd() ? Frame.STATEMENT_END : 0,
            block.timeMicros(),
            writer -> RecordCodec.write(writer, EncodedBatch.class, rows)),
        output);
  }

  /**
   * Makes a statement whose blocks are synced in the row files readable, and does not block. {@link
   * #appendReferences} must follow.
   */
  public void addReferences(long startOffset, List<BlockAddress> addresses, long timeMicros) {
    long offset = startOffset;
    for (int index = 0; index < addresses.size(); index++) {
      var reference =
          new Reference(offset, addresses.get(index), index == addresses.size() - 1, timeMicros);
      pendingReferences.put(offset, reference);
      offset = reference.getEndOffset();
    }
  }

  /** Appends those of the added references that start below {@code endOffset}. */
  public void appendReferences(long endOffset) {
    for (Reference reference : pendingReferences.headMap(endOffset).values()) {
      if (reference.startOffset() >= getEndOffset()) {
        appendReference(reference);
      } else if (reference.getEndOffset() > getEndOffset()) {
        appendBlock(readPending(reference));
      }
      pendingReferences.remove(reference.startOffset());
    }
  }

  private StoredBlock readPending(Reference reference) {
    return new StoredBlock(
        reference.startOffset(),
        readReference(reference.startOffset(), reference.address()),
        reference.isStatementEnd(),
        reference.timeMicros());
  }

  private void appendReference(Reference reference) {
    ByteWriter output = new ByteWriter(64);
    appendFrame(
        Frame.writeFrame(
            output,
            reference.startOffset(),
            reference.address().rowCount(),
            (reference.isStatementEnd() ? Frame.STATEMENT_END : 0) | Frame.REFERENCE,
            reference.timeMicros(),
            writer -> RecordCodec.write(writer, BlockAddress.class, reference.address())),
        output);
  }

  private void appendFrame(Frame frame, ByteWriter output) {
    long endOffset = getEndOffset();
    if (frame.first() > endOffset) {
      throw Frame.createCorruption(
          files.directory(),
          "the rows of "
              + id
              + " from offset "
              + endOffset
              + " to "
              + frame.first()
              + " are missing");
    }
    SegmentIndex segment = getActive();
    if (segment == null || segment.getWeightBytes() >= segmentBytes) {
      syncFiles();
      segment = startSegment(endOffset);
    }
    isDirty = true;
    try (Disk.File file = disk.openFile(files.getPath(segment.getStartOffset()))) {
      file.write(segment.getByteCount(), output.getBuffer(), 0, output.getLength());
    }
    synchronized (this) {
      segment.addFrame(frame);
      knownEndOffset = frame.getEnd();
    }
  }

  public void syncFiles() {
    SegmentIndex segment = getActive();
    if (isDirty && segment != null) {
      String path = files.getPath(segment.getStartOffset());
      try (Disk.File file = disk.openFile(path)) {
        DiskQueue.syncFile(file, path, syncedBytes);
      }
      syncedBytes = segment.getByteCount();
      disk.syncDirectory(files.directory());
      isDirty = false;
    }
  }

  /** Records durably that the rows below {@code offset} are removed, and deletes their segments. */
  public void raiseFloor(long offset) {
    if (offset > getFloorOffset()) {
      Frame.replaceFile(disk, floorPath, offset, new byte[0]);
      synchronized (this) {
        floorOffset = offset;
        deleteSegmentsBelowFloor();
      }
    }
  }

  /** Frees space without a write. A restart does not need the segments before the last one. */
  public synchronized void deleteClosedSegments(long endOffset) {
    while (segmentStarts.size() > 1
        && requireNonNull(segmentStarts.higher(segmentStarts.first())) <= endOffset) {
      long start = segmentStarts.first();
      disk.deleteFile(files.getPath(start));
      segmentStarts.remove(start);
      closedIndexes.remove(start);
    }
  }

  /**
   * Returns consecutive verified blocks, from the one that holds {@code fromOffset}. They end with
   * the segment, at {@code toOffset} or after about {@code maxBytes}.
   */
  public List<StoredBlock> readBlocks(long fromOffset, long toOffset, long maxBytes) {
    List<StoredBlock> blocks = new ArrayList<>();
    try {
      readBlocks(fromOffset, toOffset, maxBytes, blocks);
    } catch (TermflowException failure) {
      if (failure.getSqlState() == SqlState.DATA_CORRUPTED) {
        damagedOffsets.add(blocks.isEmpty() ? fromOffset : blocks.getLast().getEndOffset());
      }
      throw failure;
    }
    return blocks;
  }

  /** Returns whether a read has found damage since the last {@link #createRepair}. */
  public boolean hasDamage() {
    return !damagedOffsets.isEmpty();
  }

  private void readBlocks(long fromOffset, long toOffset, long maxBytes, List<StoredBlock> blocks) {
    // A reference is removed after its append, so it is looked up before the end.
    Map.Entry<Long, Reference> pending = pendingReferences.floorEntry(fromOffset);
    if (pending != null
        && fromOffset < pending.getValue().getEndOffset()
        && fromOffset >= getEndOffset()) {
      blocks.add(readPending(pending.getValue()));
      return;
    }
    String path;
    Disk.File file;
    long startPosition;
    long endPosition;
    synchronized (this) {
      SegmentIndex segment = findSegment(fromOffset);
      List<SegmentIndex.Location> locations = segment.getLocationsFrom(fromOffset);
      startPosition = locations.getFirst().position();
      endPosition = startPosition;
      // A repair inserts a segment that replaces the rest of a damaged one.
      Long nextStart = segmentStarts.higher(segment.getStartOffset());
      long stopOffset = nextStart == null ? toOffset : Math.min(toOffset, nextStart);
      for (SegmentIndex.Location location : locations) {
        endPosition = location.getEndPosition();
        if (location.frame().getEnd() >= stopOffset || endPosition - startPosition >= maxBytes) {
          break;
        }
      }
      path = files.getPath(segment.getStartOffset());
      file = openSegment(path);
    }
    byte[] bytes;
    try (file) {
      bytes = file.read(startPosition, Math.toIntExact(endPosition - startPosition));
    }
    long byteCount = 0;
    for (int position = 0; position < bytes.length && byteCount <= maxBytes; ) {
      Frame frame = Frame.parseFrame(bytes, position, path);
      if (frame == null) {
        throw Frame.createCorruption(
            path, "checksum mismatch at byte " + (startPosition + position));
      }
      ByteReader payload = frame.openPayload(bytes, position);
      EncodedBatch rows =
          frame.isReference()
              ? readReference(frame.first(), RecordCodec.read(payload, BlockAddress.class))
              : RecordCodec.read(payload, EncodedBatch.class);
      byteCount += EncodedBatches.countBytes(rows);
      blocks.add(new StoredBlock(frame.first(), rows, frame.isStatementEnd(), frame.timeMicros()));
      position += frame.getByteCount();
    }
  }

  /**
   * Returns the highest end of a statement, at most {@code maxOffset}, up to which all rows from
   * {@code fromOffset} were written before {@code cutoffMicros}; {@code fromOffset} if there is
   * none. The rows of a damaged segment expire with the first intact row after them.
   */
  public long findExpiredOffset(long fromOffset, long maxOffset, long cutoffMicros) {
    long expiredOffset = fromOffset;
    for (long offset = fromOffset; offset < Math.min(maxOffset, getEndOffset()); ) {
      synchronized (this) {
        List<SegmentIndex.Location> locations;
        try {
          locations = findSegment(offset).getLocationsFrom(offset);
        } catch (TermflowException failure) {
          Long nextStart = segmentStarts.higher(offset);
          if (!isDamage(failure) || nextStart == null) {
            throw failure;
          }
          offset = nextStart;
          continue;
        }
        for (SegmentIndex.Location location : locations) {
          offset = location.frame().getEnd();
          if (offset > maxOffset || location.frame().timeMicros() >= cutoffMicros) {
            return expiredOffset;
          }
          expiredOffset = location.frame().isStatementEnd() ? offset : expiredOffset;
        }
      }
    }
    return expiredOffset;
  }

  /** Returns whether {@code failure} concerns this server's file, so that another copy can help. */
  public static boolean isDamage(TermflowException failure) {
    return failure.getSqlState() == SqlState.DATA_CORRUPTED
        || failure.getSqlState() == SqlState.IO_ERROR;
  }

  /** Returns the error for a read of an offset below {@code floorOffset}. */
  public static TermflowException createRemovedError(
      PartitionId id, long offset, long floorOffset) {
    return new TermflowException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        floorOffset == DROPPED
            ? "table " + id.tableId() + " was dropped"
            : "retention has removed offset "
                + offset
                + " of "
                + id
                + "; the log starts at offset "
                + floorOffset);
  }

  /** Returns the object that finds and restores the missing rows below this store's end. */
  public SegmentRepair createRepair() {
    NavigableSet<Long> offsets = new TreeSet<>(damagedOffsets);
    damagedOffsets.removeAll(offsets);
    return new SegmentRepair(this, files, rowFiles, offsets);
  }

  synchronized NavigableSet<Long> listSegmentStarts() {
    openFiles(0);
    return new TreeSet<>(segmentStarts);
  }

  /** Returns null if the file is missing, or retention has deleted it. */
  synchronized Disk.@Nullable File tryOpenSegment(long start) {
    return disk.exists(files.getPath(start)) ? disk.openFile(files.getPath(start)) : null;
  }

  /** Stores {@code frames} as the closed segment at {@code start}, unless that is the last one. */
  void insertSegment(long start, byte[] frames) {
    if (listSegmentStarts().higher(start) != null) {
      disk.replaceFile(files.getPath(start), frames);
      synchronized (this) {
        segmentStarts.add(start);
        closedIndexes.remove(start);
      }
    }
  }

  private synchronized @Nullable SegmentIndex getActive() {
    return active;
  }

  private synchronized SegmentIndex startSegment(long startOffset) {
    segmentStarts.add(startOffset);
    syncedBytes = 0;
    active = new SegmentIndex(startOffset);
    return active;
  }

  /** Retention can delete the row file after the reference was read. */
  private EncodedBatch readReference(long startOffset, BlockAddress address) {
    try {
      return rowFiles.readBlock(address);
    } catch (TermflowException failure) {
      throw startOffset < getFloorOffset()
          ? createRemovedError(id, startOffset, getFloorOffset())
          : failure;
    }
  }

  private Disk.File openSegment(String path) {
    if (!disk.exists(path)) {
      throw Frame.createCorruption(path, "the file is missing");
    }
    return disk.openFile(path);
  }

  /** Returns the index of the segment that holds {@code offset}. */
  private SegmentIndex findSegment(long offset) {
    if (offset < getFloorOffset()) {
      throw createRemovedError(id, offset, floorOffset);
    }
    Long start = segmentStarts.floor(offset);
    SegmentIndex index = start == null ? null : loadIndex(start);
    if (index == null || offset >= index.getEndOffset()) {
      throw Frame.createCorruption(
          start == null ? files.directory() : files.getPath(start),
          "no intact block holds offset " + offset + " of " + id);
    }
    return index;
  }

  private SegmentIndex loadIndex(long start) {
    SegmentIndex index =
        active != null && active.getStartOffset() == start ? active : closedIndexes.get(start);
    if (index == null) {
      String path = files.getPath(start);
      try (Disk.File file = openSegment(path)) {
        index = SegmentIndex.readHeaders(file, start, path);
      }
      closedIndexes.put(start, index);
      if (closedIndexes.size() > MAX_CACHED_INDEX_COUNT) {
        closedIndexes.remove(closedIndexes.keySet().iterator().next());
      }
    }
    return index;
  }

  private void deleteSegmentsBelowFloor() {
    while (active != null) {
      long start = segmentStarts.first();
      Long next = segmentStarts.higher(start);
      if ((next == null ? active.getEndOffset() : next) > floorOffset) {
        return;
      }
      disk.deleteFile(files.getPath(start));
      segmentStarts.remove(start);
      closedIndexes.remove(start);
      if (next == null) {
        active = null;
      }
    }
  }
}
