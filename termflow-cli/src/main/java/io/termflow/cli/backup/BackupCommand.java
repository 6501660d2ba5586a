package io.termflow.cli.backup;

import io.termflow.cli.cluster.FrontendOption;
import io.termflow.core.codec.DiskFormat;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Saves the output of termflow.backup in a target, or verifies the backup that it has. */
@Command(
    name = "backup",
    description =
        "Save the tables, views with their state, and roles of a running cluster, while writes continue.")
public final class BackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "TARGET",
      description =
          "A directory or s3://bucket/prefix that is empty or has this cluster's previous backup.",
      showDefaultValue = Visibility.NEVER)
  String target = "";

  @Mixin FrontendOption frontend = new FrontendOption();

  @Option(
      names = "--verify",
      description = "Check the backup in TARGET instead of writing one. It needs no cluster.")
  boolean isVerifying;

  @Option(
      names = "--rebuild-from-retained-rows",
      description =
          "Accept that views without saved state, whose checkpoint is lost or whose Kafka rows are skipped, lose the rows that retention has removed.")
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
    try (BackupStore store = BackupStore.open(target)) {
      if (isVerifying) {
        System.out.println(
            "The backup in "
                + target
                + " is valid: "
                + new BackupReader(store).verifyBackup()
                + ".");
      } else {
        saveBackup(store);
      }
    }
    return 0;
  }

  private static String queryClusterId(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT cluster_id FROM termflow.cluster")) {
      rows.next();
      return String.valueOf(rows.getString(1));
    }
  }

  private void saveBackup(BackupStore store) throws IOException, SQLException {
    try (Connection connection = frontend.openConnection()) {
      ClusterFeatureVersion.adoptVersion(connection);
      var writer = new BackupWriter(store, queryClusterId(connection));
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
      BackupWriter.Result result = writer.saveBackup(copy);
      System.out.println(
          "The backup in "
              + target
              + " is complete: "
              + copy.getHandledRowCount()
              + " rows, "
              + result.totalBytes()
              + " bytes, of which "
              + result.writtenBytes()
              + " are new.");
    }
  }
}
