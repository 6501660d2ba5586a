package io.termflow.logclient.host;

import io.termflow.protocol.message.LogMessage.PartitionRead;

record PartitionKey(long tableId, int partition) {
  PartitionKey(PartitionRead read) {
    this(read.tableId(), read.partition());
  }
}
