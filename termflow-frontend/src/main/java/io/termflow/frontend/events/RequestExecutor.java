package io.termflow.frontend.events;

import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs each HTTP request on a virtual thread. Only a bounded number run at once, since their
 * headers take memory before any login. A request that has become a session no longer counts.
 */
public final class RequestExecutor implements Executor {
  public static final int MAX_REQUEST_COUNT = 512;

  /** Whether the thread's request still holds a permit. */
  private static final ScopedValue<AtomicBoolean> HAS_PERMIT = ScopedValue.newInstance();

  private final Semaphore permits = new Semaphore(MAX_REQUEST_COUNT, /* fair= */ true);

  @Override
  public void execute(Runnable request) {
    Thread.ofVirtual()
        .name("http-request")
        .start(
            () ->
                ScopedValue.where(HAS_PERMIT, new AtomicBoolean(true))
                    .run(() -> runRequest(request)));
  }

  private void runRequest(Runnable request) {
    permits.acquireUninterruptibly();
    try {
      request.run();
    } finally {
      releasePermit();
    }
  }

  /** Stops counting the request of the calling thread. */
  void releasePermit() {
    if (HAS_PERMIT.get().getAndSet(false)) {
      permits.release();
    }
  }
}
