package io.termflow.connector.postgres.source;

import io.termflow.connector.source.WriteLimit;
import io.termflow.core.TermflowException;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Reads a slot on a thread of its own, and decodes the next batch while the session writes the
 * previous one. It ends when its connection is aborted.
 */
final class ChangeStream {
  /** Each batch costs entries in the log and in the coordinator. */
  private static final long MIN_BATCH_INTERVAL_NANOS = 25_000_000;

  private static final long IDLE_BATCH_INTERVAL_NANOS = 500_000_000;
  private static final long IDLE_POLL_NANOS = 10_000_000;
  private static final int STATUS_INTERVAL_MILLIS = 1000;

  /**
   * With {@code isWhole}, the changes so far are exactly the transactions before {@code lsn}, of
   * which {@code lastCommit} is the last.
   */
  record ChangeBatch(
      List<PgoutputDecoder.TableBatch> tables,
      List<Integer> xids,
      long lsn,
      CommitRecord lastCommit,
      boolean isWhole) {}

  private final PGReplicationStream stream;
  private final PgoutputDecoder decoder;
  private final long maxBatchBytes;
  private final WriteLimit writeLimit;
  private final SynchronousQueue<ChangeBatch> batches = new SynchronousQueue<>();
  private volatile long confirmedLsn;
  private volatile boolean isWithdrawn;
  private long sentLsn;
  private volatile @Nullable TermflowException failure;
  private long lastBatchNanos = System.nanoTime() - IDLE_BATCH_INTERVAL_NANOS;

  /** Whether the latest batch ended within a transaction. */
  private boolean hasSplitTransaction;

  ChangeStream(
      Connection replication,
      String slotName,
      String publication,
      PgoutputDecoder decoder,
      long maxBatchBytes,
      WriteLimit writeLimit)
      throws SQLException {
    this.decoder = decoder;
    this.maxBatchBytes = maxBatchBytes;
    this.writeLimit = writeLimit;
    confirmedLsn = decoder.getStreamLsn();
    stream =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(slotName)
            .withStartPosition(LogSequenceNumber.valueOf(confirmedLsn))
            .withSlotOption("proto_version", 1)
            // The driver puts the value between apostrophes, and does not escape it.
            .withSlotOption(
                "publication_names", SourceDatabase.quoteIdentifier(publication).replace("'", "''"))
            .withStatusInterval(STATUS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS)
            .withAutomaticFlush(false)
            .start();
    Thread.ofPlatform().daemon().name("source-stream").start(this::readMessages);
  }

  /** Returns null if no batch is ready within the interval of the status messages. */
  @Nullable ChangeBatch takeBatch() throws InterruptedException {
    checkFailure();
    return batches.poll(STATUS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  void checkFailure() {
    if (failure instanceof TermflowException cause) {
      throw cause;
    }
  }

  /** Lets PostgreSQL remove its log before {@code lsn}. */
  void confirmPosition(long lsn) {
    confirmedLsn = lsn;
  }

  /**
   * A withdrawn stream reports no flushed position between its confirmations, so that PostgreSQL
   * chooses another synchronous standby while the position cannot advance.
   */
  void setWithdrawn(boolean newIsWithdrawn) {
    isWithdrawn = newIsWithdrawn;
  }

  private void readMessages() {
    try {
      while (true) {
        if (sentLsn != confirmedLsn
            || stream.getLastFlushedLSN().asLong() != (isWithdrawn ? 0 : sentLsn)) {
          sendStatus();
        }
        ByteBuffer message = readMessage();
        if (message != null) {
          decoder.decodeMessage(message);
        } else {
          // This is the position of the latest commit or keepalive message.
          decoder.advanceStream(stream.getLastReceiveLSN().asLong());
        }
        passBatch();
        if (message == null && !decoder.isInTransaction() && decoder.getBufferedBytes() == 0) {
          LockSupport.parkNanos(IDLE_POLL_NANOS);
        }
      }
    } catch (SQLException cause) {
      TermflowException converted = SourceDatabase.convertFailure(cause);
      failure =
          SourceDatabase.isTransient(cause)
              ? converted
              : new SourceStoppedException(
                  "the changes after %s cannot be decoded: %s"
                      .formatted(
                          SlotPosition.formatLsn(decoder.getStreamLsn()), converted.getMessage()));
    } catch (InterruptedException | RuntimeException | OutOfMemoryError cause) {
      failure = TermflowException.from(cause);
    }
  }

  private @Nullable ByteBuffer readMessage() throws SQLException {
    try {
      return stream.readPending();
    } catch (OutOfMemoryError _) {
      throw new MessageTooLargeException(decoder.getTransaction().lsn());
    }
  }

  private void passBatch() throws SQLException, InterruptedException {
    boolean isWhole = !decoder.isInTransaction();
    // Without the first term, a series of large transactions might never end a batch at a commit.
    if ((isWhole && hasSplitTransaction)
        || decoder.getBufferedChangeCount() >= writeLimit.getMaxChangeCount()
        || decoder.getBufferedBytes() >= (isWhole ? maxBatchBytes / 2 : maxBatchBytes)) {
      while (!tryPassBatch(STATUS_INTERVAL_MILLIS)) {
        sendStatus();
      }
    } else if (isWhole
        && System.nanoTime() - lastBatchNanos
            >= (decoder.getBufferedBytes() == 0
                ? IDLE_BATCH_INTERVAL_NANOS
                : MIN_BATCH_INTERVAL_NANOS)) {
      tryPassBatch(0);
    }
  }

  private boolean tryPassBatch(long timeoutMillis) throws InterruptedException {
    var batch =
        new ChangeBatch(
            decoder.listChanges(),
            decoder.listXids(),
            decoder.getStreamLsn(),
            decoder.getTransaction(),
            !decoder.isInTransaction());
    if (!batches.offer(batch, timeoutMillis, TimeUnit.MILLISECONDS)) {
      return false;
    }
    decoder.clearChanges();
    hasSplitTransaction = !batch.isWhole();
    lastBatchNanos = System.nanoTime();
    return true;
  }

  private void sendStatus() throws SQLException {
    long lsn = confirmedLsn;
    boolean hidesPosition = isWithdrawn;
    if (lsn != sentLsn && hidesPosition) {
      sendPosition(LogSequenceNumber.valueOf(lsn));
    }
    sentLsn = lsn;
    sendPosition(hidesPosition ? LogSequenceNumber.INVALID_LSN : LogSequenceNumber.valueOf(lsn));
  }

  private void sendPosition(LogSequenceNumber lsn) throws SQLException {
    stream.setFlushedLSN(lsn);
    stream.setAppliedLSN(lsn);
    stream.forceUpdateStatus();
  }
}
