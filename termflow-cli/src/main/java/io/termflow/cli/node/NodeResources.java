package io.termflow.cli.node;

import com.sun.management.OperatingSystemMXBean;
import io.termflow.core.budget.ByteSizes;
import io.termflow.protocol.model.Role;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The two resource settings of a node; each is 0 for its default.
 *
 * @param diskBytes the limit of the data directory, by default none but the file system's
 */
public record NodeResources(long memoryBytes, long diskBytes) {
  public static final NodeResources DEFAULT = new NodeResources(0, 0);

  private static final long MIN_MEMORY_BYTES = 128L << 20;
  private static final long MIN_DISK_BYTES = 1L << 30;

  /** What a JVM needs besides its heap: code, class data, stacks and network buffers. */
  private static final long JVM_OVERHEAD_BYTES = 100L << 20;

  /** Applies the values of {@code --memory} and {@code --disk}; null keeps a setting. */
  public NodeResources withOptions(@Nullable String memory, @Nullable String disk) {
    return new NodeResources(
        memory == null ? memoryBytes : parseSetting("--memory", memory, MIN_MEMORY_BYTES),
        disk == null ? diskBytes : parseSetting("--disk", disk, MIN_DISK_BYTES));
  }

  /** Sets the memory, unless it is set, for a machine that runs {@code nodeCounts} nodes. */
  public NodeResources withDefaultMemory(Role role, ToIntFunction<Role> nodeCounts) {
    return memoryBytes > 0
        ? this
        : new NodeResources(
            computeDefaultMemory(role, nodeCounts, getMachineMemoryBytes()), diskBytes);
  }

  /** In a container, this is the container's limit. */
  public static long getMachineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /**
   * The nodes of each other role share an eighth of the machine, or a sixteenth for coordinators.
   * The workers share the rest, except for a tenth that is left to the operating system.
   */
  static long computeDefaultMemory(Role role, ToIntFunction<Role> nodeCounts, long machineBytes) {
    int nodeCount = nodeCounts.applyAsInt(role);
    if (role != Role.WORKER) {
      long byteCount =
          Math.clamp(machineBytes / 8 / nodeCount, Math.min(1L << 30, machineBytes / 5), 16L << 30);
      return role == Role.COORDINATOR ? byteCount / 2 : byteCount;
    }
    long remainingBytes = machineBytes / 10 * 9;
    for (Role other : List.of(Role.COORDINATOR, Role.LOG, Role.FRONTEND)) {
      remainingBytes -=
          nodeCounts.applyAsInt(other)
              * (computeDefaultMemory(other, nodeCounts, machineBytes) + JVM_OVERHEAD_BYTES);
    }
    long shareBytes = remainingBytes / nodeCount - JVM_OVERHEAD_BYTES;
    long minimumBytes = Math.min(512L << 20, machineBytes / 8);
    // Limits that exceed the machine in any case protect it only from a few growing workers. Most
    // of
    // these many workers are almost empty, and a low limit would make the others spill.
    return Math.min(
        30L << 30,
        shareBytes >= minimumBytes ? shareBytes : Math.max(minimumBytes, machineBytes / 64));
  }

  private static long parseSetting(String optionName, String text, long minimumBytes) {
    return text.equals("default") ? 0 : ByteSizes.parseSize(optionName, text, minimumBytes);
  }
}
