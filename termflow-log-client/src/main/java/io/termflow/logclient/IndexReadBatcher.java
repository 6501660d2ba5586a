package io.termflow.logclient;

import io.termflow.protocol.message.LogMessage.IndexRead;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.message.LogMessage.ReadIndex;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends the index reads of a table that arrive during one request together in the next, so that
 * they share its confirmation of the leadership. No read joins a request that has been sent.
 */
final class IndexReadBatcher {
  private static final int MAX_KEY_COUNT = 4096;

  private record WaitingRead(
      Relation.Table table, IndexRead read, CompletableFuture<IndexResults> response) {}

  private final EventLoop loop;
  private final Function<ReadIndex, CompletableFuture<IndexResults>> sender;

  /** Has an entry for each table with a request in progress. */
  private final Map<Long, Deque<WaitingRead>> waitingReads = new HashMap<>();

  IndexReadBatcher(EventLoop loop, Function<ReadIndex, CompletableFuture<IndexResults>> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  CompletableFuture<IndexResults> submitRead(Relation.Table table, IndexRead read) {
    var waiting = new WaitingRead(table, read, new CompletableFuture<>());
    boolean isIdle = !waitingReads.containsKey(table.id());
    Deque<WaitingRead> queue = waitingReads.computeIfAbsent(table.id(), _ -> new ArrayDeque<>());
    queue.add(waiting);
    if (isIdle) {
      sendReads(table.id(), queue);
    }
    return waiting.response;
  }

  private void sendReads(long tableId, Deque<WaitingRead> queue) {
    if (queue.isEmpty()) {
      waitingReads.remove(tableId);
      return;
    }
    Relation.Table table = queue.getFirst().table;
    List<WaitingRead> batch = new ArrayList<>();
    for (int keyCount = 0;
        keyCount < MAX_KEY_COUNT && !queue.isEmpty() && queue.getFirst().table.equals(table); ) {
      batch.add(queue.removeFirst());
      keyCount += 1 + batch.getLast().read.keys().size();
    }
    // The log has no use for the grants, which can be long.
    var request =
        new ReadIndex(table.withAccess(null), batch.stream().map(WaitingRead::read).toList());
    loop.observe(
        CompletableFuture.completedFuture(request).thenCompose(sender),
        response -> {
          int answeredCount = response.range() == null ? batch.size() : response.results().size();
          batch.subList(answeredCount, batch.size()).reversed().forEach(queue::addFirst);
          sendReads(tableId, queue);
          for (int index = 0; index < answeredCount; index++) {
            batch
                .get(index)
                .response
                .complete(
                    response.range() == null
                        ? response
                        : new IndexResults(
                            response.range(), List.of(response.results().get(index))));
          }
        },
        failure -> {
          // The waiting reads would only repeat the wait for the same servers.
          waitingReads.remove(tableId);
          batch.addAll(queue);
          batch.forEach(waiting -> waiting.response.completeExceptionally(failure));
        });
  }
}
