package io.termflow.worker.store;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.FetchedChunks;
import io.termflow.protocol.message.CheckpointMessage.ListChunks;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.CheckpointMessage.StoredChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.StatusMessage.DiskUsage;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.DiskCongestion;
import io.termflow.worker.runtime.WorkerDisk;
import io.termflow.worker.store.SegmentFile.Location;
import io.termflow.worker.store.SegmentFile.NamedChunk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checkpoint chunks on this worker's disk, for its own tasks and for others. One sync covers
 * all chunks that arrived during the previous one, and only synced chunks are visible.
 */
public final class ChunkStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChunkStore.class);
  private static final long SEGMENT_BYTES = 8 << 20;
  private static final long MAX_BATCH_BYTES = 4 << 20;
  private static final int MAX_SPARE_SEGMENTS = 32;

  /** From this size on, writing costs more than the sync. */
  private static final long MAX_LINGERING_BYTES = 256 << 10;

  /**
   * A store with the deltas of this many terms receives several within {@link
   * WorkerTiming#CHUNK_SYNC_INTERVAL}.
   */
  private static final int BUSY_TERM_COUNT = 16;

  /**
   * The lowest {@code priority} is written first, so large deltas do not delay other views. It is
   * the sum of the write's size and the bytes written before its arrival, so none starves.
   */
  private record PendingWrite(
      long priority, List<NamedChunk> chunks, CompletableFuture<Message.Done> future) {}

  private final EventLoop loop;
  private final Disk disk;
  private final ChunkAdmission admission;
  private final DiskCongestion congestion;
  private final ChunkIndex index = new ChunkIndex();
  private final Queue<SegmentFile> spareSegments = new ArrayDeque<>();
  private final Queue<PendingWrite> pendingWrites =
      new PriorityQueue<>(Comparator.comparingLong(PendingWrite::priority));
  private final ByteWriter writeBuffer = new ByteWriter(4096);
  private final DeltaPredictor deltaPredictor = new DeltaPredictor();
  private EventLoop.@Nullable Timer lingerTimer;
  private @Nullable SegmentFile activeSegment;

  /** When the most urgent of {@code pendingWrites} is due. */
  private long writeDueMillis = Long.MAX_VALUE;

  private long nextSyncMillis = Long.MIN_VALUE;
  private long nextSegmentNumber;
  private long writtenBytes;
  private boolean isWriting;
  private boolean isCompacting;

  /** Reads the existing files, so it blocks. */
  public ChunkStore(EventLoop loop, Disk disk, WorkerDisk space) {
    admission = new ChunkAdmission(space, index);
    congestion = space.getCongestion();
    this.loop = loop;
    this.disk = disk;
    List<String> names =
        disk.listFiles(SegmentFile.DIRECTORY).stream()
            .filter(name -> name.matches("\\d{16}"))
            .toList();
    for (String name : names) {
      SegmentFile segment = SegmentFile.open(disk, Long.parseLong(name));
      index.addSegment(segment);
      segment.recoverChunks(name.equals(names.getLast())).forEach(index::addLocation);
      nextSegmentNumber = segment.getNumber() + 1;
    }
    nextSegmentNumber += loop.getRandom().nextLong(1L << Integer.SIZE);
  }

  ChunkIndex getIndex() {
    return index;
  }

  public CompletableFuture<Message.Done> storeChunks(StoreChunks request) {
    List<NamedChunk> chunks = new ArrayList<>();
    long byteCount = 0;
    for (StateDelta.Chunk chunk : request.chunks()) {
      byteCount += chunk.bytes().length;
      chunks.add(new NamedChunk(request.writer(), request.firstSequence() + chunks.size(), chunk));
    }
    TermflowException refusal = admission.reserveBytes(request.writer().viewId(), byteCount);
    if (refusal != null) {
      return CompletableFuture.supplyAsync(
          () -> {
            throw refusal;
          },
          loop);
    }
    long nowMillis = loop.getMonotonicMillis();
    boolean isAnotherDeltaExpected = deltaPredictor.recordWrite(request.writer(), nowMillis);
    boolean endsRecovery = request.writer().term() > 1 && request.firstSequence() == 0;
    if (byteCount >= MAX_LINGERING_BYTES || endsRecovery) {
      return enqueueWrite(chunks, nowMillis);
    }
    if (isAnotherDeltaExpected) {
      return enqueueWrite(chunks, nowMillis + WorkerTiming.CHUNK_LINGER.getMillis());
    }
    return enqueueWrite(
        chunks, deltaPredictor.getTermCount() >= BUSY_TERM_COUNT ? nextSyncMillis : nowMillis);
  }

  public CompletableFuture<DiskUsage> measureDisk() {
    return loop.runBlocking(disk::measureUsage);
  }

  /** A corrupt chunk is listed until a read has found the corruption. */
  public StoredChunks listChunks(ListChunks request) {
    Map<Long, List<ChunkSpan>> spans = new TreeMap<>();
    for (TaskId writer : index.getWriters()) {
      if (request.viewId() == null || request.viewId() == writer.viewId()) {
        spans
            .computeIfAbsent(writer.viewId(), _ -> new ArrayList<>())
            .addAll(index.listSpans(writer));
      }
    }
    return new StoredChunks(spans);
  }

  public CompletableFuture<FetchedChunks> fetchChunks(FetchChunks request) {
    List<Location> selected = new ArrayList<>();
    long sequence = request.firstSequence();
    for (long byteCount = 0;
        sequence < request.endSequence() && byteCount < MAX_BATCH_BYTES;
        sequence++) {
      Location location = index.findLocation(request.writer(), sequence);
      if (location == null) {
        break;
      }
      // A copy is confirmed only by its checksum, so even chunks that are not returned are read.
      if (request.selection() != Selection.RESULT || location.isResult()) {
        selected.add(location);
        byteCount += location.length();
      }
    }
    long nextSequence = sequence;
    return readChunks(selected)
        .thenCompose(
            chunks ->
                chunks.size() == selected.size()
                    ? CompletableFuture.completedFuture(
                        new FetchedChunks(
                            nextSequence,
                            request.selection() == Selection.NONE
                                ? List.of()
                                : chunks.stream().map(NamedChunk::chunk).toList()))
                    : fetchChunks(request));
  }

  /**
   * Releases empty segments, and moves the chunks out of a sparse one.
   *
   * @param isNeeded whether a chunk is worth moving, given its writer and sequence number
   */
  void reclaimSpace(BiPredicate<TaskId, Long> isNeeded) {
    List<SegmentFile> deleted = new ArrayList<>(spareSegments);
    spareSegments.clear();
    Set<SegmentFile> sparse = new HashSet<>();
    for (SegmentFile segment : index.listSegments()) {
      long byteCount = index.getLiveBytes(segment);
      if (segment != activeSegment && byteCount == 0) {
        index.removeSegment(segment);
        deleted.addFirst(segment);
      } else if (segment != activeSegment && byteCount < segment.getEndPosition() / 4) {
        sparse.add(segment);
      }
    }
    // Spares in proportion to the used segments cover the writes until the next call.
    while (!deleted.isEmpty()
        && spareSegments.size() < Math.min(MAX_SPARE_SEGMENTS, 1 + index.getSegmentCount() / 3)) {
      spareSegments.add(deleted.removeFirst());
    }
    for (SegmentFile segment : deleted) {
      loop.observe(
          loop.runBlocking(
              () -> {
                segment.delete(disk);
                return segment;
              }),
          _ -> {},
          failure -> LOGGER.warn("cannot delete a checkpoint file: {}", failure.getMessage()));
    }
    if (!isCompacting && !sparse.isEmpty()) {
      moveChunks(
          index.listLocations().stream()
              .filter(
                  location ->
                      sparse.contains(location.segment())
                          && isNeeded.test(location.writer(), location.sequence()))
              .collect(Collectors.toCollection(ArrayDeque::new)));
    }
  }

  /**
   * Reads a few MiB of {@code remaining}, and removes the corrupt chunks from the index. Their
   * tasks, or the coordinator for an idle checkpoint, then replace them.
   */
  void verifyChunks(Queue<Location> remaining) {
    loop.observe(readChunks(removeBatch(remaining)), _ -> {}, _ -> {});
  }

  /** Skips the locations that were deleted or replaced since they were listed. */
  private List<Location> removeBatch(Queue<Location> remaining) {
    List<Location> batch = new ArrayList<>();
    for (long byteCount = 0; byteCount < MAX_BATCH_BYTES && !remaining.isEmpty(); ) {
      Location location = remaining.remove();
      if (index.isCurrent(location)) {
        batch.add(location);
        byteCount += location.length();
      }
    }
    return batch;
  }

  private void moveChunks(Queue<Location> remaining) {
    List<Location> batch = removeBatch(remaining);
    isCompacting = !batch.isEmpty();
    if (isCompacting) {
      loop.observe(
          readChunks(batch).thenCompose(chunks -> enqueueWrite(chunks, loop.getMonotonicMillis())),
          _ -> moveChunks(remaining),
          _ -> isCompacting = false);
    }
  }

  /**
   * Omits, and removes from the index, each chunk that is corrupt or whose segment was reused
   * meanwhile.
   */
  private CompletableFuture<List<NamedChunk>> readChunks(List<Location> locations) {
    if (locations.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<Location> unreadable = new ArrayList<>();
    return loop.runBlocking(
            () -> {
              List<NamedChunk> chunks = new ArrayList<>();
              for (Location location : locations) {
                StateDelta.Chunk chunk = location.segment().readChunk(location);
                if (chunk == null) {
                  unreadable.add(location);
                } else {
                  chunks.add(new NamedChunk(location.writer(), location.sequence(), chunk));
                }
              }
              return chunks;
            })
        .thenApply(
            chunks -> {
              for (Location location : unreadable) {
                if (index.isCurrent(location)) {
                  LOGGER.error(
                      "checkpoint chunk {} of {} in file {} is corrupt; another copy is used",
                      location.sequence(),
                      location.writer(),
                      SegmentFile.getPath(location.segment().getNumber()));
                  index.removeLocation(location);
                }
              }
              return chunks;
            });
  }

  private CompletableFuture<Message.Done> enqueueWrite(List<NamedChunk> chunks, long dueMillis) {
    long byteCount = chunks.stream().mapToLong(named -> named.chunk().bytes().length).sum();
    PendingWrite write =
        new PendingWrite(writtenBytes + byteCount, chunks, new CompletableFuture<>());
    pendingWrites.add(write);
    if (dueMillis < writeDueMillis) {
      writeDueMillis = dueMillis;
      scheduleWrite();
    }
    return write.future();
  }

  private void scheduleWrite() {
    if (isWriting || pendingWrites.isEmpty()) {
      return;
    }
    if (lingerTimer != null) {
      lingerTimer.cancel();
      lingerTimer = null;
    }
    long nowMillis = loop.getMonotonicMillis();
    if (writeDueMillis <= nowMillis) {
      startWrite();
    } else {
      lingerTimer = loop.schedule(writeDueMillis - nowMillis, this::startWrite);
    }
  }

  private void startWrite() {
    isWriting = true;
    lingerTimer = null;
    nextSyncMillis = loop.getMonotonicMillis() + WorkerTiming.CHUNK_SYNC_INTERVAL.getMillis();
    List<PendingWrite> writes = new ArrayList<>();
    List<NamedChunk> chunks = new ArrayList<>();
    for (long byteCount = 0; byteCount < MAX_BATCH_BYTES && !pendingWrites.isEmpty(); ) {
      writes.add(pendingWrites.remove());
      for (NamedChunk named : writes.getLast().chunks()) {
        chunks.add(named);
        byteCount += named.chunk().bytes().length;
        writtenBytes += named.chunk().bytes().length;
      }
    }
    if (pendingWrites.isEmpty()) {
      writeDueMillis = Long.MAX_VALUE;
    }
    loop.observe(
        getWritableSegment().thenCompose(segment -> appendChunks(segment, chunks)),
        locations -> {
          locations.forEach(index::addLocation);
          finishWrite();
          writes.forEach(write -> write.future().complete(Message.DONE));
        },
        failure -> {
          // After a failed write or sync, the state of the file's tail is unknown.
          activeSegment = null;
          finishWrite();
          writes.forEach(write -> write.future().completeExceptionally(failure));
        });
  }

  private CompletableFuture<List<Location>> appendChunks(
      SegmentFile segment, List<NamedChunk> chunks) {
    // The end is taken on the writing thread, so that a busy loop does not count as a busy disk.
    record Append(List<Location> locations, long endMillis) {}
    long startMillis = loop.getMonotonicMillis();
    return loop.runBlocking(
            () -> new Append(segment.appendChunks(chunks, writeBuffer), loop.getMonotonicMillis()))
        .thenApply(
            append -> {
              congestion.recordWrite(writeBuffer.getLength(), startMillis, append.endMillis());
              return append.locations();
            });
  }

  private void finishWrite() {
    isWriting = false;
    scheduleWrite();
  }

  private CompletableFuture<SegmentFile> getWritableSegment() {
    if (activeSegment != null && activeSegment.getEndPosition() < SEGMENT_BYTES) {
      return CompletableFuture.completedFuture(activeSegment);
    }
    long number = nextSegmentNumber++;
    SegmentFile reused = spareSegments.poll();
    return loop.runBlocking(() -> SegmentFile.create(disk, number, reused))
        .thenApply(
            segment -> {
              activeSegment = segment;
              index.addSegment(segment);
              return segment;
            });
  }
}
