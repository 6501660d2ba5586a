package io.termflow.worker.channel;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.batch.Batches;
import io.termflow.protocol.message.ChannelMessage.ChannelBarrier;
import io.termflow.protocol.message.ChannelMessage.ChannelBatch;
import io.termflow.protocol.message.ChannelMessage.ChannelData;
import io.termflow.protocol.message.ChannelMessage.ChannelDemand;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.ExchangeCredit;
import io.termflow.worker.runtime.CreditPool;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The batches and barriers of one exchange of a channel that wait for the receiver's credit. They
 * are charged to the sender's worker until their arrival is confirmed.
 */
final class SendQueue {
  /** {@code batch} is null for a barrier. */
  private record Entry(long epoch, @Nullable Batch batch, long cost) {
    static Entry fromBatch(long epoch, Batch batch) {
      long rowCost = (long) Long.BYTES * (batch.columns().size() + 1);
      return new Entry(
          epoch, batch, 64 + rowCost * batch.rowCount() + Batches.countValueBytes(batch));
    }
  }

  private final ChannelId channel;
  private final int exchangeIndex;
  private final long exclusiveCost;
  private final CreditPool.Account account;
  private final Deque<Entry> entries = new ArrayDeque<>();
  private long sentCost;
  private long consumedCost;
  private long windowEpoch;
  private long windowEndCost;
  private long demandedEpoch;
  private long demandedEndCost;

  SendQueue(ChannelId channel, int exchangeIndex, long exclusiveCost, CreditPool.Account account) {
    this.channel = channel;
    this.exchangeIndex = exchangeIndex;
    this.exclusiveCost = exclusiveCost;
    this.account = account;
  }

  boolean hasCapacity() {
    return entries.isEmpty() && account.getHeldBytes() < account.getLimitBytes();
  }

  void addBatch(long epoch, Batch batch) {
    entries.add(Entry.fromBatch(epoch, batch));
    account.setHeldBytes(account.getHeldBytes() + entries.getLast().cost());
  }

  void addBarrier(long epoch) {
    entries.add(new Entry(epoch, null, 0));
  }

  /** Credits can arrive out of order after a change of connection. */
  void handleCredit(ExchangeCredit credit) {
    consumedCost = Math.max(consumedCost, credit.consumedCost());
    if (credit.windowEpoch() > windowEpoch
        || (credit.windowEpoch() == windowEpoch && credit.windowEndCost() > windowEndCost)) {
      windowEpoch = credit.windowEpoch();
      windowEndCost = credit.windowEndCost();
    }
  }

  void confirmArrival(ChannelBatch batch) {
    account.releaseBytes(batch.cost());
  }

  /** Returns the message to send as {@code sequence}, or null if the queue is empty or waits. */
  @Nullable ChannelData pollData(long sequence) {
    for (Entry entry = entries.peek(); entry != null; entry = entries.peek()) {
      Batch batch = entry.batch();
      if (batch == null) {
        entries.remove();
        return new ChannelBarrier(channel, sequence, exchangeIndex, entry.epoch());
      }
      boolean hasWindow = windowEpoch == entry.epoch();
      long endCost = Math.max(consumedCost + exclusiveCost, hasWindow ? windowEndCost : 0);
      if (sentCost + entry.cost() <= endCost) {
        entries.remove();
        sentCost += entry.cost();
        return new ChannelBatch(
            channel, sequence, exchangeIndex, entry.epoch(), entry.cost(), batch);
      }
      if (!hasWindow) {
        return createDemand(sequence, entry.epoch(), 0);
      }
      if (entry.cost() <= endCost - consumedCost) {
        // The batch fits the window once the earlier ones are consumed.
        return null;
      }
      if (!trySplit(entry, batch)) {
        return createDemand(sequence, entry.epoch(), sentCost + entry.cost());
      }
    }
    return null;
  }

  void close() {
    entries.clear();
    account.close();
  }

  /** Returns null if this demand has been sent. */
  private @Nullable ChannelDemand createDemand(long sequence, long epoch, long requiredEndCost) {
    if (epoch == demandedEpoch && requiredEndCost <= demandedEndCost) {
      return null;
    }
    demandedEpoch = epoch;
    demandedEndCost = requiredEndCost;
    return new ChannelDemand(channel, sequence, exchangeIndex, epoch, requiredEndCost);
  }

  /** Rows that share large values stay together, because each half would repeat those values. */
  private boolean trySplit(Entry entry, Batch batch) {
    int rowCount = batch.rowCount();
    if (rowCount < 2) {
      return false;
    }
    Entry first = Entry.fromBatch(entry.epoch(), batch.slice(0, rowCount / 2));
    Entry second = Entry.fromBatch(entry.epoch(), batch.slice(rowCount / 2, rowCount));
    long addedCost = first.cost() + second.cost() - entry.cost();
    if (addedCost > entry.cost() / 2) {
      return false;
    }
    entries.remove();
    entries.addFirst(second);
    entries.addFirst(first);
    account.setHeldBytes(account.getHeldBytes() + addedCost);
    return true;
  }
}
