package io.termflow.log.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.budget.Budget;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.runtime.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ResponseMemoryTest {
  @Test
  void shrinksResponsesUntilTheSocketsDrain() {
    Budget budget = Budget.createMemoryBudget("log", 320 << 20);
    ResponseMemory memory = new ResponseMemory(budget);
    SlowConnection connection = new SlowConnection();
    for (long expectedBytes : new long[] {4 << 20, 4 << 20, 2 << 20, 64 << 10}) {
      memory.measureSockets(0);
      assertEquals(expectedBytes, memory.getResponseBytes());
      memory.trackResponse(connection);
      connection.unsentBytes += expectedBytes;
    }
    assertEquals(10 << 20, budget.getUsedBytes());

    connection.close();
    memory.measureSockets(0);
    assertEquals(4 << 20, memory.getResponseBytes());
    assertEquals(0, budget.getUsedBytes());
  }

  @Test
  void postponesSlowConnectionsAndClosesStalledOnesAtTheHardLimit() {
    ResponseMemory memory = new ResponseMemory(Budget.createMemoryBudget("log", 320 << 20));
    SlowConnection slow = new SlowConnection();
    SlowConnection other = new SlowConnection();
    memory.trackResponse(slow);
    slow.unsentBytes = 15 << 20;
    memory.measureSockets(0);
    memory.measureSockets(5000);
    assertFalse(memory.canRespond(slow));
    assertTrue(memory.canRespond(other));
    SlowConnection largest = new SlowConnection();
    memory.trackResponse(largest);
    largest.unsentBytes = 60 << 20;
    slow.unsentBytes = 40 << 20;
    memory.measureSockets(5000);
    memory.measureSockets(5500);
    assertFalse(memory.canRespond(other));
    memory.measureSockets(6000);
    assertEquals(60 << 20, largest.unsentBytes);
    assertTrue(memory.canRespond(other));
  }

  private static final class SlowConnection implements Connection {
    long unsentBytes;

    @Override
    public long getUnsentBytes() {
      return unsentBytes;
    }

    @Override
    public void send(Message message) {}

    @Override
    public <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMillis) {
      return new CompletableFuture<>();
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {
      unsentBytes = 0;
    }
  }
}
