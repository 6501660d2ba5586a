package io.termflow.protocol.system;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps other local users out of a directory with rows, verifiers or logs. */
public final class DirectoryPermissions {
  private static final Logger LOGGER = LoggerFactory.getLogger(DirectoryPermissions.class);
  private static final String MODE_ATTRIBUTE = "unix:mode";
  private static final int STICKY_BIT = 01000;
  private static final int GROUP_AND_OTHER_BITS = 077;

  /** The entries that a node or a local cluster of any release creates in its directory. */
  private static final String ENTRY_GLOB =
      "{checkpoints,coordinator-position*,identity,journal,kafka,layout,lock,logs,nodes,pages,"
          + "partitions,pids,raft,raft-*,reserve,rows,runtime,spill}";

  private DirectoryPermissions() {}

  /**
   * Removes the permissions of the group and of other users. A shared directory, such as /tmp or a
   * volume that another user owns, keeps its mode. Termflow's entries in it are restricted instead,
   * and the launcher's umask protects new ones.
   */
  public static void restrictToOwner(Path directory) throws IOException {
    if (tryRestrictMode(directory)) {
      return;
    }
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, ENTRY_GLOB)) {
      for (Path entry : entries) {
        if (!Files.isSymbolicLink(entry) && !tryRestrictMode(entry)) {
          LOGGER.warn("{} has the sticky bit or another owner, and stays open to others", entry);
        }
      }
    }
  }

  /** Returns whether only the owner has permissions on {@code path} afterwards. */
  private static boolean tryRestrictMode(Path path) throws IOException {
    int mode = (int) Files.getAttribute(path, MODE_ATTRIBUTE);
    if ((mode & GROUP_AND_OTHER_BITS) == 0) {
      return true;
    }
    if ((mode & STICKY_BIT) != 0) {
      return false;
    }
    try {
      Files.setAttribute(path, MODE_ATTRIBUTE, mode & ~GROUP_AND_OTHER_BITS);
      return true;
    } catch (FileSystemException _) {
      return false;
    }
  }
}
