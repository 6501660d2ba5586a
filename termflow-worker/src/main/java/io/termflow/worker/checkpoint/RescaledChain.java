package io.termflow.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.ChunkTranslator;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The chain of a task after a change of parallelism. It follows the committed chains of the earlier
 * tasks, translates their chunks, and stores the result on the holders as it goes, so that the
 * task's first epoch writes only its own changes.
 */
public final class RescaledChain {
  private static final long MAX_UNWRITTEN_BYTES = 4 << 20;

  private final EventLoop loop;
  private final ChunkTranslator translator;
  private final CheckpointWriter writer;

  /** By the index of the earlier task. */
  private final Map<Integer, ChainPosition> positions = new TreeMap<>();

  private final NavigableMap<Integer, ChainReader> readers = new TreeMap<>();
  private final List<StateDelta.Chunk> unwrittenChunks = new ArrayList<>();
  private long unwrittenBytes;
  private long chunkCount;
  private Runnable onReady = () -> {};

  public RescaledChain(EventLoop loop, ChunkTranslator translator, CheckpointWriter writer) {
    this.loop = loop;
    this.translator = translator;
    this.writer = writer;
  }

  public CheckpointWriter getWriter() {
    return writer;
  }

  /** Returns whether the chains of {@code epoch} continue the chunks that were translated. */
  public boolean canReachEpoch(CommittedEpoch epoch) {
    return epoch.checkpoints().size() == translator.getWriterCount()
        && positions.keySet().stream().allMatch(index -> findRemainder(epoch, index) != null);
  }

  /** Starts or redirects the translation; {@code readyHandler} is called when it can continue. */
  public void beginEpoch(
      CommittedEpoch epoch,
      Function<Checkpoint, ChunkFetcher> fetchers,
      Runnable readyHandler,
      Consumer<TermflowException> onFailure) {
    onReady = readyHandler;
    for (int index = 0; index < epoch.checkpoints().size(); index++) {
      if (translator.needsWriter(index)) {
        readers.put(
            index,
            new ChainReader(
                loop,
                fetchers.apply(epoch.checkpoints().get(index)),
                writer.getTask().viewId(),
                index,
                requireNonNull(findRemainder(epoch, index)),
                Selection.ALL,
                _ -> readyHandler.run(),
                onFailure));
      }
    }
  }

  public boolean hasReachedEpoch() {
    return readers.isEmpty();
  }

  /** Passes at most one chunk to {@code consumer}; returns false while it waits. */
  public boolean runStep(Consumer<byte[]> consumer) {
    if (unwrittenBytes >= MAX_UNWRITTEN_BYTES) {
      return false;
    }
    int writerIndex = readers.firstKey();
    ChainReader reader = readers.firstEntry().getValue();
    byte[] chunk = reader.pollChunk();
    if (chunk == null) {
      return reader.isFinished() && readers.remove(writerIndex, reader);
    }
    positions.put(writerIndex, requireNonNull(reader.getPosition()));
    StateDelta.Chunk translated = translator.translateChunk(writerIndex, chunk);
    if (translated != null) {
      consumer.accept(translated.bytes());
      unwrittenChunks.add(translated);
      unwrittenBytes += translated.bytes().length;
      if (!writer.isWriting()) {
        writeChunks();
      }
    }
    return true;
  }

  /** Ends the translation. The writer's next delta follows the translated chunks. */
  public void finishChain() {
    translator.freePages();
    writeChunks();
  }

  public void cancel() {
    writer.cancel();
    readers.clear();
  }

  private void writeChunks() {
    if (unwrittenChunks.isEmpty()) {
      return;
    }
    chunkCount += unwrittenChunks.size();
    StateDelta delta = new StateDelta(List.copyOf(unwrittenChunks), chunkCount);
    unwrittenChunks.clear();
    unwrittenBytes = 0;
    writer.writeInitialChunks(
        delta,
        () -> {
          writeChunks();
          onReady.run();
        });
  }

  private @Nullable Checkpoint findRemainder(CommittedEpoch epoch, int writerIndex) {
    Checkpoint checkpoint = epoch.checkpoints().get(writerIndex);
    ChainPosition position = positions.get(writerIndex);
    return position == null ? checkpoint : position.findRemainder(checkpoint);
  }
}
