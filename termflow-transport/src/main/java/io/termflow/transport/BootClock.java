package io.termflow.transport;

import io.termflow.core.Checks;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/**
 * Linux's CLOCK_BOOTTIME. Unlike {@link System#nanoTime}, it runs while the machine is suspended,
 * so a lease that expired meanwhile is not valid after the machine resumes.
 */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(
                  ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.ADDRESS),
              Linker.Option.critical(true));

  private BootClock() {}

  static long readMillis() {
    long[] timespec = new long[2];
    int status;
    try {
      status = (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new LinkageError("clock_gettime threw a checked exception", failure);
    }
    Checks.checkState(status == 0, "clock_gettime(CLOCK_BOOTTIME) failed");
    return timespec[0] * 1000 + timespec[1] / 1_000_000;
  }
}
