package io.termflow.cli.backup;

import io.termflow.cli.command.CommandException;
import io.termflow.core.codec.DiskFormat;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The description of a complete backup, whose records are the concatenation of {@code objects}.
 *
 * @param generation 1 for the first backup in its target; 0 before format version 5
 */
record Manifest(long generation, String clusterId, String startTime, List<Entry> objects) {
  static final String NAME = "manifest";
  static final String OBJECT_DIRECTORY = "objects";

  /** The only object of a backup before format version 5. */
  private static final String DATA_FILE = "data";

  private static final int FIRST_VERSION_WITH_OBJECTS = 5;
  private static final String CHECKSUM_KEY = "sha256 ";
  private static final Pattern OBJECT_NAME =
      Pattern.compile(OBJECT_DIRECTORY + "/(\\d{1,18})-([0-9a-f]{64})");
  private static final Pattern OBJECT_LINE =
      Pattern.compile("object (?<name>" + OBJECT_NAME + ") (?<size>\\d{1,10})");

  record Entry(String name, long byteCount) {
    /** Returns the SHA-256 of the content, or null for {@link #DATA_FILE}. */
    @Nullable String findHash() {
      Matcher matcher = OBJECT_NAME.matcher(name);
      return matcher.matches() ? matcher.group(2) : null;
    }
  }

  static String formatObjectName(long generation, String hash) {
    return OBJECT_DIRECTORY + "/" + generation + "-" + hash;
  }

  /** Returns the generation that wrote an object or its temporary file, or -1 for another name. */
  static long parseGeneration(String name) {
    Matcher matcher = OBJECT_NAME.matcher(name);
    return matcher.lookingAt() ? Long.parseLong(matcher.group(1)) : -1;
  }

  static String computeHash(byte[] content) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  static Manifest parse(byte[] content, String target) {
    String text = new String(content, StandardCharsets.ISO_8859_1);
    List<String> lines = text.lines().toList();
    long version = Long.parseLong(getValue(lines, "format-version", "\\d{1,9}", target));
    DiskFormat.BACKUP.checkVersion(version, "backup " + target);
    String startTime = getValue(lines, "started-at", "\\S+", target);
    if (version < FIRST_VERSION_WITH_OBJECTS) {
      return new Manifest(
          0,
          "",
          startTime,
          List.of(
              new Entry(
                  DATA_FILE, Long.parseLong(getValue(lines, "data-bytes", "\\d{1,18}", target)))));
    }
    CommandException.check(
        text.equals(appendChecksum(text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM_KEY))))),
        "the backup is corrupt: the manifest in " + target + " does not match its checksum");
    return new Manifest(
        Long.parseLong(getValue(lines, "generation", "\\d{1,18}", target)),
        getValue(lines, "cluster-id", "\\S+", target),
        startTime,
        lines.stream()
            .map(OBJECT_LINE::matcher)
            .filter(Matcher::matches)
            .map(line -> new Entry(line.group("name"), Long.parseLong(line.group("size"))))
            .toList());
  }

  long countBytes() {
    return objects.stream().mapToLong(Entry::byteCount).sum();
  }

  byte[] encode() {
    StringBuilder text =
        new StringBuilder(
            "format-version "
                + DiskFormat.BACKUP.getVersion()
                + "\ngeneration "
                + generation
                + "\ncluster-id "
                + clusterId
                + "\nstarted-at "
                + startTime
                + "\n");
    objects.forEach(
        object -> text.append("object " + object.name() + " " + object.byteCount() + "\n"));
    return appendChecksum(text.toString()).getBytes(StandardCharsets.ISO_8859_1);
  }

  private static String appendChecksum(String text) {
    return text + CHECKSUM_KEY + computeHash(text.getBytes(StandardCharsets.ISO_8859_1)) + "\n";
  }

  private static String getValue(List<String> lines, String key, String pattern, String target) {
    return lines.stream()
        .filter(line -> line.startsWith(key + " "))
        .map(line -> line.substring(key.length() + 1))
        .filter(value -> value.matches(pattern))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "the backup is corrupt: the manifest in " + target + " has no valid " + key));
  }
}
