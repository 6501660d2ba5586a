package io.termflow.connector.http;

import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.value.Utf8;
import io.termflow.formats.JsonRowWriter;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Divides epochs into requests. It commits only while it buffers nothing, so a writer that starts
 * at any commit forms the same requests, with the same keys.
 */
final class HttpSinkWriter implements SinkWriter {
  private static final byte[] SUFFIX = Utf8.encode("]}");

  /**
   * A new writer repeats all requests since the last commit, so a request is first retried here.
   */
  private static final int ATTEMPT_COUNT = 4;

  private static final long RETRY_MILLIS = 250;

  private final SinkContext context;
  private final HttpTarget target;
  private final int maxRequestBytes;
  private final JsonRowWriter rowWriter;
  private ByteWriter body = new ByteWriter(256);
  private ByteWriter change = new ByteWriter(256);

  /** The requests during the current call of {@link #writeChanges}. */
  private int requestCount;

  HttpSinkWriter(SinkContext context, HttpTarget target, int maxRequestBytes) {
    this.context = context;
    this.target = target;
    this.maxRequestBytes = maxRequestBytes;
    rowWriter = new JsonRowWriter(context.sink().columns(), /* isKey= */ false);
  }

  @Override
  public boolean storesProgress() {
    return false;
  }

  @Override
  public @Nullable String readProgress() {
    return null;
  }

  @Override
  public void writeChanges(RowChanges changes, Origin origin) {
    requestCount = 0;
    Batch rows = changes.getLatestRows();
    for (int row = 0; row < rows.rowCount(); row++) {
      change.truncate(0);
      rowWriter.writeChange(rows, row, change);
      if (body.getLength() > 0
          && body.getLength() + 1L + change.getLength() + SUFFIX.length > maxRequestBytes) {
        sendBody(origin, false);
      }
      if (body.getLength() == 0) {
        writePrefix(origin);
      } else {
        body.writeByte(',');
      }
      body.writeRaw(change.getBuffer(), 0, change.getLength());
    }
    change = change.reuseIfSmall();
    if (requestCount > 0) {
      sendBody(origin, false);
    }
  }

  @Override
  public void finishEpoch(Origin origin) {
    requestCount = 0;
    if (origin.index() > 0 || origin.isSnapshot()) {
      if (body.getLength() == 0) {
        writePrefix(origin);
      }
      sendBody(origin, true);
    }
  }

  private void writePrefix(Origin origin) {
    byte[] prefix = Utf8.encode("{\"epoch\":" + origin.epoch() + ",\"changes\":[");
    body.writeRaw(prefix, 0, prefix.length);
  }

  private void sendBody(Origin origin, boolean isEpochEnd) {
    body.writeRaw(SUFFIX, 0, SUFFIX.length);
    // The commit's time differs between copies of a cluster that reuse an offset.
    String identity =
        "%s %s %s %s %s"
            .formatted(
                context.clusterId(),
                context.sinkId(),
                origin.commitMicros(),
                origin.offset(),
                requestCount++);
    String key = UUID.nameUUIDFromBytes(Utf8.encode(identity)).toString();
    for (int attempt = 1; ; attempt++) {
      try {
        target.postBody(body.getBuffer(), body.getLength(), key, isEpochEnd);
        break;
      } catch (TermflowException failure) {
        if (attempt == ATTEMPT_COUNT || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        LockSupport.parkNanos(RETRY_MILLIS * 1_000_000);
      }
    }
    body = body.reuseIfSmall();
  }

  @Override
  public boolean isCommitDue(Origin origin, boolean isEpochEnd, long openMillis) {
    return body.getLength() == 0;
  }

  /** The server has accepted every request, and the coordinators store the progress. */
  @Override
  public void commitProgress(String progress) {}

  /** Only a request with changes could tell, and a failure of that is reported. */
  @Override
  public void checkTarget() {}

  @Override
  public void close() {}
}
