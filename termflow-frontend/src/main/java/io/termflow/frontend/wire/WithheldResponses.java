package io.termflow.frontend.wire;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.StatementBatch;
import io.termflow.frontend.write.PendingWriteId;
import io.termflow.protocol.message.LogMessage.WriteId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the responses of a batch from its first write or definition until the client needs
 * them. The writes thus get their outcomes together. While the client has seen nothing of an
 * implicit transaction, a write conflict runs its statements again, and so does the end of a
 * speculation.
 */
final class WithheldResponses implements StatementBatch, AutoCloseable {
  private static final long MAX_BYTES = 16 << 20;
  private static final int RESPONSE_BYTES = 256;
  private static final int MAX_ATTEMPT_COUNT = 200;
  private static final long MAX_BACKOFF_NANOS = 5_000_000;

  /** The output of one execution, or of the messages between two. */
  private static final class Response {
    final List<byte[]> parts = new ArrayList<>();

    /** Creates a portal that runs the statement again; null if the parts are final. */
    @Nullable Supplier<Portal> portalFactory;

    /**
     * Returns the tag of the CommandComplete that follows the parts, or throws the statement's
     * error.
     */
    @Nullable Supplier<String> deferredTag;

    /** Reverts a message that the client is told was skipped. */
    @Nullable Runnable undoAction;
  }

  private final MessageReader reader;
  private final MessageWriter writer;
  private final MemoryPool.Reservation memory;
  private final List<Response> responses = new ArrayList<>();

  /** Receives the writer's output; null unless responses are withheld. */
  private @Nullable Response current;

  /** Its responses are discarded, so a statement that is bound again must not commit again. */
  private @Nullable TermflowException commitFailure;

  private Runnable outcomeResolver = () -> {};
  private boolean canRepeat;
  private boolean isRepeating;
  private boolean isSpeculating;

  /** Whether the responses of the speculation exceed their memory limit. */
  private boolean isOverLimit;

  /** Whether the statements of a speculation are running again, now with their effects. */
  private boolean isReplaying;

  /** Whether the step that has ended a speculation is running again. It would end the next too. */
  private boolean isRerunningStep;

  /** Whether the implicit transaction has changes of statements before the running one. */
  private boolean hasEarlierChanges;

  private int startedStatementCount;

  /** The statements of a simple query after the running one; -1 in the extended protocol. */
  private int remainingStatementCount = -1;

  WithheldResponses(MessageReader reader, MessageWriter writer, MemoryPool.Reservation memory) {
    this.reader = reader;
    this.writer = writer;
    this.memory = memory;
  }

  void setRemainingStatementCount(int count) {
    remainingStatementCount = count;
  }

  void finishBatch() {
    startedStatementCount = 0;
    remainingStatementCount = -1;
  }

  @Override
  public boolean isLastStatement() {
    return !isRepeating
        && !isReplaying
        && (remainingStatementCount < 0 ? reader.isSyncNext() : remainingStatementCount == 0);
  }

  @Override
  public boolean isKnownLastStatement() {
    return (remainingStatementCount >= 0 || reader.hasBufferedMessage()) && isLastStatement();
  }

  @Override
  public boolean isFirstStatement() {
    return startedStatementCount == 0;
  }

  @Override
  public boolean tryStartSpeculation() {
    isSpeculating =
        current != null && canRepeat && !isRepeating && !isReplaying && !isRerunningStep;
    return isSpeculating;
  }

  @Override
  public boolean isSpeculating() {
    return isSpeculating;
  }

  /** Precedes a message or statement. Ends the speculation unless {@code canSpeculate}. */
  void prepareStep(Session session, boolean canSpeculate) {
    if (isSpeculating && (!canSpeculate || isOverLimit)) {
      replayStatements(session);
    }
  }

  /**
   * Runs {@code action}. If a speculation can have caused its failure, by a conflict or by the size
   * of its transaction, it runs again after the replay.
   */
  private void runStep(Session session, Runnable action) {
    try {
      action.run();
    } catch (TermflowException failure) {
      String code = failure.getSqlState().getCode();
      if (!isSpeculating
          || !(code.startsWith("40") || code.startsWith("53") || code.startsWith("54"))) {
        throw failure;
      }
      replayStatements(session);
      isRerunningStep = true;
      try {
        action.run();
      } finally {
        isRerunningStep = false;
      }
    }
  }

