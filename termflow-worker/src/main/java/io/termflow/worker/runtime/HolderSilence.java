package io.termflow.worker.runtime;

import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;

/** For how long each checkpoint holder has left the requests of all of this worker's tasks open. */
public final class HolderSilence {
  private final EventLoop loop;
  private final Map<WorkerEndpoint, Long> startMillis = new HashMap<>();

  HolderSilence(EventLoop loop) {
    this.loop = loop;
  }

  public void recordRequest(WorkerEndpoint holder) {
    startMillis.putIfAbsent(holder, loop.getMonotonicMillis());
  }

  /** Follows each request, whether it succeeds or fails. */
  public void recordCompletion(WorkerEndpoint holder) {
    startMillis.remove(holder);
  }

  public long getSilentMillis(WorkerEndpoint holder) {
    long nowMillis = loop.getMonotonicMillis();
    return nowMillis - startMillis.getOrDefault(holder, nowMillis);
  }
}
