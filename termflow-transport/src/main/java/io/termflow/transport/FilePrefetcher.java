package io.termflow.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.termflow.core.TermflowException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Asks the kernel to read parts of a file into its page cache in the background. It has its own
 * descriptor, because a channel exposes none. Errors are ignored: the read itself reports them.
 */
final class FilePrefetcher {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
  private static final MethodHandle FADVISE =
      linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private final int descriptor;

  FilePrefetcher(Path path) {
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
    } catch (Throwable failure) {
      throw TermflowException.from(failure);
    }
  }

  void prefetchRange(long position, long length) {
    try {
      int _ = (int) FADVISE.invokeExact(descriptor, position, length, POSIX_FADV_WILLNEED);
    } catch (Throwable failure) {
      throw TermflowException.from(failure);
    }
  }

  void close() {
    try {
      int _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable failure) {
      throw TermflowException.from(failure);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
