package io.termflow.cli.backup;

import io.termflow.cli.cluster.FrontendOption;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.core.codec.DiskFormat;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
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
      paramLabel = "TARGET",
      description = "A directory or s3://bucket/prefix that termflow backup wrote.",
      showDefaultValue = Visibility.NEVER)
  String target = "";

  @Mixin FrontendOption frontend = new FrontendOption();

  @Option(
      names = "--omit-invalid-views",
      description = "Omit the views that the backup lacks or cannot rebuild, instead of failing.")
  boolean omitsInvalidViews;

  private final ProgressPrinter progress = new ProgressPrinter();

  @Override
  public Integer call() throws IOException, SQLException {
    try (BackupStore store = BackupStore.open(target)) {
      var backup = new BackupReader(store);
      System.out.println("The checksums are valid: " + backup.verifyBackup() + ".");
      loadBackup(backup);
    }
    return 0;
  }

  private void loadBackup(BackupReader backup) throws IOException, SQLException {
    try (Connection connection = frontend.openConnection()) {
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
      var sentBytes = new AtomicLong();
      backup.readObjects(
          (content, _) -> {
            for (int length = content.read(buffer); length >= 0; length = content.read(buffer)) {
              copy.writeToCopy(buffer, 0, length);
              progress.printBytes("Loaded", sentBytes.addAndGet(length));
            }
          });
      long rowCount = awaitViews(copy);
      for (SQLWarning warning = connection.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        System.out.println("Warning: " + warning.getMessage());
      }
      System.out.println("The restore is complete: " + rowCount + " rows.");
    }
  }

  /** Returns the number of restored rows. */
  private long awaitViews(CopyIn copy) {
    Instant startTime = Instant.now();
    FutureTask<Long> completion = new FutureTask<>(copy::endCopy);
    Thread.startVirtualThread(completion);
    while (!Waiting.waitUntil(POLL_INTERVAL, POLL_INTERVAL, completion::isDone)) {
      progress.printLine(
          () ->
              "Waiting for the views: "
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
