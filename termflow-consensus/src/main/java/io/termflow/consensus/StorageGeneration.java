package io.termflow.consensus;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Invalidates every earlier copy of a Raft directory without a sync, so that it can precede each
 * acknowledgement.
 *
 * <p>Each generation is a new symbolic link with a random target. A link's target is immutable, so
 * restoring an earlier generation creates a link with a new birth time, which a change of owner or
 * mode does not. The target of a second link lists the valid birth times. Links have no data
 * blocks, so a journaling file system keeps the two consistent through a power loss.
 */
final class StorageGeneration {
  private static final String ABSENT = "none";

  private final Path generationLink;
  private final Path birthTimesLink;

  StorageGeneration(Path groupDirectory) {
    generationLink = groupDirectory.resolve("generation");
    birthTimesLink = groupDirectory.resolve("generation-birth-times");
  }

  /** Also true for a directory that has never had a generation. */
  boolean isCurrent() throws IOException {
    String birthTimes =
        Files.isSymbolicLink(birthTimesLink)
            ? Files.readSymbolicLink(birthTimesLink).toString()
            : ABSENT;
    return List.of(birthTimes.split(",")).contains(readBirthTime(generationLink));
  }

  /** {@link #isCurrent} holds after every step, because both birth times are listed. */
  void startGeneration() throws IOException {
    Path next =
        createTemporaryLink(
            generationLink, Long.toHexString(ThreadLocalRandom.current().nextLong()));
    Path birthTimes =
        createTemporaryLink(
            birthTimesLink, readBirthTime(generationLink) + "," + readBirthTime(next));
    Files.move(birthTimes, birthTimesLink, StandardCopyOption.ATOMIC_MOVE);
    Files.move(next, generationLink, StandardCopyOption.ATOMIC_MOVE);
  }

  private static Path createTemporaryLink(Path link, String target) throws IOException {
    Path temporary = link.resolveSibling(link.getFileName() + ".tmp");
    Files.deleteIfExists(temporary);
    return Files.createSymbolicLink(temporary, Path.of(target));
  }

  private static String readBirthTime(Path link) throws IOException {
    if (!Files.isSymbolicLink(link)) {
      return ABSENT;
    }
    var birthTime = (FileTime) Files.getAttribute(link, "creationTime", NOFOLLOW_LINKS);
    return Long.toHexString(birthTime.to(TimeUnit.NANOSECONDS));
  }
}
