package io.termflow.logclient;

import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Can answer a client's fetches from a source other than the log. */
public interface FetchInterceptor {
  FetchInterceptor NONE = (_, _, _, directFetch) -> directFetch.get();

  /** Returns whether {@code server} is on the client's machine. */
  default boolean isLocal(Address server) {
    return false;
  }

  /** All {@code reads} belong to {@code group}, whose members are {@code servers}. */
  CompletableFuture<List<EncodedPartitionData>> fetchPartitions(
      int group,
      List<Address> servers,
      List<PartitionRead> reads,
      Supplier<CompletableFuture<List<EncodedPartitionData>>> directFetch);
}
