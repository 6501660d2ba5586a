package io.termflow.worker.channel;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.ChannelMessage;
import io.termflow.protocol.message.ChannelMessage.ChannelBarrier;
import io.termflow.protocol.message.ChannelMessage.ChannelBatch;
import io.termflow.protocol.message.ChannelMessage.ChannelData;
import io.termflow.protocol.message.ChannelMessage.ChannelFeedback;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.ChannelRefused;
import io.termflow.protocol.message.ReadMessage.RefusalReason;
import io.termflow.protocol.message.StatusMessage.AwaitedExchange;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.InputCost;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The channels of one task to and from all tasks of its term, and their barrier alignment: a
 * channel that has delivered an exchange's barrier yields nothing more for it until the next epoch
 * begins.
 */
public final class TaskChannels implements TaskProgram.ExchangeOutput {
  private final TaskId task;
  private final Runnable onReady;
  private final List<OutboundChannel> outbound = new ArrayList<>();
  private final List<InboundChannel> inbound = new ArrayList<>();

  /** By exchange, the source tasks whose barrier of the current epoch is outstanding. */
  private final List<BitSet> awaitedSources = new ArrayList<>();

  /** See {@link TaskProgram#isFinalExchange}. */
  private final BitSet finalExchanges = new BitSet();

  private long epoch;
  private boolean isClosed;

  /** {@code onReady} is called when data or credit arrives. */
  public TaskChannels(TaskId task, Runnable onReady) {
    this.task = task;
    this.onReady = onReady;
  }

  /**
   * {@code cost} is that of the task's {@link CreditPool.Stage}s, and {@code relationIds} are the
   * sources of its plan.
   */
  public void open(
      EventLoop loop,
      Peers peers,
      CreditPool credits,
      List<WorkerEndpoint> members,
      int exchangeCount,
      IntPredicate isFinalExchange,
      InputCost cost,
      Set<Long> relationIds) {
    ChannelLimits limits = ChannelLimits.fromTaskCount(members.size());
    Supplier<List<CreditPool.Account>> accountFactory =
        () ->
            IntStream.range(0, exchangeCount)
                .mapToObj(
                    index ->
                        new CreditPool.Stage(
                            finalExchanges.get(index)
                                ? CreditPool.Stage.FINAL_EXCHANGE_INDEX
                                : index + 1,
                            cost))
                .map(
                    stage -> {
                      CreditPool.Account account =
                          credits.openAccount(stage, limits.exclusiveCost());
                      account.setOrigin(new CreditPool.Origin(relationIds));
                      return account;
                    })
                .toList();
    for (int exchange = 0; exchange < exchangeCount; exchange++) {
      awaitedSources.add(new BitSet());
      finalExchanges.set(exchange, isFinalExchange.test(exchange));
    }
    for (int other = 0; exchangeCount > 0 && other < members.size(); other++) {
      inbound.add(
          new InboundChannel(
              new ChannelId(task.viewId(), task.term(), other, task.taskIndex()),
              limits,
              accountFactory.get()));
      outbound.add(
          new OutboundChannel(
              loop,
              peers,
              members.get(other),
              new ChannelId(task.viewId(), task.term(), task.taskIndex(), other),
              limits,
              accountFactory.get(),
              onReady));
      outbound.getLast().open();
    }
  }

  public void beginEpoch(long newEpoch) {
    epoch = newEpoch;
    awaitedSources.forEach(sources -> sources.set(0, inbound.size()));
  }

