package io.termflow.worker.channel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.budget.Budget;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.ChannelMessage;
import io.termflow.protocol.message.ChannelMessage.ChannelData;
import io.termflow.protocol.message.ChannelMessage.ChannelFeedback;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.OpenChannel;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.InputCost;
import io.termflow.worker.runtime.Peers;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Views that end with a join of two exchanges, on three workers. One task of a view can begin an
 * epoch while another still waits for a large row of the previous one.
 */
class JoinCreditTest {
  private static final int VIEW_COUNT = 3;
  private static final int WORKER_COUNT = 3;
  private static final int EXCHANGE_COUNT = 2;
  private static final int EPOCH_COUNT = 50;
  private static final int PAUSED_TASK_COUNT = 2;
  private static final int PAUSE_STEP_COUNT = 300;
  private static final long POOL_BYTES = 1 << 10;
  private static final Batch LARGE_ROW =
      Batch.fromRows(List.of(DataType.TEXT), List.of(List.of(Value.of("x".repeat(100_000)))));
  private static final WorkerEndpoint SELF =
      new WorkerEndpoint("worker-0", 1, "host-0", new Address("worker-0", 1));

  @Test
  void tasksInDifferentEpochsDoNotDeadlock() {
    for (int seed = 0; seed < 100; seed++) {
      new Workers().runViews(seed);
    }
  }

  /** Each task index has its own pool. All tasks share one loop and its loopback connection. */
  private static final class Workers implements Connection.Handler {
    final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
    final EventLoop loop = cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess();
    final Budget budget = Budget.createMemoryBudget("worker-0", 1 << 30);
    final Peers peers = new Peers(loop, "worker-0", this);
    final List<CreditPool> pools =
        Stream.generate(() -> new CreditPool(loop, budget, POOL_BYTES))
            .limit(WORKER_COUNT)
            .toList();
    final List<JoinTask> tasks = new ArrayList<>();

    @Override
    public void handleMessage(Connection connection, Message message) {
      TaskChannels receiver =
          message instanceof ChannelData data
              ? getChannels(data.channel(), data.channel().targetTask())
              : getSender(((ChannelFeedback) message).channel());
      receiver.handleMessage((ChannelMessage) message);
    }

    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection connection, Request<?> request) {
      ChannelId channel = ((OpenChannel) request).channel();
      return CompletableFuture.completedFuture(
          getChannels(channel, channel.targetTask()).acceptChannel(connection, channel));
    }

    TaskChannels getSender(ChannelId channel) {
      return getChannels(channel, channel.sourceTask());
    }

    TaskChannels getChannels(ChannelId channel, int taskIndex) {
      return tasks.get((int) channel.viewId() * WORKER_COUNT + taskIndex).channels;
    }

    void runViews(int seed) {
      Random random = new Random(seed);
      for (int index = 0; index < VIEW_COUNT * WORKER_COUNT; index++) {
        tasks.add(new JoinTask(this, new TaskId(index / WORKER_COUNT, 1, index % WORKER_COUNT)));
      }
      List<JoinTask> runnableTasks = new ArrayList<>(tasks);
      for (int step = 0; tasks.stream().anyMatch(task -> task.epoch <= EPOCH_COUNT); step++) {
        assertTrue(step < 200_000, "the views are deadlocked with seed " + seed);
        if (step % PAUSE_STEP_COUNT == 0) {
          Collections.shuffle(runnableTasks, random);
        }
        runnableTasks.get(random.nextInt(tasks.size() - PAUSED_TASK_COUNT)).runStep(random);
        if (random.nextInt(4) == 0) {
          cluster.runFor(1);
        }
      }
      assertEquals(0, tasks.stream().mapToLong(task -> task.sentCount - task.receivedCount).sum());
      tasks.forEach(task -> task.channels.discardCommittedData(EPOCH_COUNT));
      assertEquals(0, budget.getUsedBytes(), "credit is still held with seed " + seed);
    }
  }

  private static final class JoinTask {
    final TaskChannels channels;
    final boolean[] hasSentBarrier = new boolean[EXCHANGE_COUNT];
    final TaskProgram program =
        (TaskProgram)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TaskProgram.class},
                (_, method, _) -> handleCall(method.getName()));
    long epoch = 1;
    long sentCount;
    long receivedCount;
    int finishedExchangeCount;

    JoinTask(Workers workers, TaskId task) {
      channels = new TaskChannels(task, () -> {});
      channels.open(
          workers.loop,
          workers.peers,
          workers.pools.get(task.taskIndex()),
          Collections.nCopies(WORKER_COUNT, SELF),
          EXCHANGE_COUNT,
          _ -> true,
          InputCost.LINEAR,
          Set.of());
      channels.beginEpoch(epoch);
    }

    void runStep(Random random) {
      if (epoch > EPOCH_COUNT) {
        return;
      }
      int exchange = random.nextInt(EXCHANGE_COUNT);
      if (hasSentBarrier[exchange] || !channels.hasCapacity(exchange)) {
        channels.releaseConsumedInput();
        channels.feedProgram(program, 0);
      } else {
        // Like an ExchangeSender, this can add a batch together with the barrier.
        if (random.nextBoolean()) {
          channels.sendBatch(exchange, random.nextInt(WORKER_COUNT), LARGE_ROW);
          sentCount++;
        }
        if (random.nextBoolean()) {
          channels.sendBarrier(exchange);
          hasSentBarrier[exchange] = true;
        }
      }
      if (finishedExchangeCount == EXCHANGE_COUNT) {
        finishedExchangeCount = 0;
        Arrays.fill(hasSentBarrier, false);
        channels.finishEpoch();
        channels.beginEpoch(++epoch);
      }
    }

    private boolean handleCall(String methodName) {
      receivedCount += methodName.equals("addInput") ? 1 : 0;
      finishedExchangeCount += methodName.equals("finishInput") ? 1 : 0;
      return true;
    }
  }
}
