package io.termflow.cli.backup;

import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The named objects of a backup's target. Its methods can run concurrently. */
public interface BackupStore extends AutoCloseable {
  /** {@code tag} identifies this version of the content for {@link #replaceManifest}. */
  record ManifestVersion(byte[] content, String tag) {}

  /** Opens a directory or an s3:// URL. Any other URL would name a relative local directory. */
  static BackupStore open(String target) {
    if (target.startsWith(S3Store.SCHEME)) {
      return S3Store.open(target, System.getenv());
    }
    CommandException.check(
        !target.matches("(?s)[^/]*:/.*"),
        target
            + " is a URL or a remote path; use a directory on this machine or s3://bucket/prefix");
    return new DirectoryStore(Path.of(target));
  }

  /** Returns the target as the user named it. */
  String getName();

  /** Returns the size of each object by its name, in which "/" separates directories. */
  Map<String, Long> listObjects() throws IOException;

  InputStream openObject(String name) throws IOException;

  /** An interrupted write leaves the object absent or unchanged. */
  void writeObject(String name, byte[] content) throws IOException;

  void deleteObject(String name) throws IOException;

  @Nullable ManifestVersion findManifest() throws IOException;

  /**
   * Makes all written objects durable, and then replaces the manifest atomically. Returns false,
   * and changes nothing, unless the current one is {@code expected}.
   */
  boolean replaceManifest(byte[] content, @Nullable ManifestVersion expected) throws IOException;

  @Override
  void close();
}
