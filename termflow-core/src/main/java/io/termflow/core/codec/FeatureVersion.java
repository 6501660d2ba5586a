package io.termflow.core.codec;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The feature versions that this build supports, and the one that this process may send and write.
 * A feature version covers the messages, the plans and the disk formats. See docs/upgrades.md, and
 * docs/disk-formats.md before changing a constant.
 */
public final class FeatureVersion {
  private static final int OLDEST = 1;
  private static final int LATEST = 2;

  /** A node resets it at its start. Tools and tests keep {@link #LATEST}. */
  private static final AtomicInteger ACTIVE = new AtomicInteger(LATEST);

  private FeatureVersion() {}

  public static int getOldest() {
    return OLDEST;
  }

  public static int getLatest() {
    return LATEST;
  }

  public static int getActive() {
    return ACTIVE.get();
  }

  public static boolean isActive(int version) {
    return version <= ACTIVE.get();
  }

  /** Throws {@code 55000} unless {@code version} is active; {@code subject} names the feature. */
  public static void checkActive(int version, String subject) {
    int activeVersion = ACTIVE.get();
    if (version > activeVersion) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          subject
              + " needs feature version "
              + version
              + ", but version "
              + activeVersion
              + " is active; upgrade all nodes, and run CALL termflow.finalize_upgrade()");
    }
  }

  /** Must precede all encoding in the process. */
  public static void resetActive(int version) {
    ACTIVE.set(version);
  }

  /** Does nothing if a later version is active. */
  public static void raiseActive(int version) {
    ACTIVE.accumulateAndGet(version, Math::max);
  }
}
