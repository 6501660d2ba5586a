package io.termflow.worker.channel;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.budget.Budget;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.protocol.message.ChannelMessage.ChannelBarrier;
import io.termflow.protocol.message.ChannelMessage.ChannelBatch;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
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
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TaskChannelsTest {
  private final List<String> calls = new ArrayList<>();
  private final TaskChannels channels = new TaskChannels(new TaskId(7, 1, 0), () -> {});
  private final TaskProgram program =
      (TaskProgram)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {TaskProgram.class},
              (_, method, _) -> {
                if (method.getName().equals("canAcceptInput")) {
                  return true;
                }
                calls.add(method.getName());
                return null;
              });

  TaskChannelsTest() {
    EventLoop loop =
        new SimulatedCluster(1, 1, 1).addMachine("worker-0", Role.WORKER, "host-0").startProcess();
    WorkerEndpoint self = new WorkerEndpoint("worker-0", 1, "host-0", new Address("worker-0", 1));
    channels.open(
        loop,
        new Peers(loop, "worker-0", Connection.Handler.NONE),
        new CreditPool(loop, Budget.createMemoryBudget("worker-0", 1 << 30), 1 << 20),
        List.of(self, self),
        1,
        _ -> true,
        InputCost.LINEAR,
        Set.of());
    channels.beginEpoch(1);
  }

  private void receiveBatch(int sourceTask, long sequence, long epoch) {
    channels.handleMessage(
        new ChannelBatch(
            new ChannelId(7, 1, sourceTask, 0),
            sequence,
            0,
            epoch,
            1,
            Batch.fromRows(List.of(), List.of())));
  }

  private void receiveBarrier(int sourceTask, long sequence, long epoch) {
    channels.handleMessage(
        new ChannelBarrier(new ChannelId(7, 1, sourceTask, 0), sequence, 0, epoch));
  }

  private List<String> feedProgram() {
    calls.clear();
    while (channels.feedProgram(program, 0)) {}
    return calls;
  }

  @Test
  void channelYieldsNothingAfterItsBarrierUntilTheNextEpoch() {
    receiveBarrier(0, 0, 1);
    receiveBatch(0, 1, 2);
    assertEquals(List.of(), feedProgram());
    receiveBatch(1, 0, 1);
    receiveBarrier(1, 1, 1);
    assertEquals(List.of("addInput", "finishInput"), feedProgram());
    channels.beginEpoch(2);
    assertEquals(List.of("addInput"), feedProgram());
  }

  @Test
  void repeatedDataReachesTheProgramOnce() {
    receiveBatch(0, 0, 1);
    receiveBatch(0, 0, 1);
    receiveBatch(0, 1, 1);
    assertEquals(List.of("addInput", "addInput"), feedProgram());
  }
}
