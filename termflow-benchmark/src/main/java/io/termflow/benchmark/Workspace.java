package io.termflow.benchmark;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.Directories;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The temporary directory of a run, and the cluster in it. Both are removed on close, and on
 * Ctrl-C.
 */
final class Workspace implements AutoCloseable {
  private final Path directory;
  private final Thread shutdownHook;
  private @Nullable LocalCluster cluster;
  private volatile boolean keepsLogs = true;
  private volatile boolean isShuttingDown;
  private boolean isClosed;

  Workspace(Path parent) throws IOException {
    directory = Files.createTempDirectory(Files.createDirectories(parent), "termflow-");
    Thread owner = Thread.currentThread();
    shutdownHook =
        new Thread(
            () -> {
              isShuttingDown = true;
              owner.interrupt();
              removeFiles();
            });
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Path getOracleDirectory() {
    return directory.resolve("oracle");
  }

  synchronized LocalCluster startCluster(ClusterLayout layout) throws IOException {
    CommandException.check(!isClosed, "the command was interrupted");
    cluster = LocalCluster.start(directory, layout);
    return cluster;
  }

  /** Kills the nodes and deletes their data, which frees the machine for checking answers. */
  synchronized void removeCluster() throws IOException {
    LocalCluster running = cluster;
    if (running != null) {
      synchronized (running) {
        // Without its libraries, no node can be restarted by a fault that is still in progress.
        Directories.deleteTree(directory.resolve("runtime"));
      }
      running.killAll();
      cluster = null;
    }
    Directories.deleteTree(directory.resolve("nodes"));
    Directories.deleteTree(directory.resolve("runtime"));
  }

  /** Makes {@link #close} delete the logs too; otherwise they stay for diagnosis. */
  void discardLogs() {
    keepsLogs = false;
  }

  private synchronized void removeFiles() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      removeCluster();
      Directories.deleteTree(getOracleDirectory());
      if (keepsLogs && !isShuttingDown && Files.exists(directory.resolve("logs"))) {
        System.err.println("The nodes' logs are in " + directory.resolve("logs"));
      } else {
        Directories.deleteTree(directory);
      }
    } catch (IOException | UncheckedIOException failure) {
      System.err.println(
          "termflow: cannot delete " + directory + " (" + failure + "); delete it by hand");
    }
  }

  @Override
  public void close() {
    if (!isShuttingDown) {
      removeFiles();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }
}
