package io.termflow.transport;

import io.termflow.protocol.model.ProcessState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the state of a node's process from Linux's process file system. */
public final class ProcessInspector {
  /** The JVM option that names a node, without its value. */
  public static final String NODE_OPTION = "-Dtermflow.node=";

  private ProcessInspector() {}

  /**
   * Blocks briefly. The state is unknown unless process {@code pid} has the option that names
   * {@code nodeId}.
   */
  static ProcessState inspectProcess(String nodeId, long pid) {
    Path directory = Path.of("/proc", Long.toString(pid));
    try {
      if (!readText(directory.resolve("cmdline")).contains("\0" + NODE_OPTION + nodeId + "\0")) {
        return ProcessState.UNKNOWN;
      }
      try (DirectoryStream<Path> threads = Files.newDirectoryStream(directory.resolve("task"))) {
        for (Path thread : threads) {
          ProcessState state = inspectThread(thread);
          if (state != ProcessState.IDLE) {
            return state;
          }
        }
      }
      return ProcessState.IDLE;
    } catch (IOException | DirectoryIteratorException invisible) {
      return ProcessState.UNKNOWN;
    }
  }

  private static ProcessState inspectThread(Path directory) {
    try {
      // The state follows the thread's name, which is in parentheses and may contain any character.
      String status = readText(directory.resolve("stat"));
      int stateIndex = status.lastIndexOf(')') + 2;
      return switch (stateIndex < status.length() ? status.charAt(stateIndex) : 'X') {
        case 'R', 'D' -> ProcessState.BUSY;
        case 'T', 't' -> ProcessState.STOPPED;
        default -> ProcessState.IDLE;
      };
    } catch (IOException exited) {
      return ProcessState.IDLE;
    }
  }

  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
  }
}
