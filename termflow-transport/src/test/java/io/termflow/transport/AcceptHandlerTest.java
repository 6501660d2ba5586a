package io.termflow.transport;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AcceptHandlerTest {
  @Test
  void pausesAfterAFailedAccept() {
    EmbeddedChannel server = new EmbeddedChannel(new AcceptHandler(List.of()));
    server.freezeTime();
    server.pipeline().fireExceptionCaught(new IOException("Too many open files"));
    assertFalse(server.config().isAutoRead());
    server.advanceTimeBy(AcceptHandler.RETRY_MILLIS, TimeUnit.MILLISECONDS);
    server.runPendingTasks();
    assertTrue(server.config().isAutoRead());
  }
}