  /**
   * Ends the speculation. Throws the error of a write that fails, or else discards the writes and
   * runs all withheld statements again. After an error, the later messages count as skipped.
   */
  private void replayStatements(Session session) {
    isSpeculating = false;
    session.finishSpeculation();
    Deque<Response> remaining = new ArrayDeque<>(takeResponses());
    session.getTransaction().restartTransaction();
    isReplaying = true;
    try {
      while (!remaining.isEmpty()) {
        Response response = remaining.removeFirst();
        if (response.portalFactory != null) {
          session.getCancellation().throwIfRequested();
          try (Portal portal = response.portalFactory.get()) {
            executePortal(session, portal, 0);
          }
        } else {
          if (response.undoAction != null) {
            addUndoAction(response.undoAction);
          }
          response.parts.forEach(writer::sendMessages);
        }
      }
    } finally {
      isReplaying = false;
      undoMessages(remaining);
    }
    hasEarlierChanges = session.getTransaction().hasImplicitChanges();
  }

  void describePortal(Session session, Portal portal) {
    prepareStep(session, portal.isRepeatable());
    runWithRetries(session, () -> portal.sendDescription(writer));
  }

  void runQuery(Session session, Portal portal) {
    runWithRetries(session, portal::runQuery);
  }

  /**
   * Excludes a result that {@code portal} has already computed from repeats and replays. If it can
   * depend on withheld writes, those cannot run again either.
   */
  void fixResult(Portal portal) {
    if (portal.tryFixResult() && current != null) {
      canRepeat = false;
    }
  }

  void executePortal(Session session, Portal portal, int maxRowCount) {
    prepareStep(session, portal.isRepeatable() && (maxRowCount <= 0 || !portal.returnsRows()));
    hasEarlierChanges = session.getTransaction().hasImplicitChanges();
    boolean isRepeatable = portal.isRepeatable();
    runWithRetries(session, portal::startStatement);
    startedStatementCount++;
    if (current == null) {
      if (!portal.hasDeferredTag()
          && (!session.getTransaction().hasImplicitChanges()
              || (hasEarlierChanges && !portal.isWrite()))) {
        portal.sendResult(writer, maxRowCount);
        return;
      }
      canRepeat = !hasEarlierChanges && !session.isInBlock();
      outcomeResolver = session.getTransaction()::resolveOutcomes;
      writer.withholdOutput(this::collectOutput, this::releaseResponses);
    }
    Response response = addResponse();
    response.portalFactory = portal.isResultFixed() ? null : portal.createFactory();
    canRepeat &= isRepeatable;
    Supplier<String> deferredTag = portal.sendResult(writer, maxRowCount);
    canRepeat &= !portal.isSuspended();
    if (current == null) {
      sendDeferredTag(deferredTag);
    } else {
      response.deferredTag = deferredTag;
      addResponse();
      reserveBytes(RESPONSE_BYTES + portal.getParameterBytes());
    }
  }

  /** Runs {@code undoAction} if the response of the current message is discarded. */
  void addUndoAction(Runnable undoAction) {
    if (current != null) {
      addResponse().undoAction = undoAction;
    }
  }

  /**
   * Accounts for memory that the withheld responses retain, and releases them if it is too much.
   */
  void reserveBytes(long byteCount) {
    if (current == null || isRepeating) {
      return;
    }
    try {
      memory.reserveBytes(byteCount);
    } catch (TermflowException shortage) {
      handleExcess();
    }
    if (memory.getReservedBytes() > Math.min(MAX_BYTES, memory.getLimitBytes() / 8)) {
      handleExcess();
    }
  }

  private void handleExcess() {
    if (isSpeculating) {
      isOverLimit = true;
    } else {
      releaseResponses();
    }
  }

  @Override
  public void releaseResponses() {
    checkNotRepeating();
    if (current != null) {
      try {
        outcomeResolver.run();
      } catch (TermflowException failure) {
        commitFailure = attributeFailure(failure);
        throw commitFailure;
      }
      sendUntilFailure();
    }
  }

  private void sendUntilFailure() {
    int successCount = 0;
    try {
      for (Response response : responses) {
        if (response.deferredTag != null) {
          var _ = response.deferredTag.get();
        }
        successCount++;
      }
    } finally {
      sendResponses(successCount);
    }
  }

  @Override
  public void commitChanges(Session session, Runnable commit) {
    checkNotRepeating();
    if (commitFailure == null) {
      try {
        runWithRetries(session, commit);
      } catch (TermflowException failure) {
        commitFailure = attributeFailure(failure);
      }
    }
    if (commitFailure != null) {
      throw commitFailure;
    }
    hasEarlierChanges = session.getTransaction().hasImplicitChanges();
    releaseResponses();
  }

  /**
   * Ends the withholding after an error. Returns the error to report, which is that of an earlier
   * statement if one has failed.
   */
  Throwable handleFailure(Session session, Throwable failure) {
    commitFailure = null;
    try {
      if (failure instanceof TermflowException error
          && !dependsOnStatement(error)
          && !session.hasUncheckedBegin()) {
        sendResponses(0);
      } else {
        sendUntilFailure();
      }
      return failure;
    } catch (FatalException fatal) {
      throw fatal;
    } catch (RuntimeException earlierFailure) {
      return earlierFailure;
    }
  }

