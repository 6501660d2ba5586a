package io.termflow.cli.cluster;

import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One Linux process. Process ids are reused, so every operation first checks the identity.
 *
 * @param identity the boot id of the machine and the start time of the process
 */
public record NodeProcess(long id, String identity) {
  /** Indexes in /proc/PID/stat, counted from the field after the command name. */
  private static final int STATE = 0;

  private static final int USER_TICKS = 11;
  private static final int SYSTEM_TICKS = 12;
  private static final int THREAD_COUNT = 17;
  private static final int START_TICKS = 19;
  private static final double TICKS_PER_SECOND = 100;
  private static final String BOOT_ID = readFile("/proc/sys/kernel/random/boot_id").strip();

  /** Linux's signal numbers. */
  public enum Signal {
    KILL(9),
    TERMINATE(15),
    CONTINUE(18),
    STOP(19);

    private final int number;

    Signal(int number) {
      this.number = number;
    }
  }

  /** Holds the handle of kill(2), so that only commands that signal pay for linking it. */
  @SuppressWarnings("restricted")
  private static final class Native {
    static final MethodHandle KILL =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                FunctionDescriptor.of(
                    ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_INT));
  }

  /** Returns the process that has {@code id} now; it is not running if there is none. */
  public static NodeProcess identify(long id) {
    String[] fields = readStat(id);
    return new NodeProcess(id, fields.length == 0 ? "none" : getIdentity(fields));
  }

  /** Returns true until the last thread has exited, and so released the files and ports. */
  public boolean isRunning() {
    String[] fields = readOwnStat();
    return fields.length > 0
        && !(fields[STATE].matches("[ZX]") && Integer.parseInt(fields[THREAD_COUNT]) <= 1);
  }

  public boolean isFrozen() {
    String[] fields = readOwnStat();
    return fields.length > 0 && fields[STATE].equals("T");
  }

  /** Returns the CPU time of all threads, or 0 after the process has exited. */
  public double getCpuSeconds() {
    String[] fields = readOwnStat();
    return fields.length == 0
        ? 0
        : (Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]))
            / TICKS_PER_SECOND;
  }

  /**
   * Returns the resident memory that no file backs, so shared libraries and mapped files count in
   * no process.
   */
  public long getMemoryBytes() {
    return readFile("/proc/" + id + "/status")
        .lines()
        .filter(line -> line.startsWith("RssAnon:") || line.startsWith("RssShmem:"))
        .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  /** Returns the bytes that the process has sent to disks, or 0 after its exit. */
  public long getDiskWriteBytes() {
    return readFile("/proc/" + id + "/io")
        .lines()
        .filter(line -> line.startsWith("write_bytes:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }

  /** Sends {@code signal}, unless the process has exited. */
  public void sendSignal(Signal signal) {
    if (!isRunning()) {
      return;
    }
    int result;
    try {
      result = (int) Native.KILL.invokeExact((int) id, signal.number);
    } catch (Throwable failure) {
      throw new IllegalStateException("kill(2) failed for process " + id, failure);
    }
    CommandException.check(
        result == 0 || !isRunning(),
        "cannot signal process " + id + "; run this command as the user that started the cluster");
  }

  private String[] readOwnStat() {
    String[] fields = readStat(id);
    return fields.length > 0 && getIdentity(fields).equals(identity) ? fields : new String[0];
  }

  private static String getIdentity(String[] fields) {
    return BOOT_ID + "/" + fields[START_TICKS];
  }

  private static String[] readStat(long id) {
    String text = readFile("/proc/" + id + "/stat");
    return text.isEmpty() ? new String[0] : text.substring(text.lastIndexOf(')') + 2).split(" ");
  }

  /** Returns an empty string if the file does not exist, as after the exit of the process. */
  private static String readFile(String path) {
    try {
      return Files.readString(Path.of(path), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return "";
    }
  }
}