  /** Passes one batch or barrier to the program, later exchanges first; false if there is none. */
  public boolean feedProgram(TaskProgram program, int firstInputIndex) {
    for (int exchange = awaitedSources.size() - 1; exchange >= 0; exchange--) {
      BitSet sources = awaitedSources.get(exchange);
      for (int source = sources.nextSetBit(0);
          source >= 0;
          source = sources.nextSetBit(source + 1)) {
        ChannelData data = inbound.get(source).peekData(exchange);
        if (data == null || !program.canAcceptInput(firstInputIndex + exchange)) {
          continue;
        }
        Checks.checkState(data.epoch() == epoch, "channel data belongs to another epoch");
        inbound.get(source).removeData(exchange);
        if (data instanceof ChannelBatch batch) {
          program.addInput(firstInputIndex + exchange, batch.batch());
        } else if (data instanceof ChannelBarrier) {
          sources.clear(source);
          if (sources.isEmpty()) {
            program.finishInput(firstInputIndex + exchange);
          }
        }
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the credit of the batches that the operators have consumed. The program must have no
   * step to run and no evaluation in progress, so that only a blocked exchange can retain input.
   * Exchanges are numbered inputs first, so that input came from the sources or an earlier exchange
   * that is not final.
   *
   * @return whether no exchange is blocked, in which case the sources' input is consumed too
   */
  public boolean releaseConsumedInput() {
    boolean isBlocked = false;
    for (int exchange = awaitedSources.size() - 1; exchange >= 0; exchange--) {
      if (!isBlocked || finalExchanges.get(exchange)) {
        releaseExchange(exchange);
      }
      isBlocked = isBlocked || !hasCapacity(exchange);
    }
    return !isBlocked;
  }

  /** Returns the credit of all batches of the completed epoch. */
  public void finishEpoch() {
    for (int exchange = 0; exchange < awaitedSources.size(); exchange++) {
      releaseExchange(exchange);
    }
  }

  private void releaseExchange(int exchangeIndex) {
    for (InboundChannel channel : inbound) {
      channel.releaseRemovedData(exchangeIndex);
    }
  }

  /** Returns whether an indivisible batch waits for the credit of this worker. */
  public boolean isAwaitingCredit() {
    return inbound.stream().anyMatch(InboundChannel::isAwaitingCredit);
  }

  @Override
  public boolean hasCapacity(int exchangeIndex) {
    for (OutboundChannel channel : outbound) {
      if (!channel.hasCapacity(exchangeIndex)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void sendBatch(int exchangeIndex, int targetTask, Batch batch) {
    outbound.get(targetTask).sendBatch(exchangeIndex, epoch, batch);
  }

  @Override
  public void sendBarrier(int exchangeIndex) {
    for (OutboundChannel channel : outbound) {
      channel.sendBarrier(exchangeIndex, epoch);
    }
  }

  public void discardCommittedData(long committedEpoch) {
    outbound.forEach(channel -> channel.discardCommittedData(committedEpoch));
  }

  public void handleConnectionClose(Connection connection) {
    outbound.forEach(channel -> channel.handleConnectionClose(connection));
  }

  public void close() {
    isClosed = true;
    outbound.forEach(OutboundChannel::close);
    inbound.forEach(InboundChannel::close);
  }

  ChannelFeedback acceptChannel(Connection connection, ChannelId channel) {
    return isClosed || channel.targetTask() != task.taskIndex()
        ? new ChannelRefused(channel, RefusalReason.TERM_NOT_READY, task.term())
        : inbound.get(channel.sourceTask()).accept(connection);
  }

  void handleMessage(ChannelMessage message) {
    if (isClosed) {
      return;
    }
    if (message instanceof ChannelData data) {
      inbound.get(data.channel().sourceTask()).addData(data);
      onReady.run();
    } else if (message instanceof ChannelFeedback feedback) {
      outbound.get(feedback.channel().targetTask()).handleFeedback(feedback);
    }
  }

  /** Returns the first exchange whose barrier some task has not delivered, or null. */
  public @Nullable AwaitedExchange findAwaitedExchange() {
    for (int exchange = 0; exchange < awaitedSources.size(); exchange++) {
      int index = exchange;
      List<Integer> sources =
          awaitedSources.get(exchange).stream()
              .filter(source -> inbound.get(source).peekData(index) == null)
              .boxed()
              .toList();
      if (!sources.isEmpty()) {
        return new AwaitedExchange(exchange, sources);
      }
    }
    return null;
  }
}
