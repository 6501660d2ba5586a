package io.termflow.worker.read;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.protocol.message.ReadMessage.ReadChanges;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ReplayChanges;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of committed epochs in pages. Failing the future of a page stops its work.
 *
 * <p>Reads of rows get the {@link Scheduler}'s share for reads. A read of changes is scheduled like
 * a task, so that scans cannot delay a dependent view; each reader has one per commit.
 */
public final class ResultServer {
  private static final long PAGE_BYTES = 2 << 20;

  /** Readers of changes request the first page before they have reserved any memory. */
  private static final long FIRST_CHANGE_PAGE_BYTES = 256 << 10;

  private record OpenCursor(
      Connection connection, ResultStore.Cursor cursor, boolean hasChanges, long lastUseMillis) {}

  private final WorkerServices services;
  private final TaskManager tasks;
  private final CheckpointResults checkpointResults;
  private final ResultReplays replays;
  private final Map<Long, OpenCursor> openCursors = new LinkedHashMap<>();
  private final PageLimiter limiter;
  private long lastCursorId;

  public ResultServer(WorkerServices services, TaskManager tasks, CoordinatorClient coordinator) {
    this.services = services;
    this.tasks = tasks;
    limiter = new PageLimiter(services.loop(), services.scheduler());
    checkpointResults = new CheckpointResults(services, coordinator, tasks::getFreeBytes);
    services.memory().getBudget().addReclaimer(checkpointResults);
    replays = new ResultReplays(services, coordinator, tasks::getFreeBytes);
    services.memory().getBudget().addReclaimer(replays);
  }

  public void startCleanup() {
    services
        .loop()
        .scheduleRepeating(
            WorkerTiming.CURSOR_CLEANUP_INTERVAL.getMillis(),
            () -> {
              checkpointResults.evictIdleResults();
              replays.closeIdleReplays();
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
    CompletableFuture<ResultPage> page = new CompletableFuture<>();
    Consumer<ResultStore> startPage =
        store -> {
          boolean isWhole =
              maxWholeValueCount != 0 && store.getMaxValueCount() <= maxWholeValueCount;
          ResultStore.Cursor cursor =
              isWhole
                  ? store.openWholeCursor(read.epoch())
                  : store.openCursor(read.epoch(), read.scan(), read.slice());
          new PageJob(connection, cursor, false, isWhole, PAGE_BYTES, page).start();
        };
    ResultStore resident = tasks.findResult(read);
    (resident != null ? CompletableFuture.completedFuture(resident) : loadResult(read, page))
        .thenAccept(startPage)
        .exceptionally(
            failure -> {
              page.completeExceptionally(failure);
              return null;
            });
    return page;
  }

  private CompletableFuture<ResultStore> loadResult(ReadResult read, CompletableFuture<?> page) {
    return tasks
        .awaitEpoch(read)
        .thenCompose(
            _ -> {
              ResultStore resident = tasks.findResult(read);
              if (resident != null) {
                return CompletableFuture.completedFuture(resident);
              }
              return page.isDone()
                  ? CompletableFuture.failedFuture(Connection.createCancellationError())
                  : checkpointResults.loadResult(read, page);
            });
  }

  public CompletableFuture<ResultPage> readChanges(Connection connection, ReadChanges read) {
    ResultStore store = findBothEpochs(read);
    if (store == null) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE,
          "epochs "
              + read.from().epoch()
              + " and "
              + read.to().epoch()
              + " are not both in memory");
    }
    return readChanges(connection, read, store);
  }

  public CompletableFuture<ResultPage> replayChanges(Connection connection, ReplayChanges replay) {
    ResultStore resident = findBothEpochs(replay.changes());
    return resident != null
        ? readChanges(connection, replay.changes(), resident)
        : replays
            .replayEpochs(replay)
            .thenCompose(store -> readChanges(connection, replay.changes(), store));
  }

  private @Nullable ResultStore findBothEpochs(ReadChanges read) {
    ResultStore store = tasks.findResult(read.to());
    if (store != null) {
      // A reader that lags can then use the undo log for its next step.
      store.extendRetention();
    }
    return store != null && store == tasks.findResult(read.from()) ? store : null;
  }

  private CompletableFuture<ResultPage> readChanges(
      Connection connection, ReadChanges read, ResultStore store) {
    ReadResult to = read.to();
    return readPage(
        connection,
        store.openChangeCursor(read.from().epoch(), to.epoch(), to.scan(), to.slice()),
        true,
        FIRST_CHANGE_PAGE_BYTES);
  }

  public CompletableFuture<ResultPage> readNextPage(Connection connection, long cursorId) {
    OpenCursor open = removeCursor(connection, cursorId);
    if (open == null) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE, "result cursor " + cursorId + " has expired");
    }
    return readPage(connection, open.cursor(), open.hasChanges(), PAGE_BYTES);
  }

  public void closeCursor(Connection connection, long cursorId) {
    OpenCursor open = removeCursor(connection, cursorId);
    if (open != null) {
      open.cursor().close();
    }
  }

  private @Nullable OpenCursor removeCursor(Connection connection, long cursorId) {
    OpenCursor open = openCursors.get(cursorId);
    if (open == null || open.connection() != connection) {
      return null;
    }
    openCursors.remove(cursorId);
    return open;
  }

  private CompletableFuture<ResultPage> readPage(
      Connection connection, ResultStore.Cursor cursor, boolean hasChanges, long pageBytes) {
    CompletableFuture<ResultPage> page = new CompletableFuture<>();
    new PageJob(connection, cursor, hasChanges, false, pageBytes, page).start();
    return page;
  }

  private final class PageJob implements Scheduler.Job {
    private final Connection connection;
    private final ResultStore.Cursor cursor;
    private final boolean hasChanges;
    private final boolean isWhole;
    private final long pageBytes;
    private final CompletableFuture<ResultPage> page;
    private final List<Batch> batches = new ArrayList<>();
    private long byteCount;

    PageJob(
        Connection connection,
        ResultStore.Cursor cursor,
        boolean hasChanges,
        boolean isWhole,
        long pageBytes,
        CompletableFuture<ResultPage> page) {
      this.connection = connection;
      this.cursor = cursor;
      this.hasChanges = hasChanges;
      this.isWhole = isWhole;
      this.pageBytes = pageBytes;
      this.page = page;
    }

    void start() {
      services
          .loop()
          .observe(
              page,
              _ -> limiter.finishPage(connection, this),
              _ -> {
                limiter.finishPage(connection, this);
                batches.clear();
                cursor.close();
              });
      services.scheduler().startJob(this);
    }

    @Override
    public boolean isRead() {
      return !hasChanges;
    }

    @Override
    public boolean runStep() {
      if (page.isDone() || !limiter.admitStep(connection, this, byteCount)) {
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
          page.complete(new ResultPage(batches, 0, isWhole));
        } else if (batch.rowCount() > 0) {
          addBatch(batch);
        }
      } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
        page.completeExceptionally(failure);
      }
      return !page.isDone();
    }

    private void addBatch(Batch batch) {
      batches.add(batch);
      byteCount += batch.estimateBytes();
      if (byteCount >= pageBytes) {
        openCursors.put(
            ++lastCursorId,
            new OpenCursor(connection, cursor, hasChanges, services.loop().getMonotonicMillis()));
        page.complete(new ResultPage(batches, lastCursorId, isWhole));
      }
    }
  }
}
