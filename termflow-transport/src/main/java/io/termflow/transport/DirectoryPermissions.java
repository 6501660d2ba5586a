package io.termflow.transport;

import io.termflow.protocol.model.Role;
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

  private DirectoryPermissions() {}

  /**
   * Restricts the data directory of a node, with the entries that any release creates for {@code
   * role}.
   */
  static void restrictToOwner(Path directory, Role role) throws IOException {
    String roleEntries =
        switch (role) {
          case COORDINATOR -> ",raft,raft-*";
          case LOG -> ",raft,raft-*,indexes,journal,pages,partitions,reserve,rows";
          case WORKER -> ",checkpoints,spill";
          case FRONTEND -> "";
        };
    restrictToOwner(
        directory, "{cluster-identity*,coordinator-position*,identity,lock" + roleEntries + "}");
  }

  /**
   * Removes the permissions of the group and of other users. A shared directory, such as /tmp or a
   * volume that another user owns, keeps its mode. Its entries that match {@code entryGlob} are
   * restricted instead, and the launcher's umask protects new ones.
   */
  public static void restrictToOwner(Path directory, String entryGlob) throws IOException {
    if (!tryRestrictMode(directory)) {
      restrictEntries(directory, entryGlob);
    }
  }

  /** Restricts the entries that match {@code entryGlob}; {@code directory} keeps its mode. */
  public static void restrictEntries(Path directory, String entryGlob) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, entryGlob)) {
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
