package io.termflow.worker.checkpoint;

import io.termflow.protocol.message.CheckpointMessage.CopyChunks;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.worker.runtime.Peers;
import java.util.concurrent.CompletableFuture;

/** Fetches the chunks of a range that this worker lacks or has corrupt, on behalf of no task. */
public final class ChunkCopier {
  private final EventLoop loop;

  private final CopyChunks request;
  private final ChunkFetcher fetcher;
  private final CompletableFuture<Message.Done> result = new CompletableFuture<>();

  private ChunkCopier(EventLoop loop, Peers peers, CopyChunks request) {
    this.loop = loop;

    this.request = request;
    fetcher =
        new ChunkFetcher(loop, peers, () -> CompletableFuture.completedFuture(request.sources()));
  }

  /** Completes when the whole range is synced here. */
  public static CompletableFuture<Message.Done> copyChunks(
      EventLoop loop, Peers peers, CopyChunks request) {
    ChunkCopier copier = new ChunkCopier(loop, peers, request);
    copier.copyFrom(request.range().firstSequence());
    return copier.result;
  }

  private void copyFrom(long sequence) {
    if (sequence == request.range().endSequence()) {
      result.complete(Message.DONE);
      return;
    }
    loop.observe(
        fetcher
            .fetchChunks(
                new FetchChunks(
                    request.writer(), sequence, request.range().endSequence(), Selection.ALL),
                request.range().holders())
            .thenCompose(
                fetched ->
                    fetcher
                        .storeLocalCopy(fetched)
                        .thenApply(_ -> fetched.response().nextSequence())),
        this::copyFrom,
        result::completeExceptionally);
  }
}
