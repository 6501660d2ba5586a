package io.termflow.cli;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Parameters;

/** The commands that change the coordinators and the log. Each calls the procedure of its name. */
abstract class MembershipCommand extends PlacementCommand {
  @Parameters(paramLabel = "NODE_ID", arity = "1..*", showDefaultValue = Visibility.NEVER)
  List<String> nodeIds = new ArrayList<>();

  @Command(
      name = "add-coordinators",
      description = "Add coordinators that were started with --join.")
  static final class AddCoordinators extends MembershipCommand {}

  @Command(name = "remove-coordinators", description = "Remove coordinators, alive or dead.")
  static final class RemoveCoordinators extends MembershipCommand {}

  @Command(
      name = "add-log-servers",
      description =
          "Add log servers that were started with --join to the group of the first NODE_ID.")
  static final class AddLogServers extends MembershipCommand {}

  @Command(
      name = "remove-log-servers",
      description = "Remove log servers from their groups, alive or dead.")
  static final class RemoveLogServers extends MembershipCommand {}

  @Command(
      name = "add-log-group",
      description = "Add the group of one log server, and move its share of the partitions there.")
  static final class AddLogGroup extends MembershipCommand {}

  @Command(
      name = "remove-log-group",
      description = "Move all partitions off the group of one log server, and remove the group.")
  static final class RemoveLogGroup extends MembershipCommand {}

  @Override
  public Integer call() throws SQLException {
    String name = getClass().getAnnotation(Command.class).name();
    return callProcedure(
        "CALL termflow.%s(%s)"
            .formatted(
                name.replace('-', '_'),
                String.join(", ", Collections.nCopies(nodeIds.size(), "?"))),
        nodeIds,
        name + " has finished.");
  }
}