  /** Discards the responses of statements that will not commit. */
  @Override
  public void close() {
    sendResponses(0);
    memory.close();
  }

  private static boolean dependsOnStatement(TermflowException failure) {
    String code = failure.getSqlState().getCode();
    return !code.startsWith("08") && !code.startsWith("40") && !code.startsWith("57");
  }

  /**
   * Reports a failed commit as the error of the statement that causes it, or else of the first
   * withheld one.
   */
  private TermflowException attributeFailure(TermflowException failure) {
    for (int index = 0; index < responses.size() && failure.getSqlState().isDataError(); index++) {
      Supplier<String> deferredTag = responses.get(index).deferredTag;
      try {
        var _ = deferredTag == null ? "" : deferredTag.get();
      } catch (TermflowException statementFailure) {
        sendResponses(index);
        return statementFailure.getSqlState().isDataError() ? statementFailure : failure;
      }
    }
    long statementCount =
        responses.stream().filter(response -> response.portalFactory != null).count();
    sendResponses(0);
    // An error would tell the client that the later statements were skipped.
    return statementCount > 1 && failure.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
        ? new FatalException(failure.getSqlState(), failure.getMessage())
        : failure;
  }

  /**
   * Runs {@code action}, which follows the withheld statements, again with them after a conflict.
   */
  void runWithRetries(Session session, Runnable action) {
    runStep(session, () -> retryConflicts(session, action));
  }

  private void retryConflicts(Session session, Runnable action) {
    PendingWriteId pendingWriteId = session.getPendingWriteId();
    WriteId writeId = pendingWriteId.peekId();
    for (int attempt = 1; ; attempt++) {
      try {
        if (attempt > 1) {
          repeatStatements(session);
          pendingWriteId.restoreId(writeId);
        }
        action.run();
        return;
      } catch (TermflowException failure) {
        if ((failure.getSqlState() != SqlState.WRITE_CONFLICT
                && failure.getSqlState() != SqlState.STALE_CATALOG)
            || current == null
            || !canRepeat
            || isSpeculating
            || attempt == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        session.getCancellation().throwIfCanceled();
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_NANOS));
      }
    }
  }

  private void repeatStatements(Session session) {
    Response last = responses.getLast();
    selectResponse(last);
    session.getTransaction().restartTransaction();
    isRepeating = true;
    try {
      for (Response response : responses) {
        if (response.portalFactory != null) {
          response.parts.clear();
          selectResponse(response);
          try (Portal portal = response.portalFactory.get()) {
            portal.startStatement();
            response.deferredTag = portal.sendResult(writer, 0);
          } catch (RuntimeException | Error failure) {
            response.deferredTag =
                () -> {
                  throw failure;
                };
            throw failure;
          } finally {
            selectResponse(last);
          }
        }
      }
    } finally {
      isRepeating = false;
    }
  }

  /**
   * A repeated statement cannot end the transaction, because the responses of the later ones exist
   * already. Neither can a speculative one, because earlier statements were skipped.
   */
  private void checkNotRepeating() {
    if (isRepeating || isSpeculating) {
      canRepeat = false;
      throw StatementBatch.createConflictError();
    }
  }

  private Response addResponse() {
    responses.add(new Response());
    selectResponse(responses.getLast());
    return responses.getLast();
  }

  /** Directs all further output to {@code response}. */
  private void selectResponse(Response response) {
    if (current != null) {
      current.parts.add(writer.takeWithheldOutput());
    }
    current = response;
  }

  private void collectOutput() {
    if (current != null) {
      selectResponse(current);
      reserveBytes(current.parts.getLast().length);
    }
  }

  /** Sends the first {@code count} responses, whose outcomes are known, and discards the others. */
  private void sendResponses(int count) {
    if (current == null) {
      return;
    }
    List<Response> withheld = takeResponses();
    undoMessages(withheld.subList(count, withheld.size()));
    for (Response response : withheld.subList(0, count)) {
      response.parts.forEach(writer::sendMessages);
      sendDeferredTag(response.deferredTag);
    }
  }

  /** Ends the withholding, and returns the responses without sending them. */
  private List<Response> takeResponses() {
    selectResponse(requireNonNull(current));
    current = null;
    isSpeculating = false;
    isOverLimit = false;
    writer.releaseOutput();
    List<Response> withheld = List.copyOf(responses);
    responses.clear();
    memory.releaseAll();
    return withheld;
  }

  private static void undoMessages(Iterable<Response> discarded) {
    for (Response response : discarded) {
      if (response.undoAction != null) {
        response.undoAction.run();
      }
    }
  }

  private void sendDeferredTag(@Nullable Supplier<String> deferredTag) {
    if (deferredTag != null) {
      writer.sendCommandComplete(deferredTag.get());
    }
  }
}
