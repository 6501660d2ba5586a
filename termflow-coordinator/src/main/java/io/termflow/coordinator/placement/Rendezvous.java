package io.termflow.coordinator.placement;

import java.util.SplittableRandom;

/** A stable pseudo-random order of the workers for each key. */
final class Rendezvous {
  private Rendezvous() {}

  /** Returns a value in [0, 1). */
  static double computeRank(long key, String nodeId) {
    return new SplittableRandom(key * 0x9E3779B97F4A7C15L + nodeId.hashCode() * 0xC2B2AE3D27D4EB4FL)
        .nextDouble();
  }
}
