package io.termflow.cli.backup;

import io.termflow.cli.cluster.FrontendOption;
import io.termflow.core.codec.DiskFormat;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves the output of termflow.backup in a directory. */
@Command(
    name = "backup",
    description =
        "Save the tables, views and roles of a running cluster in a directory, while writes continue.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A new or empty directory on this machine.",
      showDefaultValue = Visibility.NEVER)
  String directory = "";

  @Mixin FrontendOption frontend = new FrontendOption();

  @Option(
      names = "--rebuild-from-retained-rows",
      description = "Accept that restored views lack the input rows that retention has removed.")
  boolean allowsRemovedRows;

  @Option(
      names = "--skip-kafka-rows",
      description =
          "Omit the rows and positions of Kafka tables, so that they are restored empty and read their topics again.")
  boolean skipsKafkaRows;

  @Option(
      names = "--omit-invalid-views",
      description = "Omit the views whose stored query cannot rebuild them, instead of failing.")
  boolean omitsInvalidViews;

  @Override
  public Integer call() throws IOException, SQLException {
    var backup = BackupDirectory.fromArgument(directory);
    backup.checkEmpty();
    Instant startTime = Instant.now();
    try (Connection connection = frontend.openConnection()) {
      ClusterFeatureVersion.adoptVersion(connection);
      CopyOut copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "CALL termflow.backup("
                      + DiskFormat.BACKUP.getVersion()
                      + ", "
                      + allowsRemovedRows
                      + ", "
                      + skipsKafkaRows
                      + ", "
                      + omitsInvalidViews
                      + ")");
      long byteCount = backup.saveBackup(copy, startTime);
      System.out.println(
          "The backup in "
              + directory
              + " is complete: "
              + copy.getHandledRowCount()
              + " rows, "
              + byteCount
              + " bytes.");
    }
    return 0;
  }
}
