package io.termflow.worker.channel;

import io.termflow.protocol.message.ChannelMessage.ChannelId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Fault injection below the {@link ChannelGate}: withholds arriving messages until their release.
 */
public final class ChannelHold {
  private final Map<Long, Long> maxTerms = new HashMap<>();
  private final Map<Long, List<Runnable>> withheldDeliveries = new HashMap<>();

  /**
   * Withholds the view's terms up to {@code maxTerm}; 0 delivers all that was withheld, in order.
   */
  public void setMaxTerm(long viewId, long maxTerm) {
    if (maxTerm > 0) {
      maxTerms.merge(viewId, maxTerm, Math::max);
      return;
    }
    maxTerms.remove(viewId);
    List<Runnable> deliveries = withheldDeliveries.remove(viewId);
    if (deliveries != null) {
      deliveries.forEach(Runnable::run);
    }
  }

  public void releaseAll() {
    List.copyOf(maxTerms.keySet()).forEach(viewId -> setMaxTerm(viewId, 0));
  }

  /** Runs {@code delivery} now, or when the channel is released. */
  public void deliver(ChannelId channel, Runnable delivery) {
    if (channel.term() > maxTerms.getOrDefault(channel.viewId(), 0L)) {
      delivery.run();
    } else {
      withheldDeliveries.computeIfAbsent(channel.viewId(), _ -> new ArrayList<>()).add(delivery);
    }
  }
}
