package io.termflow.worker.channel;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import io.termflow.core.batch.Batch;
import io.termflow.core.budget.Budget;
import io.termflow.protocol.message.ChannelMessage.ChannelBarrier;
import io.termflow.protocol.message.ChannelMessage.ChannelBatch;
import io.termflow.protocol.message.ChannelMessage.ChannelCredit;
import io.termflow.protocol.message.ChannelMessage.ChannelFeedback;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.ChannelRefused;
import io.termflow.protocol.message.ChannelMessage.ExchangeCredit;
import io.termflow.protocol.message.ChannelMessage.OpenChannel;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.ReadMessage.RefusalReason;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.worker.runtime.CreditPool;
import io.termflow.worker.runtime.InputCost;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChannelGateTest {
  private static final long VIEW_ID = 7;
  private static final WorkerEndpoint SELF =
      new WorkerEndpoint("worker-0", 1, "host-0", new Address("worker-0", 1));

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 1);
  private final EventLoop loop =
      cluster.addMachine("worker-0", Role.WORKER, "host-0").startProcess();
  private final ChannelGate gate = new ChannelGate(loop);
  private final List<Message> replies = new ArrayList<>();
  private final Peers peers =
      new Peers(
          loop,
          "worker-0",
          new Connection.Handler() {
            @Override
            public void handleMessage(Connection connection, Message message) {
              replies.add(message);
            }

            @Override
            public CompletableFuture<? extends Message> handleRequest(
                Connection connection, Request<?> request) {
              return new CompletableFuture<Message>();
            }
          });
  private final CreditPool credits =
      new CreditPool(loop, Budget.createMemoryBudget("worker-0", 1 << 30), 1 << 20);
  private int wakeCount;

  private static ChannelId getChannel(long term) {
    return new ChannelId(VIEW_ID, term, 0, 0);
  }

  private void deployTerm(long term) {
    TaskId task = new TaskId(VIEW_ID, term, 0);
    TaskChannels channels = new TaskChannels(task, () -> wakeCount++);
    channels.open(loop, peers, credits, List.of(SELF), 1, _ -> true, InputCost.LINEAR, Set.of());
    gate.raiseFence(VIEW_ID, term);
    gate.admitTask(task, channels);
  }

  private CompletableFuture<ChannelFeedback> openChannel(long term) {
    return gate.handleOpen(peers.getLoopback(), new OpenChannel(getChannel(term)));
  }

  @Test
  void refusesRequestsOfOlderTermsWithTheCurrentTerm() {
    deployTerm(5);
    for (int count = 0; count < 5000; count++) {
      long term = 3L + count % 2;
      assertEquals(
          new ChannelRefused(getChannel(term), RefusalReason.STALE_TERM, 5),
          openChannel(term).getNow(null));
    }
    assertInstanceOf(ChannelCredit.class, openChannel(5).getNow(null));
    assertEquals(
        List.of(new RefusalCount(VIEW_ID, RefusalReason.STALE_TERM, 5000)),
        gate.getRefusals().counts());
  }

  @Test
  void keepsDataAndCreditOfOlderTermsFromTheTask() {
    deployTerm(5);
    gate.handleMessage(peers.getLoopback(), new ChannelBarrier(getChannel(4), 0, 0, 1));
    gate.handleMessage(
        peers.getLoopback(),
        new ChannelCredit(getChannel(4), 9, List.of(new ExchangeCredit(9, 0, 0))));
    cluster.runFor(1);
    assertEquals(0, wakeCount);
    assertEquals(List.of(new ChannelRefused(getChannel(4), RefusalReason.STALE_TERM, 5)), replies);
    gate.handleMessage(peers.getLoopback(), new ChannelBarrier(getChannel(5), 0, 0, 1));
    assertEquals(1, wakeCount);
  }

  @Test
  void checksParkedRequestsAgainWhenTheFenceMoves() {
    CompletableFuture<ChannelFeedback> superseded = openChannel(2);
    CompletableFuture<ChannelFeedback> current = openChannel(3);
    CompletableFuture<ChannelFeedback> early = openChannel(4);
    assertFalse(superseded.isDone());
    deployTerm(3);
    assertEquals(
        new ChannelRefused(getChannel(2), RefusalReason.STALE_TERM, 3), superseded.getNow(null));
    assertInstanceOf(ChannelCredit.class, current.getNow(null));
    assertFalse(early.isDone());
    assertEquals(
        new ChannelRefused(getChannel(4), RefusalReason.TERM_NOT_READY, 3),
        cluster.await(early, 2 * WorkerTiming.CHANNEL_PARKING.getMillis()));
  }

  @Test
  void sendsCreditOnTheNewConnectionAfterADelayedRequestOnTheOldOne() {
    InboundChannel channel =
        new InboundChannel(
            getChannel(1),
            ChannelLimits.fromTaskCount(1),
            List.of(
                credits.openAccount(
                    new CreditPool.Stage(1, InputCost.LINEAR), CreditPool.EXCLUSIVE_BYTES)));
    channel.accept(peers.getLoopback());
    Connection oldConnection = loop.connect(new Address("worker-1", 1), Connection.Handler.NONE);
    channel.accept(oldConnection);
    oldConnection.close();
    channel.addData(
        new ChannelBatch(
            getChannel(1),
            0,
            0,
            1,
            CreditPool.EXCLUSIVE_BYTES,
            Batch.fromRows(List.of(), List.of())));
    cluster.runFor(1);
    assertEquals(1, replies.size());
    assertInstanceOf(ChannelCredit.class, replies.getFirst());
  }

  @Test
  void boundsParkedRequests() {
    assertEquals(
        ChannelGate.MAX_PARKED_PER_VIEW,
        IntStream.range(0, 5000).filter(_ -> !openChannel(1).isDone()).count());
  }
}
