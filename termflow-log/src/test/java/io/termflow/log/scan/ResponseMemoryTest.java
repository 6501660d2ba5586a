package io.termflow.log.scan;

import static org.junit.jupiter.api.Assertions.assertEquals;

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
      assertEquals(expectedBytes, memory.getResponseBytes());
      memory.trackResponse(connection);
      connection.unsentBytes += expectedBytes;
    }
    assertEquals(10 << 20, budget.getUsedBytes());

    connection.close();
    assertEquals(4 << 20, memory.getResponseBytes());
    assertEquals(0, budget.getUsedBytes());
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
