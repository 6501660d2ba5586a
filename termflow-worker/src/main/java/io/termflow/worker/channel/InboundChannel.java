package io.termflow.worker.channel;

import io.termflow.protocol.message.ChannelMessage.ChannelBarrier;
import io.termflow.protocol.message.ChannelMessage.ChannelBatch;
import io.termflow.protocol.message.ChannelMessage.ChannelCredit;
import io.termflow.protocol.message.ChannelMessage.ChannelData;
import io.termflow.protocol.message.ChannelMessage.ChannelDemand;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.ExchangeCredit;
import io.termflow.protocol.runtime.Connection;
import io.termflow.worker.runtime.CreditPool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of a channel: a queue per exchange, bounded by the credit that it grants.
 *
 * <p>The sender can always use the exclusive credit. For more, it sends a {@link ChannelDemand},
 * which opens a window of borrowed credit until the epoch's barrier. A demand is queued like data,
 * so nothing is borrowed for an epoch that the task has not begun.
 */
final class InboundChannel {
  private final ChannelId channel;
  private final ChannelLimits limits;
  private final List<Exchange> exchanges = new ArrayList<>();

  /** A delayed request can arrive after its successor, so credit goes to each that is open. */
  private final List<Connection> connections = new ArrayList<>(1);

  private long nextSequence;

  InboundChannel(ChannelId channel, ChannelLimits limits, List<CreditPool.Account> accounts) {
    this.channel = channel;
    this.limits = limits;
    accounts.forEach(account -> exchanges.add(new Exchange(account)));
  }

  ChannelCredit accept(Connection source) {
    connections.removeIf(other -> other == source || !other.isOpen());
    connections.add(source);
    return createCredit();
  }

  /** Ignores the duplicates that follow a change of connection. */
  void addData(ChannelData data) {
    if (data.sequence() == nextSequence) {
      nextSequence++;
      exchanges.get(data.exchangeIndex()).addData(data);
    }
  }

  @Nullable ChannelData peekData(int exchangeIndex) {
    return exchanges.get(exchangeIndex).queue.peek();
  }

  /** Removes the first data of the exchange. A batch keeps its credit until it is released. */
  void removeData(int exchangeIndex) {
    exchanges.get(exchangeIndex).removeData();
  }

  /** Returns the credit of the removed batches, which the operators must have consumed. */
  void releaseRemovedData(int exchangeIndex) {
    exchanges.get(exchangeIndex).releaseRemovedData();
  }

  boolean isAwaitingCredit() {
    return exchanges.stream().anyMatch(exchange -> exchange.account.isWaiting());
  }

  void close() {
    connections.clear();
    for (Exchange exchange : exchanges) {
      exchange.queue.clear();
      exchange.account.close();
    }
  }

  private ChannelCredit createCredit() {
    List<ExchangeCredit> credits = new ArrayList<>(exchanges.size());
    for (Exchange exchange : exchanges) {
      credits.add(
          new ExchangeCredit(exchange.consumedCost, exchange.windowEpoch, exchange.windowEndCost));
    }
    return new ChannelCredit(channel, nextSequence, credits);
  }

  private void sendCredit() {
    for (Exchange exchange : exchanges) {
      exchange.reportedReceivedCost = exchange.receivedCost;
      exchange.reportedConsumedCost = exchange.consumedCost;
    }
    ChannelCredit credit = createCredit();
    connections.forEach(connection -> connection.send(credit));
  }

  /** All costs are cumulative. */
  private final class Exchange {
    final Queue<ChannelData> queue = new ArrayDeque<>();
    final CreditPool.Account account;
    long receivedCost;
    long removedCost;
    long consumedCost;
    long reportedReceivedCost;
    long reportedConsumedCost;
    long windowEpoch;
    long windowEndCost;
    boolean isWindowOpen;

    Exchange(CreditPool.Account account) {
      this.account = account;
    }

    /** The sender keeps a batch until its arrival is reported. */
    void addData(ChannelData data) {
      queue.add(data);
      if (data instanceof ChannelBatch batch) {
        receivedCost += batch.cost();
        updateAccount();
        if (receivedCost - reportedReceivedCost >= limits.exclusiveCost() / 2) {
          sendCredit();
        }
      }
    }

    void removeData() {
      switch (queue.remove()) {
        case ChannelBatch batch -> removedCost += batch.cost();
        case ChannelDemand demand -> handleDemand(demand);
        case ChannelBarrier _ -> {
          isWindowOpen = false;
          updateAccount();
        }
      }
    }

    void releaseRemovedData() {
      if (consumedCost == removedCost) {
        return;
      }
      consumedCost = removedCost;
      updateAccount();
      if (isWindowOpen && !account.isWaiting()) {
        extendWindow();
      } else if (consumedCost - reportedConsumedCost >= limits.exclusiveCost() / 2) {
        sendCredit();
      }
    }

    private void handleDemand(ChannelDemand demand) {
      if (!isWindowOpen) {
        isWindowOpen = true;
        windowEpoch = demand.epoch();
        windowEndCost = receivedCost;
        extendWindow();
      }
      long missingCost = demand.requiredEndCost() - Math.max(windowEndCost, receivedCost);
      if (missingCost > 0) {
        account.acquireBytes(missingCost, this::reportWindow);
      }
    }

    private void extendWindow() {
      account.acquireAvailableBytes(limits.maxWindowCost() - account.getHeldBytes());
      reportWindow();
    }

    private void reportWindow() {
      windowEndCost = consumedCost + account.getHeldBytes();
      sendCredit();
    }

    private void updateAccount() {
      account.setHeldBytes(Math.max(receivedCost, isWindowOpen ? windowEndCost : 0) - consumedCost);
    }
  }
}
