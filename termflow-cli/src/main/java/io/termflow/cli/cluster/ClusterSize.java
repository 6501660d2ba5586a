package io.termflow.cli.cluster;

import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.Role;

/** The number of nodes of each role, and of failure domains, in a new local cluster. */
public record ClusterSize(
    int workerCount, int hostCount, int coordinatorCount, int logServerCount, int frontendCount) {
  public ClusterSize {
    checkPositive("--workers", workerCount);
    checkPositive("--hosts", hostCount);
    checkPositive("--log-servers", logServerCount);
    LogGroups.checkServerCount(logServerCount);
    checkPositive("--frontends", frontendCount);
    CommandException.check(
        coordinatorCount == 1 || coordinatorCount == 3 || coordinatorCount == 5,
        "--coordinators is " + coordinatorCount + "; it must be 1, 3 or 5");
  }

  public int getNodeCount(Role role) {
    return switch (role) {
      case COORDINATOR -> coordinatorCount;
      case WORKER -> workerCount;
      case LOG -> logServerCount;
      case FRONTEND -> frontendCount;
    };
  }

  private static void checkPositive(String option, int value) {
    CommandException.check(value > 0, option + " is " + value + "; it must be at least 1");
  }
}
