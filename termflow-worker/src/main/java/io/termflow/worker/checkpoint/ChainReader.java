package io.termflow.worker.checkpoint;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Yields the chunks of one checkpoint in order, and fetches a few MiB ahead of its consumer. */
public final class ChainReader {
  private static final long READ_AHEAD_BYTES = 8 << 20;

  private final EventLoop loop;
  private final ChunkFetcher fetcher;
  private final long viewId;
  private final int taskIndex;
  private final Selection selection;
  private final Consumer<ChunkFetcher.Fetched> onFetched;
  private final Consumer<TermflowException> onFailure;
  private final Queue<Checkpoint.ChunkRange> ranges;
  private final Queue<byte[]> chunks = new ArrayDeque<>();
  private final Queue<Checkpoint.ChunkRange> unpolledRanges;
  private @Nullable ChainPosition position;
  private long nextSequence = -1;
  private long bufferedBytes;
  private boolean isFetching;

  /** {@code onFetched} is called whenever more can be polled, and after the last fetch. */
  public ChainReader(
      EventLoop loop,
      ChunkFetcher fetcher,
      long viewId,
      int taskIndex,
      Checkpoint checkpoint,
      Selection selection,
      Consumer<ChunkFetcher.Fetched> onFetched,
      Consumer<TermflowException> onFailure) {
    this.loop = loop;
    this.fetcher = fetcher;
    this.viewId = viewId;
    this.taskIndex = taskIndex;
    this.selection = selection;
    this.onFetched = onFetched;
    this.onFailure = onFailure;
    ranges = new ArrayDeque<>(checkpoint.ranges());
    unpolledRanges = new ArrayDeque<>(ranges);
  }

  /** Returns the next chunk, or null if it has not arrived or {@link #isFinished}. */
  public byte @Nullable [] pollChunk() {
    byte[] chunk = chunks.poll();
    if (chunk != null) {
      bufferedBytes -= chunk.length;
      advancePosition();
    }
    fetchAhead();
    return chunk == null ? null : ChunkCompressor.decompressChunk(chunk);
  }

  public boolean isFinished() {
    return ranges.isEmpty() && chunks.isEmpty();
  }

  /** Returns the position after the last polled chunk, or null before the first. */
  public @Nullable ChainPosition getPosition() {
    return position;
  }

  private void advancePosition() {
    Checkpoint.ChunkRange range = unpolledRanges.element();
    long sequence =
        position != null && position.term() == range.term()
            ? position.sequence()
            : range.firstSequence();
    position = new ChainPosition(range.term(), sequence + 1);
    if (position.sequence() == range.endSequence()) {
      unpolledRanges.remove();
    }
  }

  private void fetchAhead() {
    Checkpoint.ChunkRange range = ranges.peek();
    if (range == null || isFetching || bufferedBytes >= READ_AHEAD_BYTES) {
      return;
    }
    isFetching = true;
    FetchChunks request =
        new FetchChunks(
            new TaskId(viewId, range.term(), taskIndex),
            Math.max(nextSequence, range.firstSequence()),
            range.endSequence(),
            selection);
    loop.observe(
        fetcher.fetchChunks(request, range.holders()),
        fetched -> {
          isFetching = false;
          for (StateDelta.Chunk chunk : fetched.response().chunks()) {
            chunks.add(chunk.bytes());
            bufferedBytes += chunk.bytes().length;
          }
          nextSequence = fetched.response().nextSequence();
          if (nextSequence == range.endSequence()) {
            ranges.remove();
            nextSequence = -1;
          }
          fetchAhead();
          onFetched.accept(fetched);
        },
        onFailure);
  }
}
