package io.termflow.worker.read;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.protocol.message.ReadMessage.ReadChanges;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ResultPage;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.Scheduler;
import io.termflow.worker.task.TaskManager;
import io.termflow.worker.task.WorkerServices;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers reads of committed epochs in pages, sharing the thread fairly with the tasks. */
public final class ResultServer {
  private static final long PAGE_BYTES = 2 << 20;

  /** Readers of changes request the first page before they have reserved any memory. */
  private static final long FIRST_CHANGE_PAGE_BYTES = 256 << 10;

  private record OpenCursor(Connection connection, ResultStore.Cursor cursor, long lastUseMillis) {}

  private final WorkerServices services;
  private final TaskManager tasks;
  private final CheckpointResults checkpointResults;
  private final Map<Long, OpenCursor> openCursors = new LinkedHashMap<>();
  private final PageLimiter limiter;
  private long lastCursorId;

  public ResultServer(WorkerServices services, TaskManager tasks, CoordinatorClient coordinator) {
    this.services = services;
    this.tasks = tasks;
    limiter = new PageLimiter(services.loop(), services.scheduler());
    checkpointResults = new CheckpointResults(services, coordinator, tasks::getFreeBytes);
    services.memory().getBudget().addReclaimer(checkpointResults);
  }

  public void startCleanup() {
    services
        .loop()
        .scheduleRepeating(
            WorkerTiming.CURSOR_CLEANUP_INTERVAL.getMillis(),
            () -> {
              checkpointResults.evictIdleResults();
              for (Map.Entry<Long, OpenCursor> entry : List.copyOf(openCursors.entrySet())) {
                OpenCursor open = entry.getValue();
                if (!open.connection().isOpen()
                    || services.loop().getMonotonicMillis() - open.lastUseMillis()
                        > WorkerTiming.CURSOR_TIMEOUT.getMillis()) {
                  closeCursor(open.connection(), entry.getKey());
                }
              }
            });
  }

  /** With a positive {@code maxWholeValueCount}, this answers a {@code ReadResultOrWhole}. */
  public CompletableFuture<ResultPage> readResult(
      Connection connection, ReadResult read, int maxWholeValueCount) {
    ResultStore resident = tasks.findResult(read);
    CompletableFuture<ResultStore> result =
        resident != null ? CompletableFuture.completedFuture(resident) : loadResult(read);
    return result.thenCompose(
        store -> {
          if (maxWholeValueCount == 0 || store.getMaxValueCount() > maxWholeValueCount) {
            return readPage(connection, store.openCursor(read.epoch(), read.scan(), read.slice()));
          }
          return readPage(connection, store.openWholeCursor(read.epoch()))
              .thenApply(page -> new ResultPage(page.batches(), page.cursorId(), true));
        });
  }

  private CompletableFuture<ResultStore> loadResult(ReadResult read) {
    return tasks
        .awaitEpoch(read)
        .thenCompose(
            _ -> {
              ResultStore resident = tasks.findResult(read);
              return resident != null
                  ? CompletableFuture.completedFuture(resident)
                  : checkpointResults.loadResult(read);
            });
  }

  public CompletableFuture<ResultPage> readChanges(Connection connection, ReadChanges read) {
    ReadResult to = read.to();
    ResultStore store = tasks.findResult(to);
    if (store != null) {
      // A reader that lags can then use the undo log for its next step.
      store.extendRetention();
    }
    if (store == null || store != tasks.findResult(read.from())) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE,
          "epochs " + read.from().epoch() + " and " + to.epoch() + " are not both in memory");
    }
    return readPage(
        connection,
        store.openChangeCursor(read.from().epoch(), to.epoch(), to.scan(), to.slice()),
        FIRST_CHANGE_PAGE_BYTES);
  }

  public CompletableFuture<ResultPage> readNextPage(Connection connection, long cursorId) {
    ResultStore.Cursor cursor = removeCursor(connection, cursorId);
    if (cursor == null) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE, "result cursor " + cursorId + " has expired");
    }
    return readPage(connection, cursor);
  }

  public void closeCursor(Connection connection, long cursorId) {
    ResultStore.Cursor cursor = removeCursor(connection, cursorId);
    if (cursor != null) {
      cursor.close();
    }
  }

  private ResultStore.@Nullable Cursor removeCursor(Connection connection, long cursorId) {
    OpenCursor open = openCursors.get(cursorId);
    if (open == null || open.connection() != connection) {
      return null;
    }
    openCursors.remove(cursorId);
    return open.cursor();
  }

  private CompletableFuture<ResultPage> readPage(Connection connection, ResultStore.Cursor cursor) {
    return readPage(connection, cursor, PAGE_BYTES);
  }

  private CompletableFuture<ResultPage> readPage(
      Connection connection, ResultStore.Cursor cursor, long pageBytes) {
    PageJob job = new PageJob(connection, cursor, pageBytes);
    services.scheduler().runSlice(job);
    return job.page;
  }

  private final class PageJob implements Scheduler.Job {
    private final Connection connection;
    private final ResultStore.Cursor cursor;
    private final List<Batch> batches = new ArrayList<>();
    private final CompletableFuture<ResultPage> page = new CompletableFuture<>();
    private final long pageBytes;
    private long byteCount;

    PageJob(Connection connection, ResultStore.Cursor cursor, long pageBytes) {
      this.pageBytes = pageBytes;
      this.connection = connection;
      this.cursor = cursor;
    }

    @Override
    public boolean runStep() {
      if (!limiter.admitStep(connection, this, byteCount)) {
        return false;
      }
      try {
        if (!connection.isOpen()) {
          throw new TermflowException(
              SqlState.CONNECTION_FAILURE, "the reader has closed its connection");
        }
        Batch batch = cursor.readBatch();
        if (batch == null) {
          cursor.close();
          page.complete(new ResultPage(batches, 0));
        } else if (batch.rowCount() > 0) {
          addBatch(batch);
        }
      } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
        cursor.close();
        page.completeExceptionally(failure);
      }
      if (page.isDone()) {
        limiter.finishPage(connection, this);
      }
      return !page.isDone();
    }

    private void addBatch(Batch batch) {
      batches.add(batch);
      byteCount += batch.estimateBytes();
      if (byteCount >= pageBytes) {
        openCursors.put(
            ++lastCursorId,
            new OpenCursor(connection, cursor, services.loop().getMonotonicMillis()));
        page.complete(new ResultPage(batches, lastCursorId));
      }
    }
  }
}
