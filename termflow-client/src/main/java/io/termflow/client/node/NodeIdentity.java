package io.termflow.client.node;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.random.RandomGenerator;

/** The file that ties a data directory to its cluster and node. */
public final class NodeIdentity {
  private static final String PATH = "identity";

  private NodeIdentity() {}

  /** Returns whether the identity has version 1. Call it after {@link #loadNodeInfo}. */
  static boolean isLegacyDirectory(Disk disk) {
    return new String(disk.readFile(PATH), StandardCharsets.UTF_8).startsWith("1\n");
  }

  /**
   * Describes this process. Creates the identity file in an empty directory, and refuses the
   * directory of another cluster or node. Blocks on the disk.
   */
  public static NodeInfo loadNodeInfo(
      NodeEnvironment environment, RandomGenerator random, Address advertisedAddress) {
    NodeConfig config = environment.getConfig();
    Disk disk = environment.getDisk();
    if (!disk.exists(PATH)) {
      String content =
          DiskFormat.NODE_IDENTITY.getVersion()
              + "\n"
              + config.clusterId()
              + "\n"
              + config.nodeId()
              + "\n"
              + random.nextLong()
              + "\n";
      disk.replaceFile(PATH, content.getBytes(StandardCharsets.UTF_8));
    }
    List<String> lines = new String(disk.readFile(PATH), StandardCharsets.UTF_8).lines().toList();
    String subject = "data directory " + config.dataDirectory();
    if (!lines.isEmpty() && lines.getFirst().matches("\\d{1,9}")) {
      DiskFormat.NODE_IDENTITY.checkVersion(Long.parseLong(lines.getFirst()), subject);
    }
    if (!String.join("\n", lines).matches("\\d{1,9}\n.+\n.+\n-?\\d+")) {
      throw new TermflowException(
          SqlState.DATA_CORRUPTED, "file " + PATH + " of " + subject + " is corrupt");
    }
    if (!lines.get(1).equals(config.clusterId()) || !lines.get(2).equals(config.nodeId())) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          subject
              + " belongs to node "
              + lines.get(2)
              + " of cluster "
              + lines.get(1)
              + ", not to node "
              + config.nodeId()
              + " of cluster "
              + config.clusterId()
              + "; use that node's settings or an empty directory");
    }
    return new NodeInfo(
        config.nodeId(),
        config.role(),
        config.hostId(),
        advertisedAddress,
        environment.getProcessId(),
        config.dataDirectory().toAbsolutePath().toString(),
        random.nextLong(),
        Long.parseLong(lines.get(3)),
        environment.getMemoryBytes());
  }
}
