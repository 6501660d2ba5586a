package io.termflow.connector.kafka;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Notices each update of a consumer's metadata, which the consumer reports only to its plug-ins.
 * After an update it may be reading a new topic of the same name, at the old topic's positions.
 */
final class MetadataObserver extends ByteBufferDeserializer implements ClusterResourceListener {
  private final AtomicBoolean hasUpdate = new AtomicBoolean();
  private final PollLimiter limiter;

  MetadataObserver(PollLimiter limiter) {
    this.limiter = limiter;
  }

  @Override
  public ByteBuffer deserialize(String topic, Headers headers, ByteBuffer key) {
    limiter.countKey(headers, key);
    return key;
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    hasUpdate.set(true);
  }

  /** Returns whether there was an update since the previous call. */
  boolean pollUpdate() {
    return hasUpdate.getAndSet(false);
  }
}
