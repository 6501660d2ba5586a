package io.termflow.worker.channel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.budget.Budget;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.ChannelMessage;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Views whose tasks pass rows of all sizes through two exchanges, in a random order of steps. */
class ChannelCreditTest {
  private static final int VIEW_COUNT = 6;
  private static final int EXCHANGE_COUNT = 2;
  private static final int EPOCH_COUNT = 3;
  private static final long POOL_BYTES = 1 << 20;
  private static final int MAX_BATCH_BYTES = 1_500_000;
  private static final WorkerEndpoint SELF =
      new WorkerEndpoint("worker-0", 1, "host-0", new Address("worker-0", 1));

  @Test
  void rowsLargerThanThePoolArriveInOrderAndAllCreditReturns() {
    for (int seed = 0; seed < 15; seed++) {
      new Worker(seed).runViews();
    }
  }

  private static final class Worker implements Connection.Handler {
    final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
    final EventLoop loop = cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess();
    final Budget budget = Budget.createMemoryBudget("worker-0", 1 << 30);
    final CreditPool credits = new CreditPool(loop, budget, POOL_BYTES);
    final Peers peers = new Peers(loop, "worker-0", this);
    final ChannelGate gate = new ChannelGate(loop);
    final int seed;
    final Random random;

    Worker(int seed) {
      this.seed = seed;
      random = new Random(seed);
    }

    @Override
    public void handleMessage(Connection connection, Message message) {
      gate.handleMessage(connection, (ChannelMessage) message);
    }

    @Override
    public CompletableFuture<? extends Message> handleRequest(
        Connection connection, Request<?> request) {
      return gate.handleOpen(connection, (OpenChannel) request);
    }

    void runViews() {
      List<Pipeline> views = new ArrayList<>();
      for (int viewId = 0; viewId < VIEW_COUNT; viewId++) {
        views.add(new Pipeline(this, new TaskId(viewId, 1, 0)));
      }
      for (int step = 0; views.stream().anyMatch(view -> view.epoch <= EPOCH_COUNT); step++) {
        assertTrue(step < 200_000, "the views are deadlocked with seed " + seed);
        views.get(random.nextInt(VIEW_COUNT)).runStep();
        if (random.nextInt(4) == 0) {
          cluster.runFor(1);
        }
      }
      for (Pipeline view : views) {
        assertEquals(LongStream.range(0, view.sentCount).boxed().toList(), view.receivedIds);
        view.channels.discardCommittedData(EPOCH_COUNT);
      }
      assertEquals(0, budget.getUsedBytes(), "credit is still held with seed " + seed);
    }
  }

  /** A task that forwards each batch of exchange 0 to exchange 1. */
  private static final class Pipeline {
    final TaskChannels channels;
    final Random random;
    final Queue<Batch> forwardedBatches = new ArrayDeque<>();
    final List<Long> receivedIds = new ArrayList<>();
    final TaskProgram program =
        (TaskProgram)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {TaskProgram.class},
                (_, method, arguments) -> handleCall(method.getName(), arguments));
    long sentCount;
    long epoch = 1;
    int sentBatchCount;
    boolean isBarrierPending;

    Pipeline(Worker worker, TaskId task) {
      random = worker.random;
      channels = new TaskChannels(task, () -> {});
      channels.open(
          worker.loop,
          worker.peers,
          worker.credits,
          List.of(SELF),
          EXCHANGE_COUNT,
          exchange -> exchange == EXCHANGE_COUNT - 1,
          InputCost.LINEAR,
          Set.of());
      worker.gate.raiseFence(task.viewId(), task.term());
      worker.gate.admitTask(task, channels);
      channels.beginEpoch(epoch);
    }

    void runStep() {
      if (epoch > EPOCH_COUNT) {
        return;
      }
      if (!forwardedBatches.isEmpty() && channels.hasCapacity(1)) {
        channels.sendBatch(1, 0, forwardedBatches.remove());
      } else if (isBarrierPending && forwardedBatches.isEmpty()) {
        isBarrierPending = false;
        channels.sendBarrier(1);
      } else if (sentBatchCount < 4 && channels.hasCapacity(0)) {
        channels.sendBatch(0, 0, createBatch());
        if (++sentBatchCount == 4) {
          channels.sendBarrier(0);
        }
      } else {
        channels.releaseConsumedInput();
        channels.feedProgram(program, 0);
      }
    }

    private Batch createBatch() {
      int rowCount = random.nextBoolean() ? 1 : 1 + random.nextInt(50);
      String padding = "x".repeat(random.nextInt(MAX_BATCH_BYTES / rowCount));
      List<List<Value>> rows = new ArrayList<>();
      for (int row = 0; row < rowCount; row++) {
        rows.add(List.of(Value.of(sentCount++), Value.of(row + padding)));
      }
      return Batch.fromRows(List.of(DataType.BIGINT, DataType.TEXT), rows);
    }

    private Object handleCall(String methodName, Object[] arguments) {
      boolean isLastExchange = (int) arguments[0] == 1;
      if (methodName.equals("canAcceptInput")) {
        return isLastExchange || forwardedBatches.isEmpty();
      } else if (methodName.equals("addInput") && isLastExchange) {
        Batch batch = (Batch) arguments[1];
        for (int row = 0; row < batch.rowCount(); row++) {
          receivedIds.add(((LongVector) batch.getColumn(0)).values()[row]);
        }
      } else if (methodName.equals("addInput")) {
        forwardedBatches.add((Batch) arguments[1]);
      } else if (isLastExchange) {
        channels.finishEpoch();
        channels.beginEpoch(++epoch);
        sentBatchCount = 0;
      } else {
        isBarrierPending = true;
      }
      return true;
    }
  }
}
