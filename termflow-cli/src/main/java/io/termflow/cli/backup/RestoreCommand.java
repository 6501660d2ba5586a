package io.termflow.cli.backup;

import io.termflow.cli.cluster.FrontendOption;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.core.codec.DiskFormat;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Verifies a backup, and sends it to termflow.restore. */
@Command(
    name = "restore",
    description = "Load a backup into a running cluster of any size that has no tables or views.")
public final class RestoreCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int BUFFER_BYTES = 1 << 16;

  @Parameters(
      paramLabel = "DIRECTORY",
      description = "A directory that termflow backup wrote.",
      showDefaultValue = Visibility.NEVER)
  String directory = "";

  @Mixin FrontendOption frontend = new FrontendOption();

  @Option(
      names = "--omit-invalid-views",
      description = "Omit the views that the backup lacks or cannot rebuild, instead of failing.")
  boolean omitsInvalidViews;

  private final ProgressPrinter progress = new ProgressPrinter();

  @Override
  public Integer call() throws IOException, SQLException {
    var backup = BackupDirectory.fromArgument(directory);
    backup.verifyBackup(byteCount -> progress.printBytes("Verified", byteCount));
    System.out.println("The checksums are valid.");
    try (Connection connection = frontend.openConnection();
        InputStream data = Files.newInputStream(backup.getDataFile())) {
      ClusterFeatureVersion.adoptVersion(connection);
      CopyIn copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(
                  "CALL termflow.restore("
                      + DiskFormat.BACKUP.getVersion()
                      + ", "
                      + omitsInvalidViews
                      + ")");
      byte[] buffer = new byte[BUFFER_BYTES];
      long sentBytes = 0;
      for (int length = data.read(buffer); length >= 0; length = data.read(buffer)) {
        copy.writeToCopy(buffer, 0, length);
        sentBytes += length;
        progress.printBytes("Loaded", sentBytes);
      }
      long rowCount = awaitViews(copy);
      for (SQLWarning warning = connection.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        System.out.println("Warning: " + warning.getMessage());
      }
      System.out.println("The restore is complete: " + rowCount + " rows.");
    }
    return 0;
  }

  /** Returns the number of restored rows. */
  private long awaitViews(CopyIn copy) {
    Instant startTime = Instant.now();
    FutureTask<Long> completion = new FutureTask<>(copy::endCopy);
    Thread.startVirtualThread(completion);
    while (!Waiting.waitUntil(POLL_INTERVAL, POLL_INTERVAL, completion::isDone)) {
      progress.printLine(
          () ->
              "Rebuilding the views: "
                  + Duration.between(startTime, Instant.now()).toSeconds()
                  + " s");
    }
    if (completion.state() == Future.State.FAILED) {
      throw new CommandException(
          "the restore failed: " + completion.exceptionNow().getMessage(),
          completion.exceptionNow());
    }
    return completion.resultNow();
  }
}
