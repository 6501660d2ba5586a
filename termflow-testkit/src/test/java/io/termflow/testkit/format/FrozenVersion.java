package io.termflow.testkit.format;

import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.PeerIdentity;
import io.termflow.protocol.runtime.FramedConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The record of what one feature version sends and writes: a line for each disk format, followed by
 * the schema of the messages and stored records. It is the main class of
 * bin/termflow-freeze-version.
 */
public final class FrozenVersion {
  static final Path DIRECTORY = Fixture.DIRECTORY.resolveSibling("feature-versions");
  private static final String FORMAT_PREFIX = "FORMAT ";

  private FrozenVersion() {}

  public static void main(String[] arguments) throws Exception {
    int version = FeatureVersion.getLatest();
    Path file = getFile(version);
    if (Files.exists(file)) {
      System.err.println("termflow: feature version " + version + " is already frozen in " + file);
      System.exit(1);
    }
    Files.createDirectories(DIRECTORY);
    Files.write(file, describeVersion(version));
    System.out.println("Feature version " + version + " is frozen; commit " + file);
  }

  static Path getFile(int version) {
    return DIRECTORY.resolve(version + ".txt");
  }

  static List<String> describeVersion(int version) throws ClassNotFoundException {
    return Stream.concat(
            describeFormats(version).stream(), describeSchema(version).formatLines().stream())
        .toList();
  }

  /**
   * Returns how this build, under {@code version}, differs from the lines of {@link
   * #describeVersion}.
   */
  static List<String> findChanges(int version, List<String> frozenLines)
      throws ClassNotFoundException {
    Map<Boolean, List<String>> lines =
        frozenLines.stream()
            .collect(Collectors.partitioningBy(line -> line.startsWith(FORMAT_PREFIX)));
    List<String> formats = describeFormats(version);
    return Stream.concat(
            lines.getOrDefault(true, List.of()).stream()
                .filter(line -> !formats.contains(line))
                .map(
                    line ->
                        line
                            + " is no longer written; map its next version to a later feature version"),
            describeSchema(version)
                .findDifferences(StoredSchema.parseLines(lines.getOrDefault(false, List.of())))
                .stream())
        .toList();
  }

  private static List<String> describeFormats(int version) {
    return Arrays.stream(DiskFormat.values())
        .map(format -> FORMAT_PREFIX + format + " " + format.getVersion(version))
        .toList();
  }

  /** The roots include the records that travel as a byte array within another one. */
  private static StoredSchema describeSchema(int version) throws ClassNotFoundException {
    Map<String, Class<?>> roots = new HashMap<>(StoredRoots.listRoots());
    roots.put("message", Message.class);
    roots.put("peer-identity", PeerIdentity.class);
    roots.put("hello", Class.forName(FramedConnection.class.getName() + "$Hello"));
    roots.put("remote-error", Class.forName(FramedConnection.class.getName() + "$RemoteError"));
    roots.put("raft-handshake", Class.forName("io.termflow.consensus.MemberIdentity"));
    roots.put("raft-status", Class.forName("io.termflow.consensus.MemberStatus"));
    roots.put("epoch-block", Class.forName("io.termflow.coordinator.state.EpochBlock$Content"));
    roots.put(
        "partition-handover", Class.forName("io.termflow.log.leader.PartitionHandover$Handover"));
    return StoredSchema.describeTypes(roots, version);
  }
}
