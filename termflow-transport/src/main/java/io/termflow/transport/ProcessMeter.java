package io.termflow.transport;

import io.termflow.core.budget.Budget;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** Reads the resource counters of this process. A counter that the system does not offer is 0. */
final class ProcessMeter {
  private static final LongAdder SENT_BYTES = new LongAdder();

  private ProcessMeter() {}

  static void addSentBytes(int byteCount) {
    SENT_BYTES.add(byteCount);
  }

  /** {@code localAddress} selects the network interface. */
  static ProcessUsage measureUsage(InetAddress localAddress, Budget budget) {
    long cpuMillis =
        ProcessHandle.current().info().totalCpuDuration().map(Duration::toMillis).orElse(0L);
    return new ProcessUsage(
        cpuMillis,
        // ZGC maps its heap as shared memory.
        (readNumber("/proc/self/status", "RssAnon:") + readNumber("/proc/self/status", "RssShmem:"))
            * 1024,
        SENT_BYTES.sum(),
        readInterfaceSentBytes(localAddress),
        budget.getCapacityBytes(),
        budget.getUsedBytesByConsumer());
  }

  private static long readInterfaceSentBytes(InetAddress localAddress) {
    try {
      NetworkInterface device = NetworkInterface.getByInetAddress(localAddress);
      return device == null
          ? 0
          : readNumber("/sys/class/net/" + device.getName() + "/statistics/tx_bytes", "");
    } catch (IOException _) {
      return 0;
    }
  }

  private static long readNumber(String path, String linePrefix) {
    try {
      return Files.readAllLines(Path.of(path), StandardCharsets.ISO_8859_1).stream()
          .filter(line -> line.startsWith(linePrefix))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException _) {
      return 0;
    }
  }
}
