package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides the log servers into replication groups, and the partitions between the groups. Up to
 * five servers form one group. A longer list forms a group from each three consecutive addresses.
 * Groups share no state, because a statement writes one partition.
 */
public final class LogGroups {
  private static final int MAX_SINGLE_GROUP_SIZE = 5;
  private static final int REPLICA_COUNT = 3;

  private LogGroups() {}

  /** Throws unless {@code serverCount} servers can be divided into groups. */
  public static void checkServerCount(int serverCount) {
    if (serverCount > MAX_SINGLE_GROUP_SIZE && serverCount % REPLICA_COUNT != 0) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "--log-servers specifies "
              + serverCount
              + " servers; more than "
              + MAX_SINGLE_GROUP_SIZE
              + " form groups of "
              + REPLICA_COUNT
              + ", so use a multiple of "
              + REPLICA_COUNT);
    }
  }

  /** Returns whether further groups can be appended to {@code servers}. */
  public static boolean hasGroupsOfThree(List<Address> servers) {
    return !servers.isEmpty() && servers.size() % REPLICA_COUNT == 0;
  }

  public static int countGroups(List<Address> servers) {
    return servers.size() <= MAX_SINGLE_GROUP_SIZE ? 1 : servers.size() / REPLICA_COUNT;
  }

  /** Returns the group of {@code server}, or 0 if it is not in {@code servers}. */
  public static int getServerGroup(List<Address> servers, Address server) {
    return countGroups(servers) == 1 ? 0 : Math.max(0, servers.indexOf(server)) / REPLICA_COUNT;
  }

  public static List<Address> getMembers(List<Address> servers, int group) {
    return countGroups(servers) == 1
        ? servers
        : servers.subList(group * REPLICA_COUNT, (group + 1) * REPLICA_COUNT);
  }

  /** Returns the members of each group. */
  public static List<List<Address>> splitServers(List<Address> servers) {
    return IntStream.range(0, servers.isEmpty() ? 0 : countGroups(servers))
        .mapToObj(group -> List.copyOf(getMembers(servers, group)))
        .toList();
  }

  /** Consecutive partitions of a new table are in consecutive groups. */
  public static int selectInitialGroup(long tableId, int partition, List<Integer> groupIds) {
    return groupIds.get(Math.floorMod(tableId + partition, groupIds.size()));
  }
}
