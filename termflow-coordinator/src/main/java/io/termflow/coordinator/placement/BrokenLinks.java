package io.termflow.coordinator.placement;

import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.HashMap;
import java.util.Map;

/** Pairs of live workers of which one recently could not reach the other. */
public final class BrokenLinks {

  private final Map<String, Map<String, Long>> expiryByPeer = new HashMap<>();

  public void addLink(String firstId, String secondId, long nowMillis) {
    expiryByPeer
        .computeIfAbsent(firstId, _ -> new HashMap<>())
        .put(secondId, nowMillis + CoordinatorTiming.BROKEN_LINK_RETENTION.getMillis());
    expiryByPeer
        .computeIfAbsent(secondId, _ -> new HashMap<>())
        .put(firstId, nowMillis + CoordinatorTiming.BROKEN_LINK_RETENTION.getMillis());
  }

  /** The death of a worker explains its broken links. */
  public void removeWorker(String nodeId) {
    expiryByPeer.remove(nodeId);
    expiryByPeer.values().forEach(peers -> peers.remove(nodeId));
  }

  public void removeExpiredLinks(long nowMillis) {
    expiryByPeer.values().forEach(peers -> peers.values().removeIf(expiry -> expiry <= nowMillis));
    expiryByPeer.values().removeIf(Map::isEmpty);
  }

  public boolean isBroken(String firstId, String secondId) {
    return expiryByPeer.getOrDefault(firstId, Map.of()).containsKey(secondId);
  }

  /** Returns whether the link was last found broken at or after {@code sinceMillis}. */
  public boolean isBrokenSince(String firstId, String secondId, long sinceMillis) {
    return expiryByPeer.getOrDefault(firstId, Map.of()).getOrDefault(secondId, Long.MIN_VALUE)
        >= sinceMillis + CoordinatorTiming.BROKEN_LINK_RETENTION.getMillis();
  }

  public int countLinks(String nodeId) {
    return expiryByPeer.getOrDefault(nodeId, Map.of()).size();
  }
}
