package io.termflow.protocol.system;

import java.io.IOException;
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
   * Removes the permissions of the group and of other users. A shared directory, such as /tmp or a
   * volume that another user owns, keeps its mode; the launcher's umask protects new files in it.
   */
  public static void restrictToOwner(Path directory) throws IOException {
    int mode = (int) Files.getAttribute(directory, MODE_ATTRIBUTE);
    if ((mode & GROUP_AND_OTHER_BITS) == 0) {
      return;
    }
    if ((mode & STICKY_BIT) != 0) {
      LOGGER.warn("directory {} has the sticky bit, and stays open to other users", directory);
      return;
    }
    try {
      Files.setAttribute(directory, MODE_ATTRIBUTE, mode & ~GROUP_AND_OTHER_BITS);
    } catch (FileSystemException failure) {
      LOGGER.warn("cannot restrict a directory to its owner: {}", failure.getMessage());
    }
  }
}
