package io.termflow.worker.channel;

import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.ChannelMessage.ChannelBarrier;
import io.termflow.protocol.message.ChannelMessage.ChannelBatch;
import io.termflow.protocol.message.ChannelMessage.ChannelCredit;
import io.termflow.protocol.message.ChannelMessage.ChannelData;
import io.termflow.protocol.message.ChannelMessage.ChannelFeedback;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.ChannelRefused;
import io.termflow.protocol.message.ChannelMessage.OpenChannel;
import io.termflow.protocol.message.ReadMessage.RefusalReason;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel. It keeps data until it is known to have arrived, so a broken
 * connection is resumed without a reset. Credits bound what it keeps.
 */
final class OutboundChannel {
  /** The cost, roughly in bytes, that one exchange may have unconsumed. */
  static final long CREDIT_WINDOW = 4 << 20;

  private static final long OPEN_TIMEOUT_MILLIS = 3 * WorkerTiming.CHANNEL_PARKING.getMillis();

  private final EventLoop loop;
  private final Peers peers;
  private final WorkerEndpoint target;
  private final ChannelId channel;
  private final Runnable onCredit;
  private final long[] sentCosts;
  private final long[] consumedCosts;
  private final Deque<ChannelData> unconfirmedData = new ArrayDeque<>();
  private @Nullable Connection connection;
  private long nextSequence;
  private long backoffMillis = WorkerTiming.MIN_CHANNEL_BACKOFF.getMillis();
  private boolean isClosed;

  OutboundChannel(
      EventLoop loop,
      Peers peers,
      WorkerEndpoint target,
      ChannelId channel,
      int exchangeCount,
      Runnable onCredit) {
    this.loop = loop;
    this.peers = peers;
    this.target = target;
    this.channel = channel;
    this.onCredit = onCredit;
    sentCosts = new long[exchangeCount];
    consumedCosts = new long[exchangeCount];
  }

  void open() {
    if (isClosed) {
      return;
    }
    Connection candidate = peers.getConnection(target);
    loop.observe(
        candidate.call(new OpenChannel(channel), OPEN_TIMEOUT_MILLIS),
        feedback -> {
          if (feedback instanceof ChannelCredit credit && candidate.isOpen() && !isClosed) {
            connection = candidate;
            backoffMillis = WorkerTiming.MIN_CHANNEL_BACKOFF.getMillis();
            handleCredit(credit);
            unconfirmedData.forEach(candidate::send);
          } else if (!isStale(feedback)) {
            openAfterBackoff();
          }
        },
        _ -> openAfterBackoff());
  }

  boolean hasCredit(int exchangeIndex) {
    return sentCosts[exchangeIndex] - consumedCosts[exchangeIndex] < CREDIT_WINDOW;
  }

  void sendBatch(int exchangeIndex, long epoch, Batch batch) {
    long cost = batch.estimateBytes();
    sentCosts[exchangeIndex] += cost;
    sendData(new ChannelBatch(channel, nextSequence++, exchangeIndex, epoch, cost, batch));
  }

  void sendBarrier(int exchangeIndex, long epoch) {
    sendData(new ChannelBarrier(channel, nextSequence++, exchangeIndex, epoch));
  }

  void handleFeedback(ChannelFeedback feedback) {
    if (feedback instanceof ChannelCredit credit) {
      handleCredit(credit);
    } else if (connection != null) {
      connection = null;
      if (!isStale(feedback)) {
        openAfterBackoff();
      }
    }
  }

  void handleConnectionClose(Connection closed) {
    if (closed == connection) {
      connection = null;
      openAfterBackoff();
    }
  }

  /** A committed epoch has arrived everywhere. */
  void discardCommittedData(long committedEpoch) {
    while (!unconfirmedData.isEmpty() && unconfirmedData.getFirst().epoch() <= committedEpoch) {
      unconfirmedData.removeFirst();
    }
  }

  void close() {
    isClosed = true;
    connection = null;
    unconfirmedData.clear();
  }

  /** The retry of a stale channel is the newer term's own channel; data is never stamped again. */
  private static boolean isStale(ChannelFeedback feedback) {
    return feedback instanceof ChannelRefused refusal
        && refusal.reason() == RefusalReason.STALE_TERM;
  }

  private void handleCredit(ChannelCredit credit) {
    while (!unconfirmedData.isEmpty()
        && unconfirmedData.getFirst().sequence() < credit.nextSequence()) {
      unconfirmedData.removeFirst();
    }
    for (int exchange = 0; exchange < consumedCosts.length; exchange++) {
      consumedCosts[exchange] = Math.max(consumedCosts[exchange], credit.consumedCosts()[exchange]);
    }
    onCredit.run();
  }

  private void sendData(ChannelData data) {
    unconfirmedData.add(data);
    if (connection != null) {
      connection.send(data);
    }
  }

  private void openAfterBackoff() {
    loop.schedule(loop.getRandom().nextLong(backoffMillis / 2, backoffMillis), this::open);
    backoffMillis = Math.min(WorkerTiming.MAX_CHANNEL_BACKOFF.getMillis(), 2 * backoffMillis);
  }
}
