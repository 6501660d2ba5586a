package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.activity.SessionActivity;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.Transaction;
import io.termflow.frontend.statement.PreparedStatement;
import io.termflow.frontend.statement.RawParameter;
import io.termflow.frontend.statement.ResultColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simple and extended query protocols of one connection, after its startup. */
final class QueryProtocol implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(QueryProtocol.class);

  private static final int MIN_RESERVED_MESSAGE_BYTES = 1024;

  /** pgJDBC sends a Sync after this many entries of a batch. Later parts can have one more. */
  private static final int JDBC_PART_LENGTH = 255;

  private final MessageReader reader;
  private final MessageWriter writer;
  private final Session session;
  private final WithheldResponses responses;
  private final Map<String, Portal> portals = new HashMap<>();

  /** After an error in the extended protocol, messages are ignored up to the next Sync. */
  private boolean isSkippingToSync;

  /** Whether the next skipped Execute belongs to the statement that failed. */
  private boolean isFailedExecutePending;

  /** The number of Execute messages since the last Sync. */
  private int executionCount;

  /** Whether the pipeline continues a batch that its driver has divided. */
  private boolean continuesBatch;

  QueryProtocol(
      MessageReader reader, MessageWriter writer, Session session, WithheldResponses responses) {
    this.responses = responses;
    this.reader = reader;
    this.writer = writer;
    this.session = session;
  }

  /** Returns when the client terminates the connection. */
  void serveMessages() {
    try {
      serveUntilTerminate();
    } catch (FatalException fatal) {
      throwIfTerminated(fatal);
      throw fatal;
    }
  }

  private void serveUntilTerminate() {
    sendReadyForQuery();
    char type = 'S';
    while (true) {
      if (!awaitsAcknowledgment(type)) {
        throwIfTerminated(null);
      }
      type = reader.readMessageType();
      if (type == 'X') {
        return;
      } else if (type == 'S' || !isSkippingToSync) {
        isSkippingToSync = false;
        serveMessage(type);
      } else if (type == 'E') {
        if (!isFailedExecutePending) {
          // The skipped statement can be a write.
          session.getPendingWriteId().discardId();
        }
        isFailedExecutePending = false;
      }
    }
  }

  /** A statement that a Sync follows can have committed, which only that Sync acknowledges. */
  private boolean awaitsAcknowledgment(char previousType) {
    return (previousType == 'E' || previousType == 'H')
        && executionCount > 0
        && !session.getTransaction().hasImplicitChanges()
        && reader.hasBufferedMessage()
        && reader.isSyncNext();
  }

  /** 57P01 tells the client that nothing has changed, so an unknown outcome takes precedence. */
  private void throwIfTerminated(@Nullable TermflowException statementError) {
    if (session.getCancellation().findTermination() instanceof TermflowException termination) {
      TermflowException error =
          statementError != null
                  && statementError.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
              ? statementError
              : session.getTransaction().describeFailure(termination);
      throw new FatalException(error.getSqlState(), error.getMessage());
    }
  }

  private void serveMessage(char type) {
    boolean endsBatch = type == 'Q' || type == 'F' || type == 'S';
    session.getPendingWriteId().beginMessage();
    try (MemoryPool.Reservation memory = session.createReservation()) {
      memory.reserveBytes(estimateMessageBytes(type));
      responses.prepareStep(session, type == 'P' || type == 'B' || type == 'D' || type == 'E');
      handleMessage(type);
      if (endsBatch) {
        responses.prepareStep(session, /* canSpeculate= */ false);
        commitBatch(type);
      }
    } catch (FatalException fatal) {
      throw fatal;
    } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
      reportError(responses.handleFailure(session, failure));
      isSkippingToSync = !endsBatch;
      isFailedExecutePending = type != 'E';
      continuesBatch = false;
      executionCount = 0;
    }
    if (endsBatch) {
      executionCount = 0;
      sendReadyForQuery();
    }
  }

  private void commitBatch(char type) {
    continuesBatch =
        type == 'S'
            && (executionCount == JDBC_PART_LENGTH
                || (continuesBatch && executionCount == JDBC_PART_LENGTH + 1));
    if (continuesBatch) {
      session.getTransaction().commitBatchPart();
    } else {
      session.getTransaction().commitBatch();
    }
  }

  /** Precedes the first statement after a Sync, which then was the end of its batch. */
  private void endContinuation() {
    if (continuesBatch) {
      continuesBatch = false;
      session.getTransaction().endWriteId();
    }
  }

  /** A short message fits in the unreserved memory, and an oversized one is never read. */
  private long estimateMessageBytes(char type) {
    int length = reader.getRemainingBytes();
    if (length < MIN_RESERVED_MESSAGE_BYTES || length > Limits.MAX_MESSAGE_BYTES) {
      return 0;
    }
    return type == 'Q' || type == 'P' ? MemoryPool.estimateStatementBytes(length) : 2L * length;
  }

  private void handleMessage(char type) {
    switch (type) {
      case 'Q' -> handleQuery(reader.readBody().readString());
      case 'P' -> handleParse(reader.readBody());
      case 'B' -> handleBind(reader.readBody());
      case 'D' -> handleDescribe(reader.readBody());
      case 'E' -> handleExecute(reader.readBody());
      case 'C' -> handleClose(reader.readBody());
      case 'H' -> handleFlush();
      case 'S' -> {
        if (session.isInBlock()) {
          runPendingQueries(null);
        }
      }
      case 'F' -> throw TermflowException.createUnsupported("the function call protocol");
      case 'd', 'c', 'f' -> {} // The rest of a COPY that has failed.
      default ->
          throw new FatalException(
              SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + (int) type);
    }
  }

  /** A Sync that was received with the Flush sends the output, after it has committed. */
  private void handleFlush() {
    if (!reader.hasBufferedMessage() || !reader.isSyncNext()) {
      session.getTransaction().getRepeatableReads().markResultsSent();
      writer.flush();
    }
  }

  private void handleQuery(String sql) {
    endContinuation();
    List<PreparedStatement> statements = session.parseScript(sql);
    for (int index = 0; index < statements.size(); index++) {
      if (index > 0) {
        session.getCancellation().throwIfRequested();
      }
      responses.setRemainingStatementCount(statements.size() - 1 - index);
      try (Portal portal =
          new Portal(session, statements.get(index), List.of(), FormatCodes.TEXT)) {
        if (portal.returnsRows()) {
          responses.describePortal(session, portal);
        }
        executePortal(portal, 0);
      }
    }
  }

  private void handleParse(MessageBody body) {
    String name = body.readString();
    String sql = body.readString();
    List<Integer> oids = new ArrayList<>();
    for (int count = body.readUnsignedShort(); count > 0; count--) {
      oids.add(body.readInt());
    }
    responses.reserveBytes(MemoryPool.estimateStatementBytes(sql.length()));
    responses.runWithRetries(session, () -> session.prepareStatement(name, sql, oids));
    if (!name.isEmpty()) {
      // If an earlier write fails, this message counts as skipped, and the client repeats the name.
      responses.addUndoAction(() -> session.getPreparedStatements().removeStatement(name));
    }
    writer.sendEmptyMessage('1');
  }

  private void handleBind(MessageBody body) {
    String portalName = body.readString();
    String statementName = body.readString();
    PreparedStatement statement = session.getPreparedStatements().getStatement(statementName);
    FormatCodes formats = FormatCodes.readFrom(body);
    int count = body.readUnsignedShort();
    formats.checkCount(count, "parameters");
    if (count != statement.getParameterTypes().size()) {
      throw new TermflowException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies "
              + count
              + " parameters, but prepared statement \""
              + statementName
              + "\" requires "
              + statement.getParameterTypes().size());
    }
    List<RawParameter> parameters = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      parameters.add(statement.createParameter(index, body.readValue(), formats.test(index)));
    }
    if (!portalName.isEmpty() && portals.containsKey(portalName)) {
      throw new TermflowException(
          SqlState.DUPLICATE_CURSOR, "portal \"" + portalName + "\" already exists");
    }
    closePortal(portalName);
    if (portals.size() >= Limits.MAX_PORTALS) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "connection has reached the limit of " + Limits.MAX_PORTALS + " open portals");
    }
    portals.put(portalName, new Portal(session, statement, parameters, FormatCodes.readFrom(body)));
    writer.sendEmptyMessage('2');
  }

  private void handleDescribe(MessageBody body) {
    if (readIsPortal(body)) {
      responses.describePortal(session, getPortal(body.readString()));
      return;
    }
    PreparedStatement statement = session.getPreparedStatements().getStatement(body.readString());
    responses.runWithRetries(session, () -> sendStatementDescription(statement));
  }

  private void sendStatementDescription(PreparedStatement statement) {
    List<ResultColumn> columns = session.describeStatement(statement);
    writer.beginMessage('t').writeShort(statement.getParameterTypes().size());
    for (int index = 0; index < statement.getParameterTypes().size(); index++) {
      writer.writeInt(statement.getParameterOid(index));
    }
    writer.finishMessage();
    writer.sendRowDescription(columns, FormatCodes.TEXT);
  }

  private void handleExecute(MessageBody body) {
    String name = body.readString();
    Portal portal = getPortal(name);
    if (executionCount++ == 0 && !portal.isWrite()) {
      endContinuation();
    }
    try {
      executePortal(portal, body.readInt());
    } catch (RuntimeException | Error failure) {
      closePortal(name);
      throw failure;
    }
  }

  private void executePortal(Portal portal, int maxRowCount) {
    runPendingQueries(portal);
    boolean wasInTransaction = session.isInBlock();
    responses.executePortal(session, portal, maxRowCount);
    long restoredSavepoint = session.takeRestoredSavepoint();
    if (wasInTransaction && !session.isInBlock()) {
      closePortals();
    } else if (restoredSavepoint > 0) {
      List.copyOf(portals.keySet()).stream()
          .filter(name -> getPortal(name).getSavepointCount() >= restoredSavepoint)
          .forEach(this::closePortal);
    }
  }

  /**
   * A query returns the rows as of its Bind, so it runs before another statement does, or a Sync
   * lets the client start one elsewhere. Until then, a Describe can still change its result types.
   */
  private void runPendingQueries(@Nullable Portal executing) {
    for (Portal portal : portals.values()) {
      if (portal == executing) {
        continue;
      }
      if (portal.isPendingQuery() && !session.isTransactionFailed()) {
        responses.runQuery(session, portal);
      }
      responses.fixResult(portal);
    }
  }

  private void handleClose(MessageBody body) {
    if (readIsPortal(body)) {
      closePortal(body.readString());
    } else {
      // The client must not be told that this message was skipped.
      responses.releaseResponses();
      session.getPreparedStatements().removeStatement(body.readString());
    }
    writer.sendEmptyMessage('3');
  }

  private static boolean readIsPortal(MessageBody body) {
    int kind = body.readByte();
    if (kind != 'P' && kind != 'S') {
      throw new TermflowException(SqlState.PROTOCOL_VIOLATION, "invalid message subtype " + kind);
    }
    return kind == 'P';
  }

  private Portal getPortal(String name) {
    Portal portal = portals.get(name);
    if (portal == null) {
      throw new TermflowException(
          SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
    }
    return portal;
  }

  private void closePortal(String name) {
    Portal portal = portals.remove(name);
    if (portal != null) {
      portal.close();
    }
  }

  private void closePortals() {
    portals.values().forEach(Portal::close);
    portals.clear();
  }

  private void reportError(Throwable failure) {
    TermflowException error =
        failure instanceof StackOverflowError
            ? new TermflowException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
            : TermflowException.from(failure);
    if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
      LOGGER.error("statement failed with an internal error", error);
    }
    session.services.sessions().getMetrics().recordError(error.getSqlState());
    session.abortTransaction();
    throwIfTerminated(error);
    session.getPendingWriteId().handleError();
    if (!session.hasSavepoints()) {
      closePortals();
    }
    Transaction transaction = session.getTransaction();
    writer.sendError(
        "ERROR",
        transaction.describeFailure(error),
        transaction.hasCommittedEarly()
            ? "Earlier changes of this query or pipeline were committed."
            : null);
  }

  private void sendReadyForQuery() {
    session.finishBatch();
    responses.finishBatch();
    if (!session.isInBlock()) {
      closePortals();
    }
    session.activity.setApplicationName(session.getSettings().getApplicationName());
    session.activity.finishQuery(
        session.isTransactionFailed()
            ? SessionActivity.State.IDLE_IN_FAILED_TRANSACTION
            : session.isInBlock()
                ? SessionActivity.State.IDLE_IN_TRANSACTION
                : SessionActivity.State.IDLE);
    session
        .getSettings()
        .reportChanges(
            (name, value) ->
                writer.beginMessage('S').writeString(name).writeString(value).finishMessage());
    writer
        .beginMessage('Z')
        .writeByte(session.isTransactionFailed() ? 'E' : session.isInBlock() ? 'T' : 'I')
        .finishMessage();
    writer.flush();
    writer.shrinkBuffer();
  }

  @Override
  public void close() {
    closePortals();
  }
}
