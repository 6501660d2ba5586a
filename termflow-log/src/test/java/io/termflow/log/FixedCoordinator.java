package io.termflow.log;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.protocol.message.CatalogMessage.GetRetention;
import io.termflow.protocol.message.CatalogMessage.Retention;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A coordinator with constant answers to the two requests that the log makes. */
record FixedCoordinator(List<Address> logServers, Retention retention)
    implements CoordinatorClient {
  @Override
  @SuppressWarnings("unchecked")
  public <R extends Message> CompletableFuture<R> call(Request<R> request, long timeoutMillis) {
    return CompletableFuture.completedFuture(
        (R)
            (request instanceof GetRetention
                ? new Retention(
                    retention.lastRelationId(),
                    retention.tables(),
                    System.currentTimeMillis() * 1000,
                    true)
                : new LogServers(logServers)));
  }
}
