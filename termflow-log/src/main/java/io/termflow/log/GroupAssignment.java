package io.termflow.log;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.LogOffsets;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.runtime.Address;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.List;

/**
 * The partitions that this server's group stores. A client with an outdated list of log servers
 * must not write a partition to a second group, or see it as empty.
 */
record GroupAssignment(int group, int groupCount) {
  static GroupAssignment create(NodeConfig config) {
    List<Address> servers = config.logServers();
    LogGroups.checkServerCount(servers.size());
    var address = new Address(config.advertiseHost(), config.listenAddress().port());
    return new GroupAssignment(
        LogGroups.getServerGroup(servers, address), LogGroups.countGroups(servers));
  }

  void checkPartition(long tableId, int partition) {
    if (!containsPartition(tableId, partition)) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "partition "
              + partition
              + " of table "
              + tableId
              + " is not stored by log group "
              + group
              + " of "
              + groupCount);
    }
  }

  LogOffsets selectOwnOffsets(LogOffsets offsets) {
    return new LogOffsets(
        offsets.ranges().stream()
            .filter(range -> containsPartition(range.relationId(), range.partition()))
            .toList());
  }

  private boolean containsPartition(long tableId, int partition) {
    return LogGroups.getPartitionGroup(tableId, partition, groupCount) == group;
  }
}
