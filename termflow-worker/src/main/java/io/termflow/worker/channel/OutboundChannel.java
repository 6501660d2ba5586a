package io.termflow.worker.channel;

import io.termflow.core.batch.Batch;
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
import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of a channel. It keeps data until it is known to have arrived, so a broken
 * connection is resumed without a reset. Credits bound what it keeps.
 */
final class OutboundChannel {
  private static final long OPEN_TIMEOUT_MILLIS = 3 * WorkerTiming.CHANNEL_PARKING.getMillis();

  private final EventLoop loop;
  private final Peers peers;
  private final WorkerEndpoint target;
  private final ChannelId channel;
  private final Runnable onCredit;
  private final List<SendQueue> queues = new ArrayList<>();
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
      ChannelLimits limits,
      List<CreditPool.Account> accounts,
      Runnable onCredit) {
    this.loop = loop;
    this.peers = peers;
    this.target = target;
    this.channel = channel;
    this.onCredit = onCredit;
    for (CreditPool.Account account : accounts) {
      queues.add(new SendQueue(channel, queues.size(), limits.exclusiveCost(), account));
    }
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
            connection = null;
            backoffMillis = WorkerTiming.MIN_CHANNEL_BACKOFF.getMillis();
            handleCredit(credit);
            connection = candidate;
            unconfirmedData.forEach(candidate::send);
          } else if (!isStale(feedback)) {
            openAfterBackoff();
          }
        },
        _ -> openAfterBackoff());
  }

  boolean hasCapacity(int exchangeIndex) {
    return queues.get(exchangeIndex).hasCapacity();
  }

  void sendBatch(int exchangeIndex, long epoch, Batch batch) {
    queues.get(exchangeIndex).addBatch(epoch, batch);
    sendQueuedData(queues.get(exchangeIndex));
  }

  void sendBarrier(int exchangeIndex, long epoch) {
    queues.get(exchangeIndex).addBarrier(epoch);
    sendQueuedData(queues.get(exchangeIndex));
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
      confirmFirstData();
    }
  }

  void close() {
    isClosed = true;
    connection = null;
    unconfirmedData.clear();
    queues.forEach(SendQueue::close);
  }

  /** The retry of a stale channel is the newer term's own channel; data is never stamped again. */
  private static boolean isStale(ChannelFeedback feedback) {
    return feedback instanceof ChannelRefused refusal
        && refusal.reason() == RefusalReason.STALE_TERM;
  }

  private void handleCredit(ChannelCredit credit) {
    while (!unconfirmedData.isEmpty()
        && unconfirmedData.getFirst().sequence() < credit.nextSequence()) {
      confirmFirstData();
    }
    for (int exchange = 0; exchange < queues.size(); exchange++) {
      queues.get(exchange).handleCredit(credit.credits().get(exchange));
      sendQueuedData(queues.get(exchange));
    }
    onCredit.run();
  }

  private void confirmFirstData() {
    if (unconfirmedData.removeFirst() instanceof ChannelBatch batch) {
      queues.get(batch.exchangeIndex()).confirmArrival(batch);
    }
  }

  private void sendQueuedData(SendQueue queue) {
    while (queue.pollData(nextSequence) instanceof ChannelData data) {
      nextSequence++;
      unconfirmedData.add(data);
      if (connection != null) {
        connection.send(data);
      }
    }
  }

  private void openAfterBackoff() {
    loop.schedule(loop.getRandom().nextLong(backoffMillis / 2, backoffMillis), this::open);
    backoffMillis = Math.min(WorkerTiming.MAX_CHANNEL_BACKOFF.getMillis(), 2 * backoffMillis);
  }
}
