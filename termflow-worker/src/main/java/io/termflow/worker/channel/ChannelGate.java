package io.termflow.worker.channel;

import io.termflow.core.Checks;
import io.termflow.protocol.message.ChannelMessage;
import io.termflow.protocol.message.ChannelMessage.ChannelCredit;
import io.termflow.protocol.message.ChannelMessage.ChannelData;
import io.termflow.protocol.message.ChannelMessage.ChannelFeedback;
import io.termflow.protocol.message.ChannelMessage.ChannelId;
import io.termflow.protocol.message.ChannelMessage.ChannelRefused;
import io.termflow.protocol.message.ChannelMessage.OpenChannel;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.ReadMessage.RefusalReason;
import io.termflow.protocol.message.ReadMessage.Refusals;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The term check of this worker. Every channel request and message passes it before it reaches a
 * task, and it decides without asking the coordinator.
 *
 * <p>An older term than the view's fence is refused with {@code STALE_TERM}. A request of a term
 * that is not deployed yet is parked, with a limit and a deadline, and is checked again when the
 * fence moves; otherwise it is refused with {@code TERM_NOT_READY}. Refusals are counted, not
 * logged.
 */
public final class ChannelGate {
  static final int MAX_PARKED_PER_VIEW = 256;

  private record ParkedRequest(
      Connection connection, OpenChannel request, CompletableFuture<ChannelFeedback> response) {}

  private static final class ViewFence {
    long term;
    @Nullable TaskChannels channels;
    final Set<ParkedRequest> parkedRequests = new LinkedHashSet<>();
    final Map<RefusalReason, Long> refusalCounts = new EnumMap<>(RefusalReason.class);
  }

  private final EventLoop loop;
  private final Map<Long, ViewFence> fences = new TreeMap<>();

  public ChannelGate(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the lowest term of the view that may still run on this worker. */
  public long getTerm(long viewId) {
    return getFence(viewId).term;
  }

  /** Refuses everything below {@code term} from now on. */
  public void raiseFence(long viewId, long term) {
    ViewFence fence = getFence(viewId);
    if (term > fence.term) {
      fence.term = term;
      fence.channels = null;
      recheckParkedRequests(fence);
    }
  }

  /** Admits the messages of the task's term, which must be the view's fence. */
  public void admitTask(TaskId task, TaskChannels channels) {
    ViewFence fence = getFence(task.viewId());
    Checks.checkState(
        fence.term == task.term() && fence.channels == null,
        "task " + task + " is not of the fenced term");
    fence.channels = channels;
    recheckParkedRequests(fence);
  }

  public CompletableFuture<ChannelFeedback> handleOpen(Connection connection, OpenChannel request) {
    ViewFence fence = getFence(request.channel().viewId());
    ParkedRequest parked = new ParkedRequest(connection, request, new CompletableFuture<>());
    if (!tryAnswer(fence, parked)) {
      if (fence.parkedRequests.size() >= MAX_PARKED_PER_VIEW) {
        return CompletableFuture.completedFuture(createRefusal(fence, request.channel()));
      }
      fence.parkedRequests.add(parked);
      loop.schedule(
          WorkerTiming.CHANNEL_PARKING.getMillis(),
          () -> {
            if (fence.parkedRequests.remove(parked)) {
              parked.response().complete(createRefusal(fence, request.channel()));
            }
          });
    }
    return parked.response();
  }

  public void handleMessage(Connection connection, ChannelMessage message) {
    ChannelId channel = message.channel();
    ViewFence fence = getFence(channel.viewId());
    TaskChannels channels = fence.channels;
    if (channels != null && channel.term() == fence.term) {
      channels.handleMessage(message);
    } else if (message instanceof ChannelData) {
      connection.send(createRefusal(fence, channel));
    } else if (message instanceof ChannelCredit) {
      createRefusal(fence, channel);
    }
  }

  public Refusals getRefusals() {
    List<RefusalCount> counts = new ArrayList<>();
    fences.forEach(
        (viewId, fence) ->
            fence.refusalCounts.forEach(
                (reason, count) -> counts.add(new RefusalCount(viewId, reason, count))));
    return new Refusals(counts);
  }

  private boolean tryAnswer(ViewFence fence, ParkedRequest parked) {
    ChannelId channel = parked.request().channel();
    if (channel.term() < fence.term) {
      parked.response().complete(createRefusal(fence, channel));
    } else if (channel.term() == fence.term && fence.channels != null) {
      parked.response().complete(fence.channels.acceptChannel(parked.connection(), channel));
    }
    return parked.response().isDone();
  }

  private void recheckParkedRequests(ViewFence fence) {
    for (ParkedRequest parked : List.copyOf(fence.parkedRequests)) {
      if (tryAnswer(fence, parked)) {
        fence.parkedRequests.remove(parked);
      }
    }
  }

  private static ChannelRefused createRefusal(ViewFence fence, ChannelId channel) {
    RefusalReason reason =
        channel.term() < fence.term ? RefusalReason.STALE_TERM : RefusalReason.TERM_NOT_READY;
    fence.refusalCounts.merge(reason, 1L, Long::sum);
    return new ChannelRefused(channel, reason, fence.term);
  }

  private ViewFence getFence(long viewId) {
    return fences.computeIfAbsent(viewId, _ -> new ViewFence());
  }
}
