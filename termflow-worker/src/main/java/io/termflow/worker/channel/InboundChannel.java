package io.termflow.worker.channel;

import io.termflow.protocol.message.ChannelMessage.ChannelBatch;
import io.termflow.protocol.message.ChannelMessage.ChannelCredit;
import io.termflow.protocol.message.ChannelMessage.ChannelData;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.runtime.Connection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The receiving end of a channel: a queue per exchange, bounded by the credit that it grants. */
final class InboundChannel {
  private final ChannelId channel;
  private final List<Queue<ChannelData>> queues = new ArrayList<>();
  private final long[] consumedCosts;
  private final long[] creditedCosts;

  /** A delayed request can arrive after its successor, so credit goes to each that is open. */
  private final List<Connection> connections = new ArrayList<>(1);

  private long nextSequence;

  InboundChannel(ChannelId channel, int exchangeCount) {
    this.channel = channel;
    consumedCosts = new long[exchangeCount];
    creditedCosts = new long[exchangeCount];
    for (int exchange = 0; exchange < exchangeCount; exchange++) {
      queues.add(new ArrayDeque<>());
    }
  }

  ChannelCredit accept(Connection source) {
    connections.removeIf(other -> other == source || !other.isOpen());
    connections.add(source);
    return new ChannelCredit(channel, nextSequence, consumedCosts.clone());
  }

  /** Ignores the duplicates that follow a change of connection. */
  void addData(ChannelData data) {
    if (data.sequence() == nextSequence) {
      nextSequence++;
      queues.get(data.exchangeIndex()).add(data);
    }
  }

  @Nullable ChannelData peekData(int exchangeIndex) {
    return queues.get(exchangeIndex).peek();
  }

  void consumeData(int exchangeIndex) {
    if (queues.get(exchangeIndex).remove() instanceof ChannelBatch batch) {
      consumedCosts[exchangeIndex] += batch.cost();
      if (consumedCosts[exchangeIndex] - creditedCosts[exchangeIndex]
          >= OutboundChannel.CREDIT_WINDOW / 2) {
        creditedCosts[exchangeIndex] = consumedCosts[exchangeIndex];
        ChannelCredit credit = new ChannelCredit(channel, nextSequence, consumedCosts.clone());
        connections.forEach(connection -> connection.send(credit));
      }
    }
  }

  void discardData() {
    queues.forEach(Queue::clear);
  }
}
